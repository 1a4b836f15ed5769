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
		measurePauses := func() (total time.Duration) {
			for range stepCount {
				var pause time.Duration
				c.RunFor(stepDuration)
				leader.Call(func() { pause = leader.GetNode().ChargeBulkRead(stepDuration) })
				c.RunFor(pause)
				total += pause
			}
			return total
		}
		c.StartClients(2, 20*time.Millisecond)
		c.RunFor(3 * time.Second)
		share := float64(stepCount*stepDuration) / float64(stepCount*stepDuration+measurePauses())
		require.InDelta(t, 3.0/16, share, 1.0/16+0.02, "expected an eighth to a quarter of one processor")
		c.StopClients()
		c.RunFor(5 * time.Second)
		require.Zero(t, measurePauses())
	})
}
