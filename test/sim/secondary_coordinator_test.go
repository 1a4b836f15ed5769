package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsContinueAfterRecoveryOfAllPrimaryNodes(t *testing.T) {
	t.Parallel()
	// With so few shards, some leader shares none with the coordinator.
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 12, ShardCount: 3}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		deadNodes := holdDownNodes(c.GetSiteNodes(east)...)
		c.RunFor(3 * time.Second)
		_, err := c.NewCoordinator(nil).RecoverShards(c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		c.CreateSnapshot(20 * time.Second)
	})
}
