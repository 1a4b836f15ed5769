package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The pacers of busy sources lower their rates at different times.
func TestSourcesThatSaturateInTurnKeepTheirTransfers(t *testing.T) {
	c, _, _ := startBalancedCatchUp(t, slowDownLeader)
	c.nodes[voterNode].manager.SetBudget(testBudget / 4)
	c.runFor(2 * time.Second)
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].extraTaskDuration = 0, 200*time.Millisecond
	c.runFor(3 * time.Second)
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].extraTaskDuration = 200*time.Millisecond, 0
	movedCount := c.countTransfersFrom(followerNode)
	c.runFor(4 * time.Second)
	require.LessOrEqual(t, c.countTransfersFrom(followerNode), movedCount)
	c.runFor(busySiteInterval)
	require.Greater(t, c.countTransfersFrom(followerNode), movedCount, "only the leader has been saturated since then")
}
