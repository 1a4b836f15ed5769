package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// Both west replicas of cutShard fail during a switchover to west. East then completes snapshots that west lacks.
func TestConsistentPromotionDuringSwitchoverKeepsBothSitesWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *Cluster) {
		c.WaitUntilSettled()
		u, cut := &unevenCluster{Cluster: c, t: t, removals: removalRecorder{}}, c.GetLayout(0)
		failed := cut[topology.SlotSecondaryVoter:]
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == west })
		for _, p := range failed {
			p.Kill()
		}
		for shard := range base.ShardID(c.Options.ShardCount) {
			if layout := c.GetLayout(shard); layout[topology.SlotSecondaryVoter].IsRunning() && layout[topology.SlotLearner].IsRunning() {
				u.currentShard = shard
			}
		}
		u.runOperation(u.NewPut(u.cutShard, 0))
		c.RunFor(6 * time.Second)
		write := u.runOperation(u.NewPut(u.currentShard, 0).RequireBothSites())
		require.True(t, c.GetSummary().SwitchoverRunning)

		c.DestroySite(east)
		for _, p := range failed {
			p.Start()
		}
		c.RunFor(4 * time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		_, err = u.promoteConsistently(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrBelowFloor)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		require.Equal(t, write.Response.Result.Version, u.getVersion(0))
	})
}
