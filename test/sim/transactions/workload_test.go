package transactions

import (
	"testing"
	"time"

	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The bursts overlap, so most requests meet a lock, while frames are lost and leaders die.
func TestContendedWorkloadSurvivesLeaderFailures(t *testing.T) {
	simtest.RunSeeds(t, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Bank.StartWorkload(10 * time.Millisecond)
		c.RunFor(time.Second)
		c.Network.LossRate = 0.002
		for range 3 {
			c.Bank.RunIntoBurst()
			victim := sim.DrawItem(c, c.GetSiteNodes(simtest.East))
			victim.Kill()
			c.RunFor(c.DrawDuration(0, time.Second))
			victim.Start()
			c.RunFor(2 * time.Second)
		}
		c.Network.LossRate = 0
		c.Converge()
	})
}
