package availability

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The node stays down, so only a third voter can give the shard a majority.
func TestPlannedStopToleratesFaultAtAnyTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond, time.Second, 4 * time.Second} {
		for _, slot := range []int{topology.SlotLeader, topology.SlotPrimaryVoter} {
			t.Run(fmt.Sprintf("link cut, delay=%s slot=%d", delay, slot), func(t *testing.T) {
				simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
					defer simtest.StartAllExcept(c)
					layout[slot].RequestStop(0, func() {})
					c.RunFor(delay)
					defer c.Network.CutLink()()
					c.RunOperations(6*time.Second, c.NewPut(0, 0))
					c.WaitUntil("the exit", timing.SafeStopTimeout, func() bool { return !layout[slot].IsRunning() })
					c.RunOperations(time.Second, c.NewPut(0, 0))
				})
			})
		}
	}
}

func TestPlannedStopLeavesShardProtected(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		layout[topology.SlotLeader].StopGracefully()
		layout[topology.SlotSecondaryVoter].CutPower()
		c.RunOperations(3*time.Second, c.NewPut(0, 0))
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestStoppingNodeServesWithoutReadiness(t *testing.T) {
	const shutdownDelay = 5 * time.Second
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		leader := layout[topology.SlotLeader]
		c.RunFor(time.Second)
		require.True(t, leader.GetNode().CanServeRequests())
		leader.RequestStop(shutdownDelay, leader.Start)
		require.False(t, leader.GetNode().CanServeRequests())
		machine := leader.GetNode()
		require.False(t, c.RunUntil(shutdownDelay-timing.TickInterval, func() bool { return !machine.IsServing() }))
		c.WaitUntil("the exit", time.Second, func() bool { return leader.GetNode() != machine })
	})
}

// The node has no replica, so no shard shows its absence.
func TestStatusIsDegradedAtExitOfStoppedNode(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		spare, observer := simtest.FindSpareSecondary(c, layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]), layout[topology.SlotLeader]
		c.RunFor(time.Second)
		require.False(t, simtest.FetchStatusThrough(observer).Degraded)
		spare.RequestStop(timing.TickInterval, func() {})
		c.WaitUntil("the exit", timing.MaxStopDuration, func() bool { return !spare.IsRunning() })
		status := simtest.FetchStatusThrough(observer)
		require.Equal(t, controlpb.HealthStopping, status.Nodes[spare.Spec.ID-1].Health)
		require.Contains(t, status.DegradedReasons, "not up: "+spare.Spec.Name)
	})
}

func TestPlannedStopOfAllNodesAddsNoThirdVoter(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		runningCount, nextSerial := len(c.GetNodes()), simtest.GetLeaderConfig(c).NextSerial
		for _, p := range c.GetNodes() {
			p.RequestStop(time.Second, func() { runningCount-- })
		}
		c.RunFor(timing.HandoverTimeout - time.Second)
		require.Equal(t, nextSerial, simtest.GetLeaderConfig(c).NextSerial)
		c.WaitUntil("the exits", 2*time.Second, func() bool { return runningCount == 0 })
	})
}
