package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The writes use about two thirds of each busy connection, so the backlog of a drop of 3 s needs 6 s to cross.
func TestBacklogOnBusyLinkCrossesOnce(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		shardCount, valueSize, checkpointSize int
	}{{1, 8000, 4 << 20}, {16, 8000, 512 << 10}, {384, 3000, 2 << 20}} {
		for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 130 * time.Millisecond {
			t.Run(fmt.Sprintf("%+v phase=%v", testCase, phase), func(t *testing.T) {
				t.Parallel()
				options := sim.Options{
					Seed: *simtest.FirstSeed + uint64(phase), NodeCount: 2, ShardCount: testCase.shardCount, CheckpointSize: testCase.checkpointSize,
				}
				simtest.RunScenario(t, options, func(c *sim.Cluster) {
					runDropOnBusyLink(t, c, busyLinkDrop{valueSize: testCase.valueSize, capacityPercent: 150, phase: phase, duration: 2800 * time.Millisecond})
				})
			})
		}
	}
}

// The first probe after the drop waits behind the backlog for longer than timing.DegradedAfter. Until its response, only the
// voter's acknowledgments show that the connection works.
func TestVoterThatAcknowledgesBacklogKeepsVotes(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 16} {
		for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 130 * time.Millisecond {
			t.Run(fmt.Sprintf("shardCount=%d phase=%v", shardCount, phase), func(t *testing.T) {
				t.Parallel()
				options := sim.Options{Seed: *simtest.FirstSeed + uint64(phase), NodeCount: 2, ShardCount: shardCount, CheckpointSize: 16 << 20}
				simtest.RunScenario(t, options, func(c *sim.Cluster) {
					runDropOnBusyLink(t, c, busyLinkDrop{valueSize: 8000, capacityPercent: 140, phase: phase, duration: 3 * time.Second})
				})
			})
		}
	}
}

type busyLinkDrop struct {
	valueSize int
	// capacityPercent is the capacity of each connection, relative to the value bytes on the busiest one.
	capacityPercent int
	phase, duration time.Duration
}

func runDropOnBusyLink(t *testing.T, c *sim.Cluster, drop busyLinkDrop) {
	valueSize := drop.valueSize
	writeInterval := time.Duration(valueSize) * time.Second / 400_000
	c.WaitUntilSettled()
	shardCount, configs := c.Options.ShardCount, map[base.ShardID]string{}
	describeConfig := func(shard base.ShardID) string {
		return fmt.Sprint(c.FindLeader(shard).GetNode().GetGroup(shard).GetConfig())
	}
	routeShardCounts, maxShardCount := map[[2]*sim.Process]int{}, 0
	for shard := range base.ShardID(shardCount) {
		configs[shard] = describeConfig(shard)
		route := [2]*sim.Process{c.FindLeader(shard), c.GetLayout(shard)[topology.SlotSecondaryVoter]}
		routeShardCounts[route]++
		maxShardCount = max(maxShardCount, routeShardCounts[route])
	}
	crossesLink := func(frame *sim.Frame) bool {
		return frame.From.Spec.Site == simtest.East && frame.To.Spec.Site != simtest.East
	}
	limitSelectedConnections(c, valueSize*int(time.Second/writeInterval)*maxShardCount/shardCount*drop.capacityPercent/100, crossesLink)

	var attempts []*sim.Attempt
	runWrites := func(duration time.Duration) {
		for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(writeInterval) {
			shard := base.ShardID(len(attempts) % shardCount)
			attempts = append(attempts, c.StartAttempt(c.FindLeader(shard), simtest.NewIncompressibleShardPut(c, shard, valueSize), c.CompleteOperation))
		}
	}
	runWrites(6*time.Second + drop.phase)
	heal, earlierCount := c.Network.CutLink(), len(attempts)
	runWrites(drop.duration)
	heal()
	sentSize, getDelay := 0, c.Network.GetExtraDelay
	c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
		if crossesLink(frame) && !frame.IsLivenessCheck() && len(frame.Data) >= valueSize {
			sentSize += len(frame.Data)
		}
		return getDelay(frame)
	}
	runWrites(10 * time.Second)
	c.RunFor(2 * time.Second)

	ratio := float64(sentSize) / float64((len(attempts)-earlierCount)*valueSize)
	require.Equal(t, base.InitialStateID, c.GetStateID())
	for _, attempt := range attempts {
		require.Equal(t, command.CodeOK, attempt.Response.Code)
	}
	for shard, expected := range configs {
		require.Equal(t, expected, describeConfig(shard), "shard=%d must keep its voters", shard)
	}
	require.InDelta(t, 1.075, ratio, 0.075, "bytes on the link for each written byte")
}
