package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// The secondary site is being refilled when both primary replicas of a shard stop, so no leader reports its lag.
func TestShardWithoutLeaderIsNotReadyForPromotion(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		for _, p := range []*Process{l, s} {
			p.WipeDisk()
			c.RunFor(time.Second)
			defer c.Network.Block([]*Process{p}, c.GetNodes())()
			p.Start()
			c.WaitUntil("the admission", time.Minute, p.GetNode().IsServing)
		}
		a.Kill()
		b.Kill()
		c.RunFor(5 * time.Second)
		require.Equal(t, 1, c.countUncoveredShards(west))
		require.False(t, c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status).PromotionReady)
	})
}
