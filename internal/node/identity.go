package node

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

const (
	// maxHeldFrameSize bounds the frames that wait for a state ID to become durable.
	maxHeldFrameSize = 32 << 20
)

type identityState struct {
	// identity is durable. savedIdentity is the latest, and may still be on its way to the disk.
	identity      raftlog.Identity
	savedIdentity raftlog.Identity
	// heldFrames carry a state ID that is not durable here yet. heldFrameSize includes the dropped ones.
	heldFrames    [][]byte
	heldFrameSize int
}

func (n *Node) recoverIdentity(records map[string][]byte) (err error) {
	if n.log.GetDurableSequence() == 0 {
		diskID := n.environment.GetRandom().Uint64() | 1
		n.identity = raftlog.Identity{DiskID: diskID, Store: base.MakeStoreID(n.options.Self.ID, 0)}
		n.verification.isNewDisk = true
		return nil
	}
	n.identity, err = raftlog.DecodeIdentity(records)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	return nil
}

// startIncarnation makes the new incarnation durable before any frame names it.
func (n *Node) startIncarnation() error {
	incarnation := base.IncarnationID(n.environment.GetRandom().Uint64() | 1)
	n.identity.History = n.identity.History.Begin(incarnation, n.log.GetDurableSequence())
	n.savedIdentity = n.identity
	return n.log.SaveRecordBlocking(raftlog.IdentityKey, n.identity.Encode())
}

// isRolledBack reports whether witness has seen a durable batch that this disk lacks.
func (n *Node) isRolledBack(witness base.Witness) bool {
	return n.identity.History.Contradicts(witness, n.log.GetDurableSequence())
}

// saveIdentity writes savedIdentity, and makes it the identity once it is durable.
func (n *Node) saveIdentity(done func()) {
	identity := n.savedIdentity
	n.log.SaveRecord(raftlog.IdentityKey, identity.Encode(), func() {
		isNewState := identity.StateID != n.identity.StateID
		n.identity = identity
		n.partition.SetIdentity(identity)
		if isNewState {
			n.announceState()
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
	n.heldFrameSize += len(frame)
	if n.heldFrameSize <= maxHeldFrameSize {
		n.heldFrames = append(n.heldFrames, frame)
	}
}

// announceState reports a new durable state ID, and delivers the frames that waited for it.
func (n *Node) announceState() {
	n.logger.Info("activated a replication state",
		"state_id", n.identity.StateID, "mode", n.identity.StateID.GetMode().String())
	n.agent.ReportNow()
	frames := n.heldFrames
	n.heldFrames, n.heldFrameSize = nil, 0
	n.ReceiveFrames(frames...)
}
