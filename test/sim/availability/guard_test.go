package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestRandomFaultsWithGuard(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) { c.RunWithStatusChecks(sim.RunRandomScenario) }, sim.DrawGuardedOptions)
}

func TestRandomPromotionWithGuard(t *testing.T) {
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) { c.RunWithStatusChecks(sim.RunRandomPromotion) }, sim.DrawGuardedOptions)
}

func runWithEachGuard(t *testing.T, schedule func(*testing.T, *sim.Cluster)) {
	t.Parallel()
	t.Run("manual", func(t *testing.T) { simtest.RunGuardTest(t, simtest.ManualSettings, schedule) })
	t.Run("arbiter", func(t *testing.T) { simtest.RunGuardTest(t, simtest.ArbiterSettings, schedule) })
}

// The guard also holds in the next generation, and after a switchover.
func TestGuardProvesNoDataLossInSync(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *sim.Cluster) {
		c.DestroySite(simtest.East)
		c.RunFor(time.Minute)
		report, _ := simtest.RequireProvenVerdict(c, t)
		require.Contains(t, report.Assumption, "force-async")
		c.Rejoin(simtest.East)
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.East]})
		simtest.WaitUntilProvable(c)
		c.WaitUntilSettled()
		c.DestroySite(simtest.East)
		simtest.RequireProvenVerdict(c, t)
	})
}

func TestArbiterRecordsAsyncBehindCutLink(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ArbiterSettings, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		c.RunOperations(5*time.Second, c.NewPut(0, 1))
		c.DestroySite(simtest.East)
		report, lostCount := simtest.RequireProvenVerdict(c, t, 2)
		require.Equal(t, 1, lostCount)
		require.Empty(t, report.Assumption)
	})
}

func TestGuardOutlastsChangeBehindCutLink(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		require.NoError(t, c.TryAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.UnguardedSettings}))
		c.RunFor(time.Second)
		leader := c.GetControllerLeader()
		leader.Kill()
		leader.Start()
		simtest.RequireAsyncBlocked(c, t, "which relies on")
		c.DestroySite(simtest.East)
		simtest.RequireProvenVerdict(c, t)
	})
}

// All controllers return to a state without the guard, which the secondary site still relies on.
func TestGuardOutlastsRollbackOfControllers(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second) // Copies from the middle of a commit would expose each other as rolled back.
		var backups []sim.Backup
		for _, p := range c.GetControllers() {
			backups = append(backups, p.CopyDisk())
		}
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
		simtest.WaitUntilProvable(c)
		for index, p := range c.GetControllers() {
			p.RestoreDisk(backups[index])
		}
		for _, p := range c.GetControllers() {
			p.Start()
		}
		c.RunFor(10 * time.Second)
		c.Network.CutLink()
		c.RunFor(15 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestRemovedGuardNeitherBlocksNorProves(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *sim.Cluster) {
		outdated := c.GetSiteNodes(simtest.West)[2]
		outdated.Pause()
		require.NoError(t, c.TryAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.UnguardedSettings}))
		c.RunFor(2 * time.Second)
		c.Network.CutLink()
		outdated.Kill()
		outdated.Start()
		c.RunOperations(6*time.Second, c.NewPut(0, 1))
		c.DestroySite(simtest.East)
		simtest.RequireProvenVerdict(c, t, 2)
	})
}

func TestForcedAsyncAppliesOnce(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *sim.Cluster) {
		require.ErrorContains(t, c.TryAdmin(simtest.ForceRequest), "no switch to async is blocked")
		c.Arbiter.Kill()
		heal := c.Network.CutLink()
		simtest.RequireAsyncBlocked(c, t, "the secondary site or")
		require.Error(t, c.TryAdmin(&twinkvv1.ForceAsyncRequest{ClusterName: "other"}))
		require.NoError(t, c.TryAdmin(simtest.ForceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		heal()
		c.WaitUntilSettled()
		history := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse)
		require.Contains(t, history.String(), "forced async state 2")
		c.Network.CutLink()
		simtest.RequireAsyncBlocked(c, t, "the secondary site or")
	})
}

// A forced state falsifies the report's assumption. A client exposes it before the promotion, or amends the report.
func TestClientExposesForcedAsync(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		c.RunFor(6 * time.Second)
		require.NoError(t, c.TryAdmin(simtest.ForceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		c.DestroySite(simtest.East)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.Contains(t, report.Assumption, "state 2")
		c.ReportState(simtest.West, 1, 2)
		simtest.RequireProvenVerdict(c, t, 2)
	})
}

// The operator who knows of a forced state enters it, and no guard may overrule that.
func TestStatedStateIDExposesForcedAsync(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ManualSettings, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		c.RunFor(6 * time.Second)
		require.NoError(t, c.TryAdmin(simtest.ForceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		c.DestroySite(simtest.East)
		report, _ := c.Promote(c.MakeClientEvidence())
		simtest.RequireVerdict(t, report, 2)
	})
}

// Maintenance needs no arbiter and no force while the link works, because the secondary site stores the state first.
func TestMaintenanceAnnouncesAsync(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *sim.Cluster) {
		c.Arbiter.Kill()
		c.SubmitRequest(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.WaitUntil("async", 5*time.Second, func() bool { return c.GetStateID() == 2 })
		c.Network.CutLink()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.DestroySite(simtest.East)
		c.Arbiter.Start()
		simtest.RequireProvenVerdict(c, t, 2)
	})
}

func TestArbiterFaultsCauseNoStall(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ArbiterSettings, func(t *testing.T, c *sim.Cluster) {
		slowDown := func() { c.Arbiter.MaxDelay = 10 * time.Minute }
		for _, injectFault := range []func(){c.Arbiter.CutPower, c.Arbiter.WipeDisk, slowDown} {
			injectFault()
			for range 60 {
				attempt := c.SubmitAttempt(c.FindLeader(0), c.NewPut(0, 1))
				c.RunFor(100 * time.Millisecond)
				require.NotNil(t, attempt.Response)
				require.Equal(t, command.CodeOK, attempt.Response.Code)
			}
			require.Equal(t, "down", c.GetSummary().ArbiterHealth)
			require.False(t, c.GetSummary().SyncProvable)
			c.Arbiter.MaxDelay = sim.ArbiterDelay
			c.Arbiter.Start()
			simtest.WaitUntilProvable(c)
		}
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.DestroySite(simtest.East)
		c.Arbiter.Kill()
		c.Arbiter.Start()
		simtest.RequireProvenVerdict(c, t)
	})
}

func TestArbiterThatLostRecordProvesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"dead", "empty", "rolled back", "rolled back and rebooted"} {
		t.Run(fault, func(t *testing.T) {
			simtest.RunGuardTest(t, simtest.ArbiterSettings, func(t *testing.T, c *sim.Cluster) {
				backup := c.Arbiter.Disk.Clone()
				simtest.LoseWriteBehindCutLink(c)
				c.DestroySite(simtest.East)
				c.RunFor(time.Second)
				c.Arbiter.RestoreDisk(backup)
				switch fault {
				case "dead":
					c.Arbiter.LossRate = 1
				case "empty":
					c.Arbiter.WipeDisk()
				case "rolled back and rebooted":
					c.Arbiter.CutPower()
				}
				c.Arbiter.Start()
				report, _ := simtest.RequireProvenVerdict(c, t, 2)
				require.Contains(t, report.Evidence, "The arbiter proves nothing")
			})
		})
	}
}

// The fence does not reach the primary site, which keeps running. The arbiter then even forgets the fence.
func TestFencedArbiterKeepsPrimaryFromAsync(t *testing.T) {
	simtest.RunGuardTest(t, simtest.ArbiterSettings, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		for _, p := range c.GetSite(simtest.East) {
			p.Pause()
		}
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		for _, p := range c.GetSite(simtest.East) {
			p.Resume()
		}
		c.RunFor(3 * time.Second)
		simtest.RequireAsyncBlocked(c, t, "the arbiter is fenced")
		require.ErrorContains(t, c.TryAdmin(simtest.ForceRequest), "has fenced this generation")
		c.Arbiter.WipeDisk()
		c.Arbiter.Start()
		simtest.RequireAsyncBlocked(c, t, "may have lost a fence")
		c.DestroySite(simtest.East)
		simtest.RequireProvenVerdict(c, t)
	})
}
