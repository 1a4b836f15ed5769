package transactions

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// acknowledgeWithoutDecide runs a transfer from home to other whose decide never leaves the home's leader.
func (f *fixture) acknowledgeWithoutDecide() *call {
	transfer := f.startTransfer(f.home, f.other, 30)
	f.blockLog(f.home, func() bool { return transfer.response != nil })
	f.requireApplied(transfer)
	return transfer
}

func TestNewLeaderCommitsAcknowledgedAttempt(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		transfer := f.acknowledgeWithoutDecide()
		f.RunFor(100 * time.Millisecond)
		require.Equal(t, 1, f.loadTable(f.other).CountIntents(), "a resolve has preceded the commit of the decide")
		f.replaceLeader(f.home)
		f.requireBalances(70, 130)
		require.True(t, f.retryRequest(transfer.request).Result.Replayed)
		f.requireBalances(70, 130)
	})
}

// The fences are lost for a while, in which a get waits for the inherited attempt, and asks for its abort.
func TestInheritedAttemptIgnoresAbortRequests(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		transfer, fences := f.acknowledgeWithoutDecide(), f.dropSteps(f.other, transaction.StepFence)
		f.replaceLeader(f.home)
		f.RunFor(100 * time.Millisecond)
		require.NotEmpty(t, fences.dropped)
		get, retry := f.startGet(f.other), f.startCall(transfer.request)
		f.RunFor(500 * time.Millisecond)
		require.Nil(t, get.response)
		require.Nil(t, retry.response)
		fences.release()
		require.EqualValues(t, 130, f.parseBalance(f.waitForResponse(get)))
		f.requireApplied(retry)
		require.True(t, retry.response.Result.Replayed)
		f.requireBalances(70, 130)
	})
}

// The prepare arrives after the fence of the home's new leader, while the decide of that leader is still uncommitted.
func TestFenceRefusesDelayedPrepare(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		prepares := f.dropSteps(f.other, transaction.StepPrepare)
		transfer := f.startTransfer(f.home, f.other, 30)
		f.waitForIntents(f.home, 1)
		delayed := f.waitForDrop(prepares)
		f.replaceLeader(f.home)
		f.WaitUntil("the fence", 5*time.Second, func() bool { return f.loadTable(f.other).IsFenced(delayed.message.Step.Attempt) })
		prepares.release()
		f.deliverItem(delayed)
		f.RunFor(20 * time.Millisecond)
		require.Zero(t, f.loadTable(f.other).CountIntents())
		f.requireBalances(100, 100)
		require.False(t, f.retryRequest(transfer.request).Result.Replayed)
		f.requireBalances(70, 130)
	})
}

func TestIntentOfUnknownAttemptIsAborted(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.blockLog(f.home, func() bool { return true })
		f.startTransfer(f.home, f.other, 30)
		f.waitForIntents(f.other, 1)
		f.replaceLeader(f.home)
		f.waitForIntents(f.other, 0)
		f.requireBalances(100, 100)
	})
}

// A second copy of the prepare arrives after the resolve, while a third shard keeps the decision from being forgotten.
func TestRepeatedPrepareDoesNotCommitTwice(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		prepares, resolves := f.dropSteps(f.other, transaction.StepPrepare), f.dropSteps(f.third, transaction.StepResolve)
		transfer := f.startWrite(f.makeAddition(f.home, -30), f.makeAddition(f.other, 20), f.makeAddition(f.third, 10))
		prepare := f.waitForDrop(prepares)
		f.deliverItem(prepare)
		f.requireApplied(transfer)
		f.waitForIntents(f.other, 0)
		f.deliverItem(prepare)
		f.waitForIntents(f.other, 1)
		f.waitForIntents(f.other, 0)
		require.Len(t, f.loadTable(f.home).ListDecisions(), 1)
		resolves.release()
		f.requireBalances(70, 120, 110)
	})
}

// The participant queries the home several times, and would get an abort if the decision were missing or ignored.
func TestDecisionOutlastsLostResolves(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropItems(func(i *item) bool { return i.message != nil && i.message.Step.Outcome == transaction.OutcomeCommit })
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		f.RunFor(3 * time.Second)
		require.Len(t, f.loadTable(f.home).ListDecisions(), 1)
		resolves.release()
		f.requireBalances(70, 130)
	})
}

// Queries are lost too, so only the home's new leader can finish the attempt.
func TestNewLeaderResolvesInheritedDecision(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.dropItems(func(i *item) bool { return i.message != nil && i.message.Kind >= txmessage.KindQuery })
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		f.waitForDrop(resolves)
		resolves.release()
		f.replaceLeader(f.home)
		f.requireBalances(70, 130)
	})
}

// All three shards have voted, but one vote is lost, and a get asks for the abort. The decide dies with the home's leader.
func TestAbortWaitsForItsDecide(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.dropVotes(f.third)
		f.startWrite(f.makeAddition(f.home, -30), f.makeAddition(f.other, 20), f.makeAddition(f.third, 10))
		f.RunFor(20 * time.Millisecond)
		decides := f.blockLog(f.home, func() bool { return true })
		f.startGet(f.other)
		f.waitForDrop(decides)
		f.RunFor(100 * time.Millisecond)
		f.replaceLeader(f.home)
		f.requireBalances(70, 120, 110)
	})
}

// A new leader would commit the attempt if a repeated prepare had succeeded, so the rejection is final only with the decide.
func TestRejectionWaitsForItsDecide(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		prepares := f.dropSteps(f.other, transaction.StepPrepare)
		transfer := f.startWrite(f.makeAddition(f.home, 150), f.makeAddition(f.other, -150))
		f.waitForIntents(f.home, 1)
		prepare, decides := f.waitForDrop(prepares), f.blockLog(f.home, func() bool { return true })
		f.deliverItem(prepare)
		f.waitForDrop(decides)
		f.requireApplied(f.startWrite(f.makeAddition(f.other, 50)))
		f.deliverItem(prepare)
		f.waitForIntents(f.other, 1)
		require.Nil(t, transfer.response)
		f.replaceLeader(f.home)
		f.requireBalances(250, 0)
	})
}

func TestAttemptSurvivesParticipantLeader(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.blockLog(f.other, func() bool { return true })
		transfer := f.startTransfer(f.home, f.other, 30)
		f.RunFor(10 * time.Millisecond)
		f.replaceLeader(f.other)
		electedAt := f.GetTime()
		f.requireApplied(transfer)
		require.Less(t, transfer.endedAt-electedAt, 100*time.Millisecond)
		require.Zero(t, f.getCounters(f.home).Attempts.AbortCounts)
		f.requireBalances(70, 130)
	})
}

func TestLostPrepareAndLostVoteAreRepeated(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		prepares, votes := f.dropSteps(f.other, transaction.StepPrepare), f.dropVotes(f.third)
		transfer := f.startWrite(f.makeAddition(f.home, -30), f.makeAddition(f.other, 20), f.makeAddition(f.third, 10))
		f.waitForDrop(votes)
		prepares.release()
		votes.release()
		f.requireApplied(transfer)
		f.requireBalances(70, 120, 110)
	})
}

func TestRetryJoinsRunningAttempt(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		before, votes := f.getCounters(f.home).Attempts.AttemptCount, f.dropVotes(f.other)
		request := f.makeRequest(command.Command{Writes: []command.Write{f.makeAddition(f.home, -30), f.makeAddition(f.other, 30)}})
		request.Timeout = 50 * time.Millisecond
		require.Equal(t, command.CodeTimeout, f.waitForResponse(f.startCall(request)).Code)
		request.Timeout = 0
		retry := f.startCall(request)
		votes.release()
		f.requireApplied(retry)
		require.True(t, retry.response.Result.Replayed)
		require.Equal(t, before+1, f.getCounters(f.home).Attempts.AttemptCount)
		f.requireBalances(70, 130)
	})
}

func TestAttemptWithoutVoteIsAbortedAfterMaxWriteStall(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.dropSteps(f.other, transaction.StepPrepare)
		transfer := f.startTransfer(f.home, f.other, 30)
		require.Equal(t, command.CodeTimeout, f.waitForResponse(transfer).Code)
		require.LessOrEqual(t, transfer.endedAt-transfer.startedAt, f.Options.Settings.MaxWriteStall)
		f.waitForIntents(f.home, 0)
		f.requireBalances(100, 100)
	})
}

// The transfers to a shard without a leader lock no key of their home, count as no load, and send few messages.
func TestCallsWaitCheaplyForShardWithoutLeader(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		layout := f.GetLayout(f.other)
		elections := f.dropItems(func(i *item) bool { return i.shard == f.other && i.kind != itemTransaction && i.kind != itemEpoch })
		layout[0].Kill()
		transfers := []*call{f.startTransfer(f.home, f.other, 0)}
		f.RunFor(time.Second)
		stepCount := 0
		f.dropItems(func(i *item) bool {
			if i.message != nil && i.message.Kind == txmessage.KindStep {
				stepCount++
			}
			return false
		})
		for range 100 {
			transfers = append(transfers, f.startTransfer(f.home, f.other, 1))
		}
		f.RunFor(time.Second)
		require.Equal(t, 1, f.loadTable(f.home).CountIntents())
		require.Less(t, stepCount, len(transfers)/2)
		require.GreaterOrEqual(t, f.getCounters(f.home).BlockedCallCount, len(transfers)-1)
		elections.release()
		layout[0].Start()
		for _, transfer := range transfers {
			f.requireApplied(transfer)
		}
		f.requireBalances(0, 200)
	})
}

// The path between the two leaders fails after an acknowledgment. Both keep a majority, and so their leadership.
func TestThirdNodeRelaysBetweenLeaders(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		homeNode, otherNode := f.FindLeader(f.home), f.FindLeader(f.other)
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		heal := f.Network.Block([]*sim.Process{homeNode}, []*sim.Process{otherNode})
		require.EqualValues(t, 130, f.parseBalance(f.waitForResponse(f.startGet(f.other))))
		for _, pause := range []time.Duration{0, 0, 10 * time.Second} {
			f.RunFor(pause)
			f.requireApplied(f.startTransfer(f.home, f.other, 3))
			reverse := f.startTransfer(f.other, f.home, 1)
			f.requireApplied(reverse)
			require.Less(t, reverse.endedAt-reverse.startedAt, 100*time.Millisecond)
		}
		require.Equal(t, []*sim.Process{homeNode, otherNode}, []*sim.Process{f.FindLeader(f.home), f.FindLeader(f.other)})
		f.requireBalances(64, 136)
		heal()
	})
}

// A wrong MTU passes only small frames, and a lost one blocks its connection. Each leader commits with its other voters.
func TestWrongMTUBetweenLeadersIsRelayed(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprintf("node_count=%d", nodeCount), func(t *testing.T) {
			runScheduleWithOptions(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: nodeCount, ShardCount: 2 * nodeCount}, func(f *fixture) {
				coordinator := f.FindLeader(0)
				for other := range base.ShardID(f.Options.ShardCount) {
					leaders := []*sim.Process{coordinator, f.FindLeader(other)}
					if leaders[1] == coordinator {
						continue
					}
					f.requireApplied(f.startTransfer(0, other, 1))
					f.Network.Filter = func(frame *sim.Frame) bool {
						return frame.Header.Kind == wire.KindHeartbeat || !slices.Contains(leaders, frame.From) || !slices.Contains(leaders, frame.To)
					}
					f.RunFor(10 * time.Second)
					f.requireApplied(f.startTransfer(0, other, 1))
					f.requireApplied(f.startTransfer(other, 0, 1))
					f.CreateSnapshot(3 * time.Second)
					f.Network.Filter = nil
					f.WaitUntilSettled()
				}
			})
		})
	}
}
