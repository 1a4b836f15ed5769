package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// setBusy gives the source an optional rate that the test's budget does not reach, and that counts as busy or not.
func (c *testCluster) setBusy(node base.NodeID, isBusy bool) {
	rates := &c.nodes[node].manager.server.entryPacer.Rates
	if *rates = entryRates; isBusy {
		rates.Idle = maxRequiredRate - 1
	}
}

func TestBusySourceKeepsNoTransfersOfSlowLeader(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, slowDownLeader)
	c.setBusy(followerNode, true)
	c.nodes[voterNode].manager.SetBudget(testBudget / 4)
	c.runFor(3 * minRefreshInterval)
	require.Less(t, c.countTransfersFrom(followerNode), balancedShardCount/16, "only those with a request in flight stay")

	c.setBusy(followerNode, false)
	c.runFor(busyInterval + time.Second)
	require.Greater(t, c.countTransfersFrom(followerNode), balancedShardCount/8)
}

// The pacers of busy sources lower their rates at different times.
func TestSourcesThatAreBusyInTurnKeepTheirTransfers(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, slowDownLeader)
	c.nodes[voterNode].manager.SetBudget(testBudget / 4)
	c.runFor(2 * time.Second)
	c.setBusy(followerNode, true)
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].extraTaskDuration = 0, 200*time.Millisecond
	c.runFor(3 * time.Second)
	c.setBusy(followerNode, false)
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].extraTaskDuration = 200*time.Millisecond, 0
	movedCount := c.countTransfersFrom(followerNode)
	c.runFor(4 * time.Second)
	require.LessOrEqual(t, c.countTransfersFrom(followerNode), movedCount)
	c.runFor(busyInterval)
	require.Greater(t, c.countTransfersFrom(followerNode), movedCount, "the follower has not been busy since then")
}

func TestNoTransferMovesWithoutBusyFlag(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, slowDownLeader)
	c.topology.ClusterVersion = version.V5
	c.runFor(5 * time.Second)
	require.Nil(t, c.nodes[voterNode].manager.puller.findSource(followerNode))
}

func TestSourceIsBusyWhileItsWritesAreLate(t *testing.T) {
	c := newTestCluster(t, 1)
	source, scheduler, logSize := c.nodes[leaderNode].manager.server, &maintenance.Scheduler{}, 0
	source.entryPacer.Pacer = scheduler.NewPacer(entryRates)
	for _, latency := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 10 * time.Millisecond} {
		for range 10 * time.Second / timing.TickInterval {
			for range 100 {
				scheduler.ObserveWrite(latency)
			}
			c.now, logSize = c.now.Add(timing.TickInterval), logSize+1<<20
			scheduler.RunTick(c.now, logSize, latency == 10*time.Millisecond)
		}
		require.Equal(t, latency > 10*time.Millisecond, source.isBusy(), "latency=%v", latency)
	}
}

func TestBusySourceGetsSmallRequests(t *testing.T) {
	for _, clusterVersion := range []version.Version{version.V5, version.V6} {
		c, _ := newLaggingCluster(t, []int{80})
		c.setBusy(leaderNode, true)
		c.topology.ClusterVersion = clusterVersion
		c.startCatchUp(voterNode)
		c.runFor(100 * time.Millisecond)
		c.nodes[voterNode].manager.SetBudget(1 << 30)
		puller := c.nodes[voterNode].manager.puller
		expectedSize := busySourceChunkSize
		if clusterVersion == version.V5 { // A puller of that version could not decode the flag.
			expectedSize = maxChunkSize
		}
		require.Equal(t, expectedSize, puller.computeRemoteChunkSize(puller.findSource(leaderNode)))
	}
}
