package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The last put commits on the leader and a log-only voter. The leader's disk is lost.
func TestPromotionInSwitchoverNamesDroppedLogOfThirdVoter(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		simtest.PreventOptionalCopies(c)
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		c.RunFor(2 * time.Second)
		layout := c.GetLayout(0)
		simtest.StartSwitchoverWithoutWestControllers(c)
		c.DestroySite(simtest.West)
		simtest.WaitForState(c, 2)
		thirdVoter := simtest.WaitForThirdVoter(c)
		c.RunFor(time.Second)
		layout[1].HoldDown()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		layout[0].HoldDown()
		simtest.Release(layout[1])
		c.RunFor(100 * time.Millisecond)

		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.ErrorIs(t, err, promotion.ErrLongerLogsDropped)
		require.ErrorContains(t, err, thirdVoter.Spec.Name)
		require.False(t, slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool { return p.InspectDisk().Identity.Fenced }))
		require.Len(t, c.CheckPromotion(c.PromoteAfterRefusal(simtest.East, simtest.NoEvidence)), 1)
		var sources []offline.Source
		for _, p := range c.GetSiteNodes(simtest.West) {
			sources = append(sources, p.MakeSource(p.Storage))
		}
		require.Equal(t, []base.ShardID{0}, c.CollectExport(c.ReadPlan(), sources).UncoveredShards)
	})
}
