package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
)

// setBusy gives the source an optional rate that the test's budget does not reach, and that counts as busy or not.
func (c *testCluster) setBusy(node base.NodeID, isBusy bool) {
	c.topology.ClusterVersion = version.V6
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
