package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The best log has an unreadable archive, and the other voter lacks only its last entry.
func TestExportCombinesDamagedAndShorterLog(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		c.Network.CutLink()
		for index := range 200 {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		layout[1].Pause()
		c.SubmitAttempt(layout[0], c.NewPut(0, 0))
		c.RunFor(100 * time.Millisecond)
		evidence := c.DestroySite(east)
		for _, key := range layout[0].listStateKeys([]byte{'a'}) {
			layout[0].Storage.State.DamageValue(key)
		}
		_, lost := c.Promote(evidence)
		require.Len(t, lost, 200)
		c.CheckExport(east, lost)
		require.Zero(t, c.counts["partial export"])
		require.Equal(t, len(lost), c.counts["exported write"])
	})
}
