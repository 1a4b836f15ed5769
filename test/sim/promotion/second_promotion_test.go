package promotion

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestLimitSecondPromotionReusesStateIDs(t *testing.T) {
	runStalledSwitchover(t, "false confirmation", func(t *testing.T, c *sim.Cluster) {
		first, _ := c.Promote(c.DestroySite(simtest.East))
		c.DestroySite(simtest.West)
		c.RunFor(5 * time.Second)
		c.RestoreSite(simtest.East)
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		second, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true, ConfirmDisksIntact: true})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, second.StateId, first.StateId) })
		c.RestoreSite(simtest.West)
		c.Rejoin(simtest.East)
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
