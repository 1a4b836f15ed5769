package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover"
)

// addEmptyLearner returns the node of a new secondary member of shard 0, which receives no image while c.Network.Filter is set.
func (c *Cluster) addEmptyLearner(t *testing.T) *Process {
	c.WaitUntilSettled()
	added := c.drainSecondaryVoter()
	c.Network.Filter = func(frame *Frame) bool { return frame.To != added || frame.Lane != env.LaneBulk }
	c.RunFor(2 * time.Second)
	require.Zero(t, added.GetGroup(0).GetLastID().Index)
	return added
}

// The node restarts after the disaster, so no leader can tell it again that its empty replica is a new member.
func TestConsistentPromotionAfterRestartWithEmptyLearner(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		added := c.addEmptyLearner(t)
		c.requireSyncWrite(t)
		evidence := c.DestroySite(east)
		added.Kill()
		c.RunFor(2 * maxRetransmissionTime)
		added.Start()
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{CreateExport: removalRecorder{}.createExport})
		require.NoError(t, err)
		require.True(t, report.Consistent)
		require.Empty(t, report.RestartedNodes)
		c.Network.Filter = nil
	})
}

func TestRollbackToEmptyLearnerIsNotTrusted(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		added := c.addEmptyLearner(t)
		backup := added.CopyDisk()
		c.Network.Filter = nil
		c.WaitUntilSettled()
		c.requireSyncWrite(t)
		evidence := c.DestroySite(east)
		added.RestoreDisk(backup)
		added.Start()
		report, _ := c.Promote(evidence)
		require.Contains(t, append(report.RestartedNodes, report.RolledBackNodes...), added.Spec.Name)
	})
}
