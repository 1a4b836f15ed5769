package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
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

// requireNoUnavailableShard checks the count and the shard map, as the dashboard of observer shows them, for duration.
func requireNoUnavailableShard(t *testing.T, observer *Process, duration time.Duration, circumstance string) {
	c := observer.cluster
	for deadline := c.now + duration; c.now < deadline; c.RunFor(20 * time.Millisecond) {
		status := fetchStatusThrough(observer)
		require.Zero(t, status.UnavailableShardCount, "%s, %s before the end: %v", circumstance, deadline-c.now, status.DegradedReasons)
		observer.SubmitAdmin(&twinkvv1.ListShardsRequest{Lagging: true}, func(response proto.Message, _ error) {
			shards, _ := response.(*twinkvv1.ListShardsResponse)
			require.NotContains(t, shards.GetConditions(), twinkvv1.ShardCondition_SHARD_CONDITION_UNAVAILABLE, circumstance)
		})
	}
}

// A restarted node may report before the successors of its leaders do, and a new controller leader has no reports.
func TestRollingRestartShowsNoUnavailableShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runScenario(t, Options{Seed: seed, ShardCount: 12}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.RunFor(time.Second)
			for _, p := range c.GetSite(east) {
				p.StopGracefully()
				p.Kill() // A controller has no graceful stop.
				p.Start()
				requireNoUnavailableShard(t, c.GetSiteNodes(west)[0], 8*time.Second, fmt.Sprintf("seed=%d, restart of %s", seed, p.Spec.Name))
			}
		})
	}
}
