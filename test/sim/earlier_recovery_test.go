package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

func TestLossOfEarlierSurvivorListsNoEarlierRecovery(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		c.recoverShards(t, deadNodes)
		c.RestoreSite(east)
		c.Converge()

		deadNodes = holdDownNodes(layout[2])
		for range 2 { // Before and after the retirement of its disk.
			c.RunFor(10 * time.Second)
			report, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(deadNodes...))
			require.NoError(t, err)
			require.Equal(t, failover.VerdictNoDataLoss, report.Verdict)
			c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: deadNodes})
		}
	})
}
