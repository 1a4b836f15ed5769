package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// failPrimaryReplicas cuts the power of both primary replicas of shard 0 in turn, and returns its third voter.
func (c *Cluster) failPrimaryReplicas(layout shardLayout) *Process {
	layout[topology.SlotPrimaryVoter].CutPower()
	third := c.waitForThirdVoter()
	layout[topology.SlotLeader].CutPower()
	put := c.NewPut(0, 0)
	c.RunOperations(2*time.Second, put)
	if put.Response.StateID != base.InitialStateID {
		c.Failf("I19: stateID=%d, expected %d", put.Response.StateID, base.InitialStateID)
	}
	return third
}

func TestThirdVoterRepresentsPrimarySiteWithoutData(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		c.preventOptionalCopies()
		third := c.failPrimaryReplicas(layout)
		c.RunFor(20 * time.Second)
		status := fetchStatusThrough(third)
		require.EqualValues(t, base.InitialStateID, status.StateId)
		require.Equal(t, controlpb.SeverityCritical, status.Severity)
		require.Equal(t, "No second site is confirmed for 1 shard", status.Headline)
		c.PollUntil("a repair that does not wait for repair_after", 30*time.Second, func() bool { return c.GetSummary().UnconfirmedShardCount == 0 })
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.RestoreSite(east)
	})
}

func TestRepresentativeCopiesDataAtOnce(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		third := c.failPrimaryReplicas(layout)
		c.PollUntil("the copy", 5*time.Second, func() bool { return !third.GetGroup(0).IsLogOnly() })
		c.RestoreSite(east)
	})
}

// The writes are on the third voter and in the secondary site. The former leader's disk has everything before them.
func TestWritesOfRepresentativeSurviveLossOfSecondarySite(t *testing.T) {
	runThirdVoterTest(t, Options{MaxArchiveSize: 1 << 10}, func(c *Cluster, layout shardLayout) {
		c.preventOptionalCopies()
		c.failPrimaryReplicas(layout)
		c.runPuts(300)
		defer c.Network.CutLink()()
		layout[topology.SlotLeader].Start()
		c.RunOperations(20*time.Second, c.NewScan(0)) // The check of the history requires the last puts.
		c.RestoreSite(east)
	})
}

// A promotion of the old primary site during that switchover would drop the entries of its third voter.
func TestSwitchoverWaitsForRepresentedReplicas(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		c.preventOptionalCopies()
		c.failPrimaryReplicas(layout)
		c.dropEntriesTo(layout[:topology.SlotSecondaryVoter]...)
		c.RestoreSite(east)
		c.runPuts(3)
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]}), "1 shard not current in both sites")
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.Filter = nil
	})
}

// The storage nodes of the primary site fail one by one, and some return, until the rest of the site is destroyed (I19).
func TestRandomPrimaryNodeFailuresKeepSync(t *testing.T) {
	runSeedsWithOptions(t, func(c *Cluster) {
		c.RunWithStatusChecks(func(c *Cluster) {
			c.WaitUntilSettled()
			if c.DrawChance(0.5) {
				c.preventOptionalCopies()
			}
			c.StartClients(2+c.Random.IntN(5), c.DrawDuration(100*time.Millisecond, 400*time.Millisecond))
			nodes := c.GetSiteNodes(east)
			for _, index := range c.Random.Perm(len(nodes))[:2+c.Random.IntN(len(nodes)-1)] {
				nodes[index].CutPower()
				c.RunFor(c.DrawDuration(time.Second, 15*time.Second))
				if p := nodes[c.Random.IntN(len(nodes))]; !p.IsRunning() && c.DrawChance(0.5) {
					p.Start()
					c.RunFor(c.DrawDuration(time.Second, 10*time.Second))
				}
			}
			if _, lost := c.Promote(c.DestroySite(east)); len(lost) > 0 || c.getGenerationRecord(1).stateID != base.InitialStateID {
				c.Failf("I19: stateID=%d and %d lost writes, expected %d and none", c.getGenerationRecord(1).stateID, len(lost), base.InitialStateID)
			}
			c.Rejoin(east)
			c.Converge()
		})
	}, func(seed uint64) Options { return Options{Seed: seed, NodeCount: 3 + int(seed%3), ShardCount: 6} })
}
