package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
)

func TestMarkerWaitsForLearnerDuringSwitchover(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		c.startSwitchoverWithoutWestControllers()
		heal := c.cutLinkUntilAsync()
		c.dropReplicationTo(c.GetLayout(0)[topology.SlotLearner])
		heal()
		c.waitForState(3)
		c.RunFor(15 * time.Second)
		require.EqualValues(t, 3, c.GetStateID())
		c.Network.Filter = nil
		c.waitForState(4)
	})
}
