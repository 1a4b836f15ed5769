package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txcoordinator"
)

// stream transfers 1 from the home's account every 200 µs, so that the account is never without an intent.
type stream struct {
	calls     []*call
	isStopped bool
}

const streamBalance = 1_000_000

func (f *fixture) startStream() *stream {
	f.requireApplied(f.startWrite(f.makePut(f.home, streamBalance)))
	s := &stream{}
	var startTransfer func()
	startTransfer = func() {
		if !s.isStopped {
			s.calls = append(s.calls, f.startWrite(f.makeAddition(f.other, 1), f.makeAddition(f.home, -1)))
			f.Schedule(200*time.Microsecond, startTransfer)
		}
	}
	startTransfer()
	f.RunFor(20 * time.Millisecond)
	return s
}

func (s *stream) countAnswers() (count int64) {
	for _, transfer := range s.calls {
		if transfer.response != nil {
			count++
		}
	}
	return count
}

// stopStream requires that every transfer succeeds, and returns the highest latency.
func (f *fixture) stopStream(s *stream) (maxLatency time.Duration) {
	s.isStopped = true
	for _, transfer := range s.calls {
		f.requireApplied(transfer)
		maxLatency = max(maxLatency, transfer.endedAt-transfer.startedAt)
	}
	return maxLatency
}

func TestAdditionsShareKeyAndEntries(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		s := f.startStream()
		firstIndex, firstCount := f.FindLeader(f.home).GetGroup(f.home).GetLastID().Index, len(s.calls)
		f.RunFor(200 * time.Millisecond)
		entryCount := f.FindLeader(f.home).GetGroup(f.home).GetLastID().Index - firstIndex
		require.Less(t, int(entryCount), (len(s.calls)-firstCount)/2)
		f.stopStream(s)
		require.Zero(t, f.getCounters(f.home).Waits.LockWaitCount)
		f.requireBalances(streamBalance-int64(len(s.calls)), initialBalance+int64(len(s.calls)))
	})
}

func TestConcurrentDebitsExhaustBalanceExactly(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		var debits []*call
		for range 40 {
			debits = append(debits, f.startWrite(f.makeAddition(f.other, 7), f.makeAddition(f.home, -7)))
		}
		countsByStatus := map[command.Status]int{}
		for _, debit := range debits {
			countsByStatus[f.waitForResponse(debit).Result.Status]++
			require.Less(t, debit.endedAt-debit.startedAt, 50*time.Millisecond)
		}
		require.Equal(t, map[command.Status]int{command.StatusApplied: 14, command.StatusOutOfBounds: 26}, countsByStatus)
		f.requireBalances(2, 198)
	})
}

func TestExclusiveRequestsOvertakeStreamOfAdditions(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		s := f.startStream()
		for _, writes := range [][]command.Write{{f.makeAddition(f.home, 5)}, {f.makePut(f.third, 1), f.makePut(f.home, streamBalance)}} {
			exclusive := f.startWrite(writes...)
			f.RunFor(100 * time.Millisecond)
			require.NotNil(t, exclusive.response)
			f.requireApplied(exclusive)
		}
		f.stopStream(s)
	})
}

// Each home locks its own key first. The older transaction must not wait for the timeout of a vote.
func TestDeadlockAbortsYoungerAttempt(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		older := f.startWrite(f.makePut(f.home, 1), f.makePut(f.other, 1))
		f.RunFor(time.Microsecond)
		younger := f.startWrite(f.makePut(f.other, 2), f.makePut(f.home, 2))
		f.requireApplied(older)
		f.requireApplied(younger)
		require.Less(t, younger.endedAt-younger.startedAt, 80*time.Millisecond)
		require.Zero(t, f.getCounters(f.home).Attempts.AbortCounts)
		require.EqualValues(t, 1, f.getCounters(f.other).Attempts.AbortCounts[txcoordinator.AbortConflict])
		f.requireBalances(2, 2)
	})
}

// The home's prepare waits for a lock while another shard rejects the attempt. Nothing would end an intent of that prepare.
func TestDecideCancelsWaitingPrepare(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		votes := f.dropVotes(f.third)
		holder := f.startTransfer(f.home, f.third, 1)
		vote := f.waitForDrop(votes)
		withoutID := command.Command{Writes: []command.Write{f.makePut(f.home, 1), f.makeAddition(f.other, -101)}}
		rejected := f.startCall(command.Request{Shard: f.home, Command: command.AppendCommand(nil, &withoutID), IsMultiTag: true})
		require.Equal(t, command.StatusOutOfBounds, f.waitForResponse(rejected).Result.Status)
		f.deliverItem(vote)
		f.requireApplied(holder)
		f.RunFor(50 * time.Millisecond)
		require.Zero(t, f.loadTable(f.home).CountIntents())
		f.requireBalances(99, 100, 101)
	})
}

// The next attempt leaves the home's key free until the missing shard votes.
func TestStalledAttemptReleasesKeys(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		prepares := f.dropSteps(f.other, transaction.StepPrepare)
		transfer := f.startTransfer(f.home, f.other, 30)
		f.waitForIntents(f.home, 1)
		put := f.startWrite(f.makePut(f.home, 50))
		f.requireApplied(put)
		require.Less(t, put.endedAt-put.startedAt, 200*time.Millisecond)
		f.RunFor(time.Second)
		require.Zero(t, f.loadTable(f.home).CountIntents())
		prepares.release()
		f.requireApplied(transfer)
		f.requireBalances(20, 130)
	})
}

func TestLockedWriteTimesOutWithUnknownOutcome(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		request := f.makeRequest(command.Command{Writes: []command.Write{f.makePut(f.other, 1)}})
		request.Timeout = 300 * time.Millisecond
		require.Equal(t, command.CodeTimeout, f.waitForResponse(f.startCall(request)).Code)
		resolves.release()
		f.requireBalances(70, 130)
	})
}

func TestExpiryOvertakesStreamOfAdditions(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		put := f.makePut(f.other, streamBalance)
		put.Expiry.TTL = 200
		f.requireApplied(f.startWrite(put))
		s := f.startStream()
		f.RunFor(1500 * time.Millisecond)
		require.Less(t, f.parseBalance(f.waitForResponse(f.startGet(f.other))), int64(streamBalance))
		f.stopStream(s)
	})
}
