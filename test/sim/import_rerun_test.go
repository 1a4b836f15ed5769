package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// runImportOverVoter passes script the options of an import whose target has a lagging replica. That is one of the two voters
// which prove the store of the dead leader complete.
func runImportOverVoter(t *testing.T, script func(c *Cluster, leader, target *Process, options failover.ImportOptions)) {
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
		script(c, layout[0], target, options)
		c.RestoreSite(east)
		c.Converge() // Checks that no acknowledged write is lost.
	})
}

func TestInterruptedImportNeedsNoConfirmation(t *testing.T) {
	runImportOverVoter(t, func(c *Cluster, leader, target *Process, options failover.ImportOptions) {
		interrupted := selectStores(c.MakeImportOptions(), leader)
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
		require.NoError(t, err)
	})
}

func TestRestartCompletesImportWhoseImageIsDurable(t *testing.T) {
	runImportOverVoter(t, func(c *Cluster, _, target *Process, options failover.ImportOptions) {
		id, index := target.GetGroup(0).GetID(), target.GetGroup(0).GetLastID().Index
		var pollDisk func()
		pollDisk = func() {
			if target.GetGroup(0).GetID() == id && !target.cutPowerAfterImageFlush(id, index+1) {
				c.Schedule(10*time.Microsecond, pollDisk)
			}
		}
		pollDisk()
		_, err := c.NewCoordinator(nil).ImportShards(options)
		require.ErrorContains(t, err, "not imported yet")
		target.Start()
		require.EqualValues(t, 1, target.GetGroup(0).GetLastID().Term.GetRecoveryNumber())
	})
}
