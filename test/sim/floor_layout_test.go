package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

// A shard loses both secondary replicas, and is assigned to nodes that cannot copy it. Their reports from before that
// assignment name no missing shard, and must not count for it.
func TestEarlierReportDoesNotCoverNewlyAssignedShard(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 10 * time.Second
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 5, ShardCount: 5, Settings: settings}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(3 * time.Second)
		layout := c.GetLayout(0)
		layout[topology.SlotSecondaryVoter].holdDown()
		layout[topology.SlotLearner].holdDown()
		c.Network.Filter = func(frame *Frame) bool { return frame.Lane != env.LaneBulk }
		lastHeld := layout[topology.SlotLeader].GetNode().GetSnapshotCatalog().GetNewest()
		for range 400 {
			c.RunFor(50 * time.Millisecond)
			claimed, _ := base.ParseSnapshot(fetchStatusThrough(layout[topology.SlotLeader]).GetSecondarySnapshot())
			require.LessOrEqual(t, claimed.Epoch, lastHeld.Epoch)
		}
		require.NotEqual(t, layout[topology.SlotLearner].Spec.ID, c.GetLayout(0)[topology.SlotLearner].Spec.ID)
	})
}
