package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The leader of shard 0 coordinates the rounds, and cannot reach a node that leads other shards. With two nodes in each
// site, only the secondary site can relay.
func TestSnapshotsContinueDuringPartitionOfTwoLeaders(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d nodes per site", nodeCount), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: nodeCount, ShardCount: 24}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.CreateSnapshot(2 * time.Second)
				coordinator := c.FindLeader(0)
				for _, p := range c.GetSiteNodes(east) {
					if p != coordinator && (nodeCount == 2 || p != c.GetLayout(0)[topology.SlotPrimaryVoter]) {
						defer c.Network.Block([]*Process{coordinator}, []*Process{p})()
					}
				}
				c.RunFor(25 * time.Second)
				for range 3 {
					c.runPuts(1)
					c.CreateSnapshot(2 * time.Second)
				}
				require.Equal(t, base.InitialStateID, c.GetStateID())
			})
		})
	}
}
