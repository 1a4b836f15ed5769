package sim

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ScheduleRequiredAsync does the operator's part after the faults have ended: it forces a blocked switch to async, but
// only while a shard can never again commit under the two-site rule. Every other block must end by itself.
func (c *Cluster) ScheduleRequiredAsync() {
	for shard := range base.ShardID(c.Options.ShardCount) {
		if c.hasLostEveryRemoteVoter(shard) && c.GetSummary().GetAsyncBlocked() {
			c.Counts["async forced by lost disks"]++
			c.SubmitForce(c.FindLeader(shard))
			break
		}
	}
	c.Schedule(time.Second, c.ScheduleRequiredAsync)
}

// hasLostEveryRemoteVoter reports whether faults have destroyed the disk of each member in the leader's other site that
// may get a vote. A suspended one may, unless mayLackRetirement holds. An intact disk that the controllers have retired does not count,
// and neither does one that is still in use after a bit flip or a rollback.
func (c *Cluster) hasLostEveryRemoteVoter(shard base.ShardID) bool {
	leader := c.FindLeader(shard)
	return leader != nil && !slices.ContainsFunc(leader.GetGroup(shard).GetCommittedConfig().Members, func(m raft.Member) bool {
		store := c.stores[m.ID.GetStore()]
		isDestroyed := store != nil && store.IsDamaged && !store.wasRetiredIntact &&
			(store.isBanned || store.isRetired || !c.GetProcess(m.ID.GetNode()).IsRunning())
		isSuspended := m.Suspended || c.hasCommittedSuspension(leader, shard, m.ID)
		return m.Site != leader.Spec.Site && !m.LogOnly && !isDestroyed && (!isSuspended || !c.mayLackRetirement(m.Site))
	})
}

// mayLackRetirement reports whether a promotion of site might know of no retirement, because destroyed disks are a majority.
func (c *Cluster) mayLackRetirement(site base.SiteID) bool {
	nodes := map[base.NodeID]bool{}
	for id, store := range c.stores {
		if spec := c.GetProcess(id.GetNode()).Spec; store.IsDamaged && spec.Site == site && spec.Role == topology.RoleStorage {
			nodes[spec.ID] = true
		}
	}
	return 2*len(nodes) > len(c.GetSiteNodes(site))
}

// hasCommittedSuspension reports whether the last configuration that any replica has committed suspends id. After a
// power loss, the commit index of leader can precede that configuration.
func (c *Cluster) hasCommittedSuspension(leader *Process, shard base.ShardID, id base.ReplicaID) bool {
	config := c.getCommitRecord(shard, leader.GetGroup(shard).GetTerm()).config
	return config != nil && slices.ContainsFunc(config.Members, func(m raft.Member) bool { return m.ID == id && m.Suspended })
}
