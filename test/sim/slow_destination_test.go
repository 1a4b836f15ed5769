package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// runWithSlowNode runs script once for each site. slow and source are in that site, and slow is slow throughout script.
func runWithSlowNode(t *testing.T, nodeCount int, script func(t *testing.T, c *Cluster, slow, source *Process)) {
	for site := range base.SiteID(base.SiteCount) {
		t.Run(fmt.Sprintf("site=%d nodeCount=%d", site, nodeCount), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed, NodeCount: nodeCount, ShardCount: 24, Settings: topology.MakeDefaultSettings()}
			options.Settings.RepairAfter = 3 * time.Second
			runScenario(t, options, func(c *Cluster) {
				c.WaitUntilSettled()
				c.HasChangedNodes = true
				c.StartClients(2, 200*time.Millisecond)
				nodes := c.GetSiteNodes(site)
				endDelay := c.delayFrames(nodes[0], 1, 40*time.Millisecond)
				c.RunFor(timing.SlownessWindow)
				script(t, c, nodes[0], nodes[1])
				endDelay()
				c.Converge()
			})
		})
	}
}

// countAssignedReplicas returns the number of layouts that contain p.
func (c *Cluster) countAssignedReplicas(p *Process) (count int) {
	for _, layout := range c.GetTopology().Layouts {
		if slices.Contains(layout[:], p.Spec.ID) {
			count++
		}
	}
	return count
}

// isLayoutReplicated reports whether every node in the layout of shard is a member that has finished its catch-up.
func (c *Cluster) isLayoutReplicated(shard base.ShardID) bool {
	leader := c.FindLeader(shard)
	for _, p := range c.GetLayout(shard) {
		if leader == nil || p.GetGroup(shard) == nil || p.GetGroup(shard).IsLogOnly() {
			return false
		}
		progress, _ := leader.GetGroup(shard).GetProgress(p.GetGroup(shard).GetID())
		if progress.State != raft.ProgressReplicate {
			return false
		}
	}
	return true
}

// waitForMoves waits until every layout is replicated, and no shard has a member on a node in removed.
func (c *Cluster) waitForMoves(removed ...*Process) {
	isRemoved := func(m raft.Member) bool { return slices.Contains(removed, c.GetProcess(m.ID.GetNode())) }
	c.PollUntil("the replica moves to finish", 30*time.Second, func() bool {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if !c.isLayoutReplicated(shard) ||
				slices.ContainsFunc(c.FindLeader(shard).GetGroup(shard).GetConfig().Members, isRemoved) {
				return false
			}
		}
		return fetchStatusThrough(c.FindLeader(0)).GetOperation() == ""
	})
}

// With 3 nodes in the site, the slow node is the only destination for some shards. With 5, it is never required.
func TestSlowNodeDoesNotBlockRepair(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		runWithSlowNode(t, nodeCount, func(t *testing.T, c *Cluster, slow, source *Process) {
			initialCount := c.countAssignedReplicas(slow)
			source.Kill()
			c.waitForMoves(source)
			require.Equal(t, nodeCount == 3, c.countAssignedReplicas(slow) > initialCount)
		})
	}
}

func TestSlowNodeDoesNotBlockDrain(t *testing.T) {
	runWithSlowNode(t, 3, func(_ *testing.T, c *Cluster, _, source *Process) {
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name})
		c.waitForMoves(source)
	})
}

func TestSlowNodeDoesNotBlockRebalance(t *testing.T) {
	runWithSlowNode(t, 4, func(t *testing.T, c *Cluster, slow, source *Process) {
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: slow.Spec.Name})
		c.waitForMoves(source, slow)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: slow.Spec.Name, Cancel: true})
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: source.Spec.Name, Cancel: true})
		c.PollUntil("the rebalance to start", 30*time.Second, func() bool { return c.countAssignedReplicas(source) > 0 })
		c.waitForMoves()
		require.GreaterOrEqual(t, c.countAssignedReplicas(source), 10)
	})
}
