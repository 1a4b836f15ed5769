package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The report of a shard's old leader may arrive up to one interval before that of its successor.
func TestReturnOfLeadershipsShowsNoUnavailableShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runScenario(t, Options{Seed: seed, ShardCount: 12}, func(c *Cluster) {
			c.WaitUntilSettled()
			for _, p := range c.GetSiteNodes(east) {
				p.Kill()
				c.RunFor(2 * time.Second)
				p.Start()
				c.RunFor(2 * time.Second)
				require.False(t, c.IsSettled())
				for deadline := c.now + 6*time.Second; c.now < deadline; c.RunFor(20 * time.Millisecond) {
					status := fetchStatusThrough(p)
					require.Zero(t, status.UnavailableShardCount)
					require.True(t, status.PromotionReady, "seed=%d: %v", seed, status.DegradedReasons)
				}
				require.True(t, c.IsSettled())
			}
		})
	}
}
