package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The leader and one follower commit state 2. That follower is rolled back while the leader is down, and the other
// has seen none of it. A leader among the two would overwrite the only copy of the state that the nodes use.
func TestControllersWaitForOnlyHolderOfActiveState(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		holder := c.GetControllerLeader()
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *sim.Process) bool {
			return p == holder || p.Spec.Site != simtest.East
		})
		restored, lagging := followers[0], followers[1]
		backup := restored.CopyDisk()
		lagging.Kill()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		c.RunFor(time.Second)
		holder.CutPower()
		restored.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime)

		healLink, healNodes := c.Network.CutLink(), c.Network.Block(followers, c.GetNodes())
		sim.MakeGroupStart(followers)()
		c.RunFor(5 * time.Second)
		healNodes()
		c.RunFor(5 * time.Second)
		healLink()
		holder.Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntilSettled()
		require.EqualValues(t, 4, c.GetStateID())
	})
}

func requireNoAdmission(c *sim.Cluster, t *testing.T, nodes []*sim.Process) {
	t.Helper()
	sim.MakeGroupStart(nodes)()
	require.False(t, c.RunUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(nodes, func(p *sim.Process) bool { return p.GetNode().IsServing() })
	}))
}

// The promoted site restarts without its controllers' volumes. One node has been down since before their first election.
func TestEmptyControllersDoNotRestartFromPromotion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		nodes, controllers := c.GetSiteNodes(simtest.West), simtest.ListSiteControllers(c, simtest.West)
		heal := c.Network.Block(nodes[:1], controllers)
		c.Promote(c.DestroySite(simtest.East))
		nodes[0].Kill()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		c.RunFor(time.Second)
		for _, p := range c.GetSite(simtest.West) {
			p.Kill()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		var mounts []func()
		for _, p := range controllers {
			mounts = append(mounts, p.UnmountDisk())
			p.Start()
		}
		requireNoAdmission(c, t, nodes[:1])
		requireNoAdmission(c, t, nodes)

		for index, mount := range mounts {
			mount()
			controllers[index].Start()
		}
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		require.Equal(t, 33, nodes[1].GetNode().GetAgent().GetSettings().LinkBudgetPercent)
	})
}

// The stored topology version of a restarted node exposes the old controllers. Without a reboot, the nodes admit each other.
func TestRestartedNodesExposeRolledBackControllers(t *testing.T) {
	t.Parallel()
	for name, isRebooted := range map[string]bool{"reboot": true, "restart": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				var backups []sim.Backup
				for _, p := range c.GetControllers() {
					backups = append(backups, p.CopyDisk())
				}
				drained := c.GetSiteNodes(simtest.East)[0]
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name})
				c.RunFor(time.Second)
				for _, p := range c.Processes {
					if p.Kill(); isRebooted {
						p.CutPower()
					}
				}
				c.RunFor(2 * sim.MaxRetransmissionTime)
				for index, p := range c.GetControllers() {
					p.RestoreDisk(backups[index])
				}
				sim.MakeGroupStart(c.GetControllers())()
				if isRebooted {
					requireNoAdmission(c, t, c.GetNodes())
					return
				}
				sim.MakeGroupStart(c.GetNodes())()
				require.False(t, c.RunUntil(10*time.Second, func() bool {
					return slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool { return p.GetNode().GetAgent().HasControllerContact() })
				}))
				for _, p := range c.GetNodes() {
					require.Equal(t, topology.NodeDraining, p.GetNode().GetTopology().FindNode(drained.Spec.ID).State)
				}
			})
		})
	}
}

// The leader admits the mounted disk under a new replica ID, although that disk already has the group's ID.
func TestRemountedControllerVotesAgain(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		controllers := simtest.ListSiteControllers(c, simtest.East)
		follower := controllers[slices.IndexFunc(controllers, func(p *sim.Process) bool { return p != c.GetControllerLeader() })]
		startAndGetRole := func() string {
			follower.Start()
			c.RunFor(time.Minute)
			nodes := c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status).Nodes
			return nodes[slices.IndexFunc(nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == follower.Spec.Name })].ControllerRole
		}
		mount := follower.UnmountDisk()
		require.Equal(t, "voter", startAndGetRole())
		mount()
		require.Equal(t, "voter", startAndGetRole())
		follower.Kill()
		require.Equal(t, "voter", startAndGetRole())
		c.GetControllerLeader().Kill()
		simtest.CutLinkUntilAsync(c)()
	})
}
