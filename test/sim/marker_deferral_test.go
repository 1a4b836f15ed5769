package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// TestNoCommitWaitsForANodeThatPulls has a backlog that takes about 20 s, one shard after another.
func TestNoCommitWaitsForANodeThatPulls(t *testing.T) {
	t.Parallel()
	const shardCount = 16
	settings := topology.MakeDefaultSettings()
	settings.LinkBitsPerSecond, settings.RecoverAfter = 1_000_000, time.Second
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: shardCount, Settings: settings}, func(c *Cluster) {
		c.WaitUntilSettled()
		heal := c.Network.CutLink()
		c.waitForState(2)
		var backlogEnds [shardCount]base.LogIndex
		for shard := range base.ShardID(shardCount) {
			write := command.Write{Key: c.GetKey(shard, 0), Value: fmt.Append(make([]byte, 100_000), shard)}
			for i := range 100_000 {
				write.Value[i] = byte(c.Random.Uint32())
			}
			c.RunOperations(time.Second, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}))
			backlogEnds[shard] = c.FindLeader(shard).GetGroup(shard).GetCommitIndex()
		}
		heal()
		leader := c.FindLeader(0)
		var ledShards []base.ShardID
		for shard := range base.ShardID(shardCount) {
			if c.FindLeader(shard) == leader {
				ledShards = append(ledShards, shard)
			}
		}
		c.PollUntil("the first shard to commit in both sites", 2*time.Minute, func() bool {
			return slices.ContainsFunc(ledShards, func(shard base.ShardID) bool { return leader.GetGroup(shard).IsTwoSiteRuleActive() })
		})
		for _, shard := range ledShards {
			for _, secondary := range c.GetSiteNodes(1) {
				require.GreaterOrEqual(t, secondary.GetGroup(shard).GetCommitIndex(), backlogEnds[shard], "shard=%d", shard)
			}
		}
		c.waitForState(4)
	})
}
