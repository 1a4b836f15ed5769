package failover

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A node that answers a promotion has a disk of one of three kinds:
//
//   - Current: it holds every write that the node acknowledged. Only such a disk supports no-data-loss.
//   - Rolled back: a peer or a controller has seen a write that it lacks.
//   - Unverified: the node has restarted, and neither is proven. A witness is always somewhat older than the last
//     write, so it can expose a rollback but cannot rule one out. An operator can attest that the disk is intact.
//
// The logs of all three kinds enter the plan. An old log is still a valid Raft log, and may be a shard's last one.

// separateRolledBackNodes has each restarted node compare its disk with the witnesses of all nodes and of the
// controllers that it hears. It moves the nodes that fail the comparison from states to rolledBack.
func (c *Coordinator) separateRolledBackNodes(view *clusterView) {
	c.compareWithWitnesses(view, uint32(view.Generation))
	c.compareWithWitnesses(view, uint32(view.Generation-1))
}

// compareWithWitnesses checks the nodes of generation. Witnesses of an earlier one do not apply to them, because the
// promotion has adopted each disk as it was.
func (c *Coordinator) compareWithWitnesses(view *clusterView, generation uint32) {
	var restarted []topology.Node
	request := &failoverpb.Request{}
	for _, node := range view.listNodes() {
		state := view.states[node.ID]
		if state == nil || state.Generation < generation {
			continue
		}
		if state.Generation == generation && (!state.Admitted || !state.DiskCurrent) {
			restarted = append(restarted, node)
		}
		request.Witnesses = append(request.Witnesses, state.GetWitnesses()...)
	}
	if len(restarted) == 0 {
		return
	}
	for i, reply := range c.Caller.CallNodes(restarted, request, cmp.Or(c.ProbeTimeout, DefaultProbeTimeout)) {
		id := restarted[i].ID
		if reply.Response.GetRolledBack() {
			view.rolledBack[id] = view.states[id]
		}
		if reply.Err != nil || reply.Response.RolledBack {
			delete(view.states, id)
		}
	}
}

// findState returns the state of a node that answered the probe with any disk, or nil.
func (v *clusterView) findState(id base.NodeID) *failoverpb.NodeState {
	return cmp.Or(v.states[id], v.rolledBack[id])
}

// listSurvivors returns the nodes that take part in a fence or a promotion of the secondary site.
func (v *clusterView) listSurvivors() []nodeResponse {
	return v.listSiteSurvivors(v.getSecondarySite())
}

// listSiteSurvivors is listIntact with the rolled-back nodes.
func (v *clusterView) listSiteSurvivors(site base.SiteID) []nodeResponse {
	survivors := v.listIntact(site)
	for _, node := range v.listNodes() {
		found := nodeResponse{Node: node, State: v.rolledBack[node.ID]}
		if node.Site == site && v.hasNewestStore(found) {
			survivors = append(survivors, found)
		}
	}
	return survivors
}

// hasNewestStore reports whether node answered in the newest generation, from a store that was not replaced.
func (v *clusterView) hasNewestStore(node nodeResponse) bool {
	return node.State.GetGeneration() == uint32(v.Generation) && node.getStore().GetStoreSerial() >= node.StoreSerial
}

func (v *clusterView) isRolledBack(node nodeResponse) bool { return v.rolledBack[node.ID] != nil }

func (v *clusterView) isDiskCurrent(node nodeResponse) bool {
	return !v.isRolledBack(node) && (node.State.DiskCurrent || v.areDisksAttested)
}

// findNewestSet returns the secondary node set with the highest version that nodes know, or nil.
func findNewestSet(nodes []nodeResponse) *controlpb.NodeSet {
	var set *controlpb.NodeSet
	for _, node := range nodes {
		if node.State.SiteSet.GetVersion() > set.GetVersion() {
			set = node.State.SiteSet
		}
	}
	return set
}

func countMembers(set *controlpb.NodeSet, nodes []nodeResponse) (count int) {
	for _, id := range set.GetNodes() {
		if containsNode(nodes, base.NodeID(id)) {
			count++
		}
	}
	return count
}

// hasQuorum reports whether present may decide a step. A rolled-back node may have forgotten a plan that it
// accepted, so it counts only if the whole set answers: no absent node can then be executing another plan.
func (v *clusterView) hasQuorum(present []nodeResponse) (intactCount int, hasQuorum bool) {
	set := findNewestSet(present)
	size := len(set.GetNodes())
	intactCount = countMembers(set, slices.DeleteFunc(slices.Clone(present), v.isRolledBack))
	return intactCount, 2*intactCount > size || size > 0 && countMembers(set, present) == size
}

// markErasedReplicas clears DiskCurrent of each survivor that may have lost a replica to a rollback: the best log lists it as a
// member, and it cannot account for that replica. The node's own verification covers only the shards that were in its layouts
// when it started.
func markErasedReplicas(survivors []nodeResponse, logsByShard [][]ReplicaLog) {
	for shard, logs := range logsByShard {
		if len(logs) == 0 {
			continue
		}
		for _, member := range logs[0].listMembers() {
			store := member.ID.GetStore()
			if member.LogOnly || member.Suspended || slices.ContainsFunc(logs, func(log ReplicaLog) bool { return log.ID.GetStore() == store }) {
				continue
			}
			for _, node := range survivors {
				if node.getStore() == store && node.Unerased != nil && node.Unerased.Serials[uint32(shard)] < member.ID.GetSerial() {
					node.State.DiskCurrent = false
				}
			}
		}
	}
}
