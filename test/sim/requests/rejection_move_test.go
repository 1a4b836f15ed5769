package requests

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func requireFinalRejectionInSync(t *testing.T, c *sim.Cluster) {
	key := c.GetKey(0, 2)
	write := c.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}}})
	c.RunOperations(time.Minute, write)
	require.Equal(t, command.StatusConditionFailed, write.Response.Result.Status)
	require.Equal(t, base.ModeSync, write.Response.StateID.GetMode())
	require.False(t, write.Response.MayBeRevived)
}

func hasMember(c *sim.Cluster, node *sim.Process) bool {
	leader := c.FindLeader(0)
	return leader == nil || leader.GetGroup(0).GetConfig().FindNode(node.Spec.ID) != nil
}

// The drained learner is reachable, but acknowledges the new term seconds late.
func TestRejectionIsFinalAfterDrainOfLearnerDuringElection(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		learner := c.GetLayout(0)[topology.SlotLearner]
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindShardMessages || frame.To != learner }
		leader := c.FindLeader(0)
		leader.Kill()
		c.RunFor(time.Second)
		leader.Start()
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: learner.Spec.Name})
		c.RunFor(5 * time.Second)
		c.Network.Filter = nil
		c.PollUntil("the removal", time.Minute, func() bool { return !hasMember(c, learner) })
		c.RunFor(time.Minute)
		requireFinalRejectionInSync(t, c)
	})
}

// The successor of a drained learner fails before it has acknowledged an entry.
func TestRejectionIsFinalAfterRemovalOfLearnerOfSameTerm(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.AllowsRebuilds = true
		layout := c.GetLayout(0)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotLearner].Spec.Name})
		var successor *sim.Process
		c.WaitUntil("the addition", time.Minute, func() bool {
			for _, p := range c.GetSiteNodes(simtest.West) {
				if !slices.Contains(layout[:], p) && hasMember(c, p) {
					successor = p
				}
			}
			return successor != nil
		})
		successor.HoldDown()
		c.RunFor(5 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: successor.Spec.Name})
		c.PollUntil("the removal", time.Minute, func() bool { return !hasMember(c, successor) })
		c.RunFor(time.Minute)
		requireFinalRejectionInSync(t, c)
	})
}
