package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// createClusterOnLink returns the state ID of a new cluster whose first elections share a link of the given bandwidth.
func createClusterOnLink(t *testing.T, shardCount, bytesPerSecond int) (stateID base.StateID) {
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: shardCount}, func(c *Cluster) {
		busyUntil := map[base.SiteID]time.Duration{}
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			site := frame.From.Spec.Site
			if site == frame.To.Spec.Site || frame.Lane != env.LaneForeground {
				return 0
			}
			busyUntil[site] = max(busyUntil[site], c.now) + time.Second*time.Duration(len(frame.data))/time.Duration(bytesPerSecond)
			return busyUntil[site] - c.now
		}
		c.RunFor(20 * time.Second)
		stateID, c.Network.GetExtraDelay = c.GetStateID(), nil
		c.WaitUntilSettled()
	})
	return stateID
}

// The first elections of these four nodes need more than async_after at 60 bytes/s for each shard.
func TestKnownIssueBootstrapOnSlowLinkStartsAsync(t *testing.T) {
	t.Parallel()
	const shardCount = 256
	require.Equal(t, base.InitialStateID, createClusterOnLink(t, shardCount, 1250*shardCount))
	stateID := createClusterOnLink(t, shardCount, 60*shardCount)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, base.InitialStateID, stateID) })
}
