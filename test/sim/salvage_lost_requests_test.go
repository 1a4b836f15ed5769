package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestSalvageRefusesRequestIDsThatCanBeRetried(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Second)
		for _, p := range c.GetLayout(0) {
			p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r"), End: []byte("s")})
		}
		c.RunFor(5 * time.Second)
		findRefusal := func(delay time.Duration) error {
			coordinator := c.NewSalvageCoordinator()
			coordinator.MaxLostRequestsEnd = c.GetWallTime().Add(delay)
			losses, err := coordinator.FindLosses(c.FindLeader(0).Spec.ID)
			require.NoError(t, err)
			require.Len(t, losses, 1)
			return losses[0].Refusal
		}
		require.ErrorContains(t, findRefusal(10*time.Minute), "upgrade finalize")
		require.NoError(t, findRefusal(11*time.Minute))
	})
}
