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
	c.nodes[leaderNode].extraTaskDuration = 100 * time.Millisecond
	c.nodes[voterNode].manager.SetProtectedRate(protectedRate)
	c.startCatchUp(voterNode)
	require.Greater(t, float64(backlogSize)/c.requireCaughtUp(voterNode).Seconds(), 0.6*protectedRate)
}
