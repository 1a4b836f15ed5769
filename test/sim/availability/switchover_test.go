package availability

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
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestSwitchoverMovesMajorityDespiteDeadNode(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		layout[topology.SlotLearner].Kill()
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		c.PollUntil("protection", simtest.ProtectionTimeout, func() bool { return c.GetSummary().UnprotectedShardCount == 0 })
		for _, p := range c.GetSite(simtest.East) {
			p.Kill()
		}
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

func TestFinishedSwitchoverSurvivesLossOfOldSite(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		layout[topology.SlotLearner].Kill()
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		for _, p := range c.GetSite(simtest.East) {
			p.Kill()
		}
		layout[topology.SlotLearner].Start()
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
	})
}

// A site of two nodes has no host for a third voter, so the shard's majority stays in east.
func TestSwitchoverWithoutMajorityInNewSitePermitsPromotion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		learner := c.GetLayout(0)[topology.SlotLearner]
		simtest.StartSwitchoverToWest(c)
		learner.Kill()
		c.RunFor(30 * time.Second)
		require.True(t, c.GetSummary().SwitchoverRunning)
		require.Contains(t, c.GetSummary().Operation, "stalled, because shards that are led by")
		evidence := c.DestroySite(simtest.East)
		learner.Start()
		c.RunFor(2 * time.Second)
		require.Empty(t, c.CheckPromotion(c.PromoteAfterRefusal(simtest.West, evidence)))
		simtest.RunPuts(c, 1)
	})
}

// The node returns while the controllers notice the loss of east. The earlier stall must not end the switchover then.
func TestStalledSwitchoverOutlastsLossOfOldSite(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < time.Second; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				learner := c.GetLayout(0)[topology.SlotLearner]
				simtest.StartSwitchoverToWest(c)
				learner.Kill()
				c.RunFor(15 * time.Second)
				c.DestroySite(simtest.East)
				c.RunFor(delay)
				learner.Start()
				c.RunFor(15 * time.Second)
				require.True(t, c.GetSummary().SwitchoverRunning)
			})
		})
	}
}

// West can be promoted until the switchover ends, so its node set would have to prepare the return to sync.
func TestStalledSwitchoverEndsSoThatSyncReturns(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		learner := c.GetLayout(0)[topology.SlotLearner]
		simtest.StartSwitchoverToWest(c)
		learner.Kill()
		c.RunFor(10 * time.Second)
		heal := c.Network.CutLink()
		c.RunFor(10 * time.Second)
		heal()
		c.RunFor(time.Minute)
		require.Equal(t, base.ModeSync.String(), c.GetSummary().Mode)
		simtest.RunPuts(c, 1)
		learner.Start()
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		c.WaitUntilSettled()
	})
}

func TestSwitchoverFinishesWithSlowNode(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		slowNode := layout[topology.SlotSecondaryVoter]
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if (frame.From == slowNode || frame.To == slowNode) && frame.From.Spec.Site != frame.To.Spec.Site {
				return 50 * time.Millisecond
			}
			return 0
		}
		c.RunFor(6 * time.Second)
		simtest.StartSwitchoverToWest(c)
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		require.Equal(t, simtest.West, c.FindLeader(0).Spec.Site)
		require.Zero(t, c.GetSummary().UnprotectedShardCount)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.Network.GetExtraDelay = nil
	})
}

func TestSwitchoverContinuesWithOneOfTwoPrimaryNodes(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{NodeCount: 2}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		layout[topology.SlotPrimaryVoter].Kill()
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		simtest.RunPuts(c, 1)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestSwitchoverIsCanceledWithoutLeases(t *testing.T) {
	options := sim.Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncPolicy = topology.AsyncManual // Otherwise a switch to async cancels the switchover.
	simtest.RunThirdVoterTest(t, options, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		for _, p := range c.GetSiteNodes(simtest.East) {
			if !slices.Contains(layout[:], p) {
				p.Kill()
			}
		}
		c.PollUntil("a summary with the switchover", 10*time.Second, func() bool { return c.GetSummary().SwitchoverRunning })
		simtest.WaitForSwitchoverEnd(c, simtest.East)
		simtest.RunPuts(c, 1)
	})
}

func TestSwitchoverRepairsLostPartnerNodes(t *testing.T) {
	options := sim.Options{NodeCount: 5, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 10 * time.Second
	simtest.RunThirdVoterTest(t, options, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		layout[topology.SlotSecondaryVoter].Kill()
		layout[topology.SlotLearner].Kill()
		c.WaitUntil("the new primary site", time.Second, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		simtest.WaitForState(c, 4)
		require.Equal(t, simtest.West, c.FindLeader(0).Spec.Site)
	})
}

func TestSwitchoverFinishesAfterForcedRecovery(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 5, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.RunPuts(c, 1)
		layout := c.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		simtest.StartSwitchoverToWest(c)
		c.WaitUntil("a leader in west", time.Minute, voter.GetGroup(0).HasCommittedInTerm)
		voter.HoldDown()
		learner.HoldDown()
		c.RunFor(15 * time.Second)
		require.True(t, c.GetSummary().SwitchoverRunning)
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(voter.Spec.Name, learner.Spec.Name))
		require.NoError(t, err)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		simtest.WaitForSwitchoverEnd(c, simtest.West)
	})
}

// The controllers' majority has moved to west, and the shard's is still in east.
func TestKnownIssueLinkCutDuringSwitchoverFailsWrites(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.StartSwitchoverToWest(c)
		c.WaitUntil("the exchange of the layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
		defer c.Network.CutLink()()
		c.RunFor(15 * time.Second)
		isServed := isServedByAnyNode(c, func() *sim.Operation { return c.NewPut(0, 0) })
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isServed, "writes must continue in async") })
	})
}

// The leader gets the exchanged layout before it detects the failure.
func TestSwitchoverGivesDeadLearnerNoVote(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		failedNodes := layout[topology.SlotSecondaryVoter:]
		simtest.StartSwitchoverToWest(c)
		isLearner := func() bool { return layout[0].GetGroup(0).GetConfig().FindNode(layout[3].Spec.ID).IsLearner() }
		c.WaitUntil("the exchange of the layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
		require.True(t, isLearner())
		simtest.HoldDownNodes(failedNodes...)
		c.RunFor(20 * time.Second)
		isServed := isServedByAnyNode(c, func() *sim.Operation { return c.NewPut(0, 0) })
		require.True(t, isLearner())
		require.True(t, isServed, "both east replicas of shard 0 are intact")
		for _, p := range failedNodes {
			simtest.Release(p)
		}
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// The cuts span the handovers of the controllers and of the shard. Whichever majorities a cut separates, either site
// continues by itself or after its promotion, which loses no write.
func TestEitherSiteContinuesAfterLinkCutDuringSwitchover(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 12 * time.Millisecond {
		for _, lostSite := range []base.SiteID{simtest.East, simtest.West} {
			t.Run(fmt.Sprint(delay, " ", sim.SiteNames[lostSite]), func(t *testing.T) {
				simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
					c.WaitUntilSettled()
					simtest.RunPuts(c, 1)
					simtest.StartSwitchoverToWest(c)
					c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
					c.RunFor(delay)
					c.Network.CutLink()
					c.RunFor(10 * time.Second)
					if status := simtest.FetchStatusThrough(c.GetSiteNodes(lostSite)[0]); status.Stale {
						require.Contains(t, status.Advice, "`twinkv dr fence ")
					}
					evidence := c.DestroySite(lostSite)
					if !isServedByAnyNode(c, func() *sim.Operation { return c.NewPut(0, 0) }) {
						require.Empty(t, c.CheckPromotion(c.PromoteAfterRefusal(lostSite.GetOther(), evidence)))
					}
					simtest.RunPuts(c, 1)
				})
			})
		}
	}
}

func TestMarkerWaitsForLearnerDuringSwitchover(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		simtest.StartSwitchoverWithoutWestControllers(c)
		heal := simtest.CutLinkUntilAsync(c)
		simtest.DropReplicationTo(c, c.GetLayout(0)[topology.SlotLearner])
		heal()
		simtest.WaitForState(c, 3)
		c.RunFor(15 * time.Second)
		require.EqualValues(t, 3, c.GetStateID())
		c.Network.Filter = nil
		simtest.WaitForState(c, 4)
	})
}

// Both west replicas fail during a switchover to west. A promotion of west would discard the entries of a log-only voter
// there, so both east replicas must keep their votes.
func TestStalledSwitchoverKeepsTwoVotersWithData(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		heal := c.Network.Block(layout[topology.SlotLearner:], c.GetSiteNodes(simtest.East)) // The learner then gets no vote.
		c.RunFor(500 * time.Millisecond)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		simtest.HoldDownNodes(layout[topology.SlotSecondaryVoter:]...)
		heal()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(20 * time.Second)
		for _, p := range layout[:topology.SlotSecondaryVoter] {
			require.True(t, c.FindLeader(0).GetGroup(0).GetConfig().FindNode(p.Spec.ID).Voter, "node=%s", p)
		}
		c.RestoreSite(simtest.West)
		c.Converge()
	})
}

// One controller of the new primary site lags while a switchover moves the voters. If the other two became the only
// voters, the group could elect no leader after the loss of either disk.
func TestControllersTolerateDiskLossAfterSwitchoverWithLaggingLearner(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		controllers := c.GetControllers()
		lagging := controllers[slices.IndexFunc(controllers, func(p *sim.Process) bool { return p.Spec.Site != simtest.East })]
		healPartition := c.Network.Block(controllers, []*sim.Process{lagging})
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: "west"})
		c.RunFor(5 * time.Second)
		leader := c.GetControllerLeader()
		require.Equal(t, lagging.Spec.Site, leader.Spec.Site)

		leader.WipeDisk()
		c.RunFor(2 * sim.MaxRetransmissionTime)
		healPartition()
		leader.Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntilSettled()
	})
}

func requireLastEvent(t *testing.T, c *sim.Cluster, expectedDetail string) {
	events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
	require.Contains(t, fmt.Sprint(events[len(events)-2:]), expectedDetail)
}

// The cluster is idle, so only the switchover sends large frames.
func TestSwitchoverIsCanceledByWrongMTUOfAnyProcess(t *testing.T) {
	t.Parallel()
	const processCount = 12
	for id := base.NodeID(1); id <= processCount; id++ {
		t.Run(fmt.Sprint(id), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 2}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				victim := c.GetProcess(id)
				dropLargePacketsAcrossLink(c, victim)
				passesUnderLoad := c.Network.Filter
				c.Network.Filter = func(frame *sim.Frame) bool { return len(frame.Payload) <= maxPacketSize || passesUnderLoad(frame) }
				simtest.StartSwitchoverToWest(c)
				c.RunFor(5 * time.Second)
				require.Regexp(t, `large packets do not pass between.* `+victim.Spec.Name+`\b`, c.GetSummary().Operation)
				simtest.WaitForSwitchoverEnd(c, simtest.East)
				require.Equal(t, base.InitialStateID, c.GetStateID())
				c.Network.Filter = nil
				requireLastEvent(t, c, "canceled the switchover, because large packets")
				simtest.StartSwitchoverToWest(c)
				simtest.WaitForSwitchoverEnd(c, simtest.West)
				c.Converge()
			})
		})
	}
}

func TestSwitchoverIsReversedWithoutNewControllers(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, layout simtest.ShardLayout) {
		defer c.RestoreSite(simtest.West)
		c.RunFor(2 * time.Second)
		simtest.StartSwitchoverWithoutWestControllers(c)
		c.RunFor(5 * time.Second)
		require.Contains(t, c.GetSummary().Operation, "moving the controller's voters")
		simtest.WaitForSwitchoverEnd(c, simtest.East)
		requireLastEvent(t, c, "reversed the switchover")
		require.Equal(t, layout, c.GetLayout(0))
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestEitherSiteContinuesAfterSiteLossDuringReversal(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		for _, lostSite := range []base.SiteID{simtest.East, simtest.West} {
			t.Run(fmt.Sprint(delay, " ", sim.SiteNames[lostSite]), func(t *testing.T) {
				simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
					c.WaitUntilSettled()
					c.RunFor(2 * time.Second)
					simtest.StartSwitchoverWithoutWestControllers(c)
					simtest.RunPuts(c, 1)
					c.WaitUntil("the reversal", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.East })
					c.RunFor(delay)
					evidence := c.DestroySite(lostSite)
					c.RestoreSite(lostSite.GetOther())
					c.RunFor(10 * time.Second)
					if lostSite == simtest.East {
						report := c.PromoteAfterRefusal(simtest.West, evidence)
						require.Empty(t, c.CheckPromotion(report))
						require.Equal(t, verdict.NoDataLoss, report.Verdict)
					}
					simtest.RunPuts(c, 1)
				})
			})
		}
	}
}

// The link fails after the primary site has changed, and before the controllers' voters do.
func TestSwitchoverIsReversedWhenOldSiteStartsAsync(t *testing.T) {
	t.Parallel()
	for _, lostSite := range []string{"", "east", "west"} {
		t.Run("lostSite="+lostSite, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 2}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunFor(2 * time.Second)
				simtest.StartSwitchoverWithoutWestControllers(c)
				c.RunFor(time.Second) // West learns that it is the primary site.
				heal := simtest.CutLinkUntilAsync(c)
				c.RestoreSite(simtest.West)
				simtest.RunPuts(c, 1)
				status := simtest.FetchStatusThrough(c.GetSiteNodes(simtest.East)[0])
				require.Equal(t, "east", status.PrimarySite)
				require.Contains(t, status.Advice, "the nodes of west")
				simtest.WaitForSwitchoverEnd(c, simtest.East)
				switch lostSite {
				case "east":
					evidence := c.DestroySite(simtest.East)
					report := c.PromoteAfterRefusal(simtest.West, evidence)
					require.Equal(t, verdict.PossibleDataLoss, report.Verdict)
					require.Len(t, c.CheckPromotion(report), 1)
				case "west":
					c.DestroySite(simtest.West)
				default:
					heal()
					c.Converge()
				}
				simtest.RunPuts(c, 1)
			})
		})
	}
}

func TestStaleStatusShowsNoFinishedSwitchover(t *testing.T) {
	simtest.RunThirdVoterTest(t, sim.Options{}, func(c *sim.Cluster, _ simtest.ShardLayout) {
		defer simtest.StartAllExcept(c)
		simtest.StartSwitchoverToWest(c)
		simtest.WaitForSwitchoverEnd(c, simtest.West)
		c.RunFor(time.Second)
		for _, p := range simtest.ListSiteControllers(c, simtest.West) {
			p.Kill()
		}
		c.RunFor(2 * time.Second)
		for _, p := range c.GetNodes() {
			status := simtest.FetchStatusThrough(p)
			require.True(t, status.Stale)
			require.False(t, status.SwitchoverRunning, "node=%s", p)
		}
	})
}
