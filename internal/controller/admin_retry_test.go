package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// submitRefusedRemovals kills both primary voters of shard 0, and submits count removals of the first. Each one waits
// for timing.SurveyTimeout. requireRefusals waits for their responses.
func submitRefusedRemovals(t *testing.T, c *sim.Cluster, count int) (voters []*sim.Process, requireRefusals func()) {
	layout := c.GetLayout(0)
	voters = layout[:2]
	for _, p := range voters {
		p.Kill()
	}
	c.RunFor(3 * time.Second)
	var failures []error
	for range count {
		c.GetSiteNodes(west)[0].SubmitAdmin(&twinkvv1.RemoveNodeRequest{Name: voters[0].Spec.Name},
			func(_ proto.Message, err error) { failures = append(failures, err) })
	}
	return voters, func() {
		c.WaitUntil("the responses", time.Minute, func() bool { return len(failures) == count })
		for _, err := range failures {
			require.ErrorContains(t, err, "no majority")
		}
	}
}

// The node resends its request while the refusal is in transit.
func TestResentRequestDoesNotRunAfterItsRefusal(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		voters, requireRefusals := submitRefusedRemovals(t, c, 1)
		forwarder := c.GetSiteNodes(west)[0]
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.From == forwarder && frame.To.Spec.Role == topology.RoleController {
				return timing.AdminResendInterval
			}
			return 0
		}
		requireRefusals()
		c.Network.GetExtraDelay = nil
		voters[1].Start()
		c.RunFor(2 * timing.SurveyTimeout)
		require.NotEqual(t, topology.NodeRemoved, c.GetTopology().FindNode(voters[0].Spec.ID).State)
	})
}

func TestOperationWaitsBehindOtherOperations(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		_, requireRefusals := submitRefusedRemovals(t, c, 3)
		requireRefusals()
	})
}

// The new leader starts the survey again.
func TestOperationSurvivesElectionDuringSurvey(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 4}, func(t *testing.T, c *sim.Cluster) {
		_, requireRefusals := submitRefusedRemovals(t, c, 1)
		c.RunFor(timing.SurveyTimeout - timing.ReportInterval)
		c.GetControllerLeader().Pause()
		requireRefusals()
	})
}
