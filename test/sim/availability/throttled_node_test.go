package availability

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// unevenCluster is a settled cluster whose nodes all pause for up to 60 ms, about twice a second.
type unevenCluster struct {
	*sim.Cluster
	log *strings.Builder
	// throttlingPeriods has the nodes that are paused for 70% of each such period instead.
	throttlingPeriods map[*sim.Process]time.Duration
	isStopped         bool
}

func runUnevenCluster(t *testing.T, script func(c *unevenCluster)) {
	t.Parallel()
	var log strings.Builder
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 12, Log: &log}, func(cluster *sim.Cluster) {
		c := &unevenCluster{Cluster: cluster, log: &log, throttlingPeriods: map[*sim.Process]time.Duration{}}
		c.WaitUntilSettled()
		for _, p := range c.GetNodes() {
			c.runPauseCycle(p)
		}
		c.RunFor(2 * timing.StableAfter)
		c.StartClients(2, 200*time.Millisecond)
		script(c)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.isStopped = true
		c.RunFor(time.Second)
		c.Converge()
	})
}

func (c *unevenCluster) runPauseCycle(p *sim.Process) {
	if c.isStopped {
		return
	}
	pause, interval := c.DrawDuration(0, 60*time.Millisecond), c.DrawDuration(0, time.Second)
	if period := c.throttlingPeriods[p]; period != 0 {
		pause, interval = period*7/10, c.DrawDuration(period/4, period*7/20)
	}
	p.Pause()
	c.Schedule(pause, p.Resume)
	c.Schedule(pause+interval, func() { c.runPauseCycle(p) })
}

// countVerdicts returns how often p has declared itself slow.
func (c *unevenCluster) countVerdicts(p *sim.Process) int {
	return strings.Count(c.log.String(), fmt.Sprintf(`%s msg="changed the latency state" slow=true`, p))
}

// countLeaderships returns the number of shards that p leads, and whose first slot has layoutLeader unless that is nil.
func (c *unevenCluster) countLeaderships(p, layoutLeader *sim.Process) (count int) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		if c.FindLeader(shard) == p && (layoutLeader == nil || c.GetLayout(shard)[topology.SlotLeader] == layoutLeader) {
			count++
		}
	}
	return count
}

// hasRoleInShardZero reports whether the commits of shard 0 wait for p.
func (c *unevenCluster) hasRoleInShardZero(p *sim.Process) bool {
	leader := c.FindLeader(0)
	return leader == nil || leader == p || p.Spec.Site != leader.Spec.Site && simtest.IsVoterIn(leader.GetGroup(0), p)
}

func TestThrottledNodeHandsOverOnce(t *testing.T) {
	for role, slot := range commitSlots {
		for _, period := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("%s period=%s", role, period), func(t *testing.T) {
				runUnevenCluster(t, func(c *unevenCluster) {
					victim := c.GetLayout(0)[slot]
					c.throttlingPeriods[victim] = period
					c.RunFor(2 * timing.LongThrottlingWindow)
					for range 30 {
						require.False(t, c.hasRoleInShardZero(victim))
						require.Zero(t, c.countLeaderships(victim, nil))
						c.RunFor(time.Second)
					}
					require.Equal(t, 1, c.countVerdicts(victim))
					delete(c.throttlingPeriods, victim)
					c.PollUntil("the roles to return", time.Minute, func() bool { return c.hasRoleInShardZero(victim) })
				})
			})
		}
	}
}

func TestThrottledSiteDoesNotHandOverInCircles(t *testing.T) {
	runUnevenCluster(t, func(c *unevenCluster) {
		for _, p := range c.GetSiteNodes(0) {
			c.throttlingPeriods[p] = 100 * time.Millisecond
		}
		c.RunFor(time.Minute)
		for _, p := range c.GetSiteNodes(0) {
			require.LessOrEqual(t, c.countVerdicts(p), 1, "node=%s", p)
			require.Positive(t, c.countLeaderships(p, nil), "node=%s", p)
		}
	})
}

// throttlePartners throttles the primary voters of shard 0, one after the other.
func (c *unevenCluster) throttlePartners(t *testing.T) (first, second *sim.Process) {
	first, second = c.GetLayout(0)[topology.SlotLeader], c.GetLayout(0)[topology.SlotPrimaryVoter]
	for _, p := range []*sim.Process{first, second} {
		c.throttlingPeriods[p] = 100 * time.Millisecond
		c.RunFor(3 * timing.LongThrottlingWindow)
		require.Equal(t, 1, c.countVerdicts(p), "node=%s", p)
	}
	require.Same(t, second, c.FindLeader(0))
	return first, second
}

// startBacklog gives leader more writes at once than it has completed in any second.
func (c *unevenCluster) startBacklog(leader *sim.Process, shard base.ShardID) {
	for range 600 {
		c.StartAttempt(leader, c.NewPut(shard, 0), c.CompleteOperation)
	}
}

// findFollowedShard returns a shard of a healthy leader in which p is the other primary voter.
func (c *unevenCluster) findFollowedShard(p *sim.Process) (shard base.ShardID) {
	for c.GetLayout(shard)[topology.SlotPrimaryVoter] != p || c.countVerdicts(c.GetLayout(shard)[topology.SlotLeader]) > 0 {
		shard++
	}
	return shard
}

// The first node leaves the shards of both to the second. Once that has a backlog, each leads its own.
func TestThrottledPartnersShareTheirLeaderships(t *testing.T) {
	runUnevenCluster(t, func(c *unevenCluster) {
		first, second := c.throttlePartners(t)
		second.DiskLatency = 200 * time.Millisecond
		c.startBacklog(second, 0)
		c.PollUntil("the leaderships to return", 3*time.Second, func() bool { return c.countLeaderships(second, first) == 0 })
		second.DiskLatency = 0
		for range 20 {
			c.RunFor(time.Second)
			require.Same(t, first, c.FindLeader(0))
			require.Positive(t, c.countLeaderships(second, second))
		}
	})
}

// runWithBacklog renews the backlog of leader in a shard that it leads, and writes to followedShard. It returns
// the longest time for which leader lacked an entry of followedShard.
func (c *unevenCluster) runWithBacklog(leader *sim.Process, followedShard base.ShardID, duration time.Duration) (maxLag time.Duration) {
	const interval = 250 * time.Millisecond
	var attempts []*sim.Attempt
	for range duration / interval {
		for shard := range base.ShardID(c.Options.ShardCount) {
			if c.FindLeader(shard) == leader {
				c.startBacklog(leader, shard)
				break
			}
		}
		if followedLeader := c.FindLeader(followedShard); followedLeader != nil {
			attempts = append(attempts, c.SubmitAttempt(followedLeader, c.NewPut(followedShard, 0)))
		}
		c.RunFor(interval)
		for len(attempts) > 0 && attempts[0].Entry.Index <= leader.GetGroup(followedShard).GetLastID().Index {
			attempts = attempts[1:]
		}
		maxLag = max(maxLag, time.Duration(len(attempts))*interval)
	}
	return maxLag
}

// A failover that needs the vote of a slow node would wait for the catch-up of the entries that it lacks.
func TestSlowNodeWithBacklogKeepsFollowing(t *testing.T) {
	runUnevenCluster(t, func(c *unevenCluster) {
		_, slowNode := c.throttlePartners(t)
		slowNode.DiskLatency = 200 * time.Millisecond
		lag := c.runWithBacklog(slowNode, c.findFollowedShard(slowNode), 12*timing.FailoverInterval)
		assert.LessOrEqual(t, lag, timing.FailoverInterval)
		slowNode.DiskLatency = 0
	})
}

func TestNodeFailsBesideSlowNodeWithBacklog(t *testing.T) {
	runUnevenCluster(t, func(c *unevenCluster) {
		_, slowNode := c.throttlePartners(t)
		shard := c.findFollowedShard(slowNode)
		slowNode.DiskLatency = 200 * time.Millisecond
		c.runWithBacklog(slowNode, shard, 3500*time.Millisecond)
		failedNode := c.FindLeader(shard)
		failedNode.Kill()
		c.runWithBacklog(slowNode, shard, 3*timing.FailoverInterval)
		require.NotNil(t, c.FindLeader(shard))
		attempt := c.SubmitAttempt(c.FindLeader(shard), c.NewPut(shard, 0))
		c.runWithBacklog(slowNode, shard, 2*timing.FailoverInterval)
		require.NotNil(t, attempt.Response)
		require.Equal(t, command.CodeOK, attempt.Response.Code)
		slowNode.DiskLatency = 0
		failedNode.Start()
	})
}

// No replica moves away from a slow node, so the shards that two of them share keep waiting for one.
func TestKnownIssueThrottledPartnersDelayTheirShards(t *testing.T) {
	runUnevenCluster(t, func(c *unevenCluster) {
		c.throttlePartners(t)
		c.RunFor(time.Minute / 2)
		leader := c.FindLeader(0)
		require.NotNil(t, leader)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, c.throttlingPeriods[leader]) })
	})
}
