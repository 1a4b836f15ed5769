package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
)

func TestBusyShardIsUnprotectedOnlyIfVoterStaysBehind(t *testing.T) {
	c := newTestCluster(t)
	c.members[1].isDiskPaused = true
	for range countdownTickCount + 1 {
		for range maxCurrentLag {
			c.submitWrite(c.leader, 0)
			c.runUntilIdle()
		}
		c.runFor(timing.TickInterval)
	}
	require.Greater(t, int(c.leader.findReplica(0).group.GetCommitIndex()), 2*maxCurrentLag)
	require.Zero(t, c.leader.CollectReport().UnprotectedCount)
	c.runFor(600 * time.Millisecond)
	require.Equal(t, 1, c.leader.CollectReport().UnprotectedCount)
}
