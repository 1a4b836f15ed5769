package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// measureThirdVoterSteps returns the seconds that two steps of each leader take. runTick precedes each tick's steps.
func measureThirdVoterSteps(leaderCount int, scheduler *maintenance.Scheduler, runTick func()) float64 {
	p := &Partition{replicaTable: replicaTable{leaderCount: leaderCount, control: makeControlTraffic(scheduler)}, scheduler: scheduler}
	var elapsed time.Duration
	for stepCount := 0; stepCount < 2*leaderCount; elapsed += timing.TickInterval {
		runTick()
		p.renewStepBudget()
		for p.takeStep(p.getThirdVoterStepCost(), 0) {
			stepCount++
		}
	}
	return elapsed.Seconds()
}

func TestThirdVoterStepsTakeNoLongerWithMoreLeaders(t *testing.T) {
	for _, leaderCount := range []int{667, 1000, 1334, 3333} {
		seconds := measureThirdVoterSteps(leaderCount, &maintenance.Scheduler{}, func() {})
		require.InDelta(t, 3.2, seconds, 0.2, "leaderCount=%d", leaderCount)
	}
}

func TestThirdVoterStepsYieldToLateWrites(t *testing.T) {
	const usualLatency = 5 * time.Millisecond
	for _, test := range []struct {
		leaderCount     int
		latency         time.Duration
		expectedSeconds float64
	}{{667, time.Second, 3.2}, {6667, usualLatency, 10.4}, {6667, time.Second, 32}} {
		var scheduler maintenance.Scheduler
		var now env.Instant
		latency, logSize := usualLatency, 0
		runTick := func() {
			for range 10 {
				scheduler.ObserveWrite(latency)
			}
			now, logSize = now.Add(timing.TickInterval), logSize+1<<20
			scheduler.RunTick(now, logSize, latency == usualLatency)
		}
		for range 10 * time.Second / timing.TickInterval {
			runTick()
		}
		latency = test.latency
		require.InEpsilon(t, test.expectedSeconds, measureThirdVoterSteps(test.leaderCount, &scheduler, runTick), 0.06, "%+v", test)
	}
}

func TestLeadersWaitForThirdVoterStepWithoutVisits(t *testing.T) {
	const shardCount = 20 * minThirdVoterStepCount
	c := newClusterOf(t, &topology.Topology{
		Nodes:   append(slices.Clone(testTopology.Nodes), topology.Node{ID: 4, StoreSerial: 1, Role: topology.RoleStorage}),
		Layouts: slices.Repeat([]topology.Layout{{1, 2, 3}}, shardCount),
	})
	listNeighbors := func() (ids []base.NodeID) {
		c.leader.CollectNeighbors(func(id base.NodeID) { ids = append(ids, id) })
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	listNeighbors()
	require.Equal(t, shardCount, c.leader.findPeer(2).voterCount)

	c.members[1].isDisconnected = true
	c.leader.SetPeer(2, PeerState{Store: testTopology.Nodes[1].GetStore()})
	c.runFor(timing.BareMajorityTimeout + 5*timing.TickInterval)
	require.Greater(t, len(c.leader.stepQueue), shardCount/2)
	require.Less(t, len(c.leader.serial.watched), shardCount/4)

	c.runFor(time.Second)
	require.Empty(t, c.leader.stepQueue)
	require.Equal(t, []base.NodeID{2, 3, 4}, listNeighbors())
	host := c.members[3]
	host.CollectNeighbors(func(base.NodeID) {})
	require.Equal(t, shardCount, host.CollectReport().TemporaryCount)
}
