package lineage

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A replica that a forced configuration omits keeps its data until its site has a new copy (package detachment). So a later
// promotion or recovery can meet its log, which shows nothing of that configuration. spec/detachment.pml is the model.

// canPartnerLog reports whether the replica of partner can continue with the entries of chosen. One that an earlier recovery has
// omitted cannot. A salvage may have changed the state without an entry, and the entries before that recovery may show a
// replica as suspended that it has made a voter.
func canPartnerLog(partner, chosen *ReplicaLog) bool {
	isOmitted := partner.GetRecoveryNumber() < chosen.GetRecoveryNumber() && chosen.ComputeLatest().Config.FindMember(partner.ID) == nil
	return !partner.Committed.IsLogOnly && !isOmitted && !chosen.HasDroppedEntry(partner.Committed.EntryID)
}

// HasUnlistedVoter reports whether the voters of c are in both sites, and another of the logs in the site of a voter does not
// show that it can vote. The shard would stay in its sync state, and a promotion from that log would not miss the voter (I8).
// With voters in one site, the shard first needs an async state, which such a promotion names.
func (c *Choice) HasUnlistedVoter(logs []ReplicaLog, cluster *topology.Topology) bool {
	getSite := func(id base.ReplicaID) base.SiteID { return cluster.FindNode(id.GetNode()).Site }
	if c.Partner == 0 || c.Log.Committed.IsLogOnly || getSite(c.Partner) == getSite(c.Log.ID) {
		return false
	}
	return slices.ContainsFunc(logs, func(log ReplicaLog) bool {
		isListedVoter := func(m raft.Member) bool { return c.IsVoter(m.ID) && m.Site == getSite(log.ID) && !m.Suspended }
		return !c.IsVoter(log.ID) && !log.Committed.IsLogOnly && !slices.ContainsFunc(log.ListMembers(), isListedVoter)
	})
}
