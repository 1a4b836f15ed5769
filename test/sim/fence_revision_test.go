package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// A fence with false evidence reaches only one node, and fails. The corrected fence reaches only the other two.
func TestCorrectedFenceReplacesFailedOne(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.cutLinkUntilAsync()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.DestroySite(east)
		nodes := c.GetSiteNodes(west)
		_, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetFence() != nil {
				nodes[1].Kill()
				nodes[2].Kill()
			}
			return false
		}).FencePrimary(failover.FenceOptions{ClusterName: ClusterName, HighestAckedStateID: 1})
		require.ErrorIs(t, err, failover.ErrNoMajority)

		nodes[0].Kill()
		makeGroupStart(nodes[1:])()
		c.RunFor(time.Second)
		_, err = c.NewCoordinator(nil).FencePrimary(noEvidence)
		require.NoError(t, err)
		nodes[0].Start()
		c.RunFor(time.Second)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		requireVerdict(t, report, 2)
	})
}
