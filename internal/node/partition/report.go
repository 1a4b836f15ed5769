package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/node/agent"
)

// CollectReport summarizes the partition's shards and traffic.
func (p *Partition) CollectReport() agent.ShardReport {
	catchUp := p.catchUp.GetReport()
	report := agent.ShardReport{
		ReplicaCount:             p.replicaCount,
		LeaderCount:              p.leaderCount,
		ServingCount:             p.statusCounts[statusServing],
		BlockedCount:             p.statusCounts[statusBlocked],
		BlockedWait:              p.measureBlockedWait(),
		LaggingCount:             p.statusCounts[statusLagging],
		UnsettledCount:           p.statusCounts[statusUnsettled],
		RecoveredStateID:         p.identity.StateID,
		RecoveredShards:          slices.Clip(p.recoveredShards),
		DiskStalled:              p.IsDiskStalled(),
		WriteCount:               p.statistics.writeCount,
		SyncWriteCount:           p.statistics.syncWriteCount,
		SingleSiteWriteCount:     p.statistics.singleSiteWriteCount,
		ReadCount:                p.statistics.readCount,
		CrossSiteForegroundBytes: p.statistics.crossSiteSize,
		LaggingWriteBytes:        p.statistics.laggingWriteSize,
		WriteLatencies:           p.statistics.lastLatencies,
		UnprotectedCount:         p.statusCounts[statusUnprotected],
		ThirdVoterCount:          p.statusCounts[statusThirdVoter],
		TemporaryCount:           p.neighbors.temporaryCount,
		UnconfirmedCount:         p.statusCounts[statusUnconfirmed],
		ConditionsVersion:        p.statistics.statusVersion,
		ArchiveSize:              p.archive.size,
		Snapshots:                p.GetSnapshotProgress(),
		StoredFloor:              p.snapshots.machine.GetStoredFloor(),
		CatchUp: agent.CatchUpReport{
			ShardCount: catchUp.ShardCount, RemainingBytes: catchUp.RemainingBytes, ReceivedBytes: catchUp.ReceivedBytes,
		},
	}
	report.Lagging, report.LagEntryCount = p.measureLag()
	return report
}

// GetWriteLatencies returns the histogram of all acknowledged writes.
func (p *Partition) GetWriteLatencies() LatencyHistogram { return p.statistics.allLatencies }

// HasAvailableShard reports whether a hosted shard has a leader and a reachable majority.
func (p *Partition) HasAvailableShard() bool {
	if p.statusCounts[statusServing] > 0 {
		return true
	}
	for r := range p.iterateReplicas {
		if r.leadership == nil && r.hasReachableLeader() && r.group.HasReachableQuorum() {
			return true
		}
	}
	return false
}

// HasVotingDuties reports whether stopping now would stall a shard: the node leads it, or is its only
// voter in the secondary site.
func (p *Partition) HasVotingDuties() bool {
	for r := range p.iterateReplicas {
		isSecondary := p.topology != nil && p.topology.PrimarySite != p.options.Self.Site
		if p.isServing && (r.leadership != nil || isSecondary && r.detached == nil && r.group.CanCampaign()) {
			return true
		}
	}
	return false
}
