package router

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A query that names a snapshot needs no leader. Its Call tries each replica once, then waits in a retry queue of its
// shard and starts again. It never changes the presumed leader.

// ErrSnapshotInOneSite is the reason to retry a read of a snapshot that requires both sites.
var ErrSnapshotInOneSite = errors.New("the read requires both sites, and no reachable replica knows that the secondary site holds the snapshot")

var (
	errSnapshotIncomplete = errors.New("no reachable replica of the shard holds the whole snapshot")
	errNoLaterSnapshot    = errors.New("no reachable node knows a snapshot after that time; " +
		"without the primary site, read the secondary_snapshot of 'twinkv status'")
	errSnapshotDelayed = errors.New("no snapshot can be taken while a shard has no leader")
)

// The orders in which the slots of a layout are tried. Within a site, the replica that writes do not wait for is first.
var (
	secondaryFirst = [...]int{topology.SlotLearner, topology.SlotSecondaryVoter, topology.SlotPrimaryVoter, topology.SlotLeader}
	primaryFirst   = [...]int{topology.SlotPrimaryVoter, topology.SlotLeader, topology.SlotLearner, topology.SlotSecondaryVoter}
)

// Each pass with a multiple of sitePassPeriod as its number also asks the rest of the secondary site. A layout changes before
// its new nodes have copied the shard, so that site's only copies may be outside it.
const sitePassPeriod = 4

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
	if target != nil {
		call.triedNodes = append(call.triedNodes, target.node.ID)
	}
	return target
}

// listReplicas returns the nodes that may hold a snapshot of shard, in the order in which they are asked.
func (r *Router) listReplicas(table *routingTable, shard base.ShardID) []base.NodeID {
	layout, slots := &table.topology.Layouts[shard], secondaryFirst
	leader := table.findPeer(layout[topology.SlotLeader])
	if r.options.LocalSite != nil && leader != nil && leader.node.Site == *r.options.LocalSite {
		slots = primaryFirst
	}
	// During a move, the actual leader may be outside the layout.
	presumedLeader := base.NodeID(table.targets[shard].Load())
	return append([]base.NodeID{layout[slots[0]], layout[slots[1]], layout[slots[2]], layout[slots[3]], presumedLeader},
		table.listConnectedHosts(shard)...)
}

func (r *Router) findUntriedReplica(call *Call) *peer {
	table := r.table.Load()
	ids := r.listReplicas(table, call.Request.Shard)
	if call.expiry != nil && call.expiry.passCount%sitePassPeriod == sitePassPeriod-1 {
		for _, node := range table.topology.Nodes {
			if node.Site != table.topology.PrimarySite {
				ids = append(ids, node.ID)
			}
		}
	}
	for _, id := range ids {
		if slices.Contains(call.triedNodes, id) {
			continue
		}
		if member := table.findAvailablePeer(id); member != nil {
			return member
		}
	}
	return nil
}

// expiryEvidence has the refusals of a replica read. Replicas expire their history independently.
type expiryEvidence struct {
	// response is the latest one with CodeSnapshotExpired, and expiredNodes have sent one.
	response     *command.Response
	expiredNodes []base.NodeID
	// isClusterWide is set once an expiry was not Response.IsEarlyExpiry. No replica then needs to have the snapshot.
	isClusterWide bool
	// isRetained is set if a replica has refused for another reason in the current pass, and so may serve a later attempt.
	isRetained bool
	// passCount counts the finished passes since the first refusal.
	passCount int
}

// recordSnapshotRefusal returns the reason to retry the Call.
func (c *Call) recordSnapshotRefusal(source base.NodeID, response *command.Response) error {
	if !c.isReplicaRead() {
		return errSnapshotDelayed
	}
	if c.expiry == nil {
		c.expiry = &expiryEvidence{}
	}
	e := c.expiry
	if response.Code == command.CodeSnapshotExpired {
		e.response, e.isClusterWide = new(*response), e.isClusterWide || !response.IsEarlyExpiry
		e.response.Page = command.Page{} // The connection reuses its items.
		if !slices.Contains(e.expiredNodes, source) {
			e.expiredNodes = append(e.expiredNodes, source)
		}
		return errSnapshotIncomplete
	}
	e.isRetained = true
	switch {
	case c.Request.Query.Kind == command.QueryFindSnapshot:
		return errNoLaterSnapshot
	case c.Request.RequireBothSites:
		return ErrSnapshotInOneSite
	default:
		return errSnapshotIncomplete
	}
}

// finishReplicaPass follows the attempts at all available replicas, and reports whether the snapshot has expired.
func (r *Router) finishReplicaPass(call *Call) (isExpired bool) {
	call.triedNodes = nil
	e := call.expiry
	if e == nil {
		return false
	}
	layout := &r.GetTopology().Layouts[call.Request.Shard]
	mayHoldSnapshot := func(id base.NodeID) bool { return id != 0 && !slices.Contains(e.expiredNodes, id) }
	isExpired = e.response != nil && !e.isRetained && (e.isClusterWide || !slices.ContainsFunc(layout[:], mayHoldSnapshot))
	e.isRetained = false
	e.passCount++
	return isExpired
}

// ListReplicas returns the nodes that a read of a snapshot of shard asks, in that order. It can repeat one, and contain zero.
func (r *Router) ListReplicas(shard base.ShardID) []base.NodeID {
	return r.listReplicas(r.table.Load(), shard)
}
