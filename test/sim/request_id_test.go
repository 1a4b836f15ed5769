package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// The leader's wall clock alternates between two offsets that are 30 s apart, once per second, for almost the
// whole deduplication window.
func TestRequestIDSurvivesOscillatingClock(t *testing.T) {
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		original, leader := c.NewPut(0, 0), c.FindLeader(0)
		c.RunOperations(time.Second, original)
		for step := 0; c.now-original.StartedAt < 598*time.Second; step++ {
			leader.WallOffset = time.Duration(step%2) * 30 * time.Second
			c.RunOperations(time.Second, c.NewPut(0, 1))
			c.RunFor(time.Second)
		}
		repetition := &Operation{Command: original.Command, request: command.Request{Command: original.request.Command}}
		c.RunOperations(time.Second, repetition)
		require.True(t, repetition.Response.Result.Replayed)
	})
}

// Each repetition is sent at the end of the deduplication window, and has the longest delay that the servers accept.
// The first calls cover every offset within a period of the shard.
func TestRequestIDSurvivesDelayedRepetition(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		const writeInterval, repetitionCount = 20 * time.Second, 35
		const delayInWrites = int((kv.DefaultDeduplicationWindow + inputage.MaxDelay) / writeInterval)
		c.WaitUntilSettled()
		writes := make([]*Operation, delayInWrites+repetitionCount)
		for index := range writes {
			writes[index] = c.NewPut(0, 0)
			c.RunOperations(time.Second, writes[index])
			if index >= delayInWrites {
				original := writes[index-delayInWrites]
				repetition := &Operation{Command: original.Command, request: command.Request{Command: original.request.Command}}
				c.RunOperations(time.Second, repetition)
				require.True(t, repetition.Response.Result.Replayed, "age=%s", c.now-original.StartedAt)
			}
			c.RunFor(writeInterval)
		}
	})
}
