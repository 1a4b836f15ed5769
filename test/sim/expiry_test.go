package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// The shard is idle, and the wall clocks of single nodes, of a site or of all nodes jump by up to a year before the put and
// every second after it.
func TestKeyExpiresOnTimeDespiteClockFaults(t *testing.T) {
	const ttl, year = 40 * time.Second, 365 * 24 * time.Hour
	restartAll := func(c *Cluster) {
		for _, p := range c.Processes {
			c.Schedule(time.Second, c.crash(p))
		}
	}
	for name, test := range map[string]struct {
		inject   func(*Cluster)
		maxDelay time.Duration
	}{
		"no other fault": {func(*Cluster) {}, 2 * time.Second},
		"link outage":    {func(c *Cluster) { c.Network.CutLink() }, 2 * time.Second},
		"leader crash":   {func(c *Cluster) { c.FindLeader(0).Kill() }, ttl/4 + 4*time.Second},
		"restart":        {restartAll, ttl/4 + 8*time.Second},
		"promotion":      {func(c *Cluster) { c.Promote(c.DestroySite(east)) }, ttl/4 + 8*time.Second},
		"repeated restarts": {func(c *Cluster) {
			for count := range 10 {
				c.Schedule(time.Duration(15*count)*time.Second, func() { restartAll(c) })
			}
		}, 2 * ttl},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				runScenario(t, Options{Seed: seed, ShardCount: 1}, func(c *Cluster) {
					c.WaitUntilSettled()
					var jumpClocks func()
					jumpClocks = func() {
						offset := c.DrawDuration(-year, year)
						for _, p := range DrawItem(c, [][]*Process{c.Processes, c.GetSite(east), c.GetSite(west), c.drawSubset()}) {
							p.WallOffset = offset
						}
						c.Schedule(time.Second, jumpClocks)
					}
					jumpClocks()
					put := c.NewExpiringPut(0, 0, ttl)
					c.RunOperations(time.Second, put)
					for c.now < put.StartedAt+17*time.Second {
						require.Equal(t, 1, c.CountExpiringKeys(0))
						c.RunFor(pollInterval)
					}
					test.inject(c)
					c.PollUntil("the expiry", put.StartedAt+ttl+test.maxDelay-c.now, func() bool { return c.CountExpiringKeys(0) == 0 })

					retry := &Operation{Command: put.Command, request: put.request}
					c.RunOperations(time.Minute, retry)
					require.True(t, retry.Response.Result.Replayed)
					require.Zero(t, c.CountExpiringKeys(0))
				})
			}
		})
	}
}

func TestShardWithoutDueKeyAppendsNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 2}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewExpiringPut(0, 0, time.Second), c.NewExpiringPut(1, 0, time.Hour))
		c.RunFor(3 * time.Second)
		require.Zero(t, c.CountExpiringKeys(0))
		expired, pending := c.FindLeader(0).GetGroup(0), c.FindLeader(1).GetGroup(1)
		expiredID, pendingID := expired.GetLastID(), pending.GetLastID()
		c.RunFor(4 * time.Minute)
		require.Equal(t, expiredID, expired.GetLastID())
		require.Equal(t, pendingID, pending.GetLastID())
	})
}

func TestPauseDelaysExpiry(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		leader := c.FindLeader(0)
		leader.Call(func() { leader.GetNode().PauseKeyExpiry(10 * time.Second) })
		c.RunOperations(time.Second, c.NewExpiringPut(0, 0, time.Second))
		c.RunFor(9 * time.Second)
		require.Equal(t, 1, c.CountExpiringKeys(0))
		c.RunFor(3 * time.Second)
		require.Zero(t, c.CountExpiringKeys(0))
	})
}

func TestKnownIssueClockStampsDelayExpiry(t *testing.T) {
	t.Parallel()
	const shardCount, ttl = 1024, time.Second
	runScenario(t, Options{Seed: 1, ShardCount: shardCount, NodeCount: 2}, func(c *Cluster) {
		c.WaitUntilSettled()
		var puts []*Operation
		for shard := base.ShardID(1); shard < shardCount; shard++ {
			puts = append(puts, c.NewExpiringPut(shard, 0, 30*time.Second))
		}
		c.RunOperations(time.Second, puts...)
		var maxDelay time.Duration
		for end := c.now + 12*time.Second; c.now < end; {
			put := c.NewExpiringPut(0, 0, ttl)
			c.RunOperations(time.Second, put)
			c.PollUntil("the expiry", 12*time.Second, func() bool { return c.CountExpiringKeys(0) == 0 })
			maxDelay = max(maxDelay, c.now-put.StartedAt-ttl)
		}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, maxDelay, 1500*time.Millisecond) })
	})
}
