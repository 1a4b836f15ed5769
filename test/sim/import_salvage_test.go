package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
)

// The only replica that can read key 0 lacks the last write, which is to key 1.
func TestImportCombinesCorruptStoreWithShorterLog(t *testing.T) {
	flushStates := func(c *Cluster) { // The power cut could otherwise leave key 0 only in the logs.
		for _, p := range c.GetLayout(0) {
			require.NoError(t, p.Storage.State.GetEngine().Flush())
		}
	}
	runPreparedLateNodeTest(t, flushStates, func(c *Cluster, _, learner *Process) {
		for _, store := range c.MakeImportOptions().Stores {
			hasShard := slices.ContainsFunc(store.Logs, func(log failover.ReplicaLog) bool { return log.Shard == 0 })
			if p := c.GetProcess(store.ID.GetNode()); hasShard && p != learner {
				p.DamageValue(0, 0)
			}
		}
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// Both primary voters stop in async. No replica can read key 0, only the running ones key 1, and only the stopped ones have key 2.
func TestImportSalvagesShardWithoutIntactReplica(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		layout, lostWrite := c.GetLayout(0), c.NewPut(0, 0)
		c.RunOperations(5*time.Second, lostWrite, c.NewPut(0, 1))
		c.RunFor(time.Second)
		heal, before := c.Network.CutLink(), c.NewScan(0)
		c.waitForState(2)
		c.RunOperations(5*time.Second, c.NewPut(0, 2))
		c.RunOperations(5*time.Second, before)
		for index, p := range layout {
			if index < 2 {
				p.DamageValue(0, 1)
			}
			p.DamageValue(0, 0)
		}
		layout[0].holdDown()
		layout[1].holdDown()
		heal()
		c.RunFor(5 * time.Second)
		c.HasChangedNodes, c.AllowsRebuilds = true, true

		options := c.MakeImportOptions()
		options.ConfirmLoss = "0123"
		report, err := c.NewCoordinator(nil).ImportShards(options)
		var unconfirmed *failover.UnconfirmedLossError
		require.ErrorAs(t, err, &unconfirmed)
		require.Equal(t, []string{`key "` + string(c.GetKey(0, 0)) + `"`}, report.Shards[0].LostRecords)
		c.RunFor(recordDelay)
		require.Nil(t, c.FindLeader(0))
		require.Contains(t, c.GetSummary().WaitingFor, "dr import")

		_, err = c.confirmImportLoss(unconfirmed)
		require.NoError(t, err)
		after := c.NewScan(0)
		c.RunOperations(time.Minute, after)
		require.Equal(t, before.Response.Page.Items[1:], after.Response.Page.Items)
		retry := c.StartAttempt(c.FindLeader(0), lostWrite, nil)
		c.WaitUntil("the response", time.Minute, func() bool { return retry.Response != nil })
		require.Equal(t, command.StatusPartlyReverted, retry.Response.Result.Status)
	})
}
