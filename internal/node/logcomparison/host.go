package logcomparison

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Host is the replica that a Comparison guards.
type Host interface {
	IsReachable(id base.ReplicaID) bool
	// IsStoreGone reports whether store can never answer again.
	IsStoreGone(store base.StoreID) bool
	GetPeer(id base.NodeID) Peer
	// SendQuery sends a message of the replica, at once if isUrgent is set.
	SendQuery(query *raft.Message, isUrgent bool)
	// SkipForgottenEpochs raises the node's epoch to DiskVerification.ReservedEpoch.
	SkipForgottenEpochs()
	// MarkDirty follows a change of the Raft group, and InvalidateNeighbors one of the result of VisitCandidateMembers.
	MarkDirty()
	InvalidateNeighbors()
}

// Peer is what another node has shown about this node's disk.
type Peer struct {
	// EchoingStore is the peer's store once that has passed the rollback check and echoed a heartbeat, and zero before.
	EchoingStore base.StoreID
	// EvidenceStore is the peer's store, if the controllers passed on its witness and that agreed with this disk.
	EvidenceStore base.StoreID
	// WasDetachedAtStart is set if the recovered log said that this node was detached from the peer.
	WasDetachedAtStart bool
}

// DiskVerification is the node's knowledge about disks that may have lost synced writes.
type DiskVerification struct {
	// IsVerified is set once this node's disk is known to hold all that earlier processes promised.
	IsVerified bool
	// IsWaived is set if an operator has ended the wait for unreachable voters.
	IsWaived bool
	// HasSeenSync is set if the mode has been sync since the admission. Every entry that committed with an
	// earlier process is then on a voter in each site.
	HasSeenSync bool
	// ReservedEpoch is above every epoch that the disk can have forgotten, or zero if the controllers have reserved none.
	ReservedEpoch base.Epoch
	// SurveyedNodes wait for the controllers to admit their new disks or to remove them. The slice is never modified.
	SurveyedNodes []base.NodeID
	// ReplacementNodes are the surveyed nodes with new disks. The slice is never modified.
	ReplacementNodes []base.NodeID
	// RebuildingNodes are the surveyed nodes that have quarantined their earlier stores. The slice is never modified.
	RebuildingNodes []base.NodeID
	// RetiredStores is the argument of raft.Group.SetRetiredStores. The slice is never modified.
	RetiredStores []base.StoreID
}
