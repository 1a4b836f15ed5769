package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
)

const slowDiskLatency = 60 * time.Millisecond

func TestHandoverDoesNotDelayThirdVoter(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		leader, cutAt := layout[topology.SlotLeader], c.now
		heal := c.Network.CutLink()
		c.waitForThirdVoter()
		usualDuration := c.now - cutAt
		heal()
		c.WaitUntilSettled()
		c.RunFor(timing.StableAfter)

		cutAt = c.now
		defer c.Network.CutLink()()
		c.RunFor(timing.BareMajorityTimeout)
		leader.Call(leader.GetNode().BeginShutdown) // The node is degraded, and keeps running.
		defer leader.Start()
		defer leader.Kill()
		c.waitForThirdVoter()
		require.NotSame(t, leader, c.FindLeader(0))
		t.Logf("duration=%s usualDuration=%s", c.now-cutAt, usualDuration)
		require.Less(t, c.now-cutAt, usualDuration+timing.BareMajorityTimeout/2)
	})
}

func TestDegradedNodeHostsThirdVoterIfNoOtherCan(t *testing.T) {
	runThirdVoterTest(t, Options{NodeCount: 3}, func(c *Cluster, layout shardLayout) {
		nodes := c.GetSiteNodes(east)
		host := nodes[slices.IndexFunc(nodes, func(p *Process) bool { return !slices.Contains(layout[:], p) })]
		host.Call(host.GetNode().BeginShutdown)
		defer host.Start()
		defer host.Kill()
		defer c.Network.CutLink()()
		require.Same(t, host, c.waitForThirdVoter())
	})
}

// The partner of a slow leader restarts. It is current at once in all shards but one, whose backlog is delayed.
func TestSlowLeaderWaitsForRestartedPartner(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 8}, func(c *Cluster) {
		c.WaitUntilSettled()
		slow, restarted := c.GetLayout(0)[topology.SlotLeader], c.GetLayout(0)[topology.SlotPrimaryVoter]
		countLeaders := func() (count int) {
			for shard := range base.ShardID(c.Options.ShardCount) {
				if c.FindLeader(shard) == restarted {
					count++
				}
			}
			return count
		}
		restarted.CutPower()
		c.runPuts(1)
		for range 4 {
			c.RunOperations(5*time.Second, c.newLargePut(4<<10))
		}
		slow.DiskLatency = slowDiskLatency
		c.RunFor(2 * timing.SlownessWindow)
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if frame.Header.Kind == wire.KindCatchUp {
				return 400 * time.Millisecond
			}
			return 0
		}
		restarted.Start()
		c.RunFor(timing.StableAfter - time.Second)
		require.Zero(t, countLeaders())
		c.PollUntil("the handover", 10*time.Second, func() bool { return countLeaders() == c.Options.ShardCount })
		slow.DiskLatency, c.Network.GetExtraDelay = 0, nil
		c.Converge()
	})
}

// The log of the new third voter starts after writes that only the leader and the old third voter hold.
func TestReplacedThirdVoterKeepsSecondCopy(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		leader := layout[topology.SlotLeader]
		defer c.Network.CutLink()()
		replaced := c.waitForThirdVoter()
		c.dropEntriesTo(layout[topology.SlotPrimaryVoter])
		c.runPuts(300)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: replaced.Spec.Name})
		defer c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: replaced.Spec.Name, Cancel: true})
		id := replaced.GetGroup(0).GetID()
		c.RunFor(8 * time.Second)
		member := c.getLeaderConfig().FindMember(id)
		require.True(t, member == nil || member.IsLearner(), "the drained node still votes")
		leader.WipeDisk()
		defer leader.Start()
		c.RunFor(100 * time.Millisecond)
		c.Network.Filter = nil
		c.RunOperations(10*time.Second, c.NewScan(0))
	})
}
