package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// checkRetirements verifies I11 for each store that a node table newly excludes, by a higher epoch or a removal.
// The stores of a generation before that of the table are covered by CheckPromotion and CheckExport instead.
func (c *Cluster) checkRetirements(generation base.Generation, nodes []*controlpb.Node) {
	for _, encoded := range nodes {
		node := controlpb.DecodeNode(encoded)
		for storeSerial := base.StoreSerial(1); storeSerial <= node.StoreSerial; storeSerial++ {
			id := base.MakeStoreID(node.ID, storeSerial)
			store := c.stores[id]
			if store == nil || store.isRetired || storeSerial == node.StoreSerial && node.State != topology.NodeRemoved {
				continue
			}
			store.isRetired = true
			if !store.IsDamaged && !store.isLossConfirmed && store.generation == generation {
				c.Counts["retirement of an intact disk"]++
				c.checkStoreIsRedundant(id)
				if node.State == topology.NodeRemoved && c.GetProcess(node.ID).InspectDisk().Identity.Store == id {
					c.checkRemovedCopies(c.GetProcess(node.ID))
				}
				store.wasRetiredIntact = true
			}
			store.IsDamaged = store.IsDamaged || c.GetProcess(node.ID).IsDamaged
		}
	}
}

// recordConfirmedLoss notes the stores that request gives up with a confirmation of data loss.
func (c *Cluster) recordConfirmedLoss(request proto.Message) {
	retirement, _ := request.(*twinkvv1.RetireNodesRequest)
	removal, _ := request.(*twinkvv1.RemoveNodeRequest)
	if retirement.GetConfirmDataLoss() != ClusterName && removal.GetConfirmDataLoss() != ClusterName {
		return
	}
	for _, p := range c.GetNodes() {
		if p.Store != nil && (slices.Contains(retirement.GetNames(), p.Spec.Name) || removal.GetName() == p.Spec.Name) {
			p.Store.isLossConfirmed = true
		}
	}
}

// checkStoreIsRedundant verifies that no shard has a majority of intact voters only with the store retired.
func (c *Cluster) checkStoreIsRedundant(retired base.StoreID) {
	isUsable := func(member raft.Member) bool {
		store := c.stores[member.ID.GetStore()]
		return store == nil || !store.IsDamaged && !store.isRetired // A bootstrap may not have created it yet.
	}
	wasUsable := func(member raft.Member) bool { return isUsable(member) || member.ID.GetStore() == retired }
	for shard := range base.ShardID(c.Options.ShardCount) {
		group := c.findLongestLog(shard)
		if group != nil && hasMajority(group.GetConfig(), wasUsable) && !hasMajority(group.GetConfig(), isUsable) {
			c.Failf("I11: the retirement of the intact store=%s takes the majority of shard=%d: %s", retired, shard, describeGroup(group))
		}
	}
}

// findLongestLog returns the replica of shard with the longest log on any mounted disk, or nil.
func (c *Cluster) findLongestLog(shard base.ShardID) (longest *raft.Group) {
	for _, p := range c.GetNodes() {
		group := p.InspectDisk().RecoverGroup(shard)
		if group != nil && (longest == nil || longest.GetLastID().IsBehind(group.GetLastID())) {
			longest = group
		}
	}
	return longest
}

// checkLeaderCompleteness verifies that a new leader has every entry that committed in an earlier term. It would
// otherwise overwrite the last copies.
func (c *Cluster) checkLeaderCompleteness(p *Process, shard base.ShardID, group *raft.Group) {
	record := c.getCommitRecord(shard, group.GetTerm())
	committed := raft.EntryID{Index: record.index, Term: record.terms[record.index]}
	if committed.Term >= group.GetTerm() || committed.Index < group.GetFirstIndex() {
		return
	}
	if term, _ := group.GetEntryTerm(committed.Index); term != committed.Term {
		c.Failf("I9: %s leads term=%d of shard=%d without the committed entry=%v", p, group.GetTerm(), shard, committed)
	}
}
