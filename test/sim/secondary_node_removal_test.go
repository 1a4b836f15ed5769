package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestRemovalInAsyncKeepsLastSecondaryCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		holdDownNodes(layout[topology.SlotLearner])
		c.runPuts(1)
		heal := c.Network.CutLink()
		c.RunFor(30 * time.Second)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		request := &twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}
		require.ErrorContains(t, c.TryAdmin(request), "--confirm-data-loss")

		voter.holdDown()
		heal()
		learner.isHeldDown = false
		learner.Start()
		c.RunFor(20 * time.Second)
		require.NoError(t, c.TryAdmin(request), "the learner has caught up")
	})
}
