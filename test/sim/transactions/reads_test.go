package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestReadsWaitForAcknowledgedIntent(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropSteps(f.other, transaction.StepResolve)
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		startQuery := func(kind command.QueryKind, key []byte) *call {
			return f.startCall(command.Request{Shard: f.other, Query: command.Query{Kind: kind, Key: key, Limit: 1}})
		}
		get, scan := f.startGet(f.other), startQuery(command.QueryScan, f.GetKeyPrefix(f.other))
		unrelated := []*call{startQuery(command.QueryGet, f.GetKey(f.other, 0)), startQuery(command.QueryScan, f.GetKey(f.other, 0))}
		f.RunFor(time.Second)
		require.Equal(t, command.CodeOK, unrelated[0].response.Code)
		require.Equal(t, command.CodeOK, unrelated[1].response.Code)
		resolves.release()
		require.EqualValues(t, 130, f.parseBalance(f.waitForResponse(get)))
		require.EqualValues(t, 130, f.parseBalance(f.waitForResponse(scan)))
	})
}

// The first get arrives before the new leader has loaded its records.
func TestNewLeaderDelaysReadsOfInheritedIntent(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		resolves := f.dropItems(func(i *item) bool { return i.message != nil && i.message.Step.Kind == transaction.StepResolve })
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		f.RunFor(200 * time.Millisecond)
		f.replaceLeader(f.other)
		get := f.startGet(f.other)
		f.RunFor(100 * time.Millisecond)
		resolves.release()
		require.EqualValues(t, 130, f.parseBalance(f.waitForResponse(get)))
	})
}

// Three clients read the hot account in a closed loop. Neither they nor the transfers starve.
func TestGetsOfHotKeyIncludeAcknowledgedTransfers(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		s := f.startStream()
		for range 30 {
			maxBalance := streamBalance - s.countAnswers()
			gets := []*call{f.startGet(f.home), f.startGet(f.home)}
			f.RunFor(time.Millisecond)
			for _, get := range append(gets, f.startGet(f.home)) {
				f.WaitUntil("the get", 45*time.Millisecond, func() bool { return get.response != nil })
				require.LessOrEqual(t, f.parseBalance(get.response), maxBalance)
			}
		}
		require.Less(t, f.stopStream(s), 45*time.Millisecond)
		require.Zero(t, f.getCounters(f.other).Attempts.AbortCounts)
	})
}

// The get waits for an intent that cannot end. Its hold must expire, and must not begin again before that intent has ended.
func TestBlockedGetDelaysTransfersOnlyOnce(t *testing.T) {
	runSchedule(t, func(f *fixture) {
		s := f.startStream()
		resolves := f.dropItems(func(i *item) bool {
			return i.message != nil && i.message.Step.Kind == transaction.StepResolve && i.message.Step.Attempt.Home == f.third
		})
		f.requireApplied(f.startTransfer(f.third, f.home, 1))
		get := f.startGet(f.home)
		f.RunFor(100 * time.Millisecond)
		firstCount := len(s.calls)
		f.RunFor(300 * time.Millisecond)
		f.stopStream(s)
		require.Less(t, f.stopStream(&stream{calls: s.calls[firstCount:]}), 25*time.Millisecond)
		require.Nil(t, get.response)
		resolves.release()
		require.Equal(t, streamBalance+1-s.countAnswers(), f.parseBalance(f.waitForResponse(get)))
	})
}

// The answer follows the votes. The get waits for the resolution, which needs the secondary site.
func TestKnownIssueManualPolicyBlocksGetsOfAcknowledgedTransfer(t *testing.T) {
	runScheduleWithOptions(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 6}, func(f *fixture) {
		f.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
		simtest.WaitUntilProvable(f.Cluster)
		f.requireApplied(f.startTransfer(f.home, f.other, 30))
		heal := f.Network.CutLink()
		f.RunFor(15 * time.Second)
		require.EqualValues(t, initialBalance, f.parseBalance(f.waitForResponse(f.startGet(f.third))))
		code := f.waitForResponse(f.startGet(f.other)).Code
		require.Contains(t, []command.Code{command.CodeOK, command.CodeTimeout}, code)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.CodeOK, code) })
		heal()
	})
}
