package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
)

// newLargeCommand returns a write of one value that the node counts as a command with many keys.
func (c *Cluster) newLargeCommand(shard base.ShardID) *Operation {
	var large command.Command
	for range 100 {
		large.Writes = append(large.Writes, command.Write{Key: c.GetKey(shard, 0), Value: fmt.Append(nil, "large", len(c.Operations))})
	}
	return c.NewWrite(shard, large)
}

// A hung worker stands for a costly request. Every write and every get of the other shards must succeed beside it.
func TestCostlyRequestDelaysNoOtherShard(t *testing.T) {
	t.Parallel()
	for queue, newRequest := range map[env.Queue]func(*Cluster) *Operation{
		env.QueueLargeCommands: func(c *Cluster) *Operation { return c.newLargeCommand(1) },
		env.QueueScan:          func(c *Cluster) *Operation { return c.NewScan(1) },
	} {
		runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 12}, func(c *Cluster) {
			c.WaitUntilSettled()
			leader := c.FindLeader(1)
			leader.HungQueues[queue] = true
			costly := c.SubmitAttempt(leader, newRequest(c))
			for shard := range base.ShardID(c.Options.ShardCount) {
				c.RunFor(400 * time.Millisecond)
				if shard != 1 {
					put := c.SubmitAttempt(c.FindLeader(shard), c.NewPut(shard, 0))
					get := c.SubmitAttempt(c.FindLeader(shard), c.NewGet(shard, 0))
					c.WaitUntil("the answers", 100*time.Millisecond, func() bool { return put.Response != nil && get.Response != nil })
					require.Equal(t, command.CodeOK, put.Response.Code)
					require.Equal(t, command.CodeOK, get.Response.Code)
				}
			}
			require.Nil(t, costly.Response)
			clear(leader.HungQueues)
			c.waitForResponse(costly)
			require.Equal(t, command.CodeOK, costly.Response.Code)
			c.Converge()
		})
	}
}

// The store refuses an entry that does not follow the applied index, which stops the node and fails the test.
func TestShardsKeepTheirOrderBetweenApplyQueues(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 12}, func(c *Cluster) {
		c.WaitUntilSettled()
		for range 300 {
			shard := base.ShardID(c.Random.IntN(c.Options.ShardCount))
			leader := c.FindLeader(shard)
			leader.HungQueues[env.QueueApply] = c.DrawChance(0.2)
			leader.HungQueues[env.QueueLargeCommands] = c.DrawChance(0.2)
			for _, operation := range []*Operation{c.NewPut(shard, 0), c.newLargeCommand(shard), c.NewGet(shard, 0)} {
				c.SubmitAttempt(leader, operation)
				c.RunFor(c.DrawDuration(0, 5*time.Millisecond))
			}
		}
		for _, p := range c.GetNodes() {
			clear(p.HungQueues)
		}
		c.Converge()
	})
}
