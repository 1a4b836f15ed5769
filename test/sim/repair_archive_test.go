package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A and S repair each other while B and L are down, and then both lose key 0. Only their archives can make an intact
// replica current (I11).
func TestRepairKeepsArchive(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		layout[1].Kill()
		layout[3].Kill()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, min(index, 1)))
		}
		c.RunFor(2 * time.Second)
		current := []*Process{layout[0], layout[2]}
		for _, p := range current {
			p.DamageValue(0, 1)
			p.Storage.State.StartScrub()
			c.waitForRepairs(1, p)
		}
		for _, p := range current {
			p.DamageValue(0, 0)
			p.Storage.State.StartScrub()
		}
		c.RunFor(time.Second)
		makeGroupStart(layout[:])()
		require.False(t, c.salvageLostCopies())
		c.waitForRepairs(2, current...)
		c.Converge()
	})
}
