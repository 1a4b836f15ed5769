package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestBulkReadPausesOnlyWhileNodeAppliesWrites(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		const stepCount, stepDuration = 50, 10 * time.Millisecond
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		// Each step submits its own write. The simulation drops responses to its clients, which then write nothing for seconds.
		measurePauses := func(isWriting bool) (total time.Duration) {
			for range stepCount {
				if isWriting {
					c.SubmitAttempt(leader, c.NewPut(0, 0))
				}
				var pause time.Duration
				c.RunFor(stepDuration)
				leader.Call(func() { pause = leader.GetNode().ChargeBulkRead(stepDuration) })
				c.RunFor(pause)
				total += pause
			}
			return total
		}
		measurePauses(true)
		share := float64(stepCount*stepDuration) / float64(stepCount*stepDuration+measurePauses(true))
		require.InDelta(t, 3.0/16, share, 1.0/16+0.02, "expected an eighth to a quarter of one processor")
		c.RunFor(5 * time.Second)
		require.Zero(t, measurePauses(false))
	})
}
