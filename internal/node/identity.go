package node

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	identityKey = "identity"
	// maxHeldFrameSize bounds the frames that wait for a state ID to become durable.
	maxHeldFrameSize = 32 << 20
)

// Identity is the durable description of a data directory.
type Identity struct {
	DiskID     uint64
	ClusterID  base.ClusterID
	Generation base.Generation
	Store      base.StoreID
	// StateID is the active state ID.
	StateID base.StateID
	// IsBootstrapped is set once the initial replicas exist.
	IsBootstrapped bool
	// Fenced is set while the node must take no part in Generation.
	Fenced bool
	// history ends with the running process.
	history base.DiskHistory
}

type identityState struct {
	// identity is durable. savedIdentity is the latest, and may still be on its way to the disk.
	identity      Identity
	savedIdentity Identity
	// records and savedRecords are the named records, likewise.
	records      map[string][]byte
	savedRecords map[string][]byte

	heldFrames    [][]byte
	heldFrameSize int
}

func (i *Identity) encode() []byte {
	buffer := codec.AppendUint64(codec.AppendUint64(nil, i.DiskID), i.ClusterID)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, i.Generation), i.Store), i.StateID)
	buffer = codec.AppendBool(codec.AppendBool(buffer, i.IsBootstrapped), i.Fenced)
	buffer = codec.AppendUvarint(buffer, len(i.history))
	for _, run := range i.history {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, run.Incarnation), run.StartSequence)
	}
	return buffer
}

// DecodeIdentity returns the Identity among the named records of a log.
func DecodeIdentity(records map[string][]byte) (Identity, error) {
	reader := codec.MakeReader(records[identityKey])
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
		identity.history = append(identity.history,
			base.DiskRun{Incarnation: base.IncarnationID(reader.ReadUint64()), StartSequence: base.LogSequence(reader.ReadUvarint())})
	}
	if err := reader.Finish(); err != nil {
		return Identity{}, fmt.Errorf("decode the identity record: %w", err)
	}
	return identity, nil
}

func (n *Node) recoverIdentity(records map[string][]byte) (err error) {
	n.records, n.savedRecords = map[string][]byte{}, map[string][]byte{}
	for key, value := range records {
		n.records[key] = slices.Clone(value) // A copy, so that the replayed batch can be freed.
		n.savedRecords[key] = n.records[key]
	}
	if n.log.durableSequence == 0 {
		n.identity = Identity{DiskID: n.environment.GetRandom().Uint64() | 1, Store: base.MakeStoreID(n.options.Self.ID, 0)}
		return nil
	}
	if n.identity, err = DecodeIdentity(records); err != nil {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	if owner := n.identity.Store.GetNode(); owner != n.options.Self.ID {
		return fmt.Errorf("the data directory belongs to node id=%d, not to %q with id=%d", owner, n.options.Self.Name, n.options.Self.ID)
	}
	return nil
}

// startIncarnation makes the new incarnation durable before any frame names it.
func (n *Node) startIncarnation() (err error) {
	n.identity.history = n.identity.history.Begin(base.IncarnationID(n.environment.GetRandom().Uint64()|1), n.log.durableSequence)
	n.savedIdentity = n.identity
	n.savedRecords[identityKey] = n.identity.encode()
	n.log.durableSequence, err = n.log.file.Append(appendNamedRecord([]byte{logFormatVersion}, identityKey, n.savedRecords[identityKey]))
	return err
}

func (n *Node) getIncarnation() base.IncarnationID {
	return n.identity.history[len(n.identity.history)-1].Incarnation
}

// isRolledBack reports whether witness has seen a durable batch that this disk lacks.
func (n *Node) isRolledBack(witness base.Witness) bool {
	return n.identity.history.Contradicts(witness, n.log.durableSequence)
}

// saveRecord writes a named record and calls done, if it is not nil, once the record is durable.
func (n *Node) saveRecord(key string, value []byte, done func()) {
	n.savedRecords[key] = value
	batch := n.log.getBatch()
	batch.payload = appendNamedRecord(batch.payload, key, value)
	n.afterSync(func() {
		n.records[key] = value
		if done != nil {
			done()
		}
	})
}

// saveIdentity writes savedIdentity, and makes it the identity once it is durable.
func (n *Node) saveIdentity(done func()) {
	identity := n.savedIdentity
	n.saveRecord(identityKey, identity.encode(), func() {
		isNewState := identity.StateID != n.identity.StateID
		n.identity = identity
		if isNewState {
			n.activateState()
		}
		if done != nil {
			done()
		}
	})
}

func (n *Node) adoptStateID(id base.StateID) {
	if id > n.savedIdentity.StateID && !n.savedIdentity.Fenced {
		n.savedIdentity.StateID = id
		n.saveIdentity(nil)
	}
}

// holdFrame keeps a frame until its state ID is durable here. Dropping it is equivalent to packet loss.
func (n *Node) holdFrame(frame []byte) {
	if n.heldFrameSize += len(frame); n.heldFrameSize <= maxHeldFrameSize {
		n.heldFrames = append(n.heldFrames, frame)
	}
}

// activateState applies a new durable state ID. All shards read the same value, so only those that
// wait for a commit need to be woken; sync-recover also needs a marker from every leader.
func (n *Node) activateState() {
	n.logger.Info("activated a replication state", "state_id", n.identity.StateID, "mode", n.identity.StateID.GetMode().String())
	n.recoveredShards = nil
	for _, r := range n.watched {
		if r.leadership != nil {
			r.group.RefreshCommit()
			r.markDirty()
		}
	}
	n.invalidatePlans()
	n.agent.ReportNow()
	frames := n.heldFrames
	n.heldFrames, n.heldFrameSize = nil, 0
	for _, frame := range frames {
		n.ReceiveFrame(env.LaneForeground, frame)
	}
}
