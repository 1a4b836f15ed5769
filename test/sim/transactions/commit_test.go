package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestTransferIsAcknowledgedBeforeItsDecide(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		transfer := f.startTransfer(f.home, f.other, 30)
		f.requireApplied(transfer)
		require.Equal(t, 1, f.loadTable(f.home).CountIntents())
		require.Equal(t, 2, transfer.response.Result.Parts.CountParts())
		require.True(t, transfer.response.BothSites)
		f.requireBalances(70, 130)

		expected := transfer.response.Result
		expected.Replayed = true
		require.Equal(t, expected, f.retryRequest(transfer.request).Result)
		f.requireBalances(70, 130)
	})
}

func TestRejectionNamesWriteOfWholeTransaction(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		rejected := f.startWrite(f.makeAddition(f.home, 1), f.makeAddition(f.third, 100), f.makeAddition(f.other, -101))
		result := f.waitForResponse(rejected).Result
		require.Equal(t, command.Result{Status: command.StatusOutOfBounds, FailedCondition: 2, Counters: command.MakeCounters(100)}, result)

		f.requireApplied(f.startWrite(f.makeAddition(f.other, 1)))
		result.Replayed = true
		require.Equal(t, result, f.retryRequest(rejected.request).Result)
		f.requireBalances(100, 101, 100)
	})
}

// Each node shares shards with only some others of its site, and exchanges no heartbeats with the rest.
func TestTransferReachesNodeWithoutCommonShard(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, NodeCount: 10, ShardCount: 10}, func(f *fixture) {
		for shard := range base.ShardID(f.Options.ShardCount) {
			f.requireApplied(f.startTransfer(f.third, shard, 1))
		}
		f.requireBalances(101, 101, 91)
	})
}

func TestTransactionNeedsClusterVersion5(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: 1, Versions: version.Range{Min: version.V4, Max: version.V4}}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		f := &fixture{Cluster: c, t: t}
		require.Equal(t, command.CodeInvalid, f.waitForResponse(f.startTransfer(0, 1, 0)).Code)
	})
}
