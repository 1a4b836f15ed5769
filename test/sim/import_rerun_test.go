package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// The first chunk deletes the target's replica, which was one of the two voters that proved the stopped store complete.
func TestKnownIssueInterruptedImportNeedsConfirmation(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		layout, heal := c.GetLayout(0), c.Network.CutLink()
		thirdVoter, target := c.waitForThirdVoter(), layout[1]
		c.dropEntriesTo(target)
		c.runPuts(3)
		options := c.makeImportOptionsWithout(layout[0], thirdVoter)
		c.RunFor(2 * maxRetransmissionTime)
		c.Network.Filter = nil
		heal()
		c.RunFor(3 * time.Second)
		require.NotNil(t, target.GetGroup(0))

		interrupted := selectStores(c.MakeImportOptions(), layout[0])
		sendShards := interrupted.Stores[0].SendShards
		interrupted.Stores[0].SendShards = func(shards []base.ShardID, send failover.ChunkSender) ([]uint32, error) {
			return sendShards(shards, func(shard base.ShardID, chunk *failoverpb.ImportChunk) error {
				chunk.Last = false // The image takes two chunks, and the target stops between them.
				require.NoError(t, send(shard, chunk))
				target.Kill()
				return send(shard, &failoverpb.ImportChunk{Log: chunk.Log, Last: true})
			})
		}
		_, err := c.NewCoordinator(nil).ImportShards(interrupted)
		require.ErrorContains(t, err, "not imported yet")
		target.Start()
		c.RunFor(3 * time.Second)

		_, err = c.NewCoordinator(nil).ImportShards(options)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, err, failover.ErrCopiesIncomplete) })

		options.ConfirmDataLoss = ClusterName
		_, err = c.NewCoordinator(nil).ImportShards(options)
		require.NoError(t, err)
		c.RestoreSite(east)
		c.Converge() // Checks that no acknowledged write is lost.
	})
}
