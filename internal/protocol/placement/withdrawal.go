package placement

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// FullDiskAction is what a node does while its disk is full. The zero value is unknown, and acts as FullDiskRefuse.
type FullDiskAction uint8

const (
	// FullDiskRefuse refuses the puts of its shards, and keeps the rest of the disk for deletes.
	FullDiskRefuse FullDiskAction = iota + 1
	// FullDiskAccept uses half of that rest for puts. The node can be replaced, but its shards still need it.
	FullDiskAccept
	// FullDiskWithdraw acts as a failed node.
	FullDiskWithdraw
)

// WithdrawalPolicy decides which nodes act as failed while their disks are full, so that their shards accept puts.
//
// Such a node also misses the deletes that could free its disk, so the others of its site must have the space to replace it.
// A node returns if a shard is unavailable without it, since a full member can still vote. The decision precedes
// the fault, so that no put is refused meanwhile.
type WithdrawalPolicy struct {
	states map[base.NodeID]withdrawalState
}

type withdrawalState struct {
	action FullDiskAction
	// neededSince starts the current period in which the node is withdrawn and one of its shards is unavailable, or is zero.
	neededSince env.Instant
	// retryAt is the earliest permission after the node has had to return.
	retryAt env.Instant
}

// nodeDuties summarizes the layouts that name one node.
type nodeDuties struct {
	isUp                          bool
	replicaCount                  int
	hasUnservedShard, hasDownMate bool
}

// Update decides for each of nodes, which must include every node that layouts names.
func (w *WithdrawalPolicy) Update(now env.Instant, layouts []topology.Layout, nodes []Node, isServed func(base.ShardID) bool) {
	duties := listDuties(layouts, nodes, isServed)
	previous := w.states
	w.states = make(map[base.NodeID]withdrawalState, len(nodes))
	for _, node := range nodes {
		state, duty := previous[node.ID], &duties[node.ID]
		switch {
		case !node.IsWithdrawn || !duty.hasUnservedShard:
			state.neededSince = 0
		case state.neededSince == 0:
			state.neededSince = now
		case now.Sub(state.neededSince) >= timing.WithdrawalTimeout:
			state.retryAt = now.Add(timing.WithdrawalRetryInterval)
		}
		switch {
		case !canReplace(&node, nodes, duties):
			state.action = FullDiskRefuse
		case now < state.retryAt || !node.IsWithdrawn && duty.hasDownMate:
			state.action = FullDiskAccept
		default:
			state.action = FullDiskWithdraw
		}
		w.states[node.ID] = state
	}
}

// GetAction returns the last decision for node, or zero before the first Update.
func (w *WithdrawalPolicy) GetAction(node base.NodeID) FullDiskAction { return w.states[node].action }

// listDuties returns a slice that is indexed by node ID.
func listDuties(layouts []topology.Layout, nodes []Node, isServed func(base.ShardID) bool) []nodeDuties {
	var maxID base.NodeID
	for _, node := range nodes {
		maxID = max(maxID, node.ID)
	}
	duties := make([]nodeDuties, int(maxID)+1)
	for _, node := range nodes {
		duties[node.ID].isUp = node.IsUp
	}
	for shard, layout := range layouts {
		isUnserved := !isServed(base.ShardID(shard))
		for slot, id := range layout {
			duty := &duties[id]
			duty.replicaCount++
			duty.hasUnservedShard = duty.hasUnservedShard || isUnserved
			// Without both secondary nodes, a shard continues in async.
			duty.hasDownMate = duty.hasDownMate || slot < topology.SlotSecondaryVoter && !duties[layout[slot^1]].isUp
		}
	}
	return duties
}

// canReplace reports whether the other nodes of its site have the space for the replicas of node.
func canReplace(node *Node, nodes []Node, duties []nodeDuties) bool {
	peerCount, spareCount := 0, 0.0
	for index := range nodes {
		other := &nodes[index]
		if other.Site != node.Site || other.ID == node.ID || other.IsLeaving || other.IsWithdrawn {
			continue
		}
		if count := other.getReplicaLimit() - float64(duties[other.ID].replicaCount); count > 0 {
			peerCount, spareCount = peerCount+1, spareCount+count
		}
	}
	return peerCount >= 2 && spareCount >= float64(duties[node.ID].replicaCount)
}
