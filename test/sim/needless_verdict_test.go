package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

// runWithoutCheckpoints keeps checkpoints from saving the commit index.
func runWithoutCheckpoints(t *testing.T, script func(c *Cluster, learner *Process)) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1, CheckpointSize: 8 << 20}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		script(c, c.GetLayout(0)[topology.SlotLearner])
	})
}

func (c *Cluster) drainAndRemove(p *Process) {
	c.HasChangedNodes = true
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name})
	c.RunFor(20 * time.Second)
	c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
	p.holdDown()
}

// promoteAfterRestarts loses the primary site, and restarts the running secondary processes before the fence.
func (c *Cluster) promoteAfterRestarts() *twinkvv1.PromotionReport {
	c.RunOperations(time.Minute, c.NewPut(0, 1))
	c.RunFor(time.Second)
	evidence := c.DestroySite(east)
	for _, p := range c.GetSiteNodes(west) {
		if p.IsRunning() {
			p.Kill()
			p.Start()
		}
	}
	c.RunFor(2 * time.Second)
	report, _ := c.Promote(evidence)
	return report
}

func TestRestartRemembersSuspendedLearner(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, learner *Process) {
		learner.holdDown()
		c.RunFor(5 * time.Second)
		requireVerdict(t, c.promoteAfterRestarts())
	})
}

// The primary site is lost before the recovery marker reaches the secondary site.
func TestRemovedNodeDoesNotMakeReportNameSyncState(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, learner *Process) {
		c.drainAndRemove(learner)
		heal := c.cutLinkUntilAsync()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		c.dropReplicationTo(c.GetSiteNodes(west)...)
		heal()
		c.waitForState(3)
		c.RunFor(time.Second)
		evidence := c.DestroySite(east)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		requireVerdict(t, report, 2, 3)
	})
}

func TestRepeatedFenceKeepsProofOfFencedPrimary(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, _ *Process) {
		_, err := c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		c.DestroySite(east)
		c.requireProvenVerdict(t)
	})
}

// The fence has read the state ID of every node, so no client can have received a higher one.
func TestClientReportDoesNotAmendVerdictOfFencedPrimary(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, _ *Process) {
		c.requireProvenVerdict(t)
		c.ReportState(west, 1, 2)
		require.Equal(t, failover.VerdictNoDataLoss, c.ReadPlan().Report.Verdict)
	})
}
