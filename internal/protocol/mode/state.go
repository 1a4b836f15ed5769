package mode

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// NodeSet is the set of a site's storage nodes that hold leases and prepared states, and of which a
// promotion needs a majority.
type NodeSet struct {
	// Version increases with each change. A change adds or removes one node, fills or empties the set, or
	// replaces the Guard.
	Version uint64
	Nodes   []base.NodeID // Sorted.
	// IsConfirmed is set once a majority of Nodes is known to have persisted a version with these Nodes. No promotion can then
	// rely on earlier ones, so the next step needs no answer from members that have been lost since.
	IsConfirmed bool
}

// hasNoPredecessor reports whether no promotion can rely on an earlier set. The first version of a generation has none.
func (s NodeSet) hasNoPredecessor() bool { return s.IsConfirmed || s.Version == 1 }

// Contains reports whether node is a member.
func (s NodeSet) Contains(node base.NodeID) bool { return slices.Contains(s.Nodes, node) }

// HasMajority reports whether test holds for more than half of the nodes. It is false for an empty set.
func (s NodeSet) HasMajority(test func(base.NodeID) bool) bool {
	count := 0
	for _, node := range s.Nodes {
		if test(node) {
			count++
		}
	}
	return 2*count > len(s.Nodes)
}

// IntersectsEveryMajority reports whether test holds for at least half of the nodes. It is false for an empty set.
func (s NodeSet) IntersectsEveryMajority(test func(base.NodeID) bool) bool {
	return len(s.Nodes) > 0 && !s.HasMajority(func(node base.NodeID) bool { return !test(node) })
}

// stepTowards returns the set that differs from s by one node and is closer to target. Additions come first.
//
// An empty set has no majority to intersect, so it becomes target at once. On the way through sets of one and two
// nodes, the failure of a single node would block every further step.
func (s NodeSet) stepTowards(target []base.NodeID) NodeSet {
	if len(s.Nodes) == 0 {
		return NodeSet{Version: s.Version + 1, Nodes: slices.Clone(target)}
	}
	next := NodeSet{Version: s.Version + 1, Nodes: slices.Clone(s.Nodes)}
	for _, node := range target {
		if index, found := slices.BinarySearch(next.Nodes, node); !found {
			next.Nodes = slices.Insert(next.Nodes, index, node)
			return next
		}
	}
	index := slices.IndexFunc(next.Nodes, func(node base.NodeID) bool { return !slices.Contains(target, node) })
	next.Nodes = slices.Delete(next.Nodes, index, index+1)
	return next
}

// State is the replicated part of the mode protocol.
type State struct {
	// ActiveID is the state that nodes adopt. It determines the mode.
	ActiveID base.StateID
	// ConfirmedID is the last sync state that a majority of each node set has persisted.
	ConfirmedID base.StateID
	// UnplannedAsyncCount counts recent unplanned switches to async.
	UnplannedAsyncCount int
	// Maintenance holds the cluster in async mode.
	Maintenance bool
	// LeaseLimits has the nodes whose leases async_after does not bound. It is replaced, never modified.
	LeaseLimits []LeaseLimit
	// Sets is indexed by site. The primary site's set is empty, except during a switchover.
	Sets [base.SiteCount]NodeSet
	// Guard belongs to the current versions of Sets.
	Guard Guard
	// PreviousGuards belong to earlier versions, which may be the newest that a majority has. It is replaced, never
	// modified.
	PreviousGuards []Guard
	// ForcedID is the last async state that an operator has exempted from the guards, or zero.
	ForcedID base.StateID
	// RequiredAsyncID is the last async state that lost controllers may have started on nodes that did not answer, or zero.
	RequiredAsyncID base.StateID
	// ProposedSyncID is the last sync state for which every shard has committed its recovery marker, or zero. That state
	// starts only after a majority of each node set has stored the ID, so every promotion knows the last sync state.
	ProposedSyncID base.StateID
	// IsBarrierPending is set while the barrier of the active async state runs. CompleteBarrierID is the last state whose
	// barrier no node has left early, or zero. See barrier.go.
	IsBarrierPending  bool
	CompleteBarrierID base.StateID
}

// mayHaveLeftActiveState reports whether a node may be in RequiredAsyncID already. With the manual policy, only a state that
// an operator has requested can have started.
func (s *State) mayHaveLeftActiveState() bool {
	return s.RequiredAsyncID == s.ActiveID.GetNextAsync() && !s.Guard.IsManual
}

// GetVisibleID returns the state that status shows: a sync state only once it is confirmed, and while no node can have left it.
func (s *State) GetVisibleID() base.StateID {
	if s.mayHaveLeftActiveState() && s.ActiveID.GetMode() != base.ModeAsync {
		return s.RequiredAsyncID
	}
	return s.getConfirmedActiveID()
}

// getConfirmedActiveID returns ActiveID, or the state before it while ActiveID is an unconfirmed sync state.
func (s *State) getConfirmedActiveID() base.StateID {
	if s.ActiveID.GetMode() == base.ModeSync && s.ConfirmedID != s.ActiveID {
		return s.ActiveID - 1
	}
	return s.ActiveID
}

// GetProposedSyncID returns the sync state that the nodes should store as consented, or zero. Unlike ProposedSyncID, it
// covers the first state of a cluster and a sync state that started at an earlier cluster version.
func (s *State) GetProposedSyncID() base.StateID {
	if s.ActiveID.GetMode() == base.ModeSync {
		return s.ActiveID
	}
	return s.ProposedSyncID
}

// HasMajorities reports whether there is a node set, and test holds for a majority of each.
func (s *State) HasMajorities(test func(base.NodeID) bool) bool {
	found := false
	for _, set := range s.Sets {
		if len(set.Nodes) > 0 {
			if !set.HasMajority(test) {
				return false
			}
			found = true
		}
	}
	return found
}

// ComputeRecoverDelay returns how long the secondary site must be stable before sync-recover starts.
func (s *State) ComputeRecoverDelay(recoverAfter time.Duration) time.Duration {
	limit := max(recoverAfter, maxRecoverDelay)
	delay := recoverAfter
	for count := 1; count < s.UnplannedAsyncCount && delay < limit; count++ {
		delay *= 2
	}
	return min(delay, limit)
}
