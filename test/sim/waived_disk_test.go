package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// `node trust-disk` lets a replica vote. Only a leader's commit makes its disk count for a verdict.
func TestWaiverProvesNoDiskToPromotion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		c.dropReplicationTo(voter)
		c.RunFor(time.Second)
		voter.CutPower()
		voter.Start()
		c.RunFor(time.Second)
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: voter.Spec.Name, ClusterName: ClusterName})
		c.RunFor(time.Second)
		evidence := c.DestroySite(east)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		require.Equal(t, []string{voter.Spec.Name}, report.RestartedNodes)
	})
}
