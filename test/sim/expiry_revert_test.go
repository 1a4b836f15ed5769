package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

// A revert subtracts the advance of this clock from the ttl of a value that it brings back.
func TestExpiryClockOfReplacedValueSurvivesRestart(t *testing.T) {
	t.Parallel()
	const ttl, retention = time.Minute, 2 * time.Minute
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention = retention
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, Settings: settings}, func(c *Cluster) {
		readClock := func() (reading time.Duration) {
			leader := c.FindLeader(0)
			leader.Call(func() { reading = time.Duration(leader.GetNode().ReadExpiryClock(0)) * time.Millisecond })
			return reading
		}
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewExpiringPut(0, 0, ttl))
		c.RunOperations(time.Second, c.NewExpiringPut(0, 0, 0))
		c.RunFor(ttl * 3 / 2)
		for _, p := range c.Processes {
			p.Kill()
			c.Schedule(time.Second, p.Start)
		}
		c.RunFor(2 * time.Second)
		c.WaitUntilSettled()
		require.Greater(t, readClock(), ttl)

		c.RunFor(retention + 10*time.Second)
		lastID := c.FindLeader(0).GetGroup(0).GetLastID()
		c.RunFor(retention)
		require.Equal(t, lastID, c.FindLeader(0).GetGroup(0).GetLastID())
	})
}
