package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

func TestRoundsLengthenOnlyWithRoundTripInSite(t *testing.T) {
	c := newTestCluster(t)
	measureInterval := func(id base.NodeID, roundTrip time.Duration) time.Duration {
		state := c.leader.findPeer(id).PeerState
		state.RoundTrip = roundTrip
		c.leader.SetPeer(id, state)
		c.submitWrite(c.leader, 0)
		c.runFor(2 * timing.TickInterval)
		return c.leader.getRoundInterval()
	}
	require.Equal(t, maxRoundInterval, measureInterval(3, 200*time.Millisecond), "a slow link is no contention")
	require.Equal(t, 16*time.Millisecond, measureInterval(2, 8*time.Millisecond))
	require.Equal(t, lazyDelay, measureInterval(2, 100*time.Millisecond))
	require.Equal(t, maxRoundInterval, measureInterval(2, time.Millisecond))
}
