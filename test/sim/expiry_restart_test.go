package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyExpiresDespiteRegularLeaderChanges(t *testing.T) {
	t.Parallel()
	const ttl, restartInterval = 2 * time.Minute, 10 * time.Second
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		put := c.NewExpiringPut(0, 0, ttl)
		c.RunOperations(time.Second, put)
		for c.RunFor(restartInterval); c.CountExpiringKeys(0) > 0; c.RunFor(restartInterval) {
			require.Less(t, c.now-put.StartedAt, ttl*3/2)
			c.Schedule(2*time.Second, c.crash(c.FindLeader(0)))
		}
		require.GreaterOrEqual(t, c.now-put.StartedAt, ttl)
	})
}
