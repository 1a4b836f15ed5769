package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func (c *Cluster) startSwitchoverToWest() {
	c.RunFor(2 * time.Second)
	c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
}

func (c *Cluster) waitForSwitchoverEnd(expectedPrimary base.SiteID) {
	c.PollUntil("the end of the switchover", 25*time.Second, func() bool {
		return c.GetSummary().PrimarySite == SiteNames[expectedPrimary] && !c.GetSummary().SwitchoverRunning
	})
}

func TestSwitchoverMovesMajorityDespiteDeadNode(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		c.startSwitchoverToWest()
		layout[topology.SlotLearner].Kill()
		c.waitForSwitchoverEnd(west)
		c.PollUntil("protection", protectionTimeout, func() bool { return c.GetSummary().UnprotectedShardCount == 0 })
		for _, p := range c.GetSite(east) {
			p.Kill()
		}
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

func TestFinishedSwitchoverSurvivesLossOfOldSite(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		c.startSwitchoverToWest()
		layout[topology.SlotLearner].Kill()
		c.waitForSwitchoverEnd(west)
		for _, p := range c.GetSite(east) {
			p.Kill()
		}
		layout[topology.SlotLearner].Start()
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

// A site of two nodes has no host for a third voter, so the shard's majority stays in east.
func TestSwitchoverWithoutMajorityInNewSitePermitsPromotion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.runPuts(1)
		learner := c.GetLayout(0)[topology.SlotLearner]
		c.startSwitchoverToWest()
		learner.Kill()
		c.RunFor(30 * time.Second)
		require.True(t, c.GetSummary().SwitchoverRunning)
		evidence := c.DestroySite(east)
		learner.Start()
		c.RunFor(2 * time.Second)
		require.Empty(t, c.CheckPromotion(c.promoteAfterRefusal(west, evidence)))
		c.runPuts(1)
	})
}

// West can be promoted until the switchover ends, so its node set must prepare the return to sync.
func TestKnownIssueStalledSwitchoverStaysInAsync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		learner := c.GetLayout(0)[topology.SlotLearner]
		c.startSwitchoverToWest()
		learner.Kill()
		c.RunFor(10 * time.Second)
		heal := c.Network.CutLink()
		c.RunFor(10 * time.Second)
		heal()
		c.RunFor(time.Minute)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, base.ModeSync.String(), c.GetSummary().Mode) })
		require.Contains(t, c.GetSummary().WaitingFor, "a majority of each site's storage nodes")
		learner.Start()
		c.waitForSwitchoverEnd(west)
		c.WaitUntilSettled()
	})
}

func TestSwitchoverFinishesWithSlowNode(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		slowNode := layout[topology.SlotSecondaryVoter]
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if (frame.From == slowNode || frame.To == slowNode) && frame.From.Spec.Site != frame.To.Spec.Site {
				return 50 * time.Millisecond
			}
			return 0
		}
		c.RunFor(6 * time.Second)
		c.startSwitchoverToWest()
		c.waitForSwitchoverEnd(west)
		require.Equal(t, west, c.FindLeader(0).Spec.Site)
		require.Zero(t, c.GetSummary().UnprotectedShardCount)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.GetExtraDelay = nil
	})
}

func TestSwitchoverContinuesWithOneOfTwoPrimaryNodes(t *testing.T) {
	runThirdVoterTest(t, Options{NodeCount: 2}, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		c.startSwitchoverToWest()
		layout[topology.SlotPrimaryVoter].Kill()
		c.waitForSwitchoverEnd(west)
		c.runPuts(1)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestSwitchoverIsCanceledWithoutLeases(t *testing.T) {
	options := Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncPolicy = topology.AsyncManual // Otherwise a switch to async cancels the switchover.
	runThirdVoterTest(t, options, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		c.startSwitchoverToWest()
		for _, p := range c.GetSiteNodes(east) {
			if !slices.Contains(layout[:], p) {
				p.Kill()
			}
		}
		c.PollUntil("a summary with the switchover", 10*time.Second, func() bool { return c.GetSummary().SwitchoverRunning })
		c.waitForSwitchoverEnd(east)
		c.runPuts(1)
	})
}

func TestSwitchoverRepairsLostPartnerNodes(t *testing.T) {
	options := Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 10 * time.Second
	runThirdVoterTest(t, options, func(c *Cluster, layout shardLayout) {
		defer c.startAllExcept()
		c.startSwitchoverToWest()
		layout[topology.SlotSecondaryVoter].Kill()
		layout[topology.SlotLearner].Kill()
		c.WaitUntil("the new primary site", time.Second, func() bool { return c.GetTopology().PrimarySite == west })
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.waitForSwitchoverEnd(west)
		c.waitForState(4)
		require.Equal(t, west, c.FindLeader(0).Spec.Site)
	})
}

func TestSwitchoverFinishesAfterForcedRecovery(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 5, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.runPuts(1)
		layout := c.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		c.startSwitchoverToWest()
		c.WaitUntil("a leader in west", time.Minute, voter.GetGroup(0).HasCommittedInTerm)
		voter.holdDown()
		learner.holdDown()
		c.RunFor(15 * time.Second)
		require.True(t, c.GetSummary().SwitchoverRunning)
		_, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(voter.Spec.Name, learner.Spec.Name))
		require.NoError(t, err)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.waitForSwitchoverEnd(west)
	})
}

// The controllers' majority has moved to west, and the shard's is still in east.
func TestKnownIssueLinkCutDuringSwitchoverFailsWrites(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		c.startSwitchoverToWest()
		c.WaitUntil("the exchange of the layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
		defer c.Network.CutLink()()
		c.RunFor(15 * time.Second)
		isServed := c.isServedByAnyNode(func() *Operation { return c.NewPut(0, 0) })
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isServed, "writes must continue in async") })
	})
}

// The cuts span the handovers of the controllers and of the shard. Whichever majorities a cut separates, either site
// continues by itself or after its promotion, which loses no write.
func TestEitherSiteContinuesAfterLinkCutDuringSwitchover(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 12 * time.Millisecond {
		for _, lostSite := range []base.SiteID{east, west} {
			t.Run(fmt.Sprint(delay, " ", SiteNames[lostSite]), func(t *testing.T) {
				runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
					c.WaitUntilSettled()
					c.runPuts(1)
					c.startSwitchoverToWest()
					c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == west })
					c.RunFor(delay)
					c.Network.CutLink()
					c.RunFor(10 * time.Second)
					evidence := c.DestroySite(lostSite)
					if !c.isServedByAnyNode(func() *Operation { return c.NewPut(0, 0) }) {
						require.Empty(t, c.CheckPromotion(c.promoteAfterRefusal(lostSite.GetOther(), evidence)))
					}
					c.runPuts(1)
				})
			})
		}
	}
}
