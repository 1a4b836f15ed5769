package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const (
	maxHistoryCount       = 16
	maxLaggingSampleCount = 32
	maxNamedNodeCount     = 5
	// estimateSampleCount is the window of the catch-up estimate, in report intervals.
	estimateSampleCount = 40
)

// catchUpEstimate holds the latest totals of the bytes that remain to be copied.
type catchUpEstimate struct{ samples []remainingSample }

type remainingSample struct {
	instant   env.Instant
	remaining int64
}

// isOutpaced compares with the peak of the window's first half, because the total rises while replicas
// discover their backlog.
func (e *catchUpEstimate) isOutpaced() bool {
	return len(e.samples) == estimateSampleCount && !slices.ContainsFunc(e.samples[:estimateSampleCount/2],
		func(earlier remainingSample) bool {
			return earlier.remaining > e.samples[estimateSampleCount-1].remaining
		})
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func (l *leader) updateCatchUpEstimate() {
	sample := remainingSample{instant: l.now}
	for _, s := range l.iterateStorageNodes {
		if l.isUp(s) {
			sample.remaining += s.report.Load.GetCatchUpRemainingBytes()
		}
	}
	samples := l.catchUp.samples
	if sample.remaining == 0 {
		samples = nil
	}
	l.catchUp.samples = append(samples[max(0, len(samples)+1-estimateSampleCount):], sample)
}

// fillEstimate extrapolates the net decrease of the remaining bytes, which allows for new writes.
func (l *leader) fillEstimate(result *twinkvv1.CatchUpStatus) {
	samples := l.catchUp.samples
	if result.RemainingBytes == 0 || len(samples) == 0 {
		return
	}
	peak := slices.MaxFunc(samples, func(a, b remainingSample) int { return cmp.Compare(a.remaining, b.remaining) })
	last, rate := samples[len(samples)-1], result.BytesPerSecond
	if elapsed := last.instant.Sub(peak.instant); elapsed >= time.Second {
		rate = float64(peak.remaining-last.remaining) / elapsed.Seconds()
	}
	result.Outpaced = l.catchUp.isOutpaced()
	if rate >= 1 && !result.Outpaced {
		result.EstimatedSeconds = min(float64(result.RemainingBytes)/rate, controlpb.MaxSettingsDuration.Seconds())
		result.EstimatedFinish = timestamppb.New(l.environment.GetWallTime().Add(time.Duration(result.EstimatedSeconds * float64(time.Second))))
	}
}

// getSummary returns a recent status without the lists of nodes and shards.
func (l *leader) getSummary() *twinkvv1.Status {
	if l.summary == nil {
		l.summary = l.buildStatus()
		l.summary.Nodes, l.summary.LaggingShards, l.summary.Settings = nil, nil, nil
	}
	return l.summary
}

func (l *leader) buildStatus() *twinkvv1.Status {
	current, roles, visibleID := l.state.topology, l.state.stored.Roles, l.state.mode.GetVisibleID()
	lagging := l.collectLaggingShards()
	result := &twinkvv1.Status{
		ClusterName: l.options.ClusterName, Mode: visibleID.GetMode().String(), StateId: uint64(visibleID), Generation: uint32(current.Generation),
		PrimarySite: current.SiteNames[current.PrimarySite], SecondarySite: current.SiteNames[current.PrimarySite.GetOther()],
		Source: l.options.Self.Name, ObservedAt: timestamppb.New(l.environment.GetWallTime()), ShardCount: uint32(len(current.Layouts)),
		LaggingShards: lagging[:min(len(lagging), maxLaggingSampleCount)], History: l.listModeChanges(visibleID), WaitingFor: l.mode.GetWaitingFor(),
		Maintenance: l.state.mode.Maintenance, Settings: l.state.stored.Settings, Operation: l.mover.description,
		AwaitingRejoin: roles.AwaitingRejoin, SwitchoverRunning: roles.SwitchoverSite != nil,
		Link:    &twinkvv1.LinkStatus{ForegroundBytesPerSecond: l.computeForegroundRate()},
		CatchUp: &twinkvv1.CatchUpStatus{BudgetBytesPerSecond: l.computeCatchUpBudget()},
	}
	if roles.AwaitingRejoin {
		result.WaitingFor = "`twinkv dr rejoin`"
	}
	if len(l.propagation.pending) == 0 {
		result.StatePropagationMs = convertToMilliseconds(l.propagation.lastAt.Sub(l.propagation.activatedAt))
	}
	upCount, count := l.countUpNodes(l.options.Self.Site.GetOther())
	result.Link.Up = upCount > 0 && 2*upCount >= count
	for index := range current.Nodes {
		result.Nodes = append(result.Nodes, l.describeNode(&current.Nodes[index]))
	}
	l.addLoads(result)
	l.fillEstimate(result.CatchUp)
	result.DegradedReasons = append(l.listFaults(result), l.measureLink(result.Link)...)
	l.describeConfiguration(result)
	result.Alarms = controlpb.EncodeAlarms("", l.clusterAlarms.List())
	controlpb.CollectAlarms(result)
	result.Degraded = len(result.DegradedReasons) > 0
	return result
}

func (l *leader) addLoads(result *twinkvv1.Status) {
	var lagEntryCount uint64
	result.SingleSiteWriteCount = new(uint64)
	for _, s := range l.iterateStorageNodes {
		load := s.report.Load
		*result.SingleSiteWriteCount += s.earlierSingleSiteCount + load.GetSingleSiteWriteCount()
		if !l.isUp(s) || load == nil {
			continue
		}
		result.ServingShardCount += load.ServingCount
		result.LaggingShardCount += load.LaggingCount
		lagEntryCount += load.LagEntryCount
		result.BlockedShardCount += load.BlockedCount
		result.UnsettledShardCount += load.UnsettledCount
		result.WritesPerSecond += load.WriteRate
		result.ReadsPerSecond += load.ReadRate
		result.SyncFraction += load.SyncWriteRate
		result.WriteP50Ms += load.WriteRate * convertToMilliseconds(time.Duration(load.WriteP50Ns))
		result.WriteP99Ms += load.WriteRate * convertToMilliseconds(time.Duration(load.WriteP99Ns))
		result.CatchUp.ReplicaCount += load.CatchUpCount
		result.CatchUp.RemainingBytes += uint64(load.CatchUpRemainingBytes)
		result.CatchUp.BytesPerSecond += load.CatchUpByteRate
		result.CatchUp.ArchiveBytes += uint64(load.ArchiveBytes)
	}
	// The reports of a shard's old and new leader can overlap.
	result.ServingShardCount, result.LaggingShardCount = min(result.ServingShardCount, result.ShardCount), min(result.LaggingShardCount, result.ShardCount)
	if rate := result.WritesPerSecond; rate > 0 {
		result.SyncFraction, result.WriteP50Ms, result.WriteP99Ms = result.SyncFraction/rate, result.WriteP50Ms/rate, result.WriteP99Ms/rate
	}
	if result.Mode == base.ModeSync.String() {
		*result.SingleSiteWriteCount = 0
	} else if result.ServingShardCount == result.ShardCount {
		*result.SingleSiteWriteCount = min(*result.SingleSiteWriteCount, lagEntryCount) // An entry holds at most one write.
	}
}

func (l *leader) describeNode(node *topology.Node) *twinkvv1.NodeStatus {
	result := controlpb.DescribeNode(l.state.topology, node)
	result.Health = controlpb.HealthDown
	if node.Role == topology.RoleController {
		l.describeController(node, result)
		return result
	}
	s := l.getSession(node.ID)
	result.StateId, result.LastContactMs = uint64(s.header.StateID), convertToMilliseconds(l.now.Sub(cmp.Or(s.heardAt, l.readyAt)))
	result.Drained = node.State == topology.NodeDraining && !l.isAssigned(node.ID) && (!l.isUp(s) || s.report.Load.GetReplicaCount() == 0)
	switch {
	case !l.isFresh(s) || node.State == topology.NodeRemoved:
		return result
	case !s.isAdmitted:
		result.Health = controlpb.HealthJoining
	case !l.isUp(s):
		result.Health = controlpb.HealthDiskStalled
	default:
		result.Health = controlpb.HealthUp
	}
	result.Alarms = s.report.Alarms
	load := s.report.Load
	result.ReplicaCount, result.LeaderCount, result.LaggingShardCount = load.GetReplicaCount(), load.GetLeaderCount(), load.GetLaggingCount()
	result.WritesPerSecond, result.WriteP99Ms = load.GetWriteRate(), convertToMilliseconds(time.Duration(load.GetWriteP99Ns()))
	return result
}

func (l *leader) describeController(node *topology.Node, result *twinkvv1.NodeStatus) {
	other, member := l.findPeer(node.ID), l.group.GetConfig().FindNode(node.ID)
	switch {
	case other == nil:
		result.Alarms = controlpb.EncodeAlarms(node.Name, l.alarms.List())
		result.ControllerRole, result.Health, result.StateId = "leader", controlpb.HealthUp, uint64(l.state.mode.ActiveID)
		return
	case member == nil || !l.isValidMember(member.ID):
		result.ControllerRole = "none"
	case member.IsLearner():
		result.ControllerRole = "learner"
	default:
		result.ControllerRole = "voter"
	}
	result.StateId, result.LastContactMs = uint64(other.header.StateID), convertToMilliseconds(l.now.Sub(cmp.Or(other.heardAt, l.readyAt)))
	if l.isLive(other) {
		result.Alarms = other.last.Alarms
	}
	if l.isParticipating(other) && result.ControllerRole != "none" {
		result.Health = controlpb.HealthUp
	} else if l.isLive(other) {
		result.Health = controlpb.HealthJoining
	}
}

// listFaults returns the reasons, other than latency, for which the cluster is degraded.
func (l *leader) listFaults(result *twinkvv1.Status) (reasons []string) {
	if l.state.stored.Roles.Fenced {
		reasons = append(reasons, "this generation is fenced")
	} else if !l.isContinuous {
		reasons = append(reasons, coldStartRefusal)
	}
	if result.Mode != base.ModeSync.String() {
		reasons = append(reasons, "the mode is "+result.Mode+", so some writes may be in one site only")
	}
	if count := result.ShardCount - result.ServingShardCount; count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d shards have no leader with a majority", count))
	}
	if result.BlockedShardCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d shards are blocked on the secondary site", result.BlockedShardCount))
	}
	var names []string
	for index, node := range result.Nodes {
		if node.Health != controlpb.HealthUp && l.state.topology.Nodes[index].State != topology.NodeRemoved {
			names = append(names, node.Name)
		}
	}
	if count := len(names); count > maxNamedNodeCount {
		names = append(names[:maxNamedNodeCount], fmt.Sprintf("and %d more", count-maxNamedNodeCount))
	}
	if len(names) > 0 {
		reasons = append(reasons, "not up: "+strings.Join(names, ", "))
	}
	return reasons
}

// measureLink sets the link's round trip, and returns the reasons for which the other site is slow.
func (l *leader) measureLink(link *twinkvv1.LinkStatus) (reasons []string) {
	var localTrips, remoteTrips, localSyncs, remoteSyncs []time.Duration
	for node, s := range l.iterateStorageNodes {
		local, remote := s.report.Load.GetLocalPeers(), s.report.Load.GetRemotePeers()
		if node.Site == l.options.Self.Site && l.isUp(s) && remote.GetLiveCount() > 0 {
			localTrips, localSyncs = append(localTrips, time.Duration(local.GetRoundTripNs())), append(localSyncs, time.Duration(local.GetSyncLatencyNs()))
			remoteTrips, remoteSyncs = append(remoteTrips, time.Duration(remote.RoundTripNs)), append(remoteSyncs, time.Duration(remote.SyncLatencyNs))
		}
	}
	link.RoundTripMs = convertToMilliseconds(mode.ComputeMedian(remoteTrips))
	site := l.options.Self.Site
	for _, latency := range []struct {
		name          string
		remote, local time.Duration
	}{
		{"p99 round trip", l.latencies[site.GetOther()].ComputeP99(), l.latencies[site].ComputeP99()},
		{"median round trip", mode.ComputeMedian(remoteTrips), mode.ComputeMedian(localTrips)},
		{"median disk sync", mode.ComputeMedian(remoteSyncs), mode.ComputeMedian(localSyncs)},
	} {
		if link.Up && mode.IsDegraded(latency.remote, latency.local) {
			reasons = append(reasons, fmt.Sprintf("the secondary site is slow: its %s is %.1f ms, against %.1f ms in the primary",
				latency.name, convertToMilliseconds(latency.remote), convertToMilliseconds(latency.local)))
		}
	}
	return reasons
}

func (l *leader) listModeChanges(visibleID base.StateID) (changes []*twinkvv1.ModeChange) {
	for _, event := range slices.Backward(l.state.stored.Audit) {
		if (event.Kind == controlpb.EventMode || event.Kind == controlpb.EventPromotion) && event.StateId <= uint64(visibleID) {
			changes = append(changes, &twinkvv1.ModeChange{Time: event.Time, StateId: event.StateId, Mode: event.Mode, Cause: event.Detail})
		}
		if len(changes) == maxHistoryCount {
			break
		}
	}
	slices.Reverse(changes)
	return changes
}

// collectLaggingShards returns the lagging shards that nodes have named, the furthest behind first.
func (l *leader) collectLaggingShards() (shards []*twinkvv1.LaggingShard) {
	for node, s := range l.iterateStorageNodes {
		if l.isUp(s) {
			for _, shard := range s.report.Load.GetLagging() {
				shard.Leader = node.Name
				shards = append(shards, shard)
			}
		}
	}
	slices.SortStableFunc(shards, func(a, b *twinkvv1.LaggingShard) int {
		return cmp.Or(cmp.Compare(b.LagEntryCount, a.LagEntryCount), cmp.Compare(a.Shard, b.Shard))
	})
	return shards
}

func (l *leader) listLaggingShards() *twinkvv1.ListShardsResponse {
	response := &twinkvv1.ListShardsResponse{LaggingShardCount: l.buildStatus().LaggingShardCount}
	for _, shard := range l.collectLaggingShards() {
		response.Shards = append(response.Shards, &twinkvv1.ShardStatus{Shard: shard.Shard, Lagging: true, Reason: shard.Reason, LagEntryCount: shard.LagEntryCount})
	}
	return response
}
