package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClusterConvergesAndTakesSnapshotsAfterSalvage(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.trimLogWithTwoReplicasDown()
		layout[0].DamageValue(0, 0)
		layout[2].DamageValue(0, 0)
		makeGroupStart(layout[:])()
		for _, operation := range c.Operations { // The history's model has no bulk keys.
			operation.Response, operation.Attempts = nil, nil
		}
		require.True(t, c.salvageLostCopies())
		c.restartHistory()
		c.Converge()
		c.CheckSnapshotProgress()
	})
}

// trimLogWithTwoReplicasDown kills the follower and the learner of shard 0, and writes more than the archive holds.
func (c *Cluster) trimLogWithTwoReplicasDown() {
	layout := c.GetLayout(0)
	layout[1].Kill()
	layout[3].Kill()
	c.RunOperations(time.Minute, c.NewPut(0, 0))
	c.writeBulkKeys(0, 200, 400)
}
