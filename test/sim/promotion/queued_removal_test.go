package promotion

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A restarted node can become a leader while the start of the removal is in its apply queue, and no longer in its log in memory.
func TestLeaderResumesRemovalWhoseStartIsQueued(t *testing.T) {
	t.Parallel()
	const shardCount = 12
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: seed + 1, NodeCount: 2 + int(seed%2), ShardCount: shardCount}, func(c *sim.Cluster) {
				fenceAfterWriteToEachShard(t, c, shardCount)
				nodes := c.GetSiteNodes(simtest.West)
				stalled := nodes[c.Random.IntN(len(nodes))]
				report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
					for queue := env.QueueApply; queue < sim.QueueCount; queue++ {
						stalled.HungQueues[queue] = request.GetActivate() != nil
					}
					return false
				}), promotion.PromoteOptions{CreateExport: sim.RemovalRecorder{}.CreateExport})
				require.NoError(t, err)
				require.EqualValues(t, shardCount, report.Removal.ShardCount)
				for range 4 {
					c.RunFor(c.DrawDuration(0, 2*time.Second))
					if p := nodes[c.Random.IntN(len(nodes))]; c.DrawChance(0.3) {
						p.Pause()
						c.RunFor(c.DrawDuration(0, 3*time.Second))
						p.Resume()
					} else {
						p.Kill()
						c.RunFor(c.DrawDuration(0, 3*time.Second))
						p.Start()
					}
				}
				clear(stalled.HungQueues)

				for shard := range base.ShardID(shardCount) {
					put := c.NewPut(shard, 1)
					c.RunOperations(time.Minute, put)
					require.Equal(t, command.CodeOK, put.Response.Code, "shard=%d", shard)
				}
				c.RunAdmin(&twinkvv1.AcceptLossRequest{ConfirmDataLoss: sim.ClusterName, Reason: "test", DiscardRemovedWrites: true})
				c.RunFor(10 * time.Second)
				for shard := range base.ShardID(shardCount) {
					require.Empty(t, c.FindLeader(shard).GetNode().GetStore().ListPinningGenerations(shard), "shard=%d", shard)
				}
			})
		})
	}
}
