package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueRemovalInAsyncDiscardsLastSecondaryCopy(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		holdDownNodes(layout[topology.SlotLearner])
		c.runPuts(1)
		heal := c.Network.CutLink()
		c.RunFor(30 * time.Second)
		err := c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: layout[topology.SlotSecondaryVoter].Spec.Name})
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
		heal()
	})
}
