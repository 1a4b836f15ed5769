package transactions

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim"
)

var wideOptions = sim.Options{Seed: 1, ShardCount: 600, CheckpointSize: 4 << 20}

func makeEmployeeKey(number int) []byte { return fmt.Appendf(nil, "employee-%d", number) }

// startPayroll debits the home's account, and credits 1 to each of count others.
func (f *fixture) startPayroll(count int) *call {
	writes := []command.Write{f.makeAddition(f.home, -int64(count))}
	for number := range count {
		writes = append(writes, command.Write{Key: makeEmployeeKey(number), Add: &command.Addition{Amount: 1, Max: math.MaxInt64}})
	}
	return f.startWrite(writes...)
}

// requireEmployeeValues reads the applied state, once no intent is left.
func (f *fixture) requireEmployeeValues(count int, expected string) {
	f.waitUntilForgotten()
	for number := range count {
		query := command.Query{Kind: command.QueryGet, Key: makeEmployeeKey(number)}
		shard := topology.ComputeShard(query.Key, f.Options.ShardCount)
		page, err := f.FindLeader(shard).GetNode().GetStore().Query(shard, &query)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, string(page.Items[0].Value))
	}
}

func (f *fixture) sumLogIndexes() (sum base.LogIndex) {
	for shard := range base.ShardID(f.Options.ShardCount) {
		sum += f.FindLeader(shard).GetGroup(shard).GetLastID().Index
	}
	return sum
}

func TestWideTransactionsRunBesideTransfers(t *testing.T) {
	runScheduleWithOptions(t, wideOptions, func(f *fixture) {
		const count = command.MaxOperationCount - 1
		s := f.startStream()
		first, second := f.startPayroll(count), f.startPayroll(count)
		f.requireApplied(first)
		f.requireApplied(second)
		require.Empty(t, first.response.Result.Parts)
		f.stopStream(s)
		f.requireEmployeeValues(count, "2")
		f.requireBalances(streamBalance - 2*count - s.countAnswers())

		indexSum := f.sumLogIndexes()
		require.True(t, f.retryRequest(first.request).Result.Replayed)
		f.RunFor(100 * time.Millisecond)
		require.EqualValues(t, 2+f.Options.ShardCount-1, f.sumLogIndexes()-indexSum, "a replay has more than an inspection in other shards")
	})
}

func TestWideTransactionHasMaxRequestSize(t *testing.T) {
	runScheduleWithOptions(t, wideOptions, func(f *fixture) {
		value := fmt.Sprintf("%0402d", 7)
		var writes []command.Write
		for number := range command.MaxOperationCount {
			writes = append(writes, command.Write{Key: makeEmployeeKey(number), Value: []byte(value)})
		}
		puts := f.startWrite(writes...)
		require.Greater(t, len(puts.request.Command), command.MaxRequestSize-16<<10)
		f.requireApplied(puts)
		f.requireEmployeeValues(command.MaxOperationCount, value)
	})
}

func TestWideTransactionSurvivesHomeLeader(t *testing.T) {
	runScheduleWithOptions(t, wideOptions, func(f *fixture) {
		f.requireApplied(f.startWrite(f.makePut(f.home, 5000)))
		payroll := f.startPayroll(5000)
		f.blockLog(f.home, func() bool { return payroll.response != nil })
		f.requireApplied(payroll)
		f.replaceLeader(f.home)
		require.True(t, f.retryRequest(payroll.request).Result.Replayed)
		f.WaitUntilSettled()
		f.requireEmployeeValues(5000, "1")
	})
}

func TestWideTransactionReleasesKeysWhileShardIsSilent(t *testing.T) {
	runScheduleWithOptions(t, wideOptions, func(f *fixture) {
		f.requireApplied(f.startWrite(f.makePut(f.home, 5000)))
		prepares := f.dropSteps(f.other, transaction.StepPrepare)
		payroll := f.startPayroll(5000)
		f.waitForDrop(prepares)
		get := f.startGet(f.home)
		require.EqualValues(t, 5000, f.parseBalance(f.waitForResponse(get)))
		require.Less(t, get.endedAt-get.startedAt, 200*time.Millisecond)
		prepares.release()
		f.requireApplied(payroll)
		f.requireEmployeeValues(5000, "1")
	})
}

// The resolves arrive in one round. An entry applies as one batch, so they must not all share one.
func TestLargePartsEndInSeparateEntries(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		const count = 4
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		for index := range count {
			large := command.Write{Key: f.GetKey(f.other, index), Value: make([]byte, 200<<10)}
			f.requireApplied(f.startWrite(f.makeAddition(f.home, 1), large))
		}
		f.RunFor(20 * time.Millisecond)
		group, frame := f.FindLeader(f.other).GetGroup(f.other), *resolves.dropped[0]
		for _, resolve := range resolves.dropped[1:] {
			frame.encoded = slices.Concat(frame.encoded, resolve.encoded)
		}
		previousIndex := group.GetLastID().Index
		f.deliverItem(&frame)
		f.waitForIntents(f.other, 0)
		require.EqualValues(t, count, group.GetLastID().Index-previousIndex)
		resolves.release()
	})
}

// makeLargeKeyRequest returns a transaction whose keys in shard have about 3 MiB.
func (f *fixture) makeLargeKeyRequest(shard base.ShardID) command.Request {
	writes := []command.Write{f.makeAddition(f.home, 1)}
	for number := range 3000 {
		writes = append(writes, command.Write{Key: fmt.Appendf(f.GetKeyPrefix(shard), "%01000d", number), Delete: true})
	}
	return f.makeRequest(command.Command{Writes: writes})
}

// An inspect step has all keys of its part, and those of different requests arrive in one round.
func TestLargeInspectionsHaveSeparateEntries(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, ShardCount: 6, CheckpointSize: 64 << 20}, func(f *fixture) {
		requests := []command.Request{f.makeLargeKeyRequest(f.other), f.makeLargeKeyRequest(f.other), f.makeLargeKeyRequest(f.other)}
		for _, request := range requests {
			f.requireApplied(f.startCall(request))
		}
		f.waitUntilForgotten()
		inspections := f.dropSteps(f.other, transaction.StepInspect)
		var replays []*call
		for _, request := range requests {
			replays = append(replays, f.startCall(request))
		}
		f.WaitUntil("the inspect steps", time.Second, func() bool { return len(inspections.dropped) == len(requests) })
		group, frame := f.FindLeader(f.other).GetGroup(f.other), *inspections.dropped[0]
		for _, inspection := range inspections.dropped[1:] {
			frame.encoded = slices.Concat(frame.encoded, inspection.encoded)
		}
		previousIndex := group.GetLastID().Index
		f.deliverItem(&frame)
		f.WaitUntil("an entry", time.Second, func() bool { return group.GetLastID().Index > previousIndex })
		require.EqualValues(t, len(requests), group.GetLastID().Index-previousIndex)
		for _, replay := range replays {
			f.requireApplied(replay)
		}
	})
}

// The calls wait for the home's entry, and then for that of the other shard. A lost step must still be repeated.
func TestDelayedReplaysSendKeysOnce(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: 1, ShardCount: 6, CheckpointSize: 64 << 20}, func(f *fixture) {
		request, sentCount := f.makeLargeKeyRequest(f.other), 0
		f.requireApplied(f.startCall(request))
		f.waitUntilForgotten()
		f.dropItems(func(i *item) bool {
			if i.message == nil || i.message.Step.Inspection == nil {
				return false
			}
			sentCount++
			return sentCount == 1
		})
		blocked := f.blockLog(f.other, func() bool { return sentCount > 1 })
		replays := []*call{f.startCall(request), f.startCall(request), f.startCall(request)}
		f.RunFor(2 * time.Second)
		blocked.release()
		for _, replay := range replays {
			f.requireApplied(replay)
			require.True(t, replay.response.Result.Replayed)
		}
		require.Equal(t, 2, sentCount)
	})
}
