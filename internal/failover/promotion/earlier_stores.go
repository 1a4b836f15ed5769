package promotion

import (
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// Outside sync the controllers admit an empty directory even if its node's store has the site's only copy of a write. That store
// may only be unmounted. A shard that continues from a shorter log can never take its entries back, so a promotion asks for it first.

// ErrEarlierDisksNeeded is the ErrShardsUncovered of shards whose best log may be in a replaced store.
var ErrEarlierDisksNeeded = fmt.Errorf("%w or their last writes", ErrShardsUncovered)

func checkEarlierDisks(coverage SiteCoverage) error {
	if len(coverage.EarlierDiskNodes) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s started on an empty data directory after the last sync state, and the refill is incomplete",
		ErrEarlierDisksNeeded, strings.Join(coverage.EarlierDiskNodes, ", "))
}

// findNeededEarlierStores returns the names of those of nodes that have a promotable store before the one that answered,
// if that may be ahead of the best log of a shard.
func findNeededEarlierStores(view *failover.ClusterView, nodes []failover.NodeResponse, logsByShard [][]lineage.ReplicaLog) []string {
	names, layouts := []string{}, findNewestLayouts(view, nodes)
	for _, node := range nodes {
		if node.PromotableSerial == 0 || node.PromotableSerial >= node.GetStore().GetStoreSerial() {
			continue
		}
		for shard, logs := range logsByShard {
			isAssigned := shard < len(layouts) && slices.Contains(layouts[shard][:], node.ID)
			if mayEarlierStoreBeAhead(&node.Node, node.GetStore(), isAssigned, logs) {
				names = append(names, node.Name)
				break
			}
		}
	}
	return names
}

// mayEarlierStoreBeAhead takes the ranked logs of one shard, and the store with which node has answered.
func mayEarlierStoreBeAhead(node *topology.Node, store base.StoreID, isAssigned bool, logs []lineage.ReplicaLog) bool {
	if len(logs) == 0 {
		return isAssigned
	}
	members := logs[0].ListMembers()
	// The entry that added such a member follows every entry of the earlier stores.
	if slices.ContainsFunc(members, func(member raft.Member) bool { return member.ID.GetStore() == store }) {
		return false
	}
	return slices.ContainsFunc(members, func(member raft.Member) bool {
		hasLog := slices.ContainsFunc(logs, func(log lineage.ReplicaLog) bool { return log.ID == member.ID })
		// With isAssigned, the replica of any absent member may have moved to node after the end of the log.
		return member.Site == node.Site && !member.LogOnly && !hasLog && (isAssigned || node.IsPromotableEarlierStore(member.ID.GetStore()))
	})
}
