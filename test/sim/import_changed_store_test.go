package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/offline"
)

func TestImportRefusesLogThatChangedAfterPlanning(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 5, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.runPuts(1)
		layout := c.GetLayout(0)
		earlierCopies := []Storage{{State: layout[0].Storage.State.Clone()}, {State: layout[1].Storage.State.Clone()}}
		c.runPuts(2)
		holdDownNodes(layout[2:]...)
		c.promoteAfterRefusal(west, c.DestroySite(east))

		var stores []failover.StoppedStore
		for index, earlierCopy := range earlierCopies {
			copies := []Storage{layout[index].Storage, earlierCopy}
			stopped, err := reconcile.ReadStoppedStore(offline.Source{
				Open: func() (disk.FS, engine.Engine, func(), error) { return copies[0].openCopy() },
			})
			require.NoError(t, err)
			stores, copies = append(stores, stopped), copies[1:]
		}
		options := c.MakeImportOptions()
		options.Stores = stores
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.ErrorContains(t, err, "does not have the log that was chosen")

		_, err = c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
		c.RunFor(recordDelay)
		require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
	})
}
