package router

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A node that is slow or stopping hands all its leaderships to the primary voters of its shards, and no layout changes.
// A redirect for each shard would cost a round trip to that slow node. So after its first redirect, the first attempt
// of each Call bypasses it, and goes to the shard's primary voter. If that does not lead, it redirects the Call back,
// which costs one round trip to a healthy node.

// selectLeader returns the node for the next attempt of a call that needs the leader, or nil.
func (t *routingTable) selectLeader(call *Call) *peer {
	presumedLeader := t.selectPeer(call.Request.Shard)
	call.bypassedPeer = nil
	isRetry := call.cause != nil
	if presumedLeader == nil || presumedLeader.handoverExpiry.Load() == 0 || isRetry {
		return presumedLeader
	}
	layout := &t.topology.Layouts[call.Request.Shard]
	if presumedLeader.node.ID != layout[topology.SlotLeader] {
		return presumedLeader
	}
	successor := t.findAvailablePeer(layout[topology.SlotPrimaryVoter])
	if successor == nil || successor.handoverExpiry.Load() != 0 {
		return presumedLeader
	}
	call.bypassedPeer = presumedLeader
	return successor
}

// observeRedirect starts or extends the bypass of source, if that has handed shard to hint against the layout.
func (r *Router) observeRedirect(shard base.ShardID, source, hint base.NodeID) {
	table := r.table.Load()
	layout, member := &table.topology.Layouts[shard], table.findPeer(source)
	if member != nil && source == layout[topology.SlotLeader] && hint == layout[topology.SlotPrimaryVoter] {
		member.handoverExpiry.Store(int64(r.getTime() + timing.ClientHandoverDuration))
	}
}

// observeBypass learns from the code with which successor answered the attempt that bypassed call.bypassedPeer.
func (r *Router) observeBypass(call *Call, successor base.NodeID, code command.Code) {
	bypassed := call.bypassedPeer
	if code == command.CodeOK {
		r.table.Load().targets[call.Request.Shard].CompareAndSwap(uint32(bypassed.node.ID), uint32(successor))
		return
	}
	// Transfers are paced, so a refusal before the expiry may concern a shard that is about to move.
	if expiry := bypassed.handoverExpiry.Load(); int64(r.getTime()) >= expiry {
		bypassed.handoverExpiry.CompareAndSwap(expiry, 0)
	}
}
