package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/shardstatus"
	"github.com/puvela/twinkv/internal/node/traffic"
)

// CollectReport summarizes the partition's shards and traffic.
func (p *Partition) CollectReport() agent.ShardReport {
	catchUp := p.catchUp.GetReport()
	report := agent.ShardReport{
		ReplicaCount:             p.replicaCount,
		LeaderCount:              p.leaderCount,
		ServingCount:             p.statuses.GetCount(shardstatus.Serving),
		BlockedCount:             p.statuses.GetCount(shardstatus.Blocked),
		BlockedWait:              p.measureBlockedWait(),
		LaggingCount:             p.statuses.GetCount(shardstatus.Lagging),
		UnsettledCount:           p.statuses.GetCount(shardstatus.Unsettled),
		RecoveredStateID:         p.identity.StateID,
		RecoveredShards:          slices.Clip(p.recoveredShards),
		DiskStalled:              p.IsDiskStalled(),
		Disk:                     p.space.GetUsage(),
		StoredSize:               p.store.GetUsage().FileSize,
		WriteCount:               p.traffic.WriteCount,
		SyncWriteCount:           p.traffic.SyncWriteCount,
		SingleSiteWriteCount:     p.traffic.SingleSiteWriteCount,
		ReadCount:                p.traffic.ReadCount,
		CrossSiteForegroundBytes: p.traffic.CrossSiteSize,
		LaggingWriteBytes:        p.traffic.LaggingWriteSize,
		WriteLatencies:           p.traffic.GetRecentLatencies(),
		UnprotectedCount:         p.statuses.GetCount(shardstatus.Unprotected),
		ThirdVoterCount:          p.statuses.GetCount(shardstatus.ThirdVoter),
		TemporaryCount:           p.neighbors.CountTemporaryReplicas(),
		UnconfirmedCount:         p.statuses.GetCount(shardstatus.Unconfirmed),
		ConditionsVersion:        p.statuses.GetVersion(),
		ArchiveSize:              p.archive.size,
		Snapshots:                p.epochs.GetProgress(),
		StoredFloor:              p.epochs.GetStoredFloor(),
		CatchUp: agent.CatchUpReport{
			ShardCount: catchUp.ShardCount, RemainingBytes: catchUp.RemainingBytes, ReceivedBytes: catchUp.ReceivedBytes,
		},
	}
	report.Lagging, report.LagEntryCount = p.listLaggingShards(), p.statuses.GetLagEntryCount()
	return report
}

// GetWriteLatencies returns the histogram of all acknowledged writes.
func (p *Partition) GetWriteLatencies() traffic.LatencyHistogram { return p.traffic.AllLatencies }

// HasAvailableShard reports whether a hosted shard has a leader and a reachable majority.
func (p *Partition) HasAvailableShard() bool {
	if p.statuses.GetCount(shardstatus.Serving) > 0 {
		return true
	}
	for r := range p.iterateReplicas {
		if r.leadership == nil && r.hasReachableLeader() && r.group.HasReachableQuorum() {
			return true
		}
	}
	return false
}

// CountVotingDuties counts the leaderships, and the votes that another node can take: the learner in the secondary
// site, and a third voter in the primary site.
func (p *Partition) CountVotingDuties() (count int) {
	if !p.isServing || p.topology == nil {
		return 0
	}
	isSecondary := p.topology.PrimarySite != p.options.Self.Site
	for r := range p.iterateReplicas {
		if r.detached == nil && r.group.CanCampaign() && (isSecondary || len(r.listHosts()) > 0) {
			count++
		}
	}
	return count + p.leaderCount
}
