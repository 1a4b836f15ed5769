package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
)

func listSecondaryNodes(c *sim.Cluster, shard base.ShardID) []*sim.Process {
	layout := c.GetLayout(shard)
	return []*sim.Process{layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]}
}

func TestSyncWaitsForShardThatLostReplicasAfterItsMarker(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 6, ShardCount: 12}, func(t *testing.T, c *sim.Cluster) {
		late := listSecondaryNodes(c, 0)
		lost := late
		for shard := base.ShardID(1); slices.Contains(late, lost[0]) || slices.Contains(late, lost[1]); shard++ {
			lost = listSecondaryNodes(c, shard)
		}
		healLate := c.Network.Block(late, c.GetNodes())
		writeEveryShard(c)
		waitForState(c, 3, 20*time.Second)
		c.RunFor(4 * time.Second)
		// In sequence, so that no change of voters is left waiting, which would start async.
		healVoter := c.Network.Block(lost[:1], c.GetNodes())
		c.RunFor(3 * time.Second)
		healLearner := c.Network.Block(lost[1:], c.GetNodes())
		c.RunFor(2 * time.Second)
		require.EqualValues(t, 3, c.GetStateID())
		healLate()
		require.False(t, c.RunUntil(15*time.Second, func() bool { return c.GetStateID().GetMode() == base.ModeSync }))
		healVoter()
		healLearner()
		waitForStatus(t, c, east, "sync", time.Minute, isHealthy)
	})
}

func TestStatusIsDegradedWhileLearnerIsBehind(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 2, ShardCount: 1}, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.Block(listSecondaryNodes(c, 0)[1:], c.GetSiteNodes(east))
		writeEveryShard(c)
		c.RunFor(3 * time.Second)
		status := fetchStatus(t, c, c.GetNodes()[0])
		require.Equal(t, []string{"1 shard with a replica that is unreachable or behind"}, status.DegradedReasons)
		heal()
		waitForStatus(t, c, east, "the catch-up", 10*time.Second, isHealthy)
	})
}

func TestDownNodeIsDrainedOnlyOnceNoShardNeedsIt(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		c.HasChangedNodes = true
		draining, partner := c.GetLayout(0)[0], c.GetLayout(0)[1]
		heal := c.Network.Block([]*sim.Process{draining, partner}, c.GetNodes())
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: draining.Spec.Name})
		c.PollUntil("the new layouts", 5*time.Second, func() bool { return !isAssigned(c, draining) })
		draining.Kill()
		partner.Kill()
		heal()
		c.RunFor(3 * time.Second)
		status := fetchStatus(t, c, c.GetSiteNodes(west)[0])
		require.NotZero(t, status.UnavailableShardCount)
		require.False(t, findNodeStatus(status, draining).Drained)
		partner.Start()
		waitForStatus(t, c, west, "the drain", time.Minute, func(status *twinkvv1.Status) bool { return findNodeStatus(status, draining).Drained })
	})
}

func TestStatusAroundPromotion(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4, ShardCount: 8}, func(t *testing.T, c *sim.Cluster) {
		lost := listSecondaryNodes(c, 0)
		survivor := slices.DeleteFunc(slices.Clone(c.GetSiteNodes(west)), func(p *sim.Process) bool { return slices.Contains(lost, p) })[0]
		evidence := c.DestroySite(east)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		c.RunFor(3 * time.Second)
		fenced := fetchStatus(t, c, survivor)
		t.Run("a fenced node calls no survivor down", func(t *testing.T) {
			for _, p := range c.GetSiteNodes(west) {
				require.NotEqual(t, controlpb.HealthDown, findNodeStatus(fenced, p).Health)
			}
		})

		c.Promote(evidence)
		waitForStatus(t, c, west, "the leaders", 10*time.Second, func(status *twinkvv1.Status) bool { return status.UnavailableShardCount == 0 })
		lost[0].Kill()
		lost[1].Kill()
		c.RunFor(20 * time.Second)
		status := fetchStatus(t, c, survivor)
		require.NotZero(t, status.UnavailableShardCount)
		t.Run("a lost majority has its own runbook", func(t *testing.T) {
			require.True(t, strings.HasSuffix(status.Advice, "runbook-majority-loss.md."), status.Advice)
		})
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		t.Run("a dry run dates the earlier verdict", func(t *testing.T) { require.Contains(t, report.Summary, "covers no failure after that time") })
		t.Run("unavailable shards still lag", func(t *testing.T) { require.Equal(t, status.ShardCount, status.LaggingShardCount) })
	})
}
