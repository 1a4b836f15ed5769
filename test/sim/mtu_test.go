package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

// maxPacketSize is the largest payload that passes a path with a wrong MTU.
const maxPacketSize = 1400

func TestNodeWithWrongMTUAcrossLinkLosesItsRoles(t *testing.T) {
	runWithVictim(t, "route", func(t *testing.T, c *Cluster, victim *Process) {
		c.Network.Filter = func(frame *Frame) bool {
			isAffected := (frame.From == victim || frame.To == victim) && frame.From.Spec.Site != frame.To.Spec.Site
			// Under load, each frame of the other lanes waits behind a large one.
			return !isAffected || frame.Lane == env.LaneControl && len(frame.Payload) <= maxPacketSize
		}
		require.Less(t, c.measureWriteLatency(), 1500*time.Millisecond)
		c.RunFor(10 * time.Second)
		roles := c.describeRoles()
		for range 50 {
			require.Less(t, c.measureWriteLatency(), 100*time.Millisecond)
			c.RunFor(time.Second)
		}
		require.Equal(t, roles, c.describeRoles())
		c.Network.Filter = nil
	})
}
