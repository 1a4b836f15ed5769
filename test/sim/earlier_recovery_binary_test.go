package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// removeMinEpoch models a command or a node of cluster version 3, which does not know that field.
func removeMinEpoch(request *failoverpb.Request) bool {
	if choices := request.GetForce(); choices != nil {
		choices.MinEpoch = 0
	}
	if chunk := request.GetImport(); chunk != nil {
		chunk.MinEpoch = 0
	}
	return false
}

func TestKnownIssueEarlierBinaryForcesShardBelowPublishedSnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1, Versions: version.Range{Min: version.V3, Max: version.V3}}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		c.RunFor(20 * time.Second)
		published := layout[0].GetNode().GetSnapshotCatalog().GetNewest()
		deadNodes := holdDownNodes(layout[:2]...)
		c.RunFor(2 * maxRetransmissionTime)
		heal()
		_, err := c.NewCoordinator(removeMinEpoch).RecoverShards(c.MakeRecoverOptions(deadNodes...))
		require.NoError(t, err)
		forced := layout[2].GetGroup(0)
		require.EqualValues(t, 1, forced.GetLastID().Term.GetRecoveryNumber())
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, forced.GetEpoch(), published.Epoch) })
	})
}
