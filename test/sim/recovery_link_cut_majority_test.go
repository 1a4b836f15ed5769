package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// A shard that `dr recover` forces with one voter in each site must continue in async after a link cut.
func TestKnownIssueLinkCutAfterRecoveryEndsMajority(t *testing.T) {
	runRecoveryTest(t, func(c *Cluster, layout shardLayout) {
		deadNodes := holdDownNodes(layout[1:topology.SlotLearner]...)
		c.RunFor(2 * time.Second)
		c.recoverShards(t, deadNodes)
		heal := c.Network.CutLink()
		c.RunFor(30 * time.Second)
		survivor := layout[topology.SlotLeader]
		index := survivor.GetGroup(0).GetCommitIndex()
		survivor.submitRequest(c.NewPut(0, 0).request, func(*command.Response) {})
		c.RunFor(5 * time.Second)
		commitIndex := survivor.GetGroup(0).GetCommitIndex()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, commitIndex, index) })
		heal()
	})
}
