package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

func (c *Cluster) listSiteControllers(site base.SiteID) []*Process {
	return c.SelectProcesses(func(p *Process) bool { return p.Spec.Site == site && p.Spec.Role == topology.RoleController })
}

func (c *Cluster) requireNoAdmission(t *testing.T, nodes []*Process) {
	t.Helper()
	makeGroupStart(nodes)()
	require.False(t, c.RunUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(nodes, func(p *Process) bool { return p.GetNode().IsServing() })
	}))
}

// The promoted site restarts without its controllers' volumes. One node has been down since before their first election.
func TestEmptyControllersDoNotRestartFromPromotion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		nodes, controllers := c.GetSiteNodes(west), c.listSiteControllers(west)
		heal := c.Network.Block(nodes[:1], controllers)
		c.Promote(c.DestroySite(east))
		nodes[0].Kill()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		c.RunFor(time.Second)
		for _, p := range c.GetSite(west) {
			p.Kill()
		}
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		var mounts []func()
		for _, p := range controllers {
			mounts = append(mounts, p.UnmountDisk())
			p.Start()
		}
		c.requireNoAdmission(t, nodes[:1])
		c.requireNoAdmission(t, nodes)

		for index, mount := range mounts {
			mount()
			controllers[index].Start()
		}
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		require.Equal(t, 33, nodes[1].GetNode().GetAgent().GetSettings().LinkBudgetPercent)
	})
}

// A restarted node has no layouts, but its stored topology version must still expose the old controllers.
func TestRestartedNodesExposeRolledBackControllers(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		var backups []Backup
		for _, p := range c.GetControllers() {
			backups = append(backups, p.CopyDisk())
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: c.GetSiteNodes(east)[0].Spec.Name})
		c.RunFor(time.Second)
		for _, p := range c.Processes {
			p.Kill()
		}
		c.RunFor(2 * maxRetransmissionTime)
		for index, p := range c.GetControllers() {
			p.RestoreDisk(backups[index])
		}
		makeGroupStart(c.GetControllers())()
		c.requireNoAdmission(t, c.GetNodes())
	})
}
