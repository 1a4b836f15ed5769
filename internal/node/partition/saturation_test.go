package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
)

func TestUnreachableNeighborEndsPostponedFollowing(t *testing.T) {
	c := newTestCluster(t)
	for _, isUnreachable := range []bool{false, true, false} {
		c.leader.slowBacklog.RecordMessage(c.leader.now)
		c.leader.ObserveUnreachableNeighbor(isUnreachable)
		c.runFor(timing.TickInterval)
		require.Equal(t, !isUnreachable, c.leader.postponesFollowing)
	}
}
