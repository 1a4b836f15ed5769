package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueImportDeletesSecondaryCopies(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		index := c.blockImageTransfers()
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		require.True(t, c.hasSecondaryCopy(index))
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, c.hasSecondaryCopy(index)) })
	})
}
