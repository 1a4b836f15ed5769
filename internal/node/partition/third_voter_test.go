package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
)

func TestThirdVoterStepsTakeNoLongerWithMoreLeaders(t *testing.T) {
	for _, leaderCount := range []int{667, 1000, 1334, 3333} {
		p := &Partition{replicaTable: replicaTable{leaderCount: leaderCount}}
		var elapsed time.Duration
		for stepCount := 0; stepCount < 2*leaderCount; elapsed += timing.TickInterval {
			p.renewStepBudget()
			for p.takeStep(p.getThirdVoterStepCost(), 0) {
				stepCount++
			}
		}
		require.InDelta(t, 3.2, elapsed.Seconds(), 0.2, "leaderCount=%d", leaderCount)
	}
}
