package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/space"
)

// A caller with the read role may hold history. That must neither displace the hold of a backup nor fill a disk.
func TestHistoryHoldSurvivesOtherHoldsAndYieldsToLowSpace(t *testing.T) {
	t.Parallel()
	options := makeForgetfulOptions()
	options.Seed, options.ShardCount = *firstSeed, 1
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		p, held := c.GetLayout(0)[2], c.CreateSnapshot(time.Minute).Epoch
		c.RunOperations(time.Second, c.NewPut(0, 0))
		p.Call(func() {
			const otherCount = 2000
			for id := range uint64(otherCount) {
				p.GetNode().HoldHistory(id, base.MaxEpoch, time.Hour)
			}
			p.GetNode().HoldHistory(otherCount, held, time.Hour)
		})
		getHistoryStart := func() base.Epoch {
			state, _ := p.GetNode().GetStore().GetShardState(0)
			return state.HistoryStart
		}
		c.RunFor(time.Minute)
		require.LessOrEqual(t, getHistoryStart(), held)
		p.DiskUsage.Level = space.LevelLow
		c.RunFor(5 * time.Second)
		require.Greater(t, getHistoryStart(), held)
	})
}
