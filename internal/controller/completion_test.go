package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/test/sim"
)

func TestRemovedControllerMayStopAtOnce(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		for range 2 {
			leader := c.GetControllerLeader()
			response, err := callAdmin(c, c.GetNodes()[0], &twinkvv1.RemoveNodeRequest{Name: leader.Spec.Name})
			require.NoError(t, err)
			require.True(t, response.(*twinkvv1.OperationResponse).Changed)
			leader.Kill()
			c.RunFor(2 * time.Second)
		}
		require.False(t, fetchStatus(t, c, c.GetNodes()[0]).Stale)
	})
}

func TestFinalizationWaitsForSecondarySite(t *testing.T) {
	runScenario(t, sim.Options{Versions: version.Range{Min: version.V4, Max: version.V4}}, func(t *testing.T, c *sim.Cluster) {
		for _, p := range c.Processes {
			p.StopGracefully()
			p.Kill()
			p.Versions = version.GetSupported()
			p.Start()
			c.RunFor(3 * time.Second)
		}
		heal := c.Network.CutLink()
		var results []error
		c.GetSiteNodes(east)[0].SubmitAdmin(&twinkvv1.FinalizeUpgradeRequest{},
			func(_ proto.Message, err error) { results = append(results, err) })
		c.WaitUntil("the response", timing.MaxAdminOperationTime, func() bool { return len(results) > 0 })
		require.ErrorContains(t, results[0], "site west has not stored it")

		heal()
		_, err := callAdmin(c, c.GetSiteNodes(east)[0], &twinkvv1.FinalizeUpgradeRequest{})
		require.NoError(t, err)
		evidence := c.DestroySite(east)
		restartProcesses(c.GetSiteNodes(west), (*sim.Process).CutPower)
		c.RunFor(3 * time.Second)
		c.Promote(evidence)
		require.Equal(t, version.GetSupported().Max, c.GetTopology().ClusterVersion)
	})
}

// The forwarding node hears no controller for a while, so it sends its request to all of them. Its frames to the
// followers arrive after the leader's refusal and the next election.
func TestDelayedRequestDoesNotRunInLaterTerm(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		voters, requireRefusals := submitRefusedRemovals(t, c, 1)
		forwarder, leader := c.GetSiteNodes(west)[0], c.GetControllerLeader()
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From == forwarder && frame.To != leader && frame.To.Spec.Role == topology.RoleController {
				return 4 * time.Second
			}
			return 0
		}
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != leader || frame.To != forwarder }
		c.RunFor(timing.SurveyTimeout)
		c.Network.Filter = nil
		requireRefusals()
		c.Network.GetExtraDelay = nil
		leader.Kill()
		voters[1].Start()
		c.RunFor(4 * timing.SurveyTimeout)
		require.NotEqual(t, topology.NodeRemoved, c.GetTopology().FindNode(voters[0].Spec.ID).State)
	})
}

// The refusal arrives after the node has sent the request to the next leader.
func TestDelayedRefusalDoesNotHideRemoval(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		voters, _ := submitRefusedRemovals(t, c, 0)
		forwarder, leader := c.GetSiteNodes(west)[0], c.GetControllerLeader()
		var results []error
		forwarder.SubmitAdmin(&twinkvv1.RemoveNodeRequest{Name: voters[0].Spec.Name},
			func(_ proto.Message, err error) { results = append(results, err) })
		c.RunFor(timing.SurveyTimeout - timing.TickInterval)
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From == leader && frame.To == forwarder {
				return 3 * time.Second
			}
			return 0
		}
		c.RunFor(timing.ReportInterval)
		leader.Pause()
		c.RunFor(3 * time.Second)
		voters[1].Start()
		c.RunFor(2 * timing.SurveyTimeout)
		require.Equal(t, topology.NodeRemoved, c.GetTopology().FindNode(voters[0].Spec.ID).State)
		require.Equal(t, []error{nil}, results)
	})
}

func TestRemovedControllerIsListedAsVoterWhileItVotes(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, c *sim.Cluster) {
		leader := c.GetControllerLeader()
		followers := c.SelectProcesses(func(p *sim.Process) bool {
			return p != leader && p.Spec.Role == topology.RoleController && p.Spec.Site == east
		})
		request := &twinkvv1.RemoveNodeRequest{Name: followers[0].Spec.Name}
		fetchRole := func() string { return findNodeStatus(fetchStatus(t, c, c.GetNodes()[0]), followers[0]).ControllerRole }
		followers[1].Pause() // The leader refuses the removal only once it has noticed this.
		c.GetNodes()[0].SubmitAdmin(request, func(proto.Message, error) {})
		c.RunFor(2 * time.Second)
		require.Equal(t, topology.NodeRemoved, c.GetTopology().FindNode(followers[0].Spec.ID).State)
		require.Equal(t, "voter", fetchRole())

		followers[1].Resume()
		_, err := callAdmin(c, c.GetNodes()[0], request)
		require.NoError(t, err)
		c.RunFor(2 * time.Second)
		require.Equal(t, "none", fetchRole())
	})
}
