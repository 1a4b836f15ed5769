package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The report of a shard's old leader may arrive up to one interval before that of its successor.
func TestReturnOfLeadershipsShowsNoUnavailableShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 12}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			for _, p := range c.GetSiteNodes(simtest.East) {
				p.Kill()
				c.RunFor(2 * time.Second)
				p.Start()
				c.RunFor(2 * time.Second)
				require.False(t, c.IsSettled())
				for deadline := c.GetTime() + 6*time.Second; c.GetTime() < deadline; c.RunFor(20 * time.Millisecond) {
					status := simtest.FetchStatusThrough(p)
					require.Zero(t, status.UnavailableShardCount)
					require.True(t, status.PromotionReady, "seed=%d: %v", seed, status.DegradedReasons)
				}
				require.True(t, c.IsSettled())
			}
		})
	}
}

// requireNoUnavailableShard checks the count and the shard map, as the dashboard of observer shows them, for duration.
func requireNoUnavailableShard(t *testing.T, observer *sim.Process, duration time.Duration, circumstance string) {
	c := observer.Cluster
	for deadline := c.GetTime() + duration; c.GetTime() < deadline; c.RunFor(20 * time.Millisecond) {
		status := simtest.FetchStatusThrough(observer)
		require.Zero(t, status.UnavailableShardCount, "%s, %s before the end: %v", circumstance, deadline-c.GetTime(), status.DegradedReasons)
		observer.SubmitAdmin(&twinkvv1.ListShardsRequest{Lagging: true}, func(response proto.Message, _ error) {
			shards, _ := response.(*twinkvv1.ListShardsResponse)
			require.NotContains(t, shards.GetConditions(), twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE, circumstance)
		})
	}
}

// A restarted node may report before the successors of its leaders do, and a new controller leader has no reports.
func TestRollingRestartShowsNoUnavailableShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 12}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.RunFor(time.Second)
			for _, p := range c.GetSite(simtest.East) {
				p.StopGracefully()
				p.Kill() // A controller has no graceful stop.
				p.Start()
				requireNoUnavailableShard(t, c.GetSiteNodes(simtest.West)[0], 8*time.Second, fmt.Sprintf("seed=%d, restart of %s", seed, p.Spec.Name))
			}
		})
	}
}

// requireStableShard requires that shard 0 keeps its term and configuration, and accepts writes, while staleNode lacks
// the newest layout.
func requireStableShard(t *testing.T, c *sim.Cluster, staleNode *sim.Process) {
	c.RunFor(15 * time.Second)
	require.NotEqual(t, c.GetTopology().Layouts[0], staleNode.GetNode().GetTopology().Layouts[0])
	c.WaitUntil("a leader", time.Second, func() bool { return c.FindLeader(0) != nil })
	group := c.FindLeader(0).GetGroup(0)
	term, config := group.GetTerm(), group.GetConfig()
	c.RunFor(20 * time.Second)
	require.Equal(t, term, group.GetTerm())
	require.Same(t, config, group.GetConfig())
	c.RunOperations(time.Second, c.NewPut(0, 0))
}

// Each node of the shard in turn misses the layouts of a switchover.
func TestStaleTopologyCausesNoRepeatedTransfers(t *testing.T) {
	for slot := range topology.SlotCount {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				staleNode := c.GetLayout(0)[slot]
				c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
				c.WaitUntil("the new primary site on staleNode", time.Minute, func() bool {
					return staleNode.GetNode().GetTopology().PrimarySite == simtest.West
				})
				heal := c.Network.BlockOneWay(c.GetControllers(), []*sim.Process{staleNode})
				requireStableShard(t, c, staleNode)
				heal()
				c.Converge()
			})
		})
	}
}

// Each node of the shard in turn misses its own drain.
func TestStaleTopologyCausesNoRepeatedMembershipChanges(t *testing.T) {
	for slot := range topology.SlotCount {
		t.Run(fmt.Sprint("slot ", slot), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunFor(10 * time.Second) // Every node is then stable enough to take a leadership.
				layout := c.GetLayout(0)
				heal := c.Network.BlockOneWay(c.GetControllers(), layout[slot:slot+1])
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[slot].Spec.Name})
				c.PollUntil("the new layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
				if leader := layout[0]; c.FindLeader(0) == leader && slot != 1 {
					leader.Call(func() { require.NoError(t, leader.GetGroup(0).TransferLeadership(layout[1].GetGroup(0).GetID())) })
				}
				requireStableShard(t, c, layout[slot])
				heal()
				c.Converge()
			})
		})
	}
}

// runWithThirdVoters runs script behind a cut link, once all shards have a third voter.
func runWithThirdVoters(t *testing.T, nodeCount int, script func(c *sim.Cluster)) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: 8 * nodeCount}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		simtest.WaitForThirdVoter(c)
		c.RunFor(timing.StableAfter + c.DrawDuration(0, timing.HeartbeatInterval))
		script(c)
		heal()
		c.Converge()
	})
}

func TestAsyncRoundsGoToOnePeer(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount <= 6; nodeCount++ {
		runWithThirdVoters(t, nodeCount, func(c *sim.Cluster) {
			leader, frameCounts := c.FindLeader(0), map[*sim.Process]int{}
			c.Network.Filter = func(frame *sim.Frame) bool {
				// The first byte has the flags. Without any, the receiver syncs at once.
				if frame.From == leader && frame.Header.Kind == wire.KindShardMessages && frame.Payload[0] == 0 {
					frameCounts[frame.To]++
				}
				return true
			}
			for index := range 25 * c.Options.ShardCount {
				if shard := base.ShardID(index % c.Options.ShardCount); c.FindLeader(shard) == leader {
					simtest.WaitForResponse(c, c.StartAttempt(leader, c.NewPut(shard, 0), c.CompleteOperation))
					c.RunFor(5 * time.Millisecond)
				}
			}
			c.Network.Filter = nil
			promptPeerCount := 0
			for _, frameCount := range frameCounts {
				if frameCount > 40 { // Hedges and snapshot rounds send a few. The leader has 200 writes.
					promptPeerCount++
				}
			}
			require.Equal(t, 1, promptPeerCount, "nodeCount=%d frameCounts=%v", nodeCount, frameCounts)
		})
	}
}

func TestLogOnlySuccessorHandsOverWithoutTick(t *testing.T) {
	t.Parallel()
	runWithThirdVoters(t, 6, func(c *sim.Cluster) {
		layout := c.GetLayout(0)
		leader, partner := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		for partner.GetGroup(0).GetLastID().Index+2 >= leader.GetGroup(0).GetCommitIndex() {
			measureWriteLatency(c)
		}
		term := leader.GetGroup(0).GetTerm()
		defer c.Network.Block([]*sim.Process{leader}, c.Processes)()
		leader.Pause()
		defer leader.Resume()
		require.Less(t, measureWriteLatency(c), 350*time.Millisecond)
		require.Equal(t, term+2, partner.GetGroup(0).GetTerm(), "the third voter must lead the term in between")
	})
}

func TestPausedVoterDelaysNoAsyncWrite(t *testing.T) {
	t.Parallel()
	runWithThirdVoters(t, 4, func(c *sim.Cluster) {
		for _, member := range simtest.GetLeaderConfig(c).Members {
			if voter := c.GetProcess(member.ID.GetNode()); member.Voter && voter != c.FindLeader(0) {
				voter.Pause()
				// A snapshot round may hold a response.
				require.Less(t, min(measureWriteLatency(c), measureWriteLatency(c)), 20*time.Millisecond)
				voter.Resume()
				c.RunFor(time.Second)
			}
		}
	})
}
