package raftlog

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/wire"
)

// IdentityKey names the record that holds the Identity.
const IdentityKey = "identity"

// Identity is the durable description of a data directory.
type Identity struct {
	// DiskID is random, and is drawn when the directory is first opened.
	DiskID uint64
	// ClusterID, Generation and the epoch of Store are zero until a controller first admits the node.
	ClusterID  base.ClusterID
	Generation base.Generation
	Store      base.StoreID
	// StateID is the active state ID.
	StateID base.StateID
	// IsBootstrapped is set once the initial replicas exist.
	IsBootstrapped bool
	// Fenced is set while the node must take no part in Generation.
	Fenced bool
	// History ends with the running process.
	History base.DiskHistory
}

// Encode returns the value of the record IdentityKey.
func (i *Identity) Encode() []byte {
	buffer := codec.AppendUint64(codec.AppendUint64(nil, i.DiskID), i.ClusterID)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, i.Generation), i.Store), i.StateID)
	buffer = codec.AppendBool(codec.AppendBool(buffer, i.IsBootstrapped), i.Fenced)
	buffer = codec.AppendUvarint(buffer, len(i.History))
	for _, run := range i.History {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, run.Incarnation), run.StartSequence)
	}
	return buffer
}

// DecodeIdentity returns the Identity among the named records of a log.
func DecodeIdentity(records map[string][]byte) (Identity, error) {
	reader := codec.MakeReader(records[IdentityKey])
	identity := Identity{
		DiskID:         reader.ReadUint64(),
		ClusterID:      base.ClusterID(reader.ReadUint64()),
		Generation:     base.Generation(reader.ReadUvarint()),
		Store:          base.StoreID(reader.ReadUvarint()),
		StateID:        base.StateID(reader.ReadUvarint()),
		IsBootstrapped: reader.ReadBool(),
		Fenced:         reader.ReadBool(),
	}
	for range reader.ReadCount() {
		identity.History = append(identity.History, base.DiskRun{
			Incarnation: base.IncarnationID(reader.ReadUint64()), StartSequence: base.LogSequence(reader.ReadUvarint()),
		})
	}
	if err := reader.Finish(); err != nil {
		return Identity{}, fmt.Errorf("decode the identity record: %w", err)
	}
	return identity, nil
}

// GetIncarnation returns the incarnation of the last process that opened the directory.
func (i *Identity) GetIncarnation() base.IncarnationID {
	return i.History[len(i.History)-1].Incarnation
}

// MakeHeader returns the header of a frame that is sent now. identity must be durable, as the sequence is, because
// the receiver keeps the header as a witness of this disk.
func (w *Writer[Waiter]) MakeHeader(identity *Identity, kind wire.Kind) wire.Header {
	return wire.Header{
		Version:     w.version,
		Kind:        kind,
		ClusterID:   identity.ClusterID,
		Generation:  identity.Generation,
		From:        identity.Store,
		StateID:     identity.StateID,
		Incarnation: identity.GetIncarnation(),
		Sequence:    w.durableSequence,
	}
}
