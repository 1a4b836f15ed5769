package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

func TestInspectFindsDamagedHistory(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		for range 3 {
			c.RunOperations(time.Minute, c.NewPut(0, 0))
			c.RunFor(2 * time.Second)
		}
		p := c.GetLayout(0)[0]
		damageRecords(t, p, 'u')
		p.Kill()
		require.ErrorIs(t, offline.VisitStore(p.makeSource(p.Storage), func(store *offline.Store) error {
			_, err := store.Inspect(offline.InspectOptions{Verify: true})
			return err
		}), kv.ErrCorrupt)
		p.Storage.State.RemoveDamage()
		p.Start()
	})
}
