package txmessage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// Cluster is what a Router knows about the other nodes.
type Cluster interface {
	GetInstant() env.Instant
	GetLayout(shard base.ShardID) *topology.Layout
	// IsReachable is true for the node itself.
	IsReachable(node base.NodeID) bool
	// FindLocalLeader returns the node itself if it serves shard, and otherwise zero.
	FindLocalLeader(shard base.ShardID) base.NodeID
}

// Router estimates the leader of each shard from its layout and from refusals.
type Router struct {
	cluster Cluster
	// hints has only the shards whose leader may differ from the first node of their layout.
	hints  map[base.ShardID]base.NodeID
	relays relayTable
	// targets are sorted. See ListTargets.
	targets       []base.NodeID
	hasNewTargets bool
}

// FindLeader returns the node that should get the next request for shard, or zero if no candidate is reachable.
func (r *Router) FindLeader(shard base.ShardID) base.NodeID {
	if self := r.cluster.FindLocalLeader(shard); self != 0 {
		return self
	}
	if hint := r.hints[shard]; r.checkCandidate(hint) {
		return hint
	}
	return r.findCandidate(r.cluster.GetLayout(shard), 0)
}

// HasReachablePrimaryVoter reports whether one of the two primary voters in the layout of shard is reachable.
func (r *Router) HasReachablePrimaryVoter(shard base.ShardID) bool {
	return slices.ContainsFunc(r.cluster.GetLayout(shard)[:topology.SlotSecondaryVoter], r.checkCandidate)
}

// ObserveRefusal takes a refusal from sender, which names leader or else zero.
func (r *Router) ObserveRefusal(shard base.ShardID, sender, leader base.NodeID) {
	if r.FindLeader(shard) != sender { // An earlier refusal has changed the route already.
		return
	}
	if leader != 0 && !r.cluster.IsReachable(leader) && r.cluster.IsReachable(sender) {
		r.relays.observeLeader(leader, sender, r.cluster.GetInstant())
	}
	layout := r.cluster.GetLayout(shard)
	if !r.checkCandidate(leader) {
		leader = r.findCandidate(layout, slices.Index(layout[:], sender)+1)
	}
	if r.hints[shard] = leader; leader == layout[topology.SlotLeader] {
		delete(r.hints, shard)
	}
}

// findCandidate searches layout cyclically from firstSlot.
func (r *Router) findCandidate(layout *topology.Layout, firstSlot int) base.NodeID {
	for offset := range layout {
		if node := layout[(firstSlot+offset)%len(layout)]; r.checkCandidate(node) {
			return node
		}
	}
	return 0
}

// checkCandidate reports whether node is reachable. Otherwise it adds node to the targets.
func (r *Router) checkCandidate(node base.NodeID) bool {
	if node == 0 {
		return false
	}
	if r.IsReachable(node) {
		return true
	}
	if index, isKnown := slices.BinarySearch(r.targets, node); !isKnown {
		r.targets, r.hasNewTargets = slices.Insert(r.targets, index, node), true
	}
	return false
}

// IsReachable reports whether a message to node can arrive.
func (r *Router) IsReachable(node base.NodeID) bool { return r.FindNextHop(node) != 0 }

// HasNewTargets reports whether the result of ListTargets has changed since its last call.
func (r *Router) HasNewTargets() bool { return r.hasNewTargets }

// ListTargets returns the candidates that have ever been unreachable. Only nodes that exchange heartbeats are reachable, so
// the caller must send heartbeats to these, even if they share no shard with it.
func (r *Router) ListTargets() []base.NodeID {
	r.hasNewTargets = false
	return r.targets
}
