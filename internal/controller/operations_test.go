package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

func isAssigned(c *sim.Cluster, p *sim.Process) bool {
	return slices.ContainsFunc(c.GetTopology().Layouts, func(layout topology.Layout) bool { return slices.Contains(layout[:], p.Spec.ID) })
}

func TestSwitchoverSurvivesFaults(t *testing.T) {
	faults := map[string]func(*sim.Cluster) (end func()){
		"leader loss": func(c *sim.Cluster) func() { p := c.GetControllerLeader(); p.CutPower(); return p.Start },
		"node loss":   func(c *sim.Cluster) func() { p := sim.DrawItem(c, c.GetNodes()); p.CutPower(); return p.Start },
		"link cut":    func(c *sim.Cluster) func() { return c.Network.CutLink() },
	}
	for name, startFault := range faults {
		for _, milliseconds := range []int{0, 5, 30, 60, 150, 330, 450} {
			t.Run(fmt.Sprintf("%s after %dms", name, milliseconds), func(t *testing.T) {
				runScenario(t, sim.Options{NodeCount: 2, ShardCount: 2}, func(t *testing.T, c *sim.Cluster) {
					c.StartClients(2, 200*time.Millisecond)
					c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[west]})
					c.RunFor(time.Duration(milliseconds) * time.Millisecond)
					end := startFault(c)
					c.RunFor(6 * time.Second)
					end()
					if name == "link cut" && strings.Contains(describeHistory(c), "canceled the switchover") {
						require.Equal(t, east, c.GetTopology().PrimarySite)
						waitForStatus(t, c, west, "sync", 30*time.Second, isHealthy)
						c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[west]})
					}
					waitForStatus(t, c, west, "the switchover", 30*time.Second, func(status *twinkvv1.Status) bool {
						return !status.SwitchoverRunning && isHealthy(status)
					})
					require.Equal(t, west, c.GetControllerLeader().Spec.Site)
					require.Equal(t, west, c.FindLeader(0).Spec.Site)
					if name != "link cut" {
						require.Equal(t, base.InitialStateID, c.GetStateID())
					}
					c.StopClients()
					c.Converge()
				})
			})
		}
	}
}

func TestNewPrimaryControlsModesAfterSwitchover(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[west]})
		waitForStatus(t, c, west, "the switchover", 5*time.Second, func(status *twinkvv1.Status) bool { return !status.SwitchoverRunning })
		c.RunFor(time.Second)
		for _, p := range c.GetNodes() {
			require.Equal(t, p.Spec.Site == east, len(p.InspectDisk().GetAgentRecord().Set.GetNodes()) == 3, p)
		}
		heal := c.Network.CutLink()
		waitForState(c, 2, 5*time.Second)
		writeEveryShard(c)
		heal()
		c.Converge()
	})
}

func TestLostNodeIsReplacedAfterTimeout(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 20 * time.Second
	runScenario(t, sim.Options{ShardCount: 12, Settings: settings}, func(t *testing.T, c *sim.Cluster) {
		for _, site := range []base.SiteID{east, west} {
			lost := c.GetSiteNodes(site)[1]
			lost.WipeDisk()
			c.RunFor(19 * time.Second)
			require.True(t, isAssigned(c, lost))
			c.PollUntil("the repair", 5*time.Second, func() bool { return !isAssigned(c, lost) })
			c.WaitUntilSettled()
		}
		writeEveryShard(c)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestLinkOutageStartsNoRepair(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter, settings.RecoverAfter = 5*time.Second, time.Second
	runScenario(t, sim.Options{NodeCount: 4, Settings: settings}, func(t *testing.T, c *sim.Cluster) {
		version, late := c.GetTopology().Version, c.GetSiteNodes(west)[0]
		heal := c.Network.CutLink()
		c.RunFor(20 * time.Second)
		late.Pause()
		heal()
		c.RunFor(3 * time.Second)
		late.Resume()
		c.WaitUntilSettled()
		require.Equal(t, version, c.GetTopology().Version)
	})
}

func TestRemovedNodesLeaveSecondarySet(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4, ShardCount: 8}, func(t *testing.T, c *sim.Cluster) {
		c.HasChangedNodes = true
		nodes := c.GetSiteNodes(west)
		for _, p := range nodes[2:] {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
			waitForStatus(t, c, east, "the drain", 30*time.Second, func(status *twinkvv1.Status) bool { return findNodeStatus(status, p).Drained })
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
			p.WipeDisk()
		}
		heal := c.Network.CutLink()
		waitForState(c, 2, 5*time.Second)
		heal()
		waitForStatus(t, c, east, "sync on 2 of the original 4 nodes", 10*time.Second, isHealthy)
	})
}

func TestRemovedLeaderHandsOver(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		leader := c.GetControllerLeader()
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: leader.Spec.Name})
		waitForStatus(t, c, east, "the removal", 3*time.Second, func(status *twinkvv1.Status) bool {
			return findNodeStatus(status, leader).ControllerRole == "none" && isHealthy(status)
		})
		leader.WipeDisk()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		waitForState(c, 2, 5*time.Second)
	})
}

func TestAddNodeRelocatesStoppedMember(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		moved := c.GetSiteNodes(west)[0]
		request := &twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&moved.Spec)}
		request.Node.PeerAddress, request.Node.StreamAddress, request.Node.GrpcAddress = "new:1", "new:2", "new:3"
		_, err := callAdmin(c, c.GetNodes()[0], request)
		require.ErrorContains(t, err, "stop it first")
		moved.Kill()
		c.RunAdmin(request)
		c.PollUntil("the new address", time.Second, func() bool { return c.GetTopology().FindNode(moved.Spec.ID).Addresses.Peer == "new:1" })
		require.False(t, c.RunAdmin(request).(*twinkvv1.OperationResponse).Changed)
	})
}

func TestInvalidOperationsChangeNothing(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 2}, func(t *testing.T, c *sim.Cluster) {
		node, controllers := c.GetNodes()[0], listControllers(c, east)
		makeSpec := func(id uint32, name string) *twinkvv1.AddNodeRequest {
			return &twinkvv1.AddNodeRequest{Node: &twinkvv1.NodeSpec{Id: id, Name: name, Role: "controller", PeerAddress: "new:1"}}
		}
		makeUpdate := func(settings *twinkvv1.Settings) proto.Message {
			return &twinkvv1.UpdateSettingsRequest{Settings: settings}
		}
		controllers[2].Kill()
		c.RunFor(2 * time.Second)
		for _, test := range []struct {
			request  proto.Message
			expected string
		}{
			{&twinkvv1.AddNodeRequest{}, "id=0"},
			{makeSpec(70000, "new"), "id=70000"},
			{makeSpec(1, "new"), "IDs are never reused"},
			{makeSpec(99, node.Spec.Name), "already has name"},
			{&twinkvv1.DrainNodeRequest{Name: "absent"}, `name="absent"`},
			{&twinkvv1.DrainNodeRequest{Name: node.Spec.Name}, "needs 2 active storage nodes"},
			{&twinkvv1.DrainNodeRequest{Name: controllers[0].Spec.Name}, "holds no replicas"},
			{&twinkvv1.RemoveNodeRequest{Name: node.Spec.Name}, "node drain"},
			{&twinkvv1.RemoveNodeRequest{Name: controllers[0].Spec.Name}, "1 of the site's 2 controllers are up"},
			{&twinkvv1.RetireNodesRequest{}, "at least one name"},
			{makeUpdate(&twinkvv1.Settings{AsyncAfterMs: 10_000}), "async_after_ms=10000"},
			{makeUpdate(&twinkvv1.Settings{MaxWriteStallMs: 3000}), "async_after_ms=3250"},
			{makeUpdate(&twinkvv1.Settings{RepairAfterMs: -1}), "repair_after_ms=-1"},
			{makeUpdate(&twinkvv1.Settings{LinkBudgetPercent: 101}), "link_budget_percent=101"},
			{&twinkvv1.SwitchoverRequest{Site: "north"}, `site="north"`},
			{&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[west]}, controllers[2].Spec.Name + " is down"},
			{&twinkvv1.Status{}, "unknown request type"},
		} {
			_, err := callAdmin(c, node, test.request)
			require.ErrorContains(t, err, test.expected)
		}
		for _, request := range []proto.Message{&twinkvv1.RejoinRequest{}, &twinkvv1.SetMaintenanceRequest{}, &twinkvv1.UpdateSettingsRequest{}} {
			require.False(t, c.RunAdmin(request).(*twinkvv1.OperationResponse).Changed)
		}
		require.Len(t, c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events, 1)
	})
}
