package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusySourceDeliversProtectedRate(t *testing.T) {
	const protectedRate = testBudget / 3
	c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{400}, 50))
	c.nodes[leaderNode].extraTaskDuration = 100 * time.Millisecond
	c.nodes[voterNode].manager.SetProtectedRate(protectedRate)
	c.startCatchUp(voterNode)
	require.InEpsilon(t, protectedRate, float64(backlogSize)/c.requireCaughtUp(voterNode).Seconds(), 0.15)
}
