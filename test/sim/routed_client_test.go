package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRouterRetriesThroughLeaderFailures(t *testing.T) {
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.StartClients(6, 20*time.Millisecond)
		for range 5 {
			c.RunFor(time.Second)
			leader := c.FindLeader(0)
			leader.Kill()
			c.RunFor(2 * time.Second)
			leader.Start()
			c.WaitUntilSettled()
		}
		require.Greater(t, c.counts["routed success"], 500)
		require.Zero(t, c.counts["routed outcome-unknown"]+c.counts["routed not-applied"], "the router hides a leader's failure")
		c.StopClients()
		c.ResolveOperations()
		c.CheckHistory(c.Operations)
	})
}
