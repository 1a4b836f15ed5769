package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

func TestRandomFaultsWithGuard(t *testing.T) {
	runSeedsWithOptions(t, func(c *Cluster) { c.RunWithStatusChecks(RunRandomScenario) }, DrawGuardedOptions)
}

func TestRandomPromotionWithGuard(t *testing.T) {
	runSeedsWithOptions(t, func(c *Cluster) { c.RunWithStatusChecks(RunRandomPromotion) }, DrawGuardedOptions)
}

var (
	manualSettings    = &twinkvv1.Settings{AsyncPolicy: string(topology.AsyncManual)}
	arbiterSettings   = &twinkvv1.Settings{ArbiterAddress: new(ArbiterAddress)}
	unguardedSettings = &twinkvv1.Settings{AsyncPolicy: string(topology.AsyncAutomatic), ArbiterAddress: new("")}
	forceRequest      = &twinkvv1.ForceAsyncRequest{ClusterName: ClusterName}
)

// runGuardTest adds a guard to a running cluster, and then runs schedule.
func runGuardTest(t *testing.T, guard *twinkvv1.Settings, schedule func(*testing.T, *Cluster)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		require.False(t, c.GetSummary().SyncProvable)
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: guard})
		c.waitUntilProvable()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		schedule(t, c)
	})
}

func runWithEachGuard(t *testing.T, schedule func(*testing.T, *Cluster)) {
	t.Parallel()
	t.Run("manual", func(t *testing.T) { runGuardTest(t, manualSettings, schedule) })
	t.Run("arbiter", func(t *testing.T) { runGuardTest(t, arbiterSettings, schedule) })
}

func (c *Cluster) waitUntilProvable() {
	c.RunFor(3 * time.Second) // The last summary may predate a change.
	c.PollUntil("a provable sync state", time.Minute, func() bool { return c.GetSummary().SyncProvable })
}

// requireAsyncBlocked requires that the primary site stays in its state and acknowledges no write, for reason.
func (c *Cluster) requireAsyncBlocked(t *testing.T, reason string) {
	stateID, write := c.GetStateID(), c.NewPut(0, 1)
	attempt := c.SubmitAttempt(c.FindLeader(0), write)
	c.RunFor(15 * time.Second)
	require.NotNil(t, attempt.Response, "I10")
	require.NotEqual(t, command.CodeOK, attempt.Response.Code)
	require.Equal(t, stateID, c.GetStateID())
	require.True(t, c.GetSummary().AsyncBlocked)
	require.Contains(t, c.GetSummary().Headline, "async is blocked")
	require.Contains(t, c.GetSummary().WaitingFor, reason)
}

// requireProvenVerdict promotes without evidence, and returns the report with the number of lost writes.
func (c *Cluster) requireProvenVerdict(t *testing.T, missingIDs ...uint64) (*twinkvv1.PromotionReport, int) {
	report, lost := c.Promote(noEvidence)
	requireVerdict(t, report, missingIDs...)
	require.Equal(t, failover.BasisProven, report.Basis)
	return report, len(lost)
}

// The guard also holds in the next generation, and after a switchover.
func TestGuardProvesNoDataLossInSync(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *Cluster) {
		c.DestroySite(east)
		c.RunFor(time.Minute)
		report, _ := c.requireProvenVerdict(t)
		require.Contains(t, report.Assumption, "force-async")
		c.Rejoin(east)
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[east]})
		c.waitUntilProvable()
		c.WaitUntilSettled()
		c.DestroySite(east)
		c.requireProvenVerdict(t)
	})
}

func TestArbiterRecordsAsyncBehindCutLink(t *testing.T) {
	runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
		c.Network.CutLink()
		c.RunOperations(5*time.Second, c.NewPut(0, 1))
		c.DestroySite(east)
		report, lostCount := c.requireProvenVerdict(t, 2)
		require.Equal(t, 1, lostCount)
		require.Empty(t, report.Assumption)
	})
}

func TestGuardOutlastsChangeBehindCutLink(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *Cluster) {
		c.Network.CutLink()
		require.NoError(t, c.TryAdmin(&twinkvv1.UpdateSettingsRequest{Settings: unguardedSettings}))
		c.RunFor(time.Second)
		leader := c.GetControllerLeader()
		leader.Kill()
		leader.Start()
		c.requireAsyncBlocked(t, "which relies on")
		c.DestroySite(east)
		c.requireProvenVerdict(t)
	})
}

// All controllers return to a state without the guard, which the secondary site still relies on.
func TestGuardOutlastsRollbackOfControllers(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second) // Copies from the middle of a commit would expose each other as rolled back.
		var backups []Backup
		for _, p := range c.GetControllers() {
			backups = append(backups, p.CopyDisk())
		}
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: manualSettings})
		c.waitUntilProvable()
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
	runWithEachGuard(t, func(t *testing.T, c *Cluster) {
		outdated := c.GetSiteNodes(west)[2]
		outdated.Pause()
		require.NoError(t, c.TryAdmin(&twinkvv1.UpdateSettingsRequest{Settings: unguardedSettings}))
		c.RunFor(2 * time.Second)
		c.Network.CutLink()
		outdated.Kill()
		outdated.Start()
		c.RunOperations(6*time.Second, c.NewPut(0, 1))
		c.DestroySite(east)
		c.requireProvenVerdict(t, 2)
	})
}

func TestForcedAsyncAppliesOnce(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *Cluster) {
		require.ErrorContains(t, c.TryAdmin(forceRequest), "no switch to async is blocked")
		c.Arbiter.Kill()
		heal := c.Network.CutLink()
		c.requireAsyncBlocked(t, "the secondary site or")
		require.Error(t, c.TryAdmin(&twinkvv1.ForceAsyncRequest{ClusterName: "other"}))
		require.NoError(t, c.TryAdmin(forceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		heal()
		c.WaitUntilSettled()
		history := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse)
		require.Contains(t, history.String(), "forced async state 2")
		c.Network.CutLink()
		c.requireAsyncBlocked(t, "the secondary site or")
	})
}

// A forced state falsifies the report's assumption. A client exposes it before the promotion, or amends the report.
func TestClientExposesForcedAsync(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		c.Network.CutLink()
		c.RunFor(6 * time.Second)
		require.NoError(t, c.TryAdmin(forceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		c.DestroySite(east)
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{DryRun: true})
		require.NoError(t, err)
		require.Contains(t, report.Assumption, "state 2")
		c.ReportState(west, 1, 2)
		c.requireProvenVerdict(t, 2)
	})
}

// The operator who knows of a forced state enters it, and no guard may overrule that.
func TestStatedStateIDExposesForcedAsync(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		c.Network.CutLink()
		c.RunFor(6 * time.Second)
		require.NoError(t, c.TryAdmin(forceRequest))
		c.RunOperations(3*time.Second, c.NewPut(0, 2))
		c.DestroySite(east)
		report, _ := c.Promote(c.MakeClientEvidence())
		requireVerdict(t, report, 2)
	})
}

// Maintenance needs no arbiter and no force while the link works, because the secondary site stores the state first.
func TestMaintenanceAnnouncesAsync(t *testing.T) {
	runWithEachGuard(t, func(t *testing.T, c *Cluster) {
		c.Arbiter.Kill()
		c.submitRequest(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.WaitUntil("async", 5*time.Second, func() bool { return c.GetStateID() == 2 })
		c.Network.CutLink()
		c.RunOperations(time.Second, c.NewPut(0, 1))
		c.DestroySite(east)
		c.Arbiter.Start()
		c.requireProvenVerdict(t, 2)
	})
}

func TestArbiterFaultsCauseNoStall(t *testing.T) {
	runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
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
			c.Arbiter.MaxDelay = arbiterDelay
			c.Arbiter.Start()
			c.waitUntilProvable()
		}
		require.Equal(t, base.InitialStateID, c.GetStateID())
		c.DestroySite(east)
		c.Arbiter.Kill()
		c.Arbiter.Start()
		c.requireProvenVerdict(t)
	})
}

func TestArbiterThatLostRecordProvesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"dead", "empty", "rolled back", "rolled back and rebooted"} {
		t.Run(fault, func(t *testing.T) {
			runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
				backup := c.Arbiter.Disk.Clone()
				c.loseWriteBehindCutLink()
				c.DestroySite(east)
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
				report, _ := c.requireProvenVerdict(t, 2)
				require.Contains(t, report.Evidence, "The arbiter proves nothing")
			})
		})
	}
}

// The fence does not reach the primary site, which keeps running. The arbiter then even forgets the fence.
func TestFencedArbiterKeepsPrimaryFromAsync(t *testing.T) {
	runGuardTest(t, arbiterSettings, func(t *testing.T, c *Cluster) {
		c.Network.CutLink()
		for _, p := range c.GetSite(east) {
			p.Pause()
		}
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		for _, p := range c.GetSite(east) {
			p.Resume()
		}
		c.RunFor(3 * time.Second)
		c.requireAsyncBlocked(t, "the arbiter is fenced")
		require.ErrorContains(t, c.TryAdmin(forceRequest), "has fenced this generation")
		c.Arbiter.WipeDisk()
		c.Arbiter.Start()
		c.requireAsyncBlocked(t, "may have lost a fence")
		c.DestroySite(east)
		c.requireProvenVerdict(t)
	})
}
