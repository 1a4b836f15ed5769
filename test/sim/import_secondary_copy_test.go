package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

func TestImportKeepsSecondaryCopies(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		require.True(t, c.hasSecondaryCopy(index))
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
	})
}

// The kept replica lacks the writes of an outage, so it needs an image, which does not arrive before the promotion.
func TestImportKeepsLaggingSecondaryCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		heal := c.Network.CutLink()
		c.waitForState(2)
		c.runPuts(1)
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		heal()
		c.RunFor(3 * time.Second)
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
		evidence := c.DestroySite(east)
		c.Network.Filter = nil
		report, lost := c.Promote(evidence)
		require.Len(t, lost, 1, "only the async write")
		require.Empty(t, report.Shards[0].MissingMembers, "the other secondary replica is detached, and answers")
	})
}

// The replica that the first import kept has not received its image, so its log still has the earlier recovery number.
func TestSecondImportKeepsSecondaryCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		heal := c.Network.CutLink()
		c.waitForState(2)
		c.runPuts(1)
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		heal()
		c.RunFor(3 * time.Second)
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		options = c.makeImportOptionsWithout(layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter], c.FindLeader(0))
		require.True(t, c.hasSecondaryCopy(index))
		_, err = c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		require.True(t, c.hasSecondaryCopy(index))
	})
}
