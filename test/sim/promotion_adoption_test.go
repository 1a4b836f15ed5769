package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// Only the spare node has the topology without the removed node, and it is down when the plan is chosen.
func TestPromotionAdoptsRemovedNode(t *testing.T) {
	for name, spareReturns := range map[string]bool{"the spare stays down": false, "the spare returns": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Second, c.NewPut(0, 0))
				nodes := c.GetSiteNodes(west)
				removed, partner, spare := nodes[0], nodes[1], nodes[2]
				require.Nil(t, spare.GetGroup(0))
				healPartner := c.Network.Block([]*Process{partner}, c.GetSite(east))
				removed.holdDown()
				c.RunFor(3 * time.Second)
				c.RunOperations(time.Minute, c.NewPut(0, 2)) // It starts async.
				c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name, ConfirmDataLoss: ClusterName})
				c.WaitUntil("the removal", time.Minute, func() bool {
					return spare.GetNode().GetTopology().FindNode(removed.Spec.ID).State == topology.NodeRemoved
				})
				c.RunFor(50 * time.Millisecond)
				spare.holdDown()
				evidence := c.DestroySite(east)
				c.RunFor(2 * maxRetransmissionTime)
				healPartner()
				removed.isHeldDown = false
				removed.Start()
				c.RunFor(3 * time.Second)
				if spareReturns {
					_, err := c.NewCoordinator(nil).FencePrimary(evidence)
					require.NoError(t, err)
					caller := &recoveryCaller{cluster: c}
					caller.beforeStep = func(request *failoverpb.Request) bool {
						caller.isKilled = request.GetActivate() != nil // No node receives the request.
						return caller.isKilled
					}
					coordinator := c.NewCoordinator(nil)
					coordinator.Caller = caller
					_, err = coordinator.PromoteSecondary(failover.PromoteOptions{})
					require.ErrorIs(t, err, errCommandKilled)
					c.RestoreSite(west)
					c.RunFor(3 * time.Second)
				}
				c.Promote(evidence)
				require.True(t, removed.GetNode().IsServing())
				c.RunOperations(time.Minute, c.NewPut(0, 1))
			})
		})
	}
}

// The voter has exchanged heartbeats with the learner's second disk, but has no topology that names it.
func TestPromotionAdoptsReplacedDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		c.Network.Block([]*Process{voter}, c.GetSite(east))
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		mount := learner.UnmountDisk()
		learner.Start()
		c.PollUntil("the second disk", time.Minute, func() bool { return learner.GetNode().IsServing() })
		c.RunFor(time.Second)
		evidence := c.DestroySite(east)
		mount()
		learner.Start()
		c.RunFor(3 * time.Second)
		c.Promote(evidence)
		voter.Kill()
		voter.Start()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
	})
}
