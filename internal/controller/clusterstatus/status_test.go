package clusterstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata/metadatatest"
	"github.com/puvela/twinkv/internal/core/env"
)

// makeHealthyInput returns a cluster in which node 5 serves the shards 0 and 1, and node 6 the shards 2 and 3.
func makeHealthyInput(t *testing.T) *Input {
	state := metadatatest.NewState(t)
	input := &Input{State: state, Self: state.Topology.Nodes[0]}
	for index := range state.Topology.Nodes {
		process := &Process{Node: &state.Topology.Nodes[index], IsLive: true, IsAdmitted: true, IsUp: true}
		input.Processes = append(input.Processes, process)
	}
	setServedShards(input.Processes[4], 0, 1)
	setServedShards(input.Processes[5], 2, 3)
	return input
}

func setServedShards(process *Process, shards ...uint32) {
	process.Load = &controlpb.Load{ServingCount: uint32(len(shards))}
	process.Conditions = &controlpb.ShardConditions{
		Version: process.Conditions.GetVersion() + 1,
		Groups:  []*controlpb.ConditionGroup{{Condition: twinkvv1.ShardCondition_SHARD_CONDITION_HEALTHY, Shards: shards}},
	}
}

func TestLastReportOfDownNodeDoesNotCount(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	result := builder.BuildStatus(input)
	require.Empty(t, result.DegradedReasons)
	require.Equal(t, new(uint64(0)), result.SingleSiteWriteCount)

	input.Processes[5].IsLive, input.Processes[5].IsUp = false, false
	result = builder.BuildStatus(input)
	require.EqualValues(t, 2, result.UnavailableShardCount)
	require.Nil(t, result.SingleSiteWriteCount, "the lag of an unavailable shard is unknown")
	require.Contains(t, result.DegradedReasons, "not up: process-6")
}

func TestOverlappingReportsHideNoUnavailableShard(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	require.Zero(t, builder.BuildStatus(input).UnavailableShardCount)
	setServedShards(input.Processes[5], 1, 2)
	require.EqualValues(t, 1, builder.BuildStatus(input).UnavailableShardCount)
}

func TestLinkStateFollowsAllSecondaryNodes(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	first, second := input.Processes[6], input.Processes[7]
	first.IsUnanswered = true
	require.Equal(t, controlpb.LinkUp, builder.BuildStatus(input).Link.State)
	second.IsUnanswered = true
	require.Equal(t, controlpb.LinkOneWay, builder.BuildStatus(input).Link.State)
	first.IsLive, second.IsLive = false, false
	require.Equal(t, controlpb.LinkDown, builder.BuildStatus(input).Link.State)
}

func TestShardMapAgreesWithCountsDuringHandover(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	formerLeader := input.Processes[5]
	formerLeader.Handovers = []Handover{{Load: formerLeader.Load, Conditions: formerLeader.Conditions}}
	setServedShards(formerLeader)
	require.Zero(t, builder.BuildStatus(input).UnavailableShardCount)
	require.NotContains(t, builder.ListShards(input).Conditions, twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE)

	formerLeader.Handovers = nil
	require.EqualValues(t, 2, builder.BuildStatus(input).UnavailableShardCount)
	require.Equal(t, make([]twinkvv1.ShardCondition, 2), builder.ListShards(input).Conditions[2:])
}

func TestAdviceAfterPromotionAssumesNoLostDiskDuringElections(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	input.State.Stored.Roles.AwaitingRejoin = true
	for _, fenced := range input.Processes[6:] {
		fenced.IsLive, fenced.IsUp, fenced.ContactAge = false, false, time.Hour
	}
	unreported := input.Processes[5]
	unreported.IsLive, unreported.IsUp, unreported.ContactAge = false, false, 300*time.Millisecond
	result := builder.BuildStatus(input)
	require.Equal(t, controlpb.SeverityCritical, result.Severity)
	require.Contains(t, result.Advice, "Wait for the shards to elect their leaders")
	require.NotContains(t, result.Advice, "import")

	unreported.ContactAge = time.Minute
	require.Contains(t, builder.BuildStatus(input).Advice, "Restart or reconnect")
}

func TestAdviceAtColdStartNamesConfirmation(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	for _, process := range input.Processes[4:] {
		process.IsLive, process.IsUp, process.ContactAge = false, false, time.Minute
	}
	require.Contains(t, builder.BuildStatus(input).Advice, "Restart or reconnect")

	input.ClusterName, input.AdmissionRefusal = "payments", "this site has stopped"
	advice := builder.BuildStatus(input).Advice
	require.Contains(t, advice, "nobody has run `twinkv dr fence`, run `twinkv dr confirm-no-promotion payments`")
	require.NotContains(t, advice, "runbook-majority-loss.md")

	input.ArbiterHealth = controlpb.HealthFenced
	require.NotContains(t, builder.BuildStatus(input).Advice, "confirm-no-promotion")
}

func TestShardListOfResumedNodeHidesNoUnavailableShard(t *testing.T) {
	var builder Builder
	input := makeHealthyInput(t)
	setServedShards(input.Processes[6], 0, 1) // This report overlaps with that of node 5.
	require.Zero(t, builder.BuildStatus(input).UnavailableShardCount)
	input.Processes[5].Load.ServingCount = 0
	require.EqualValues(t, 2, builder.BuildStatus(input).UnavailableShardCount)
}

func TestGrowingBacklogHasNoEstimate(t *testing.T) {
	input := makeHealthyInput(t)
	load := input.Processes[4].Load
	load.CatchUpByteRate = 1000
	var now env.Instant
	estimateSeconds := func(remainingSize int64) float64 {
		now, load.CatchUpRemainingBytes = now.Add(time.Second), remainingSize
		input.Backlog.AddSample(now, remainingSize)
		return new(Builder).BuildStatus(input).CatchUp.EstimatedSeconds
	}
	for _, size := range []int64{2000, 3000, 4000} {
		require.Zero(t, estimateSeconds(size), "size=%d", size)
	}
	require.InDelta(t, 39, estimateSeconds(3900), 1e-9)
	input.LongestCatchUpSeconds = 90
	require.InDelta(t, 90, estimateSeconds(3800), 1e-9)
}
