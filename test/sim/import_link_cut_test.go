package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// The kept secondary replica becomes the second of two voters while the second primary replica is still copying.
func TestKnownIssueLinkCutAfterImportEndsMajority(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		options := c.makeImportOptionsWithout(layout[:topology.SlotSecondaryVoter]...)
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Lane != env.LaneBulk || frame.From.Spec.Site != east || frame.To.Spec.Site != east
		}
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RunFor(10 * time.Second)
		leader := c.FindLeader(0)
		group := leader.GetGroup(0)
		heal := c.Network.CutLink()
		c.Network.Filter = nil
		c.RunFor(30 * time.Second)
		index := group.GetCommitIndex()
		leader.submitRequest(c.NewPut(0, 0).request, func(*command.Response) {})
		c.RunFor(5 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, group.GetCommitIndex(), index) })
		heal()
	})
}
