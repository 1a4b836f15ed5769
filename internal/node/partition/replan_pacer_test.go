package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

func TestFlappingPunctualityReplansAtBoundedRate(t *testing.T) {
	const shardCount = 1000
	const interval = shardCount * replanIntervalPerReplica
	c := newClusterOf(t, &topology.Topology{Nodes: testTopology.Nodes, Layouts: slices.Repeat(testTopology.Layouts[:1], shardCount)})
	state, firstVersion := c.leader.findPeer(3).PeerState, c.leader.planVersion
	for range 2 * time.Second / timing.TickInterval {
		state.Health ^= membership.Steady
		c.leader.SetPeer(3, state)
		c.runFor(timing.TickInterval)
	}
	require.EqualValues(t, 2*time.Second/interval, c.leader.planVersion-firstVersion)

	version := c.leader.planVersion
	c.runFor(2 * interval)
	require.Equal(t, version+1, c.leader.planVersion, "the last change is not lost")

	state.Health = 0
	c.leader.SetPeer(3, state)
	require.Equal(t, version+2, c.leader.planVersion, "a failure is not paced")
}
