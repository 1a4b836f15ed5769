package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func runHungDiskTest(t *testing.T, name string, script func(t *testing.T, c *Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runScenario(t, Options{Seed: 1, NodeCount: 5}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.overwriteAllShards()
			script(t, c)
		})
	})
}

func (p *Process) hangAllQueues() {
	for queue := range queueCount {
		p.HungQueues[queue] = true
	}
}

// promoteDespiteHungDisk is Promote with at most one step timeout in each of the two commands.
func promoteDespiteHungDisk(t *testing.T, c *Cluster) *twinkvv1.PromotionReport {
	startedAt := c.GetWallTime()
	_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
	require.NoError(t, err)
	fencedAt := c.GetWallTime()
	require.Less(t, fencedAt.Sub(startedAt), 2*timing.PromotionStepTimeout)
	report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
	require.NoError(t, err)
	require.Less(t, c.GetWallTime().Sub(fencedAt), 2*timing.PromotionStepTimeout)
	c.CheckPromotion(report)
	return report
}

func TestPromotionWithHungDisk(t *testing.T) {
	t.Parallel()
	for name, isPrimaryLost := range map[string]bool{"secondary node, lost primary": true, "secondary node, running primary": false} {
		runHungDiskTest(t, name, func(t *testing.T, c *Cluster) {
			hung := c.GetSiteNodes(west)[0]
			hung.hangAllQueues()
			if isPrimaryLost {
				c.DestroySite(east)
			}
			report := promoteDespiteHungDisk(t, c)
			require.Equal(t, []string{hung.Spec.Name}, report.Fence.MissingNodes)
			require.Equal(t, []string{hung.Spec.Name}, report.MissingNodes)
		})
	}
	runHungDiskTest(t, "primary node", func(t *testing.T, c *Cluster) {
		c.GetSiteNodes(east)[0].hangAllQueues()
		report := promoteDespiteHungDisk(t, c)
		require.False(t, report.Fence.PrimaryComplete)
	})
	for name, allowsMissing := range map[string]bool{"after the fence": false, "after the fence, missing nodes allowed": true} {
		runHungDiskTest(t, name, func(t *testing.T, c *Cluster) {
			_, err := c.NewCoordinator(nil).FencePrimary(c.DestroySite(east))
			require.NoError(t, err)
			c.GetSiteNodes(west)[0].hangAllQueues()
			report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{AllowMissingNodes: allowsMissing})
			if !allowsMissing {
				require.ErrorIs(t, err, failover.ErrNodesMissing)
				return
			}
			require.NoError(t, err)
			c.CheckPromotion(report)
		})
	}
}

func TestFenceCountsNoReplicaOnHungDisk(t *testing.T) {
	t.Parallel()
	for name, isPrimaryLost := range map[string]bool{"lost primary": true, "running primary": false} {
		runHungDiskTest(t, name, func(t *testing.T, c *Cluster) {
			layout := c.GetLayout(0)
			layout[topology.SlotSecondaryVoter].hangAllQueues()
			layout[topology.SlotLearner].holdDown()
			c.Network.Filter = func(frame *Frame) bool { return frame.From.Spec.Site == frame.To.Spec.Site }
			if isPrimaryLost {
				c.DestroySite(east)
			}
			_, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
				require.Nil(t, request.GetFence())
				return false
			}).FencePrimary(noEvidence)
			require.ErrorIs(t, err, failover.ErrShardsUncovered)
			require.ErrorContains(t, err, "node "+layout[topology.SlotSecondaryVoter].Spec.Name+": "+errNoReply.Error())
		})
	}
}

func TestFenceIncludesNodeReservedByConcurrentFence(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.DestroySite(east)
		fence, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetObserve().GetFenceRevision() != 0 {
				replies := c.NewCoordinator(nil).Caller.CallNodes([]topology.Node{c.GetSiteNodes(west)[0].Spec}, request, timing.PromotionStepTimeout)
				require.NoError(t, replies[0].Err)
			}
			return false
		}).FencePrimary(noEvidence)
		require.NoError(t, err)
		require.Empty(t, fence.MissingNodes)
		c.Promote(noEvidence)
	})
}

func TestFenceListsNodeThatFailsLastStep(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.DestroySite(east)
		failed := c.GetSiteNodes(west)[0]
		fence, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetFence() != nil {
				failed.holdDown()
			}
			return false
		}).FencePrimary(noEvidence)
		require.NoError(t, err)
		require.Equal(t, []string{failed.Spec.Name}, fence.MissingNodes)
	})
}
