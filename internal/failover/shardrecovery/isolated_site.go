package shardrecovery

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// The operator's machine can reach a secondary site that the primary site cannot. Its replicas then complete no majority, so a recovery
// treats them like those of a site that does not answer.

// omitIsolatedSite removes the secondary nodes from view if deadNames has their site, and each of them has lost contact with the
// controllers. It fails if they can elect a leader by themselves, which would serve stale reads.
func omitIsolatedSite(c *failover.Coordinator, view *failover.ClusterView, deadNames []string) error {
	site := view.GetSecondarySite()
	secondaries := view.ListIntact(site)
	var primaryStateID uint64
	for _, node := range view.ListIntact(view.PrimarySite) {
		primaryStateID = max(primaryStateID, node.State.ActiveStateId)
	}
	mayHaveContact := func(node failover.NodeResponse) bool {
		isAsync := base.StateID(node.State.ActiveStateId).GetMode() == base.ModeAsync // No node holds a lease then.
		return node.State.ActiveStateId >= primaryStateID && (isAsync || node.State.Lease.GetRemainingNs() > 0)
	}
	if len(secondaries) == 0 || !slices.Contains(deadNames, view.SiteNames[site]) || slices.ContainsFunc(secondaries, mayHaveContact) {
		return nil
	}
	_, logsByShard, err := c.ReadLogs(view, secondaries)
	if err != nil {
		return err
	}
	if shard := slices.IndexFunc(logsByShard, func(logs []lineage.ReplicaLog) bool { return len(logs) > 0 && lineage.CanElectLeader(logs) }); shard >= 0 {
		return fmt.Errorf("site %s is named as dead, but its nodes answer and are a majority of shard=%d; stop them first", view.SiteNames[site], shard)
	}
	for _, node := range secondaries {
		delete(view.States, node.ID)
	}
	return nil
}
