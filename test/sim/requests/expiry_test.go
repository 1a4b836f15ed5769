package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The shard is idle, and the wall clocks of single nodes, of a site or of all nodes jump by up to a year before the put and
// every second after it.
func TestKeyExpiresOnTimeDespiteClockFaults(t *testing.T) {
	const ttl, year = 40 * time.Second, 365 * 24 * time.Hour
	restartAll := func(c *sim.Cluster) {
		for _, p := range c.Processes {
			c.Schedule(time.Second, c.Crash(p))
		}
	}
	for name, test := range map[string]struct {
		inject   func(*sim.Cluster)
		maxDelay time.Duration
	}{
		"no other fault": {func(*sim.Cluster) {}, 2 * time.Second},
		"link outage":    {func(c *sim.Cluster) { c.Network.CutLink() }, 2 * time.Second},
		"leader crash":   {func(c *sim.Cluster) { c.FindLeader(0).Kill() }, ttl/4 + 4*time.Second},
		"restart":        {restartAll, ttl/4 + 8*time.Second},
		"promotion":      {func(c *sim.Cluster) { c.Promote(c.DestroySite(simtest.East)) }, ttl/4 + 8*time.Second},
		"repeated restarts": {func(c *sim.Cluster) {
			for count := range 10 {
				c.Schedule(time.Duration(15*count)*time.Second, func() { restartAll(c) })
			}
		}, 2 * ttl},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 1}, func(c *sim.Cluster) {
					c.WaitUntilSettled()
					var jumpClocks func()
					jumpClocks = func() {
						offset := c.DrawDuration(-year, year)
						for _, p := range sim.DrawItem(c, [][]*sim.Process{c.Processes, c.GetSite(simtest.East), c.GetSite(simtest.West), c.DrawSubset()}) {
							p.WallOffset = offset
						}
						c.Schedule(time.Second, jumpClocks)
					}
					jumpClocks()
					put := c.NewExpiringPut(0, 0, ttl)
					c.RunOperations(time.Second, put)
					for c.GetTime() < put.StartedAt+17*time.Second {
						require.Equal(t, 1, c.CountExpiringKeys(0))
						c.RunFor(sim.PollInterval)
					}
					test.inject(c)
					c.PollUntil("the expiry", put.StartedAt+ttl+test.maxDelay-c.GetTime(), func() bool { return c.CountExpiringKeys(0) == 0 })

					retry := &sim.Operation{Command: put.Command, Request: put.Request}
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
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 2}, func(c *sim.Cluster) {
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
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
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

func TestClockStampsDoNotDelayExpiry(t *testing.T) {
	t.Parallel()
	const shardCount, ttl = 1024, time.Second
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: shardCount, NodeCount: 2}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		var puts []*sim.Operation
		for shard := base.ShardID(1); shard < shardCount; shard++ {
			puts = append(puts, c.NewExpiringPut(shard, 0, 30*time.Second))
		}
		c.RunOperations(time.Second, puts...)
		var maxDelay time.Duration
		for end := c.GetTime() + 12*time.Second; c.GetTime() < end; {
			put := c.NewExpiringPut(0, 0, ttl)
			c.RunOperations(time.Second, put)
			c.PollUntil("the expiry", 12*time.Second, func() bool { return c.CountExpiringKeys(0) == 0 })
			maxDelay = max(maxDelay, c.GetTime()-put.StartedAt-ttl)
		}
		require.Less(t, maxDelay, 1500*time.Millisecond)
	})
}

// putAtStartOfTerm restarts the leader of shard 0. The first command of its successor is a put of key 1 with a ttl.
func putAtStartOfTerm(c *sim.Cluster) {
	previous := c.FindLeader(0)
	previous.Kill()
	c.WaitUntil("a new leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
	simtest.WaitForResponse(c, c.SubmitAttempt(c.FindLeader(0), c.NewExpiringPut(0, 1, time.Hour)))
	previous.Start()
}

func TestWriteAtStartOfTermDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Minute
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		put := c.NewExpiringPut(0, 0, ttl)
		c.RunOperations(time.Second, put)
		c.RunFor(20 * time.Second)
		putAtStartOfTerm(c)
		c.RunFor(put.StartedAt + ttl + 3*time.Second - c.GetTime())
		require.Equal(t, 1, c.CountExpiringKeys(0))
	})
}

// The successor inherits a stamp that it has not applied, and which already counts the idle time.
func TestInheritedStampIsCountedOnce(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Minute
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		put, follower := c.NewExpiringPut(0, 0, ttl), c.GetLayout(0)[1].GetGroup(0)
		c.RunOperations(time.Second, put)
		c.RunFor(20 * time.Second)
		c.SubmitAttempt(c.FindLeader(0), c.NewExpiringPut(0, 1, time.Hour))
		c.WaitUntil("an uncommitted entry", time.Second, func() bool { return follower.GetLastID().Index > follower.GetCommitIndex() })
		putAtStartOfTerm(c)
		c.RunFor(put.StartedAt + ttl - c.GetTime())
		require.Equal(t, 2, c.CountExpiringKeys(0))
	})
}

func TestExpiryBlocksNoReadOfNewLeader(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		c.RunOperations(time.Second, c.NewExpiringPut(0, 1, 15*time.Second))
		c.RunFor(time.Second)
		heal := c.Network.CutLink()
		c.RunFor(20 * time.Second)
		simtest.RestartLeaderOfBlockedShard(c, t)
		c.RunOperations(time.Second, c.NewGet(0, 0))
		heal()
		c.Converge()
	})
}

func TestKeyExpiresInIdleShardWithoutSecondaryReplicas(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewExpiringPut(0, 1, 5*time.Second))
		c.RunFor(2 * time.Second)
		require.Equal(t, 1, c.CountExpiringKeys(0))
		layout := c.GetLayout(0)
		heal := c.Network.Block(layout[2:], c.GetSite(simtest.East))
		c.RunFor(15 * time.Second)
		require.Zero(t, c.CountExpiringKeys(0))
		heal()
		c.Converge()
	})
}

func TestKeyExpiresDespiteRegularLeaderChanges(t *testing.T) {
	t.Parallel()
	const ttl, restartInterval = 2 * time.Minute, 10 * time.Second
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		put := c.NewExpiringPut(0, 0, ttl)
		c.RunOperations(time.Second, put)
		for c.RunFor(restartInterval); c.CountExpiringKeys(0) > 0; c.RunFor(restartInterval) {
			require.Less(t, c.GetTime()-put.StartedAt, ttl*3/2)
			c.Schedule(2*time.Second, c.Crash(c.FindLeader(0)))
		}
		require.GreaterOrEqual(t, c.GetTime()-put.StartedAt, ttl)
	})
}

// A revert subtracts the advance of this clock from the ttl of a value that it brings back.
func TestExpiryClockOfReplacedValueSurvivesRestart(t *testing.T) {
	t.Parallel()
	const ttl, retention = time.Minute, 2 * time.Minute
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention = retention
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, Settings: settings}, func(c *sim.Cluster) {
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

// The first expiration command of the outage waits. It removes the key with the short ttl, and only records the time otherwise.
func TestExpiryWithoutArbiterBlocksNoReadOfOtherKeys(t *testing.T) {
	for ttl, isDue := range map[time.Duration]bool{3 * time.Second: true, 15 * time.Second: false} {
		t.Run(ttl.String(), func(t *testing.T) {
			simtest.RunGuardTest(t, simtest.ArbiterSettings, func(t *testing.T, c *sim.Cluster) {
				c.RunOperations(time.Second, c.NewExpiringPut(0, 1, ttl))
				c.RunFor(time.Second)
				c.Arbiter.Kill()
				heal := c.Network.CutLink()
				c.RunFor(20 * time.Second)
				simtest.RestartLeaderOfBlockedShard(c, t)
				if isDue {
					simtest.RequireOnlyReadsBlocked(c, t, c.NewExpiryScan(0))
				}
				c.RunOperations(time.Second, c.NewGet(0, 0), c.NewScan(0))
				heal()
				c.Arbiter.Start()
				c.Converge()
			})
		})
	}
}

// Every shard has a due key in each pass, and the one with the backlog is the last of its tick.
func TestBacklogOfOneShardGetsCreditOfNode(t *testing.T) {
	t.Parallel()
	const shardCount, busyShard, keyCount, ttl = 400, 399, 1500, 3 * time.Second
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: shardCount, NodeCount: 2, CheckpointSize: 1 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		var puts []*sim.Operation
		for index := range keyCount {
			puts = append(puts, c.NewExpiringPut(busyShard, index, ttl))
		}
		c.RunOperations(time.Second, puts...)
		require.Greater(t, c.CountExpiringKeys(busyShard), 400) // It counts one page, which has late keys too.
		for end := c.GetTime() + ttl + 5*time.Second; c.GetTime() < end; c.RunFor(time.Second) {
			for shard := range base.ShardID(busyShard) {
				c.SubmitAttempt(c.FindLeader(shard), c.NewExpiringPut(shard, int(c.GetTime()/time.Second)%sim.KeyCount, time.Second))
			}
		}
		require.Zero(t, c.CountExpiringKeys(busyShard))
	})
}
