package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
)

// maxDataPathStall is well below async_after.
const maxDataPathStall = 2500 * time.Millisecond

func TestNodeThatPassesOnlyHeartbeatsCountsAsFailed(t *testing.T) {
	runWithVictim(t, "blocked lane", func(t *testing.T, c *Cluster, victim *Process) {
		c.Network.Filter = func(frame *Frame) bool {
			return frame.From != victim && frame.To != victim || frame.Lane == env.LaneControl
		}
		require.Less(t, c.measureWriteLatency(), maxDataPathStall)
		c.RunFor(10 * time.Second)
		for _, node := range fetchStatusThrough(c.FindLeader(0)).Nodes {
			expectedHealth := controlpb.HealthUp
			if node.Name == victim.Spec.Name {
				expectedHealth = controlpb.HealthNetworkStalled
			}
			require.Equal(t, expectedHealth, node.Health, node.Name)
		}
		require.Less(t, c.measureWriteLatency(), 100*time.Millisecond)
		c.Network.Filter = nil
	})
}

func TestNodeWithCongestedPortLosesItsRoles(t *testing.T) {
	runWithVictim(t, "queue", func(t *testing.T, c *Cluster, victim *Process) {
		startedAt := c.now
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if frame.To != victim || frame.Lane == env.LaneControl {
				return 0
			}
			return c.now - startedAt // The port carries half of its load.
		}
		for c.now-startedAt < 20*time.Second {
			require.Less(t, c.measureWriteLatency(), maxDataPathStall)
			c.RunFor(100 * time.Millisecond)
		}
		c.Network.GetExtraDelay = nil
	})
}
