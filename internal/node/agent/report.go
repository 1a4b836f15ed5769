package agent

import (
	"cmp"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const (
	// maxRecoveredCount bounds the recovered shards in one report.
	maxRecoveredCount = 8192
	rateWindow        = time.Second
)

// sendReport sends one report and returns the time until the next.
func (a *Agent) sendReport(now env.Instant) time.Duration {
	a.detectPause(now)
	identity := a.host.GetIdentity()
	a.advancePeerEvidence(now, &identity)
	report := &controlpb.Report{
		DiskId: identity.DiskID, Challenge: a.challenge, Fenced: identity.Fenced,
		Admitted:        a.admittedGeneration != 0 && a.admittedGeneration == identity.Generation,
		TopologyVersion: a.getTopologyVersion(cmp.Or(identity.Generation, a.leader.generation)),
		SettingsVersion: a.settingsVersion,
		Alarms:          a.encodeAlarms(), Unanswered: a.leader.node == 0 || now.Sub(a.leader.heardAt) >= timing.ReportTimeout,
		Configuration: controlpb.EncodeConfiguration(a.drift, a.topology), StoredClusterVersion: a.storedClusterVersion,
		MembershipStored: a.unsyncedMembershipCount == 0, Receipt: a.receipt,
		CopyVersion: selectGeneration(a.controlCopy.durable, identity.Generation).GetCopyVersion(),
	}
	if !report.Admitted {
		report.Losses = a.controlCopy.saved.Losses
	}
	if record := a.durableRecord; record.Generation == uint32(identity.Generation) {
		report.PreparedId, report.SetVersion = record.PreparedId, record.Set.GetVersion()
		report.OtherSetVersion = record.OtherSiteSet.GetVersion()
		report.LeaseSettingsVersion, report.HasLease = record.LeaseSettingsVersion, record.LeaseNs > 0
		report.ConsentedSyncId, report.BarrierId = record.ConsentedSyncId, uint64(a.barrierID)
	}
	if a.hasFollowedLeader(identity.Generation) && a.topology != nil && a.topology.Generation == identity.Generation {
		report.FollowedTopologyVersion = a.topology.Version
	}
	if a.topology != nil && a.topology.Generation == identity.Generation {
		report.StoredSettingsVersion = a.storedSettingsVersion
	}
	a.reportRevokedNames(now, report)
	interval := timing.ReportInterval
	report.Disk = a.host.MakeDiskReport()
	if report.Admitted {
		if a.usesServingLease() {
			report.SentInstant, report.GrantedInstant = int64(now), int64(a.lease.grantedInstant)
		}
		shards := a.host.CollectReport()
		report.Load = a.summarizeLoad(now, &shards)
		if !a.hasMissedAnswer(now) {
			report.LeaseRequest = a.startLeaseRequest(&identity)
		}
		a.addRecoveredShards(report, &identity, &shards)
		if a.hasLeader(now) && (len(report.RecoveredShards) > 0 || shards.BlockedCount > 0) {
			interval = timing.FastReportInterval
		}
	}
	a.sendEnvelope(now, &controlpb.Envelope{Report: report})
	return interval
}

// detectPause infers a pause from the time since the previous report. Reports without a load count too, because a
// pause may begin between the admission and the first load.
func (a *Agent) detectPause(now env.Instant) {
	if a.reportedAt != 0 && now.Sub(a.reportedAt) > timing.MaxDetectionTime {
		a.peersStaleUntil = now.Add(timing.MaxDetectionTime)
	}
	a.reportedAt = now
}

func (a *Agent) encodeAlarms() []*twinkvv1.Alarm {
	return controlpb.EncodeAlarms(a.options.Self.Name, a.host.GetAlarms().List())
}

// addRecoveredShards adds the recovered shards that the leader lacks.
func (a *Agent) addRecoveredShards(report *controlpb.Report, identity *Identity, shards *ShardReport) {
	if identity.StateID.GetMode() != base.ModeSyncRecover || shards.RecoveredStateID != identity.StateID {
		return
	}
	if a.recoveredID != shards.RecoveredStateID {
		a.recoveredID, a.recoveredCount = shards.RecoveredStateID, 0
	}
	offset := min(a.recoveredCount, len(shards.RecoveredShards))
	added := shards.RecoveredShards[offset:min(offset+maxRecoveredCount, len(shards.RecoveredShards))]
	report.RecoveredStateId, report.RecoveredOffset = uint64(a.recoveredID), uint32(offset)
	report.RecoveredShards = controlpb.ConvertIDs[uint32](added)
}

func (a *Agent) summarizeLoad(now env.Instant, shards *ShardReport) *controlpb.Load {
	load := &controlpb.Load{
		ReplicaCount: uint32(shards.ReplicaCount), LeaderCount: uint32(shards.LeaderCount),
		ServingCount: uint32(shards.ServingCount),
		BlockedCount: uint32(shards.BlockedCount), LaggingCount: uint32(shards.LaggingCount),
		UnsettledCount: uint32(shards.UnsettledCount), BlockedWaitNs: int64(shards.BlockedWait),
		DiskStalled: shards.DiskStalled, NetworkStalled: shards.NetworkStalled, Slow: shards.IsSlow, WriteLatencies: shards.WriteLatencies,
		ThirdVoterCount: uint32(shards.ThirdVoterCount), TemporaryCount: uint32(shards.TemporaryCount),
		UnprotectedCount: uint32(shards.UnprotectedCount), UnconfirmedCount: uint32(shards.UnconfirmedCount),
		LocalPeers:    a.summarizePeers(shards.Peers, a.options.Self.Site),
		RemotePeers:   a.summarizePeers(shards.Peers, a.options.Self.Site.GetOther()),
		LagEntryCount: shards.LagEntryCount,
		ArchiveBytes:  shards.ArchiveSize, CatchUpCount: uint32(shards.CatchUp.ShardCount),
		CatchUpRemainingBytes: shards.CatchUp.RemainingBytes,
	}
	load.Withdrawn, load.Stopping = a.IsWithdrawn(shards.Disk.Level), a.isStopping
	if shards.Disk.TotalSize > 0 {
		load.Disk = &controlpb.DiskSpace{StoredBytes: shards.StoredSize, SpareBytes: shards.Disk.GetSurplusSize()}
	}
	for _, shard := range shards.Lagging[:min(len(shards.Lagging), MaxLaggingCount)] {
		load.Lagging = append(load.Lagging,
			&twinkvv1.LaggingShard{Shard: uint32(shard.Shard), Reason: shard.Reason, LagEntryCount: shard.LagEntryCount})
	}
	if complete := shards.Snapshots; !complete.Snapshot.IsZero() {
		load.CompleteSnapshot, load.IncompleteShards = complete.Snapshot.String(), complete.Missing
		load.SnapshotTopologyVersion = complete.TopologyVersion
	}
	load.StoredFloor = shards.StoredFloor.String()
	if shards.ConditionsVersion != a.conditionsVersion {
		load.Conditions = &controlpb.ShardConditions{Version: shards.ConditionsVersion,
			Groups: a.host.ListShardConditions()}
	}
	if now < a.peersStaleUntil {
		// The failure detector discounts a pause, so the node's view of its peers is as old as the pause is long.
		load.ServingCount = 0
	}
	a.rates.fillLoad(now, shards, load)
	return load
}

func (a *Agent) summarizePeers(peers []PeerReport, site base.SiteID) *controlpb.PeerSummary {
	summary := &controlpb.PeerSummary{}
	var roundTrips, syncLatencies []time.Duration
	for _, peer := range peers {
		if node := a.topology.FindNode(peer.Node); node == nil || node.Site != site {
			continue
		}
		summary.Count++
		if peer.Live {
			roundTrips, syncLatencies = append(roundTrips, peer.RoundTrip), append(syncLatencies, peer.SyncLatency)
		}
	}
	summary.LiveCount = uint32(len(roundTrips))
	summary.RoundTripNs, summary.SyncLatencyNs = int64(mode.ComputeMedian(roundTrips)), int64(mode.ComputeMedian(syncLatencies))
	return summary
}

// rateMeter turns cumulative counters into rates.
type rateMeter struct {
	sampledAt env.Instant
	counters  [6]uint64
	rates     [6]float64
}

func (m *rateMeter) fillLoad(now env.Instant, shards *ShardReport, load *controlpb.Load) {
	counters := [...]uint64{shards.WriteCount, shards.SyncWriteCount, shards.ReadCount, shards.CrossSiteForegroundBytes,
		uint64(shards.CatchUp.ReceivedBytes), shards.LaggingWriteBytes}
	if m.sampledAt == 0 {
		m.sampledAt, m.counters = now, counters
	}
	if elapsed := now.Sub(m.sampledAt); elapsed >= rateWindow {
		for index, counter := range counters {
			m.rates[index] = float64(counter-m.counters[index]) / elapsed.Seconds()
		}
		m.sampledAt, m.counters = now, counters
	}
	load.WriteRate, load.SyncWriteRate, load.ReadRate = m.rates[0], m.rates[1], m.rates[2]
	load.ForegroundByteRate, load.CatchUpByteRate, load.LaggingByteRate = m.rates[3], m.rates[4], m.rates[5]
}
