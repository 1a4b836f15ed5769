package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The protected rate is twice that of the writes. With chunks of a fixed size, this source delivers an eighth of it.
func TestBusySourceIsFasterThanItsWrites(t *testing.T) {
	const protectedRate = testBudget / 3
	c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{400}, 50))
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].isDown = 100*time.Millisecond, true
	c.nodes[voterNode].manager.SetProtectedRate(protectedRate)
	c.startCatchUp(voterNode)
	require.Greater(t, float64(backlogSize)/c.requireCaughtUp(voterNode).Seconds(), 0.6*protectedRate)
}

// The source needs three times chunkDuration for each response, whatever its size.
func TestSourceWithLongIterationsFillsBudget(t *testing.T) {
	const budget = 8 * testBudget
	c, backlogSize := newLaggingCluster(t, slices.Repeat([]int{40}, 1500))
	c.nodes[leaderNode].extraTaskDuration, c.nodes[followerNode].isDown = 3*chunkDuration, true
	c.nodes[voterNode].manager.SetBudget(budget)
	c.startCatchUp(voterNode)
	require.Greater(t, float64(backlogSize)/c.requireCaughtUp(voterNode).Seconds(), 0.7*budget)
	require.LessOrEqual(t, c.computeMaxWindowSize(), budget)
}
