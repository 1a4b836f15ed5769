package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

func TestObservedGenerationRefusesRecoveryAfterRestart(t *testing.T) {
	runStalledSwitchover(t, "east has observed generation 2", func(t *testing.T, c *Cluster) {
		evidence := c.DestroySite(east)
		c.Promote(evidence)
		c.RestoreSite(east)
		c.RunFor(3 * time.Second)
		c.DestroySite(west)
		c.DestroySite(east)
		c.RestoreSite(east)
		c.RunFor(10 * time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		_, err = c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(c.GetSiteNodes(west)[0].Spec.Name))
		require.ErrorIs(t, err, failover.ErrGenerationSuperseded)
		c.RestoreSite(west)
		c.Rejoin(east)
	})
}

func TestFenceInSwitchoverRequiresNoPromotionConfirmation(t *testing.T) {
	for _, firstLost := range []base.SiteID{east, west} {
		t.Run(fmt.Sprint(SiteNames[firstLost], " is lost first"), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, ShardCount: 3}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.startSwitchoverToWest()
				c.WaitUntil("the first exchange", time.Minute, func() bool { return c.GetLayout(0)[0].Spec.Site == west })
				c.Promote(c.DestroySite(firstLost))
				c.runPuts(1)
				c.DestroySite(firstLost.GetOther())
				c.RunFor(5 * time.Second) // No frame of generation 2 is retransmitted after this.
				c.RestoreSite(firstLost)
				c.RunFor(3 * time.Second)
				coordinator := c.NewCoordinator(nil)
				coordinator.ConfirmNoPromotion = ""
				_, err := coordinator.FencePrimary(noEvidence)
				require.ErrorIs(t, err, failover.ErrPromotionPossible)
				_, err = coordinator.PromoteSecondary(failover.PromoteOptions{})
				require.ErrorIs(t, err, failover.ErrNotFenced)
				c.RestoreSite(firstLost.GetOther())
				c.RunFor(3 * time.Second)
				c.Rejoin(firstLost)
			})
		})
	}
}

// Either site is promotable, so the fence must find the one that survives, whatever its disks.
func TestRolledBackSiteIsPromotedInSwitchover(t *testing.T) {
	for _, survivor := range []base.SiteID{east, west} {
		runStalledSwitchover(t, SiteNames[survivor], func(t *testing.T, c *Cluster) {
			nodes := c.GetSiteNodes(survivor)
			var backups []Backup
			for _, p := range nodes {
				backups = append(backups, p.CopyDisk())
			}
			c.RunOperations(time.Minute, c.NewPut(0, 1), c.NewPut(1, 1), c.NewPut(2, 1))
			c.RunFor(5 * time.Second)
			c.DestroySite(survivor.GetOther())
			for index, p := range nodes[1:] {
				p.RestoreDisk(backups[index+1])
			}
			cutPowerOfAll(c.GetControllers())
			makeGroupStart(nodes[1:])()
			c.RunFor(3 * time.Second)
			report, _ := c.Promote(noEvidence)
			require.Equal(t, SiteNames[survivor], report.PromotedSite)
			require.Len(t, report.RolledBackNodes, 2)
		})
	}
}

func TestKnownIssueSecondPromotionReusesStateIDs(t *testing.T) {
	runStalledSwitchover(t, "false confirmation", func(t *testing.T, c *Cluster) {
		first, _ := c.Promote(c.DestroySite(east))
		c.DestroySite(west)
		c.RunFor(5 * time.Second)
		c.RestoreSite(east)
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		second, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{DryRun: true, ConfirmDisksIntact: true})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, second.StateId, first.StateId) })
		c.RestoreSite(west)
		c.Rejoin(east)
	})
}

// Only east's controllers observe generation 2. A leader of generation 1 would accept `dr confirm-no-promotion`.
func TestSupersededControllersElectNoLeaderAfterRestart(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		for _, p := range c.GetControllers() {
			if p.Spec.Site == west {
				p.holdDown()
			}
		}
		c.getGenerationRecord(1).leader = nil
		for range 2 {
			c.RunFor(5 * time.Second)
			for _, p := range c.GetControllers() {
				if p.Spec.Site == east {
					p.release()
				}
			}
			c.RunFor(5 * time.Second)
			hasLeader := c.getGenerationRecord(1).leader != nil
			require.False(t, hasLeader)
			c.DestroySite(west)
			c.DestroySite(east)
		}
		c.RestoreSite(west)
		c.Rejoin(east)
	})
}
