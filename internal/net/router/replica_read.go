package router

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A query that names a snapshot needs no leader. Its Call tries each replica once, then waits in the shard's retry
// queue and starts again. It never changes the presumed leader.

var (
	errSnapshotIncomplete = errors.New("no reachable replica of the shard holds the whole snapshot")
	errSnapshotInOneSite  = errors.New("the read requires both sites, and no reachable replica knows that the secondary site holds the snapshot")
	errNoLaterSnapshot    = errors.New("no reachable node knows a snapshot after that time; " +
		"without the primary site, read the secondary_snapshot of 'twinkv status'")
	errSnapshotDelayed = errors.New("no snapshot can be taken while a shard has no leader")
)

// The orders in which the slots of a layout are tried. Within a site, the replica that writes do not wait for is first.
var (
	secondaryFirst = [...]int{topology.SlotLearner, topology.SlotSecondaryVoter, topology.SlotPrimaryVoter, topology.SlotLeader}
	primaryFirst   = [...]int{topology.SlotPrimaryVoter, topology.SlotLeader, topology.SlotLearner, topology.SlotSecondaryVoter}
)

func (c *Call) isReplicaRead() bool { return c.Request.Query.Snapshot != nil }

// selectTarget returns the node for the next attempt of call, or nil.
func (r *Router) selectTarget(call *Call) *peer {
	if call.Node != 0 {
		return r.table.Load().findAvailablePeer(call.Node)
	}
	if !call.isReplicaRead() {
		return r.table.Load().selectLeader(call)
	}
	target := r.findUntriedReplica(call)
	if target == nil {
		call.triedNodes, call.hasTriedAllReplicas = nil, true
	} else {
		call.triedNodes = append(call.triedNodes, target.node.ID)
	}
	return target
}

// listReplicas returns the nodes that may hold a snapshot of shard, in the order in which they are asked.
func (r *Router) listReplicas(table *routingTable, shard base.ShardID) [5]base.NodeID {
	layout, slots := &table.topology.Layouts[shard], secondaryFirst
	leader := table.findPeer(layout[topology.SlotLeader])
	if r.options.LocalSite != nil && leader != nil && leader.node.Site == *r.options.LocalSite {
		slots = primaryFirst
	}
	// During a move, the actual leader may be outside the layout.
	presumedLeader := base.NodeID(table.targets[shard].Load())
	return [...]base.NodeID{layout[slots[0]], layout[slots[1]], layout[slots[2]], layout[slots[3]], presumedLeader}
}

func (r *Router) findUntriedReplica(call *Call) *peer {
	table := r.table.Load()
	for _, id := range r.listReplicas(table, call.Request.Shard) {
		if slices.Contains(call.triedNodes, id) {
			continue
		}
		if member := table.findAvailablePeer(id); member != nil {
			return member
		}
	}
	return nil
}

// classifySnapshotRefusal returns the reason to retry call, or nil if code is final.
func (r *Router) classifySnapshotRefusal(call *Call, code command.Code) error {
	switch {
	case !call.isReplicaRead():
		return errSnapshotDelayed
	case code == command.CodeSnapshotUnavailable && call.Request.Query.Kind == command.QueryFindSnapshot:
		return errNoLaterSnapshot
	case code == command.CodeSnapshotUnavailable && call.Request.RequireBothSites:
		return errSnapshotInOneSite
	case code == command.CodeSnapshotUnavailable:
		return errSnapshotIncomplete
	// Replicas expire their history independently, so a refusal is final only after all of them have been asked.
	case call.hasTriedAllReplicas || r.findUntriedReplica(call) == nil:
		return nil
	default:
		return errSnapshotIncomplete
	}
}
