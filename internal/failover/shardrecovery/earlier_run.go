package shardrecovery

import (
	"cmp"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// A run of `dr recover` or `dr import` can end before it prints its report. The next run rebuilds that part of the report
// from the raft.Recovery of each shard.

// unfinishedSummary ends the summary of a run that has failed after its first change.
const unfinishedSummary = " This run has failed, so some of the listed shards may not continue yet; run the command again."

// listDeadStores returns the newest silent store that any log names, for each node or site in names. It omits a store that
// was not retired at the start of this run, because every run retires the dead stores before it forces a shard.
func listDeadStores(view *failover.ClusterView, names []string, logsByShard [][]lineage.ReplicaLog) (stores []base.StoreID) {
	newest := map[base.NodeID]base.StoreID{}
	addStore := func(store base.StoreID) {
		if node := store.GetNode(); base.StoreID(view.States[node].GetStore()) != store {
			newest[node] = max(newest[node], store)
		}
	}
	for _, log := range slices.Concat(logsByShard...) {
		config := log.ComputeLatest().Config
		for _, member := range config.Members {
			addStore(member.ID.GetStore())
		}
		for _, recovery := range config.Recoveries {
			for _, store := range recovery.Voters {
				addStore(store)
			}
		}
	}
	for _, node := range view.Nodes {
		isRetired := node.State == topology.NodeRemoved || newest[node.ID].GetStoreSerial() < node.StoreSerial
		if isRetired && (slices.Contains(names, node.Name) || slices.Contains(names, view.SiteNames[node.Site])) {
			stores = append(stores, newest[node.ID])
		}
	}
	return stores
}

// hasDeadSuccessor reports whether the node of store has been admitted with a later store, which is silent and was not retired
// at the start of this run. No earlier run has then been for that node's present failure.
func hasDeadSuccessor(view *failover.ClusterView, store base.StoreID) bool {
	node := view.FindNode(store.GetNode())
	if node == nil || node.State == topology.NodeRemoved || view.FindState(node.ID) != nil {
		return false
	}
	return slices.ContainsFunc(view.ListIntact(0, 1), func(other failover.NodeResponse) bool {
		return slices.Contains(other.State.AdmittedStores, uint32(node.GetStore()))
	})
}

// addEarlierRuns adds the shards that earlier runs for the dead stores of names have forced. A store with hasDeadSuccessor
// counts only if this run has found one of its shards without a majority, so that its recovery was unfinished.
func addEarlierRuns(report *twinkvv1.ShardRecoveryReport, view *failover.ClusterView, names []string, logsByShard [][]lineage.ReplicaLog) {
	isMemberOfListedShard := map[base.StoreID]bool{}
	for _, affected := range report.Shards {
		for _, log := range logsByShard[affected.Shard] {
			for _, member := range log.ComputeLatest().Config.Members {
				isMemberOfListedShard[member.ID.GetStore()] = true
			}
		}
	}
	var deadStores, formerStores []base.StoreID
	for _, store := range listDeadStores(view, names, logsByShard) {
		if hasDeadSuccessor(view, store) && !isMemberOfListedShard[store] {
			formerStores = append(formerStores, store)
		} else {
			deadStores = append(deadStores, store)
		}
	}
	listShards := func(stores []base.StoreID) []*twinkvv1.AffectedShard {
		return listRecoveredShards(view, logsByShard, raft.RecoveryMajorityLoss, func(voter base.StoreID) bool { return slices.Contains(stores, voter) })
	}
	addEarlierRecoveries(report, listShards(deadStores))
	if shards := listShards(formerStores); countCompleteShards(shards) < len(shards) {
		report.Summary += " This verdict omits the recovery from the loss of those nodes' former disks, which `twinkv status` lists."
	}
}

// listRecoveredShards describes each shard whose last recovery is of kind, belongs to the current generation, and replaced
// a voter that satisfies isSelected.
func listRecoveredShards(
	view *failover.ClusterView, logsByShard [][]lineage.ReplicaLog, kind raft.RecoveryKind, isSelected func(voter base.StoreID) bool,
) (shards []*twinkvv1.AffectedShard) {
	for shard, logs := range logsByShard {
		if len(logs) == 0 {
			continue
		}
		newest := slices.MaxFunc(logs, func(a, b lineage.ReplicaLog) int { return cmp.Compare(a.GetRecoveryNumber(), b.GetRecoveryNumber()) })
		recoveries := newest.ListRecoveries()
		if len(recoveries) == 0 {
			continue
		}
		last := &recoveries[len(recoveries)-1]
		if last.Kind != kind || lineage.PrecedesGeneration(last.Term, view.Generation) || !slices.ContainsFunc(last.Voters, isSelected) {
			continue
		}
		affected := &twinkvv1.AffectedShard{
			Shard: uint32(shard), Complete: last.IsComplete, RetainedVersions: lineage.RemoveDroppedVersions(lineage.ListRecoveredVersions(last), recoveries[:len(recoveries)-1]),
			LastRetainedVersion: new(lineage.ComputeEntryVersion(last.GetLastID())), LastCommittedVersion: new(lineage.ComputeEntryVersion(last.Committed)),
		}
		for _, voter := range last.Voters {
			if base.StoreID(view.States[voter.GetNode()].GetStore()) != voter && kind == raft.RecoveryMajorityLoss && !last.IsComplete {
				affected.MissingMembers = append(affected.MissingMembers, view.GetNodeName(voter.GetNode()))
			}
		}
		shards = append(shards, affected)
	}
	return shards
}

// addEarlierRecoveries adds those of shards that report lacks.
func addEarlierRecoveries(report *twinkvv1.ShardRecoveryReport, shards []*twinkvv1.AffectedShard) {
	merged := slices.Concat(report.Shards, shards)
	slices.SortStableFunc(merged, func(a, b *twinkvv1.AffectedShard) int { return cmp.Compare(a.Shard, b.Shard) })
	merged = slices.CompactFunc(merged, func(a, b *twinkvv1.AffectedShard) bool { return a.Shard == b.Shard })
	count := len(merged) - len(report.Shards)
	if incompleteCount := count - countCompleteShards(merged) + countCompleteShards(report.Shards); incompleteCount > 0 {
		report.Verdict = verdict.PossibleDataLoss
		report.Summary += fmt.Sprintf(" An earlier run has continued %d shards, which may lack writes and are listed too.", count)
	} else if count > 0 {
		report.Summary += fmt.Sprintf(" An earlier run has continued %d shards without a loss, which are listed too.", count)
	}
	report.Shards = merged
}
