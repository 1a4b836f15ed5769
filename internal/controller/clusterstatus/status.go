package clusterstatus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/controller/nextstep"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	maxLaggingSampleCount = 32
	maxNamedNodeCount     = 5
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// Builder caches the parts of a status that take time proportional to the number of shards. Its zero value is ready.
type Builder struct {
	conditions *conditionMap
	racks      rackIsolation
}

// BuildStatus returns the status of the cluster.
func (b *Builder) BuildStatus(in *Input) *twinkvv1.Status {
	result := in.describeState()
	lagging := in.collectLaggingShards()
	result.LaggingShards = lagging[:min(len(lagging), maxLaggingSampleCount)]
	result.WaitingFor, result.Operation = in.WaitingFor, in.Operation
	result.Promotion, result.PromotionReady, result.MissingWrites = in.Promotion, in.IsPromotionReady, in.MissingWrites
	result.OpenConflictCount = losses.CountOpenConflicts(in.MissingWrites)
	result.SyncProvable, result.AsyncBlocked, result.ArbiterHealth = in.IsSyncProvable, in.IsAsyncBlocked, in.ArbiterHealth
	result.ArbiterMaxClusterVersion = in.ArbiterMaxVersion
	result.StatePropagationMs = convertToMilliseconds(in.PropagationTime)
	result.Link = &twinkvv1.LinkStatus{ForegroundBytesPerSecond: in.ForegroundRate}
	result.CatchUp = &twinkvv1.CatchUpStatus{BudgetBytesPerSecond: in.CatchUpBudget}
	for _, process := range in.Processes {
		result.Nodes = append(result.Nodes, in.describeProcess(process))
	}
	linkReasons := in.assessLink(result)
	merged := b.mergeConditions(in)
	in.addShardCounts(result, merged)
	in.addTraffic(result)
	in.addCatchUpEstimate(result.CatchUp)
	result.DegradedReasons = slices.Concat(in.listFaults(result, merged), b.racks.listFaults(in.State.Topology), linkReasons)
	result.Alarms = controlpb.EncodeAlarms("", in.Alarms)
	controlpb.CollectAlarms(result)
	controlpb.SetHeadline(result)
	if steps := nextstep.ListSteps(result); in.IsPlanOverdue && len(steps) > 0 && steps[0].Action == nextstep.Export {
		result.Advice += " No running node has the plan of the promotion. If every promoted disk has been replaced, the export needs " +
			"--allow-missing-plan, and this advice remains until you accept the loss."
	}
	if in.HasWaitingMove && result.AsyncBlocked && result.ArbiterHealth != controlpb.HealthFenced {
		result.Advice = fmt.Sprintf("Stores have moved to another host or directory, and wait for half of their site or for a switch to async. "+
			"Start any stopped storage node that has not moved, or make sure that nobody promotes %s and run `twinkv dr force-async --confirm-no-promotion %s`.",
			result.SecondarySite, result.ClusterName)
	}
	if in.IsConfirmationAdvised(result) {
		result.Advice = fmt.Sprintf("Restore the link, and start the nodes that do not run: %[1]s must rule out a promotion of %[2]s. "+
			"If %[2]s is lost and nobody has run `twinkv dr fence`, run `twinkv dr confirm-no-promotion %[3]s`.",
			result.PrimarySite, result.SecondarySite, result.ClusterName)
	}
	return result
}

// IsConfirmationAdvised reports whether `dr confirm-no-promotion` would end the AdmissionRefusal, which no restart does.
// That command overrides no fence, and a site that is lost during a switchover needs a promotion instead.
func (in *Input) IsConfirmationAdvised(result *twinkvv1.Status) bool {
	return in.AdmissionRefusal != "" && !in.State.IsFenced() && in.ArbiterHealth != controlpb.HealthFenced && !result.SwitchoverRunning
}

// describeState returns the part of the status that depends on no report.
func (in *Input) describeState() *twinkvv1.Status {
	state := in.State
	current, roles, visibleID := state.Topology, state.Stored.Roles, state.Mode.GetVisibleID()
	return &twinkvv1.Status{
		ClusterName: in.ClusterName, Source: in.Self.Name, ObservedAt: timestamppb.New(in.WallTime),
		Mode: visibleID.GetMode().String(), StateId: uint64(visibleID), History: in.listModeChanges(visibleID), LastBackupAt: in.findLastBackup(),
		Generation: uint32(current.Generation), ClusterVersion: uint32(current.ClusterVersion),
		PrimarySite:   current.SiteNames[current.PrimarySite],
		SecondarySite: current.SiteNames[current.PrimarySite.GetOther()],
		ShardCount:    uint32(len(current.Layouts)), Maintenance: state.Mode.Maintenance, Settings: state.Stored.Settings,
		AwaitingRejoin: roles.AwaitingRejoin, SwitchoverRunning: roles.SwitchoverSite != nil,
		LongestLeaseMs: state.Mode.ComputeLongestLease(state.Settings.AsyncAfter).Milliseconds(),
	}
}

// listFaults returns the reasons, other than latency, for which the cluster is degraded.
func (in *Input) listFaults(result *twinkvv1.Status, merged *conditionMap) (reasons []string) {
	if in.State.IsFenced() {
		reasons = append(reasons, "this generation is fenced")
	} else if in.AdmissionRefusal != "" {
		reasons = append(reasons, in.AdmissionRefusal)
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
		{merged.underReplicatedCount, "with a replica that is unreachable or behind"},
	} {
		if fault.count > 0 {
			reasons = append(reasons, controlpb.FormatCount(fault.count, "shard")+" "+fault.text)
		}
	}
	if count := result.CatchUp.ReplicaCount; count > 0 {
		reasons = append(reasons, controlpb.FormatCount(count, "replica")+" catching up")
	}
	var names []string
	for index, node := range result.Nodes {
		if node.Health != controlpb.HealthUp && in.State.Topology.Nodes[index].State != topology.NodeRemoved {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		reasons = append(reasons, "not up: "+joinNodeNames(names))
	}
	var awaitedNames []string
	for _, id := range in.NodesAwaitedByFeed {
		awaitedNames = append(awaitedNames, in.State.Topology.FindNode(id).Name)
	}
	if len(awaitedNames) > 0 {
		reasons = append(reasons, "the default change feed is paused until the replicas of these nodes are current or rebuilt: "+joinNodeNames(awaitedNames))
	}
	return reasons
}

func joinNodeNames(names []string) string {
	if count := len(names); count > maxNamedNodeCount {
		names = append(names[:maxNamedNodeCount], fmt.Sprintf("and %d more", count-maxNamedNodeCount))
	}
	return strings.Join(names, ", ")
}

// findLastBackup ignores the backups before a promotion, which no incremental backup can continue.
func (in *Input) findLastBackup() *timestamppb.Timestamp {
	for _, event := range slices.Backward(in.State.Stored.Audit) {
		switch {
		case event.Action == twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_SUCCESS:
			return event.Time
		case event.Kind == controlpb.EventPromotion:
			return nil
		}
	}
	return nil
}
