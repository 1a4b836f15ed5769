package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// epochKindBegin is the first byte of the message with which package epoch starts a round.
const epochKindBegin = 3

// The node of the transaction's home has not begun the epoch of the other vote. If it answered, the client's next write there
// would be in the snapshot, and the transfer would not.
func TestVoteWaitsForHoldOfSnapshotRound(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		homeNode, minDelay := f.FindLeader(f.third), time.Hour
		for range 5 { // A slow task may delay the vote of one round beyond the hold.
			begins := f.dropItems(func(i *item) bool {
				return i.kind == itemEpoch && i.frame.To == homeNode && i.body[0] == epochKindBegin
			})
			begin := f.waitForDrop(begins)
			begins.release()
			f.RunFor(time.Millisecond)
			transfer := f.startTransfer(f.third, f.other, 6)
			f.RunFor(7 * time.Millisecond)
			require.Nil(t, transfer.response)
			f.deliverItem(begin)
			deliveredAt := f.GetTime()
			f.requireApplied(transfer)
			minDelay = min(minDelay, transfer.endedAt-deliveredAt)
			f.RunFor(100 * time.Millisecond)
		}
		require.Less(t, minDelay, time.Millisecond)
		f.requireBalances(100, 130, 70)
	})
}

func TestAttemptThatSpansSwitchIsRetainedUntilSync(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		f.waitForDrop(resolves)
		heal := simtest.CutLinkUntilAsync(f.Cluster)
		f.RunFor(time.Second)
		resolves.release()
		f.requireApplied(f.startTransfer(f.home, f.other, 5)) // This one begins and ends in async.
		f.requireBalances(65, 135)
		f.RunFor(3 * time.Second)
		require.Len(t, f.loadTable(f.home).ListDecisions(), 1)
		require.Len(t, f.loadTable(f.other).ListVoteRecords(), 1)

		// The catch-up of the third shard keeps the cluster in sync-recover.
		markers := f.dropItems(func(i *item) bool {
			isRecovering := i.frame.Header.StateID.GetMode() == base.ModeSyncRecover
			return isRecovering && i.kind == itemRaftWithEntries && i.shard == f.third && i.frame.To.Spec.Site != i.frame.From.Spec.Site
		})
		heal()
		simtest.WaitForState(f.Cluster, 3)
		f.RunFor(600 * time.Millisecond)
		require.EqualValues(t, 3, f.FindLeader(f.other).GetNode().GetIdentity().StateID)
		require.Len(t, f.loadTable(f.home).ListDecisions(), 1)
		require.Len(t, f.loadTable(f.other).ListVoteRecords(), 1)
		markers.release()
	})
}

func TestBothSitesTransferWaitsForFloor(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		heal := simtest.CutLinkUntilAsync(f.Cluster)
		single := f.startTransfer(f.home, f.other, 1)
		f.requireApplied(single)
		require.False(t, single.response.BothSites)
		request := f.makeRequest(command.Command{Writes: []command.Write{f.makeAddition(f.home, -30), f.makeAddition(f.other, 30)}})
		request.RequireBothSites = true
		refusal := f.waitForResponse(f.startCall(request)).Code
		require.Contains(t, []command.Code{command.CodeNotServing, command.CodeSecondaryUnavailable}, refusal)
		heal()
		require.True(t, f.retryRequest(request).BothSites)
		f.requireBalances(69, 131)
	})
}

// The other site may hold all votes of the first attempt, and lack its abort.
func TestRejectionAfterAbortedAttemptIsMarked(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		heal, votes := simtest.CutLinkUntilAsync(f.Cluster), f.dropVotes(f.other)
		transfer := f.startTransfer(f.home, f.other, 30)
		f.waitForDrop(votes)
		f.requireApplied(f.startWrite(f.makePut(f.home, 0)))
		votes.release()
		response := f.waitForResponse(transfer)
		require.Equal(t, command.StatusOutOfBounds, response.Result.Status)
		require.True(t, response.Result.HasAbortedAttempt)
		require.False(t, f.waitForResponse(f.startTransfer(f.home, f.other, 30)).Result.HasAbortedAttempt)
		heal()
	})
}

// The homes admit the transfers, so no limit of the blocked shard's node counts their steps.
func TestBlockedParticipantStopsAppendingSteps(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		f.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
		f.RunFor(time.Second)
		entries := f.dropItems(func(i *item) bool {
			return i.kind == itemRaftWithEntries && i.shard == f.other && i.frame.To.Spec.Site != i.frame.From.Spec.Site
		})
		sendTransfers := func() base.LogIndex {
			for deadline := f.GetTime() + f.Options.Settings.MaxWriteStall + time.Second; f.GetTime() < deadline; f.RunFor(100 * time.Millisecond) {
				f.startTransfer(f.home, f.other, 0)
			}
			return f.FindLeader(f.other).GetGroup(f.other).GetLastID().Index
		}
		lastIndex := sendTransfers()
		require.Equal(t, lastIndex, sendTransfers())
		entries.release()
		transfer := f.makeRequest(command.Command{Writes: []command.Write{f.makeAddition(f.home, -30), f.makeAddition(f.other, 30)}})
		f.retryRequest(transfer)
		f.requireBalances(70, 130)
	})
}
