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
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	maxHistoryCount       = 16
	maxLaggingSampleCount = 32
	maxNamedNodeCount     = 5
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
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
	result.Promotion, result.WaitingFor = l.describePromotion(), cmp.Or(l.describeRecoveryStep(), result.WaitingFor)
	if len(l.propagation.pending) == 0 {
		result.StatePropagationMs = convertToMilliseconds(l.propagation.lastAt.Sub(l.propagation.activatedAt))
	}
	for index := range current.Nodes {
		result.Nodes = append(result.Nodes, l.describeNode(&current.Nodes[index]))
	}
	linkReasons := l.assessLink(result)
	l.addShardCounts(result)
	l.addTraffic(result)
	l.fillEstimate(result.CatchUp)
	result.DegradedReasons = append(l.listFaults(result), linkReasons...)
	l.describeConfiguration(result)
	result.Alarms = controlpb.EncodeAlarms("", l.clusterAlarms.List())
	controlpb.CollectAlarms(result)
	controlpb.SetHeadline(result)
	return result
}

// iterateLoads yields the last Load of each storage node that is up.
func (l *leader) iterateLoads(yield func(*topology.Node, *controlpb.Load) bool) {
	for node, s := range l.iterateStorageNodes {
		if l.isUp(s) && s.report.Load != nil && !yield(node, s.report.Load) {
			return
		}
	}
}

func (l *leader) addTraffic(result *twinkvv1.Status) {
	var latencies []*controlpb.LatencyBucket
	var syncWriteRate float64
	for _, load := range l.iterateLoads {
		result.WritesPerSecond += load.WriteRate
		result.ReadsPerSecond += load.ReadRate
		syncWriteRate += load.SyncWriteRate
		latencies = append(latencies, load.WriteLatencies...)
		result.CatchUp.ReplicaCount += load.CatchUpCount
		result.CatchUp.RemainingBytes += uint64(load.CatchUpRemainingBytes)
		result.CatchUp.BytesPerSecond += load.CatchUpByteRate
		result.CatchUp.ArchiveBytes += uint64(load.ArchiveBytes)
	}
	if result.WritesPerSecond > 0 {
		result.SyncFraction = syncWriteRate / result.WritesPerSecond
	}
	result.WriteP50Ms = convertToMilliseconds(computePercentile(latencies, 50))
	result.WriteP99Ms = convertToMilliseconds(computePercentile(latencies, 99))
}

// computePercentile returns the nearest-rank percentile of the union of buckets, or zero if it is empty.
func computePercentile(buckets []*controlpb.LatencyBucket, percent int64) time.Duration {
	var totalCount, cumulativeCount int64
	for _, bucket := range buckets {
		totalCount += bucket.Count
	}
	compareLatencies := func(a, b *controlpb.LatencyBucket) int { return cmp.Compare(a.Microseconds, b.Microseconds) }
	for _, bucket := range slices.SortedFunc(slices.Values(buckets), compareLatencies) {
		cumulativeCount += bucket.Count
		if 100*cumulativeCount >= percent*totalCount {
			return time.Duration(bucket.Microseconds) * time.Microsecond
		}
	}
	return 0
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
		result.ReplicaCount = l.countAssignedReplicas(node.ID)
		return result
	case !s.isAdmitted:
		result.Health = controlpb.HealthJoining
	case !l.isUp(s):
		result.Health = controlpb.HealthDiskStalled
	case s.report.Unanswered:
		result.Health = controlpb.HealthOneWay
	default:
		result.Health = controlpb.HealthUp
	}
	result.Alarms = s.report.Alarms
	load := s.report.Load
	result.ReplicaCount, result.LeaderCount, result.LaggingShardCount = load.GetReplicaCount(), load.GetLeaderCount(), load.GetLaggingCount()
	result.WritesPerSecond, result.WriteP99Ms = load.GetWriteRate(), convertToMilliseconds(computePercentile(load.GetWriteLatencies(), 99))
	if load == nil {
		result.ReplicaCount = l.countAssignedReplicas(node.ID)
	}
	return result
}

func (l *leader) countAssignedReplicas(id base.NodeID) (count uint32) {
	for _, layout := range l.state.topology.Layouts {
		if slices.Contains(layout[:], id) {
			count++
		}
	}
	return count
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
	for _, fault := range []struct {
		count uint32
		text  string
	}{
		{result.UnavailableShardCount, "unavailable: no leader with a majority"},
		{result.BlockedShardCount, "blocked on the secondary site"},
		{result.UnconfirmedShardCount, "without a reachable replica in the other site"},
		{result.LaggingShardCount, "not current in both sites"},
		{result.UnprotectedShardCount, "would stop with one more dead node"},
	} {
		if fault.count > 0 {
			reasons = append(reasons, controlpb.FormatCount(fault.count, "shard")+" "+fault.text)
		}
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
