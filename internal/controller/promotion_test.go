package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
)

func describeHistory(c *sim.Cluster) (text string) {
	for _, event := range c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events {
		text += fmt.Sprintf("%s: %s\n", event.Kind, event.Detail)
	}
	return text
}

func TestPromotionBootstrapsGroupAndKeepsAuditLog(t *testing.T) {
	for name, damage := range map[string]func(controllers []*sim.Process){
		"intact":        func([]*sim.Process) {},
		"first is dead": func(controllers []*sim.Process) { controllers[0].Kill() },
		"two are wiped": func(controllers []*sim.Process) { restartProcesses(controllers[:2], (*sim.Process).WipeDisk) },
		"dead and wiped": func(controllers []*sim.Process) {
			controllers[0].WipeDisk()
			restartProcesses(controllers[1:2], (*sim.Process).WipeDisk)
		},
		"all have crashed": func(controllers []*sim.Process) { restartProcesses(controllers, (*sim.Process).CutPower) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(t *testing.T, c *sim.Cluster) {
				c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
				c.RunFor(200 * time.Millisecond)
				heal := c.Network.CutLink()
				waitForState(c, 2, 5*time.Second)
				evidence := c.DestroySite(east)
				damage(listControllers(c, west))
				c.RunFor(3 * time.Second)
				c.Promote(evidence)
				waitForStatus(t, c, west, "the new group", 3*time.Second, func(status *twinkvv1.Status) bool { return status.AwaitingRejoin })
				require.Regexp(t, `^mode: .*created\noperator: .* to 33\npromotion: `, describeHistory(c))

				// The former primary site brings the event that never crossed the link.
				heal()
				c.RestoreSite(west)
				c.Rejoin(east)
				waitForStatus(t, c, west, "the rejoin", 30*time.Second, isHealthy)
				require.Regexp(t, `to 33\nmode: .*unreachable.*\npromotion: `, describeHistory(c))
			})
		})
	}
}

// Once a switchover has changed the primary site, the loss of either site must end in a lossless promotion.
func TestSiteLossDuringSwitchover(t *testing.T) {
	for _, lost := range []base.SiteID{east, west} {
		for _, milliseconds := range []int{0, 20, 110, 200, 400} {
			t.Run(fmt.Sprintf("%s after %dms", sim.SiteNames[lost], milliseconds), func(t *testing.T) {
				runScenario(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(t *testing.T, c *sim.Cluster) {
					c.StartClients(2, 50*time.Millisecond)
					c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[west]})
					c.WaitUntil("the controller's move", time.Second, func() bool { return c.GetControllerLeader().Spec.Site == west })
					c.RunFor(time.Duration(milliseconds) * time.Millisecond)
					evidence := c.DestroySite(lost)
					c.RunFor(time.Second)
					// A stale status may be from before the switchover.
					isFinished := func(status *twinkvv1.Status) bool { return !status.SwitchoverRunning && !status.Stale }
					if lost == east && isFinished(fetchStatus(t, c, c.GetSiteNodes(west)[0])) {
						// The switchover had finished, so this is the loss of a secondary site.
						writeEveryShard(c)
						require.Equal(t, base.StateID(2), c.GetStateID())
						return
					}
					report, lostWrites := c.Promote(evidence)
					require.Empty(t, lostWrites)
					require.Equal(t, verdict.NoDataLoss, report.Verdict, "%v", report)
					writeEveryShard(c)
					c.Rejoin(lost)
					c.StopClients()
					c.Converge()
				})
			})
		}
	}
}

// The secondary controllers are learners, for which no commit waits.
func TestKnownIssuePromotionLosesAuditEventOfSyncMode(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(t *testing.T, c *sim.Cluster) {
		controllers := listControllers(c, west)
		for _, p := range controllers {
			p.Kill()
		}
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		c.RunFor(10 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		require.Contains(t, describeHistory(c), " to 33")
		evidence := c.DestroySite(east)
		sim.MakeGroupStart(controllers)()
		c.RunFor(3 * time.Second)
		c.Promote(evidence)
		waitForStatus(t, c, west, "the new group", 3*time.Second, func(status *twinkvv1.Status) bool { return status.AwaitingRejoin })
		history := describeHistory(c)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, history, " to 33") })
	})
}
