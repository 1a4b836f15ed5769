package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/test/sim"
)

func isServing(p *sim.Process) bool { return p.GetNode() != nil && p.GetNode().IsServing() }

func restartProcesses(processes []*sim.Process, stop func(*sim.Process)) {
	for _, p := range processes {
		stop(p)
	}
	for _, p := range processes {
		p.Start()
	}
}

func TestWipedControllersRejoinOneByOne(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		for _, p := range c.GetControllers() {
			restartProcesses([]*sim.Process{p}, (*sim.Process).WipeDisk)
			waitForStatus(t, c, east, "the new member", 5*time.Second, func(status *twinkvv1.Status) bool {
				return findNodeStatus(status, p).DiskEpoch == 2 && isHealthy(status)
			})
		}
		status := fetchStatus(t, c, c.GetNodes()[0])
		require.EqualValues(t, 33, status.Settings.LinkBudgetPercent)
		require.EqualValues(t, 1, status.StateId)
	})
}

// The leader and one follower commit a change. If the follower's old disk could vote with the third voter,
// the change would be lost.
func TestLosingDiskDoesNotRevertCommittedChange(t *testing.T) {
	for name, wipes := range map[string]bool{"old copy": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
				leader := c.GetControllerLeader()
				followers := slices.DeleteFunc(listControllers(c, east), func(p *sim.Process) bool { return p == leader })
				backup := followers[0].CopyDisk()
				heal := c.Network.Block([]*sim.Process{leader}, followers[1:])
				c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
				c.RunFor(200 * time.Millisecond)
				leader.Kill()
				heal()
				if followers[0].RestoreDisk(backup); wipes {
					followers[0].WipeDisk()
				}
				followers[0].Start()
				c.RunFor(5 * time.Second)
				require.True(t, fetchStatus(t, c, c.GetNodes()[0]).Stale, "a leader was elected without the committed change")
				leader.Start()
				waitForStatus(t, c, east, "a healthy group", 10*time.Second, isHealthy)
				status := fetchStatus(t, c, c.GetNodes()[0])
				require.EqualValues(t, 33, status.Settings.LinkBudgetPercent)
				require.EqualValues(t, 2, findNodeStatus(status, followers[0]).DiskEpoch)
			})
		})
	}
}

func TestRollbackOfAllControllersStopsThem(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		var backups []sim.Backup
		for _, p := range c.GetControllers() {
			backups = append(backups, p.CopyDisk())
		}
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		waitForState(c, 2, 5*time.Second)
		c.RunFor(time.Second)
		for index, p := range c.GetControllers() {
			p.RestoreDisk(backups[index])
		}
		c.RunFor(5 * time.Second)
		restartProcesses(c.GetControllers(), (*sim.Process).Kill)
		c.RunFor(5 * time.Second)
		status := fetchStatus(t, c, c.GetNodes()[0])
		require.True(t, status.Stale)
		require.Equal(t, "async", status.Mode)
		writeEveryShard(c)
	})
}

func TestLaggingControllerGetsImage(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 2, ShardCount: 1}, func(t *testing.T, c *sim.Cluster) {
		leader := c.GetControllerLeader()
		followers := slices.DeleteFunc(listControllers(c, east), func(p *sim.Process) bool { return p == leader })
		followers[0].Kill()
		const changeCount = 600
		for index := range changeCount {
			c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RepairAfterMs: int64(1_000_000 + index)}})
		}
		followers[0].Start()
		c.RunFor(2 * time.Second)
		// The next change can commit only on the controller that got the image, which then restarts from it.
		followers[1].Kill()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		leader.Kill()
		restartProcesses(followers, (*sim.Process).CutPower)
		waitForStatus(t, c, east, "a leader", 5*time.Second, func(status *twinkvv1.Status) bool { return status.Source == followers[0].Spec.Name })
		history := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse)
		require.Len(t, history.Events, changeCount+2)
	})
}

func TestColdStartWaitsForSecondarySite(t *testing.T) {
	for name, confirms := range map[string]bool{"link heals": false, "operator confirms": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
				heal := c.Network.CutLink()
				restartProcesses(c.GetSite(east), (*sim.Process).CutPower)
				c.RunFor(10 * time.Second)
				require.False(t, slices.ContainsFunc(c.GetSiteNodes(east), isServing))
				require.Equal(t, base.InitialStateID, c.GetStateID())
				_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.RejoinRequest{})
				require.ErrorContains(t, err, "confirm-no-promotion")
				if confirms {
					_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.ConfirmNoPromotionRequest{ClusterName: "other"})
					require.ErrorContains(t, err, `cluster name="other"`)
					c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName})
					// The nodes rebooted as the link failed, so only the other site can tell whether they lost a write.
					require.False(t, c.RunUntil(3*time.Second, func() bool { return c.FindLeader(0) != nil }))
					c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: sim.SiteNames[east], ClusterName: sim.ClusterName})
				} else {
					heal()
				}
				writeEveryShard(c)
			})
		})
	}
}

// A wiped node has forgotten any fence, so its report proves nothing.
func TestColdStartIgnoresEmptySecondaryNodes(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		for _, p := range c.GetSite(east) {
			p.CutPower()
		}
		restartProcesses(c.GetSiteNodes(west)[:2], (*sim.Process).WipeDisk)
		restartProcesses(c.GetSite(east), (*sim.Process).CutPower)
		c.RunFor(10 * time.Second)
		require.False(t, slices.ContainsFunc(c.GetSiteNodes(east), isServing))
	})
}

func TestRunningSiteKeepsAdmissionOpen(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.Network.CutLink()
		for index, controller := range listControllers(c, east) {
			restartProcesses(append(slices.Delete(c.GetSiteNodes(east), index, index+1), controller), (*sim.Process).Kill)
			c.RunFor(3 * time.Second)
			for _, p := range c.GetSiteNodes(east) {
				require.True(t, isServing(p), p)
			}
		}
	})
}

func TestEmptyPrimarySiteCreatesNoCluster(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		heal := c.Network.CutLink()
		restartProcesses(c.GetSite(east), (*sim.Process).WipeDisk)
		c.RunFor(5 * time.Second)
		heal()
		c.RunFor(5 * time.Second)
		for _, p := range c.GetSiteNodes(east) {
			require.Nil(t, p.GetNode().GetTopology(), p)
		}
	})
}

func TestEmptySecondarySiteReachesSync(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.StartClients(2, 100*time.Millisecond)
		for _, p := range c.GetSite(west) {
			p.WipeDisk()
		}
		waitForState(c, 2, 5*time.Second)
		restartProcesses(c.GetSite(west), (*sim.Process).Kill)
		waitForStatus(t, c, east, "sync", 20*time.Second, isHealthy)
		c.StopClients()
		c.Converge()
	})
}
