package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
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

// makeBooking debits the whole balance of home, unless its record exists. Each result has another request ID.
func (f *fixture) makeBooking() command.Request {
	record := append(f.GetKeyPrefix(f.home), "record"...)
	return f.makeRequest(command.Command{
		Conditions: []command.Condition{{Key: record}},
		Writes:     []command.Write{{Key: record}, f.makeAddition(f.home, -initialBalance), f.makeAddition(f.other, initialBalance)},
	})
}

// A payment that is repeated after its request ID has expired must not seem to lack funds.
func TestConditionPrecedesBoundOfSameTag(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.requireApplied(f.startCall(f.makeBooking()))
		f.waitUntilForgotten()
		require.Equal(t, command.StatusConditionFailed, f.retryRequest(f.makeBooking()).Result.Status)
	})
}

func TestBoundWaitsForLockedConditionOfSameTag(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.requireApplied(f.startWrite(f.makePut(f.home, 0)))
		resolves := f.dropSteps(f.home, transaction.StepResolve)
		f.requireApplied(f.startWrite(f.makeAddition(f.other, 0), command.Write{Key: append(f.GetKeyPrefix(f.home), "record"...)}))
		booking := f.startCall(f.makeBooking())
		f.RunFor(50 * time.Millisecond)
		resolves.release()
		require.Equal(t, command.StatusConditionFailed, f.waitForResponse(booking).Result.Status)
	})
}
