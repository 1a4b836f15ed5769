package dial

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	prefaceMagic = "TWKV"
	// prefaceVersion plus Preface.HandshakeRevision is the version byte.
	prefaceVersion = 1
	// prefaceFixedSize covers the magic, version, lane, TLS flag, both node IDs and the cluster name's length.
	prefaceFixedSize = 12
)

// LaneStream is the Preface.Lane of a client stream.
const LaneStream = env.LaneCount

// PeerHandshakeRevision is the Preface.HandshakeRevision between servers. Cluster version 1 used zero.
const PeerHandshakeRevision = 1

// Preface starts every peer and stream connection. It is always plaintext, so that a proxy between
// the sites can route by it.
type Preface struct {
	// HandshakeRevision identifies the exchange that follows the preface. It is zero on a client stream.
	HandshakeRevision uint8
	Lane              env.Lane
	// IsEncrypted announces a TLS handshake after the preface.
	IsEncrypted bool
	// From is zero for a client that is not a server process.
	From, To base.NodeID
	// ClusterName is empty on a client stream.
	ClusterName string
}

// Encode returns the wire form. ClusterName must not exceed 255 bytes.
func (p Preface) Encode() []byte {
	buffer := append([]byte(prefaceMagic), prefaceVersion+p.HandshakeRevision, byte(p.Lane))
	buffer = codec.AppendBool(buffer, p.IsEncrypted)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(p.From))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(p.To))
	buffer = append(buffer, byte(len(p.ClusterName)))
	return append(buffer, p.ClusterName...)
}

// ReadPreface reads a Preface, and no byte beyond it.
func ReadPreface(reader io.Reader) (Preface, error) {
	var data [prefaceFixedSize]byte
	if _, err := io.ReadFull(reader, data[:]); err != nil {
		return Preface{}, fmt.Errorf("read connection preface: %w", err)
	}
	switch {
	case string(data[:4]) != prefaceMagic:
		return Preface{}, errors.New("the connection does not start with a twinkv preface")
	case data[4] < prefaceVersion || data[4] > prefaceVersion+PeerHandshakeRevision:
		return Preface{}, fmt.Errorf("preface version=%d, expected %d to %d", data[4], prefaceVersion, prefaceVersion+PeerHandshakeRevision)
	case env.Lane(data[5]) > LaneStream:
		return Preface{}, fmt.Errorf("preface lane=%d exceeds %d", data[5], LaneStream)
	case data[6] > 1:
		return Preface{}, fmt.Errorf("preface TLS flag=%d, expected 0 or 1", data[6])
	}
	clusterName := make([]byte, data[11])
	if _, err := io.ReadFull(reader, clusterName); err != nil {
		return Preface{}, fmt.Errorf("read connection preface: %w", err)
	}
	return Preface{
		HandshakeRevision: data[4] - prefaceVersion,
		Lane:              env.Lane(data[5]),
		IsEncrypted:       data[6] == 1,
		From:              base.NodeID(binary.LittleEndian.Uint16(data[7:])),
		To:                base.NodeID(binary.LittleEndian.Uint16(data[9:])),
		ClusterName:       string(clusterName),
	}, nil
}

// WriteVerdict accepts a connection if refusal is nil, and otherwise tells the other side why not.
func WriteVerdict(writer io.Writer, refusal error) error {
	var reason string
	if refusal != nil {
		reason = refusal.Error()
		reason = reason[:min(len(reason), math.MaxUint8)]
	}
	_, err := writer.Write(append([]byte{byte(len(reason))}, reason...))
	return err
}

// ErrRefused means that the other side rejected a connection's preface or certificate.
var ErrRefused = errors.New("connection refused by the remote process")

func ReadVerdict(reader io.Reader) error {
	var size [1]byte
	if _, err := io.ReadFull(reader, size[:]); err != nil || size[0] == 0 {
		return err
	}
	reason := make([]byte, size[0])
	if _, err := io.ReadFull(reader, reason); err != nil {
		return err
	}
	return fmt.Errorf("%w: %q", ErrRefused, reason)
}
