package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Both intact replicas are down, so only the archives of the damaged ones can make an intact state current (I11).
func TestDamagedReplicaKeepsFullArchive(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		layout[1].Kill()
		layout[3].Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(2 * time.Second)
		damaged := []*Process{layout[0], layout[2]}
		for _, p := range damaged {
			p.DamageValue(0, 0)
			p.Storage.State.StartScrub()
		}
		for _, p := range damaged {
			c.PollUntil("the scrub", time.Minute, func() bool { return p.GetNode().CollectMeasurements().Storage.DamagedReplicaCount == 1 })
		}
		c.writeBulkKeys(0, 200, 400)
		makeGroupStart(layout[:])()
		c.Operations = nil // The history's model has no bulk keys.
		require.False(t, c.salvageLostCopies())
		c.CheckReplicas()
	})
}
