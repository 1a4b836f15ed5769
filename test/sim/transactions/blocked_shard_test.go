package transactions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// stopPrimaryVoters ends the majority of a shard that shares no primary node with home and other, and returns that shard.
func (f *fixture) stopPrimaryVoters() (lost base.ShardID) {
	homeLayout, otherLayout := f.GetLayout(f.home), f.GetLayout(f.other)
	running := slices.Concat(homeLayout[:topology.SlotSecondaryVoter], otherLayout[:topology.SlotSecondaryVoter])
	lost = f.findShard(func(leader, successor *sim.Process) bool {
		return !slices.Contains(running, leader) && !slices.Contains(running, successor)
	})
	lostLayout := f.GetLayout(lost)
	simtest.HoldDownNodes(lostLayout[:topology.SlotSecondaryVoter]...)
	return lost
}

// runWithInterruptedTransfer starts a transfer to other and to a shard that has had no majority for outageDuration. The home's
// leader then fails, and its successor cannot fence the lost shard.
func runWithInterruptedTransfer(t *testing.T, outageDuration time.Duration, script func(f *fixture)) {
	runScheduleWithOptions(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 8, ShardCount: 32}, func(f *fixture) {
		lost := f.stopPrimaryVoters()
		f.RunFor(outageDuration)
		f.startWrite(f.makeAddition(f.home, -2), f.makeAddition(f.other, 1), f.makeAddition(lost, 1))
		f.RunFor(50 * time.Millisecond)
		f.FindLeader(f.home).Kill()
		f.RunFor(2 * time.Second)
		script(f)
		f.RestoreSite(simtest.East)
	})
}

// runWithUndecidedAddition leaves an addition in other, because the transfer starts before the outage can be known.
func runWithUndecidedAddition(t *testing.T, script func(f *fixture)) {
	runWithInterruptedTransfer(t, 0, func(f *fixture) {
		require.Equal(t, 1, f.loadTable(f.other).CountIntents())
		script(f)
	})
}

// The transfer is the first of its node to name the lost shard.
func TestLostShardBlocksNoGetsOfOtherShards(t *testing.T) {
	runWithInterruptedTransfer(t, 10*time.Second, func(f *fixture) {
		for _, shard := range []base.ShardID{f.home, f.other} {
			require.EqualValues(t, initialBalance, f.parseBalance(f.waitForResponse(f.startGet(shard))))
		}
	})
}

// An addition with one tag needs the key exclusively. Each arrives before the deadline of the previous one.
func TestWaitingWriteBlocksNoAdditionsWithinBounds(t *testing.T) {
	runWithUndecidedAddition(t, func(f *fixture) {
		var waiters []*call
		for index := range 30 {
			waiters = append(waiters, f.startWrite(f.makeAddition(f.other, 1)))
			f.RunFor(500 * time.Millisecond)
			transfer := f.startTransfer(f.home, f.other, 1)
			f.requireApplied(transfer)
			require.Less(t, transfer.endedAt-transfer.startedAt, 50*time.Millisecond, "index=%d", index)
		}
		for _, waiter := range waiters {
			require.Equal(t, command.CodeTimeout, f.waitForResponse(waiter).Code)
		}
		require.Zero(t, f.getCounters(f.home).Attempts.AbortCounts)
	})
}

func TestWaiterForUndecidedKeyBlocksNoneOfItsOtherKeys(t *testing.T) {
	runWithUndecidedAddition(t, func(f *fixture) {
		free := command.Write{Key: f.GetKey(f.other, 0), Value: []byte("1")}
		waiter := f.startWrite(command.Write{Key: f.GetKey(f.home, 0)}, f.makePut(f.other, 1), free)
		f.RunFor(500 * time.Millisecond)
		younger := f.startWrite(command.Write{Key: f.GetKey(f.home, 1)}, free)
		f.requireApplied(younger)
		require.Less(t, younger.endedAt-younger.startedAt, 50*time.Millisecond)
		require.Nil(t, waiter.response)
	})
}

// The debit depends on the undecided credit, until a later credit covers it either way.
func TestUncertainDebitProceedsOnceItMeetsBoundEitherWay(t *testing.T) {
	runWithUndecidedAddition(t, func(f *fixture) {
		debit := f.startWrite(command.Write{Key: f.GetKey(f.home, 0)}, f.makeAddition(f.other, -initialBalance-1))
		f.RunFor(500 * time.Millisecond)
		require.Nil(t, debit.response)
		f.requireApplied(f.startTransfer(f.home, f.other, 1))
		f.requireApplied(debit)
		require.Less(t, debit.endedAt-debit.startedAt, 2*time.Second)
	})
}

// startSettlement writes the key with keyIndex in the home, and in each shard that has two running primary voters.
func (f *fixture) startSettlement(keyIndex int, furtherWrites ...command.Write) *call {
	var writes []command.Write
	for shard := range base.ShardID(f.Options.ShardCount) {
		if layout := f.GetLayout(shard); layout[0].IsRunning() && layout[1].IsRunning() {
			writes = append(writes, command.Write{Key: f.GetKey(shard, keyIndex), Value: []byte("1")})
		}
	}
	require.Greater(f.t, len(writes), wideShardCount)
	return f.startWrite(append(writes, furtherWrites...)...)
}

func TestBlockedWideTransactionsDelayNoOthers(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 8, ShardCount: 160}, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.requireApplied(f.startTransfer(f.home, f.other, 1))
		lost := f.stopPrimaryVoters()
		f.RunFor(2 * time.Second)
		blocked := []*call{f.startSettlement(0, f.makeAddition(lost, 1)), f.startSettlement(1, f.makePut(f.other, 1))}
		for index := range 3 {
			healthy := f.startSettlement(2 + index)
			f.requireApplied(healthy)
			require.Less(t, healthy.endedAt-healthy.startedAt, 500*time.Millisecond, "index=%d", index)
		}
		resolves.release()
		f.RestoreSite(simtest.East)
		for _, settlement := range blocked {
			f.requireApplied(settlement)
		}
	})
}
