package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// The first elections of these four nodes need more than async_after at 60 bytes/s for each shard.
func TestBootstrapOnSlowLinkStaysInSync(t *testing.T) {
	t.Parallel()
	const shardCount = 256
	for _, bytesPerSecond := range []time.Duration{1250 * shardCount, 60 * shardCount} {
		runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: shardCount}, func(c *Cluster) {
			busyUntil := map[base.SiteID]time.Duration{}
			c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
				site := frame.From.Spec.Site
				if site == frame.To.Spec.Site || frame.Lane != env.LaneForeground {
					return 0
				}
				busyUntil[site] = max(busyUntil[site], c.now) + time.Second*time.Duration(len(frame.data))/bytesPerSecond
				return busyUntil[site] - c.now
			}
			c.RunFor(20 * time.Second)
			c.WaitUntilSettled()
			require.Equal(t, base.InitialStateID, c.GetStateID(), "bytesPerSecond=%d", bytesPerSecond)
			c.Network.GetExtraDelay = nil
		})
	}
}

// The link passes heartbeats, but no entry.
func TestNewShardWithoutFirstCommitStartsAsync(t *testing.T) {
	for name, hasClient := range map[string]bool{"for a client": true, "after the timeout": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
				c.Network.Filter = func(frame *Frame) bool {
					return frame.From.Spec.Site == frame.To.Spec.Site || frame.Lane != env.LaneForeground
				}
				c.RunFor(15 * time.Second)
				require.Equal(t, base.InitialStateID, c.GetStateID())
				if hasClient {
					startedAt := c.now
					require.Equal(t, command.CodeOK, c.runAttempt(c.NewPut(0, 0)))
					require.Less(t, c.now-startedAt, 5*time.Second)
				} else {
					c.RunFor(timing.FirstCommitTimeout)
				}
				require.Greater(t, c.GetStateID(), base.InitialStateID)
				c.Network.Filter = nil
			})
		})
	}
}
