// Package wire defines the header of the frames that servers exchange.
package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/version"
)

const (
	// HeaderSize is the encoded size of a Header.
	HeaderSize = 42
	// MaxFrameSize bounds a frame between storage nodes, header included.
	MaxFrameSize = 16 << 20
	// MaxControlFrameSize bounds a frame of KindControl, which can hold the whole state of the controllers. The transport
	// sends it in parts of MaxFrameSize.
	MaxControlFrameSize = 256 << 20
)

// Kind says how a frame's payload is encoded.
type Kind uint8

const (
	// KindHeartbeat is a liveness message between storage nodes.
	KindHeartbeat Kind = iota + 1
	// KindShardMessages is a batch of Raft messages between storage nodes.
	KindShardMessages
	// KindCatchUp is a catch-up request or response between storage nodes.
	KindCatchUp
	// KindControl is a message to, from or between controllers.
	KindControl
	// KindProbe tests a path between two storage nodes, or two controllers. It needs version.V4.
	KindProbe
)

// Header starts every frame and describes its sender. Before its first admission a sender has zero
// for ClusterID, Generation, StateID and the epoch of From. Its layout is the same in every version, so
// that a process can identify the sender of a frame whose payload it cannot decode.
type Header struct {
	// Version is the sender's cluster version, which selects the payload's format. Zero is sent as version.Negotiated.
	Version    version.Version
	Kind       Kind
	ClusterID  base.ClusterID
	Generation base.Generation
	From       base.StoreID
	// StateID is the sender's active state ID, which it has persisted.
	StateID     base.StateID
	Incarnation base.IncarnationID
	// Sequence is the last durable batch of the sender's write-ahead log.
	Sequence base.LogSequence
}

// GetWitness returns what the header proves about its sender's disk.
func (h *Header) GetWitness() base.Witness {
	return base.Witness{Store: h.From, Incarnation: h.Incarnation, Sequence: h.Sequence}
}

// PutHeader overwrites the first HeaderSize bytes of frame.
func PutHeader(frame []byte, header *Header) {
	frame[0], frame[1] = byte(cmp.Or(header.Version, version.Negotiated)), byte(header.Kind)
	binary.LittleEndian.PutUint64(frame[2:], uint64(header.ClusterID))
	binary.LittleEndian.PutUint32(frame[10:], uint32(header.Generation))
	binary.LittleEndian.PutUint32(frame[14:], uint32(header.From))
	binary.LittleEndian.PutUint64(frame[18:], uint64(header.StateID))
	binary.LittleEndian.PutUint64(frame[26:], uint64(header.Incarnation))
	binary.LittleEndian.PutUint64(frame[34:], uint64(header.Sequence))
}

// EncodeFrame returns a new frame.
func EncodeFrame(header *Header, payload []byte) []byte {
	frame := make([]byte, HeaderSize, HeaderSize+len(payload))
	PutHeader(frame, header)
	return append(frame, payload...)
}

// DecodeFrame splits a frame. The payload aliases frame. The caller must check Version before it decodes the payload.
func DecodeFrame(frame []byte) (header Header, payload []byte, err error) {
	if len(frame) < HeaderSize {
		return Header{}, nil, fmt.Errorf("%w: frame size=%d is below HeaderSize=%d", codec.ErrMalformed, len(frame), HeaderSize)
	}
	return Header{
		Version:     version.Version(frame[0]),
		Kind:        Kind(frame[1]),
		ClusterID:   base.ClusterID(binary.LittleEndian.Uint64(frame[2:])),
		Generation:  base.Generation(binary.LittleEndian.Uint32(frame[10:])),
		From:        base.StoreID(binary.LittleEndian.Uint32(frame[14:])),
		StateID:     base.StateID(binary.LittleEndian.Uint64(frame[18:])),
		Incarnation: base.IncarnationID(binary.LittleEndian.Uint64(frame[26:])),
		Sequence:    base.LogSequence(binary.LittleEndian.Uint64(frame[34:])),
	}, frame[HeaderSize:], nil
}
