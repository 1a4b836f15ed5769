package kv

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// advancePeriods sends requests with new IDs until count more periods have started.
func (s *promotedShard) advancePeriods(count uint32) {
	handle := s.store.getHandle(0)
	for end := handle.clock.period + count; handle.clock.period < end; {
		put := command.Command{RequestID: fmt.Append(nil, "clock-", handle.Applied.Index), Writes: []command.Write{{Key: []byte("clock")}}}
		require.Equal(s.t, command.StatusApplied, s.applyCommand(command.AppendCommand(nil, &put)))
	}
}

func makePayment(requestID string) []byte {
	addition := command.Write{Key: []byte("counter"), Add: &command.Addition{Amount: 1, Min: math.MinInt64, Max: math.MaxInt64}}
	return command.AppendCommand(nil, &command.Command{RequestID: []byte(requestID), Writes: []command.Write{addition}})
}

// exportPayment returns the result of makePayment as the old site has executed it at version.
func exportPayment(t testing.TB, requestID string, version base.Version) *command.Reapplication {
	var payment command.Command
	require.NoError(t, command.DecodeCommand(makePayment(requestID), &payment))
	sums := command.MakeCounters(1)
	exported := &command.Reapplication{Version: version, Writes: payment.ListExportedWrites(version), Requests: []command.RequestRecord{{
		RequestID: payment.RequestID, Fingerprint: command.ComputeFingerprint(makePayment(requestID)),
		Result: command.Result{Status: command.StatusApplied, Version: version, Counters: sums},
	}}}
	exported.Generation, exported.IsCommand = 1, true
	command.SetSums(exported.Writes, sums)
	return exported
}

// previewPayment returns command.StatusApplied if the shard has the payment, and command.StatusApplicable if it would execute it.
func (s *promotedShard) previewPayment(requestID string) command.Status {
	exported := exportPayment(s.t, requestID, 100)
	exported.IsDryRun = true
	result := s.applyEntry(encodeReapplication(exported))
	if result.Status == command.StatusApplicable && result.Replayed { // It is skipped unless the sender finds an earlier conflict.
		return command.StatusApplied
	}
	return result.Status
}

func TestPinKeepsRetriesUpToItsLimit(t *testing.T) {
	const limit, periodCountWithinLimit = 200, 12 // A period has 11 requests.
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil, limit))
	shard.advancePeriods(periodCountWithinLimit)
	shard.applyCommand(makePayment("late"))
	shard.advancePeriods(periodCount)
	require.Equal(t, []command.Status{command.StatusApplied, command.StatusApplicable}, []command.Status{shard.previewPayment("late"), shard.previewPayment("absent")})

	shard.advancePeriods(periodCountWithinLimit)
	shard.applyCommand(makePayment("beyond"))
	shard.advancePeriods(periodCountWithinLimit)
	require.Less(t, shard.countRequestRecords(), limit+50)
	require.Equal(t, command.StatusApplied, shard.previewPayment("late"))
	require.Equal(t, command.StatusPresenceUnknown, shard.previewPayment("beyond"))
	require.Equal(t, command.StatusPresenceUnknown, shard.previewPayment("absent"))
}

func TestImageHasPinnedPeriods(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil, 1000))
	shard.advancePeriods(2 * periodCount)
	image, err := shard.store.OpenImage(0)
	require.NoError(t, err)
	defer image.Close()
	decoded, err := decodeChunk(readChunks(t, image, math.MaxInt32)[0])
	require.NoError(t, err)
	require.Equal(t, image.record.pins, decoded.header.extensions.pins)
}

func TestReleaseKeepsPeriodsOfOtherPin(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil, 1000))
	shard.advancePeriods(2 * periodCount)
	shard.promotionCount++
	shard.applyCommand(command.AppendPromotionMarker(nil, 1000))
	shard.advancePeriods(2 * periodCount)
	shard.applyCommand(makePayment("late"))
	shard.advancePeriods(periodCount)
	pinnedCount := shard.countRequestRecords()
	shard.applyCommand(command.AppendPinRelease(nil, 3))
	require.Equal(t, pinnedCount, shard.countRequestRecords())
	require.Equal(t, []base.Generation{2}, shard.store.ListPinningGenerations(0))
	require.Equal(t, command.StatusApplied, shard.previewPayment("late"))
	shard.applyCommand(command.AppendPinRelease(nil, 2))
	require.Less(t, shard.countRequestRecords(), 50)
	require.Empty(t, shard.store.ListPinningGenerations(0))
	require.Equal(t, command.StatusPresenceUnknown, shard.previewPayment("late"))
}

// A promotion of version.V5 has recorded only the retries of its first periods.
func TestResolutionOfVersion5ConflictRefusesPossibleRetry(t *testing.T) {
	for name, test := range map[string]struct {
		periodCount uint32
		expected    command.Result
	}{
		"timely": {0, command.Result{Status: command.StatusApplied, Replayed: true}},
		"late":   {periodCount, command.Result{Status: command.StatusPresenceUnknown}},
	} {
		t.Run(name, func(t *testing.T) {
			shard, exported := newPromotedShard(t), exportPayment(t, "retried", 100)
			shard.applyCommand(command.AppendVersion5PromotionMarker(nil))
			shard.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("counter"), Value: []byte("5")}}}))
			exported.IsVersion5 = true
			require.Equal(t, command.StatusConditionFailed, shard.reapplyTransaction(exported))
			shard.advancePeriods(test.periodCount)
			shard.applyCommand(makePayment("retried"))
			shard.advancePeriods(2 * periodCount)
			exported.Action, exported.IsVersion5 = command.ReapplyForce, false
			result := shard.applyEntry(encodeReapplication(exported))
			require.Equal(t, test.expected, command.Result{Status: result.Status, Replayed: result.Replayed})
		})
	}
}

func TestRejectionInPinnedPeriodIsConflict(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil, 1000))
	shard.advancePeriods(periodCount)
	rejected := command.Command{RequestID: []byte("overflow"), Conditions: []command.Condition{{Key: []byte("absent"), Version: 1}}}
	for range maxTombstoneCount/command.MaxOperationCount + 1 { // The shard then discards the tombstones of its rejections.
		rejected.Writes = make([]command.Write, command.MaxOperationCount)
		shard.applyCommand(command.AppendCommand(nil, &rejected))
	}
	shard.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("counter"), Value: []byte("text")}}}))
	require.Equal(t, command.StatusNotInteger, shard.applyCommand(makePayment("late")))
	shard.advancePeriods(periodCount)
	require.Equal(t, command.StatusRequestIDReused, shard.previewPayment("late"))
}

// BenchmarkPresenceLookup measures the dry run of one addition after 1,000 pinned periods, which last at least a week.
func BenchmarkPresenceLookup(b *testing.B) {
	shard := &promotedShard{t: b, store: buildStore(b, openFileEngine(b, b.TempDir(), 64<<20), Options{}, 0, nil), promotionCount: 1, epoch: 1}
	shard.applyCommand(command.AppendPromotionMarker(nil, math.MaxInt32))
	shard.applyCommand(makePayment("other"))
	shard.advancePeriods(1000)
	require.NoError(b, shard.store.engine.Flush())
	for b.Loop() {
		require.Equal(b, command.StatusApplicable, shard.previewPayment("absent"))
	}
}

// No client has retried the payment. The limit of a real marker lasts for 75 minutes at 60,000 writes/s.
func TestKnownIssueFullPinLeavesDroppedAdditionUndecided(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil, 200))
	shard.applyCommand(makePayment("other"))
	require.Equal(t, command.StatusApplicable, shard.previewPayment("dropped"))
	shard.advancePeriods(40) // A period has 11 requests.
	status := shard.previewPayment("dropped")
	require.Contains(t, []command.Status{command.StatusApplicable, command.StatusPresenceUnknown}, status)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusApplicable, status) })
}
