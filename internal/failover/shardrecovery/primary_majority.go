package shardrecovery

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// ErrLinkNeeded reports recovered shards that would stop with the link.
var ErrLinkNeeded = errors.New("the shards are recovered, but some have no majority in the primary site yet")

// WaitForPrimaryMajority returns once each recovered shard of report has its data and a majority of its voters in the primary
// site. It does not wait if that site has fewer than two nodes for them, or if the shards wait for an
// operator. waitForRetry takes the number of remaining shards, and that of the consecutive rounds in which it has not fallen.
func WaitForPrimaryMajority(
	c *failover.Coordinator, report *twinkvv1.ShardRecoveryReport, waitForRetry func(shardCount, failureCount int) bool,
) error {
	view, err := c.ProbeCluster()
	if err != nil || len(listHosts(view)) < 2 {
		return err
	}
	logsByShard, err := readRunningLogs(c, view)
	shards := slices.DeleteFunc(slices.Clone(report.Shards), func(shard *twinkvv1.AffectedShard) bool {
		return err != nil || !needsPrimaryCopy(view, logsByShard[shard.Shard])
	})
	for failureCount := 1; err == nil && len(shards) > 0; failureCount++ {
		if !waitForRetry(len(shards), failureCount) {
			return fmt.Errorf("%w: %d shards, such as shard=%d, fail their writes if the link fails", ErrLinkNeeded, len(shards), shards[0].Shard)
		}
		previousCount := len(shards)
		logsByShard, err = readRunningLogs(c, view)
		shards = slices.DeleteFunc(shards, func(shard *twinkvv1.AffectedShard) bool {
			return err == nil && hasPrimaryMajority(view, logsByShard[shard.Shard])
		})
		if len(shards) < previousCount {
			failureCount = 0
		}
	}
	return err
}

// readRunningLogs omits the logs of a node that does not answer.
func readRunningLogs(c *failover.Coordinator, view *failover.ClusterView) ([][]lineage.ReplicaLog, error) {
	nodes, _ := c.RunStep(view, view.ListIntact(0, 1), &failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	return failover.GroupLogs(nodes, view.ShardCount)
}

// needsPrimaryCopy reports whether the primary voters of the ranked logs lack the data or a majority, and can get both without an operator.
func needsPrimaryCopy(view *failover.ClusterView, ranked []lineage.ReplicaLog) bool {
	if len(ranked) == 0 {
		return false
	}
	voters := slices.DeleteFunc(slices.Clone(ranked[0].ComputeLatest().Config.Members), func(member raft.Member) bool { return !member.Voter })
	primaries := slices.DeleteFunc(slices.Clone(voters), func(member raft.Member) bool { return member.Site != view.PrimarySite })
	if len(primaries) == 0 {
		return view.Settings.AsyncPolicy != topology.AsyncManual
	}
	return 2*len(primaries) <= len(voters) || !slices.ContainsFunc(primaries, func(member raft.Member) bool { return !member.LogOnly })
}

// hasPrimaryMajority reports whether the primary ones of the ranked logs are a majority of the committed configuration, and have the data.
func hasPrimaryMajority(view *failover.ClusterView, ranked []lineage.ReplicaLog) bool {
	if len(ranked) == 0 {
		return false
	}
	recoveryNumber := ranked[0].GetRecoveryNumber()
	primaries := lineage.RankLogs(slices.DeleteFunc(slices.Clone(ranked), func(log lineage.ReplicaLog) bool {
		return view.FindNode(log.ID.GetNode()).Site != view.PrimarySite || log.Committed.Term.GetRecoveryNumber() != recoveryNumber
	}))
	return len(primaries) > 0 && lineage.HasMajority(primaries[0].Committed.Config, primaries) &&
		lineage.HasMajority(ranked[0].ComputeLatest().Config, primaries)
}
