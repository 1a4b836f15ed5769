package sim

import (
	"testing"
	"time"
)

// The first expiration command of the outage waits. It removes the key with the short ttl, and only records the time otherwise.
func TestExpiryWithoutArbiterBlocksNoReadOfOtherKeys(t *testing.T) {
	for ttl, isDue := range map[time.Duration]bool{3 * time.Second: true, 15 * time.Second: false} {
		t.Run(ttl.String(), func(t *testing.T) {
			runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
				c.RunOperations(time.Second, c.NewExpiringPut(0, 1, ttl))
				c.RunFor(time.Second)
				c.Arbiter.Kill()
				heal := c.Network.CutLink()
				c.RunFor(20 * time.Second)
				c.restartLeaderOfBlockedShard(t)
				if isDue {
					c.requireOnlyReadsBlocked(t, c.newExpiryScan(0))
				}
				c.RunOperations(time.Second, c.NewGet(0, 0), c.NewScan(0))
				heal()
				c.Arbiter.Start()
				c.Converge()
			})
		})
	}
}
