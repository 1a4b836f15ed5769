package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
)

// promoteAndRejoin leaves west as the primary site of generation 2, in sync.
func (c *Cluster) promoteAndRejoin() {
	c.WaitUntilSettled()
	c.runPuts(3)
	c.Promote(c.DestroySite(east))
	c.Rejoin(east)
	c.WaitUntilSettled()
	c.runPuts(3)
}

func TestSilentSiteThatHasRejoinedIsRequired(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.promoteAndRejoin()
		leader := c.FindLeader(0)
		c.DestroySite(east)
		c.DestroySite(west)
		c.RestoreSite(west)
		leader.holdDown()
		c.RunFor(time.Second)

		options := c.MakeImportOptions()
		options.DeadNodes = []string{leader.Spec.Name}
		_, err := c.NewCoordinator(nil).RecoverShards(options.RecoverOptions)
		require.ErrorContains(t, err, "not named as dead")
		_, err = c.NewCoordinator(nil).ImportShards(options)
		require.ErrorContains(t, err, "not named as dead")
		_, err = c.NewCoordinator(nil).FencePrimary(failover.FenceOptions{ClusterName: ClusterName})
		require.ErrorIs(t, err, failover.ErrNoMajority)
		_, err = c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNoMajority)

		c.RestoreSite(east)
		c.RestoreSite(west)
		c.Converge()
	})
}
