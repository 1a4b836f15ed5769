package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// putAtStartOfTerm restarts the leader of shard 0. The first command of its successor is a put of key 1 with a ttl.
func (c *Cluster) putAtStartOfTerm() {
	previous := c.FindLeader(0)
	previous.Kill()
	c.WaitUntil("a new leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
	c.waitForResponse(c.SubmitAttempt(c.FindLeader(0), c.NewExpiringPut(0, 1, time.Hour)))
	previous.Start()
}

func TestWriteAtStartOfTermDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Minute
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		put := c.NewExpiringPut(0, 0, ttl)
		c.RunOperations(time.Second, put)
		c.RunFor(20 * time.Second)
		c.putAtStartOfTerm()
		c.RunFor(put.StartedAt + ttl + 3*time.Second - c.now)
		require.Equal(t, 1, c.CountExpiringKeys(0))
	})
}

// The successor inherits a stamp that it has not applied, and which already counts the idle time.
func TestInheritedStampIsCountedOnce(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Minute
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		put, follower := c.NewExpiringPut(0, 0, ttl), c.GetLayout(0)[1].GetGroup(0)
		c.RunOperations(time.Second, put)
		c.RunFor(20 * time.Second)
		c.SubmitAttempt(c.FindLeader(0), c.NewExpiringPut(0, 1, time.Hour))
		c.WaitUntil("an uncommitted entry", time.Second, func() bool { return follower.GetLastID().Index > follower.GetCommitIndex() })
		c.putAtStartOfTerm()
		c.RunFor(put.StartedAt + ttl - c.now)
		require.Equal(t, 2, c.CountExpiringKeys(0))
	})
}

func TestExpiryBlocksNoReadOfNewLeader(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		c.RunOperations(time.Second, c.NewExpiringPut(0, 1, 15*time.Second))
		c.RunFor(time.Second)
		heal := c.Network.CutLink()
		c.RunFor(20 * time.Second)
		c.restartLeaderOfBlockedShard(t)
		c.RunOperations(time.Second, c.NewGet(0, 0))
		heal()
		c.Converge()
	})
}

func TestKeyExpiresInIdleShardWithoutSecondaryReplicas(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewExpiringPut(0, 1, 5*time.Second))
		c.RunFor(2 * time.Second)
		require.Equal(t, 1, c.CountExpiringKeys(0))
		layout := c.GetLayout(0)
		heal := c.Network.Block(layout[2:], c.GetSite(east))
		c.RunFor(15 * time.Second)
		require.Zero(t, c.CountExpiringKeys(0))
		heal()
		c.Converge()
	})
}
