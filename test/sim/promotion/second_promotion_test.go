package promotion

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestObservedGenerationRefusesRecoveryAfterRestart(t *testing.T) {
	runStalledSwitchover(t, "east has observed generation 2", func(t *testing.T, c *sim.Cluster) {
		evidence := c.DestroySite(simtest.East)
		c.Promote(evidence)
		c.RestoreSite(simtest.East)
		c.RunFor(3 * time.Second)
		c.DestroySite(simtest.West)
		c.DestroySite(simtest.East)
		c.RestoreSite(simtest.East)
		c.RunFor(10 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		_, err = shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(c.GetSiteNodes(simtest.West)[0].Spec.Name))
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		c.RestoreSite(simtest.West)
		c.Rejoin(simtest.East)
	})
}

func TestFenceInSwitchoverRequiresNoPromotionConfirmation(t *testing.T) {
	for _, firstLost := range []base.SiteID{simtest.East, simtest.West} {
		t.Run(fmt.Sprint(sim.SiteNames[firstLost], " is lost first"), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.StartSwitchoverToWest(c)
				c.WaitUntil("the first exchange", time.Minute, func() bool { return c.GetLayout(0)[0].Spec.Site == simtest.West })
				c.Promote(c.DestroySite(firstLost))
				simtest.RunPuts(c, 1)
				c.DestroySite(firstLost.GetOther())
				c.RunFor(5 * time.Second) // No frame of generation 2 is retransmitted after this.
				c.RestoreSite(firstLost)
				c.RunFor(3 * time.Second)
				coordinator := c.NewCoordinator(nil)
				coordinator.ConfirmNoPromotion = ""
				_, err := promotion.FencePrimary(coordinator, simtest.NoEvidence)
				require.ErrorIs(t, err, promotion.ErrPromotionPossible)
				_, err = promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
				require.ErrorIs(t, err, promotion.ErrNotFenced)
				c.RestoreSite(firstLost.GetOther())
				c.RunFor(3 * time.Second)
				c.Rejoin(firstLost)
			})
		})
	}
}

// Either site is promotable, so the fence must find the one that survives, whatever its disks.
func TestRolledBackSiteIsPromotedInSwitchover(t *testing.T) {
	for _, survivor := range []base.SiteID{simtest.East, simtest.West} {
		runStalledSwitchover(t, sim.SiteNames[survivor], func(t *testing.T, c *sim.Cluster) {
			nodes := c.GetSiteNodes(survivor)
			var backups []sim.Backup
			for _, p := range nodes {
				backups = append(backups, p.CopyDisk())
			}
			c.RunOperations(time.Minute, c.NewPut(0, 1), c.NewPut(1, 1), c.NewPut(2, 1))
			c.RunFor(5 * time.Second)
			c.DestroySite(survivor.GetOther())
			for index, p := range nodes[1:] {
				p.RestoreDisk(backups[index+1])
			}
			simtest.CutPowerOfAll(c.GetControllers())
			sim.MakeGroupStart(nodes[1:])()
			c.RunFor(3 * time.Second)
			report, _ := c.Promote(simtest.NoEvidence)
			require.Equal(t, sim.SiteNames[survivor], report.PromotedSite)
			require.Len(t, report.RolledBackNodes, 2)
		})
	}
}

func runUntilFirstExchange(c *sim.Cluster) {
	c.WaitUntilSettled()
	simtest.StartSwitchoverToWest(c)
	c.WaitUntil("the first exchange", time.Minute, func() bool { return c.GetLayout(0)[0].Spec.Site == simtest.West })
}

// promoteBeforeLoss promotes the other site after the loss of firstLost, and returns the versions of a write to each shard
// there. That site is then lost too, and firstLost returns.
func promoteBeforeLoss(c *sim.Cluster, firstLost base.SiteID) (report *twinkvv1.PromotionReport, versions []base.Version) {
	runUntilFirstExchange(c)
	report, _ = c.Promote(c.DestroySite(firstLost))
	for shard := range base.ShardID(c.Options.ShardCount) {
		write := c.NewPut(shard, 0)
		c.RunOperations(time.Minute, write)
		versions = append(versions, write.Response.Result.Version)
	}
	c.DestroySite(firstLost.GetOther())
	c.RunFor(5 * time.Second) // No frame of generation 2 is retransmitted after this.
	c.RestoreSite(firstLost)
	c.RunFor(3 * time.Second)
	return report, versions
}

// planSecondPromotion confirms falsely that the other site was not promoted. It returns the plan that the site then accepts.
func planSecondPromotion(c *sim.Cluster, t *testing.T, areDisksIntact bool) *failoverpb.Plan {
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
	require.NoError(t, err)
	var proposal *failoverpb.Proposal
	_, err = promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
		proposal = cmp.Or(proposal, request.GetAccept())
		return proposal != nil
	}), promotion.PromoteOptions{ConfirmDisksIntact: areDisksIntact})
	require.NotNil(t, proposal, "error=%v", err)
	plan, err := proposal.UnpackPlan()
	require.NoError(t, err)
	return plan
}

func TestPromotionsOfBothSitesShareNoStateIDOrVersion(t *testing.T) {
	for _, firstLost := range []base.SiteID{simtest.East, simtest.West} {
		for _, areDisksIntact := range []bool{false, true} {
			t.Run(fmt.Sprint(sim.SiteNames[firstLost], " is lost first, areDisksIntact=", areDisksIntact), func(t *testing.T) {
				t.Parallel()
				simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
					first, versions := promoteBeforeLoss(c, firstLost)
					second := planSecondPromotion(c, t, areDisksIntact)
					require.Greater(t, math.Abs(float64(second.Report.StateId)-float64(first.StateId)), 900_000.0)
					firstVersions, err := failover.ListFirstVersions(second)
					require.NoError(t, err)
					for shard, written := range versions {
						require.Greater(t, math.Abs(float64(firstVersions[shard])-float64(written)), 60_000.0*base.VersionsPerTerm)
					}
				})
			})
		}
	}
}

// East has the same disks whether or not west was promoted, and west likewise. The IDs use no clock, so one of the two orders has a lower second ID.
func TestKnownIssueSecondPromotionLowersStateID(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		first, _ := promoteBeforeLoss(c, simtest.East)
		second := planSecondPromotion(c, t, true)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, second.Report.StateId, first.StateId) })
	})
}

// Without an arbiter, nothing tells the second site that the first has acknowledged writes after its own promotion.
func TestLimitSecondPromotionIsAccepted(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		first, _ := promoteBeforeLoss(c, simtest.East)
		second := planSecondPromotion(c, t, true)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, first.Generation, second.Report.Generation) })
	})
}

func makeArbiterOptions() sim.Options {
	options := sim.Options{Seed: 1, ShardCount: 3, Settings: topology.MakeDefaultSettings()}
	options.Settings.ArbiterAddress = sim.ArbiterAddress
	return options
}

func TestArbiterRefusesSecondPromotion(t *testing.T) {
	for _, firstLost := range []base.SiteID{simtest.East, simtest.West} {
		t.Run(fmt.Sprint(sim.SiteNames[firstLost], " is lost first"), func(t *testing.T) {
			t.Parallel()
			options := makeArbiterOptions()
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				promoteBeforeLoss(c, firstLost)
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
				require.ErrorIs(t, err, promotion.ErrPromotionPossible)
				_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.ErrorIs(t, err, promotion.ErrNotFenced)
				c.RestoreSite(firstLost.GetOther())
				c.RunFor(3 * time.Second)
				c.Rejoin(firstLost)
			})
		})
	}
}

// No promotion follows the first fence, but the arbiter cannot know that.
func TestArbiterRefusesFenceOfOtherSiteUntilItIsEmptied(t *testing.T) {
	t.Parallel()
	options := makeArbiterOptions()
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		runUntilFirstExchange(c)
		evidence := c.DestroySite(simtest.East)
		for range 2 {
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
			require.NoError(t, err)
		}
		c.DestroySite(simtest.West)
		c.RunFor(5 * time.Second)
		c.RestoreSite(simtest.East)
		c.RunFor(3 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.ErrorIs(t, err, promotion.ErrPromotionPossible)
		c.Arbiter.WipeDisk()
		c.Arbiter.Start()
		c.Promote(simtest.NoEvidence)
	})
}

// West would ask for no confirmation, so east must not be promotable.
func TestPrimaryIsNotPromotableUnlessSecondaryKnows(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		heal := c.DropCrossSiteFrames()
		_, err := c.GetSiteNodes(simtest.East)[0].CallAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		require.NoError(t, err)
		c.RunFor(1500 * time.Millisecond)
		require.True(t, c.GetSummary().SwitchoverRunning)
		c.DestroySite(simtest.West)
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.ErrorIs(t, err, failover.ErrNoMajority)
		heal()
		c.RestoreSite(simtest.West)
		c.Converge()
	})
}

// East's nodes miss the end of a canceled switchover, and stay promotable.
func TestFenceRequiresConfirmationWhilePrimaryKeepsItsSet(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes := c.GetSiteNodes(simtest.East)
		hasSet := func(p *sim.Process) bool { return len(p.InspectDisk().GetAgentRecord().GetSet().GetNodes()) > 0 }
		simtest.StartSwitchoverToWest(c)
		c.WaitUntil("east's node set", time.Minute, func() bool { return hasSet(nodes[0]) && hasSet(nodes[1]) })
		simtest.HoldDownNodes(nodes...)
		c.PollUntil("the switchover in the status", time.Minute, func() bool { return c.GetSummary().SwitchoverRunning })
		c.PollUntil("the cancellation", time.Minute, func() bool { return !c.GetSummary().SwitchoverRunning })
		c.RunFor(3 * time.Second)
		c.DestroySite(simtest.East)
		coordinator := c.NewCoordinator(nil)
		coordinator.ConfirmNoPromotion = ""
		_, err := promotion.FencePrimary(coordinator, simtest.NoEvidence)
		require.ErrorIs(t, err, promotion.ErrPromotionPossible)
	})
}

// Only east's controllers observe generation 2. A leader of generation 1 would accept `dr confirm-no-promotion`.
func TestSupersededControllersElectNoLeaderAfterRestart(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(simtest.East))
		for _, p := range c.GetControllers() {
			if p.Spec.Site == simtest.West {
				p.HoldDown()
			}
		}
		c.GetGenerationRecord(1).Leader = nil
		for range 2 {
			c.RunFor(5 * time.Second)
			for _, p := range c.GetControllers() {
				if p.Spec.Site == simtest.East {
					simtest.Release(p)
				}
			}
			c.RunFor(5 * time.Second)
			hasLeader := c.GetGenerationRecord(1).Leader != nil
			require.False(t, hasLeader)
			c.DestroySite(simtest.West)
			c.DestroySite(simtest.East)
		}
		c.RestoreSite(simtest.West)
		c.Rejoin(simtest.East)
	})
}

func TestSilentSiteThatHasRejoinedIsRequired(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		simtest.PromoteAndRejoin(c)
		leader := c.FindLeader(0)
		c.DestroySite(simtest.East)
		c.DestroySite(simtest.West)
		c.RestoreSite(simtest.West)
		leader.HoldDown()
		c.RunFor(time.Second)

		options := c.MakeImportOptions()
		options.DeadNodes = []string{leader.Spec.Name}
		_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options.RecoverOptions)
		require.ErrorContains(t, err, "not named as dead")
		_, err = shardrecovery.ImportShards(c.NewCoordinator(nil), options)
		require.ErrorContains(t, err, "not named as dead")
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName})
		require.ErrorIs(t, err, failover.ErrNoMajority)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNoMajority)

		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		c.Converge()
	})
}

// version3Caller models nodes that have started on disks of cluster version 3, which record no rejoin.
type version3Caller struct{ failover.Caller }

func (c version3Caller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	replies := c.Caller.CallNodes(nodes, request, timeout)
	for _, reply := range replies {
		if state := reply.Response.GetState(); state != nil {
			state.Rejoined, state.Membership.Topology.ClusterVersion = false, uint32(version.V3)
		}
	}
	return replies
}

func TestVersion3NodesNeedSilentSiteThatHasRejoined(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		simtest.PromoteAndRejoin(c)
		c.DestroySite(simtest.East)
		c.FindLeader(0).HoldDown()
		c.RunFor(time.Second)
		coordinator := c.NewCoordinator(nil)
		coordinator.Caller = version3Caller{coordinator.Caller}

		_, err := promotion.FencePrimary(coordinator, simtest.NoEvidence)
		require.ErrorIs(t, err, failover.ErrNoMajority)
		_, err = promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNoMajority)
	})
}
