package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func TestPlannedNodeStartsPromotionAfterRejoin(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.writeAllKeys(100)
		c.RunFor(time.Second)
		absent := c.GetLayout(0)[topology.SlotSecondaryVoter]
		_, err := c.NewCoordinator(nil).FencePrimary(c.DestroySite(east))
		require.NoError(t, err)
		report, err := c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetAccept() != nil && absent.IsRunning() {
				absent.Kill()
			}
			return false
		}).PromoteSecondary(failover.PromoteOptions{AllowMissingNodes: true})
		require.NoError(t, err)
		c.RunFor(5 * time.Second)
		c.Rejoin(east)

		absent.Start()
		c.RunFor(10 * time.Second)
		require.Empty(t, absent.Quarantined)
		require.Contains(t, c.GetSummary().GetWaitingFor(), "`twinkv dr promote`, which has not finished on "+absent.Spec.Name)
		repeated, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		require.Equal(t, report.PlannedAt.AsTime(), repeated.PlannedAt.AsTime())
		c.Converge()
		require.Empty(t, absent.Quarantined)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNotFenced)
	})
}
