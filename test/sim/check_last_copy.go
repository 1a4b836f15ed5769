package sim

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// lastCopyChecker verifies that no site loses its last copy of a sync write without a confirmation (I11). It uses the replicas
// themselves, and nothing that a leader knows about them. A sync write is any entry up to one that committed in both sites.
type lastCopyChecker struct {
	// syncEntries has the last entry of each shard that committed under the two-site rule.
	syncEntries map[base.ShardID]raft.EntryID
	// copies has the end of the log of each replica with data, until its node deletes it. A fault removes no element.
	copies map[copyLocation]raft.EntryID
}

type copyLocation struct {
	shard base.ShardID
	store base.StoreID
}

func makeLastCopyChecker() lastCopyChecker {
	return lastCopyChecker{map[base.ShardID]raft.EntryID{}, map[copyLocation]raft.EntryID{}}
}

func hasData(group *raft.Group) bool {
	return group != nil && group.GetCommitIndex() > 0 && !group.IsLogOnly()
}

func (k *lastCopyChecker) observeSyncCommit(shard base.ShardID, id raft.EntryID) {
	if k.syncEntries[shard].IsBehind(id) {
		k.syncEntries[shard] = id
	}
}

// observeCopy takes the replica of shard on p before and after an input. Either may be nil.
func (c *Cluster) observeCopy(p *Process, shard base.ShardID, before, after *raft.Group) {
	isDeleted := before != after && hasData(before)
	if isDeleted {
		delete(c.lastCopies.copies, copyLocation{shard, before.GetID().GetStore()})
	}
	if hasData(after) {
		c.lastCopies.copies[copyLocation{shard, after.GetID().GetStore()}] = after.GetLastID()
	}
	if !isDeleted {
		return
	}
	c.Counts["deletion of a replica with data"]++
	if after != nil {
		c.Counts["replacement of a detached replica"]++
	}
	// A fault can destroy the other copy after the leader's decision, so a store counts whatever has happened to it since.
	if id := c.findLastSyncEntry(shard, before); !c.hasCopyInSite(shard, p.Spec.Site, id, func(*storeRecord) bool { return true }) {
		c.Failf("I11: %s deleted its site's last copy of entry=%v of shard=%d: %s", p, id, shard, describeGroup(before))
	}
}

// checkRemovedCopies runs when the controllers have removed the node p, whose disk is intact, without a confirmation.
func (c *Cluster) checkRemovedCopies(p *Process) {
	isRemaining := func(store *storeRecord) bool { return store != nil && (!store.isRetired || store.IsDamaged) }
	for shard := range base.ShardID(c.Options.ShardCount) {
		if group := p.InspectDisk().RecoverGroup(shard); hasData(group) {
			if id := c.findLastSyncEntry(shard, group); !c.hasCopyInSite(shard, p.Spec.Site, id, isRemaining) {
				c.Failf("I11: the removal of %s takes its site's last copy of entry=%v of shard=%d", p, id, shard)
			}
		}
	}
}

// findLastSyncEntry returns the last entry of group that a sync write may precede.
func (c *Cluster) findLastSyncEntry(shard base.ShardID, group *raft.Group) raft.EntryID {
	id := raft.EntryID{Index: c.findLastCommittedIndex(shard, group)}
	id.Term, _ = group.GetEntryTerm(id.Index)
	if syncEntry := c.lastCopies.syncEntries[shard]; syncEntry.IsBehind(id) {
		return syncEntry
	}
	return id
}

// hasCopyInSite reports whether a store of site that satisfies isCounted has a log that reaches id, or follows a later forced recovery.
func (c *Cluster) hasCopyInSite(shard base.ShardID, site base.SiteID, id raft.EntryID, isCounted func(*storeRecord) bool) bool {
	for location, last := range c.lastCopies.copies { // Order-independent: the loop only searches.
		isInSite := location.shard == shard && c.GetProcess(location.store.GetNode()).Spec.Site == site
		if isInSite && !last.IsBehind(id) && isCounted(c.stores[location.store]) {
			return true
		}
	}
	return id.Index == 0
}
