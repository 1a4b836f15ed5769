package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
)

func TestReportAndExportHoldAfterSalvage(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	result := runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter := layout[topology.SlotSecondaryVoter]
		layout[topology.SlotLearner].holdDown()
		for index := range writeCount {
			c.RunOperations(time.Minute, c.NewPut(0, index%2))
		}
		c.RunFor(time.Second) // The voter applies every write, so that none replaces the damaged value later.
		heal := c.dropCrossSiteFrames()
		c.RunOperations(time.Minute, c.NewPut(0, 0), c.NewPut(0, 1))
		evidence := c.DestroySite(east)
		heal()
		damageRecords(t, voter, 'a')
		voter.DamageValue(0, 1)
		c.RestoreSite(west)
		c.RunFor(time.Second)
		_, err := c.NewCoordinator(nil).FencePrimary(evidence)
		require.NoError(t, err)
		report, err := c.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		require.True(t, c.RepairSite(west))
		lost := c.CheckConsistentPromotion(report)
		require.Len(t, lost, 2)
		c.CheckExport(east, lost)
	})
	require.Equal(t, writeCount/2+1, result.Counts["write in a confirmed loss"])
	require.Equal(t, writeCount/2+1, result.Counts["write compared with the retained versions"])
	require.Equal(t, 2, result.Counts["exported write"])
}
