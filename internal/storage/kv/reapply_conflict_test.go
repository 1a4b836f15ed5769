package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// rejectRequests applies commands with a failed condition. The IDs of all but about the last 30 then expire.
func (s *promotedShard) rejectRequests(prefix string, count int) {
	rejected := command.Command{Conditions: []command.Condition{{Key: []byte("absent"), Version: 1}}, Writes: []command.Write{{Key: []byte("a")}}}
	for index := range count {
		rejected.RequestID = fmt.Append(nil, prefix, index)
		require.Equal(s.t, command.StatusConditionFailed, s.applyCommand(command.AppendCommand(nil, &rejected)))
	}
}

func makeReapplication(version base.Version, requestID string, rules command.ReapplicationRules) *command.Reapplication {
	rules.Generation = 1
	return &command.Reapplication{
		Version: version, ReapplicationRules: rules, Writes: []command.ExportedWrite{{Write: command.Write{Key: []byte("a")}, Version: version}},
		Requests: []command.RequestRecord{{RequestID: []byte(requestID), Result: command.Result{Status: command.StatusApplied, Version: version}}},
	}
}

func makeVersion3Reapplication(version base.Version, requestID string, rules command.ReapplicationRules) *command.Reapplication {
	exported := makeReapplication(version, requestID, rules)
	exported.Legacy = &command.LegacyReapplication{}
	return exported
}

func makeVersion4Reapplication(version base.Version, requestID string, rules command.ReapplicationRules) *command.Reapplication {
	exported := makeVersion3Reapplication(version, requestID, rules)
	exported.Legacy.TracksCommandConflicts = true
	return exported
}

func encodeReapplication(exported *command.Reapplication) []byte {
	if exported.Legacy != nil {
		return command.AppendLegacyReapplication(nil, exported)
	}
	return command.AppendReapplication(nil, exported)
}

// runWithEachFormat checks the current rules, and those with which the entries of earlier releases replay.
func runWithEachFormat(t *testing.T, script func(*testing.T, *promotedShard)) {
	for name, legacy := range map[string]*command.LegacyReapplication{"version=3": {}, "version=4": {TracksCommandConflicts: true}, "current": nil} {
		t.Run(name, func(t *testing.T) {
			shard := newPromotedShard(t)
			shard.legacy = legacy
			script(t, shard)
		})
	}
}

func (s *promotedShard) reapplyTransaction(exported *command.Reapplication) command.Status {
	exported.Legacy = s.legacy
	return s.applyCommand(encodeReapplication(exported))
}

func (s *promotedShard) reapplyRequest(version base.Version, requestID string, rules command.ReapplicationRules) command.Status {
	return s.reapplyTransaction(makeReapplication(version, requestID, rules))
}

func (s *promotedShard) previewRequest(version base.Version, requestID string, rules command.ReapplicationRules) command.Status {
	preview := makeReapplication(version, requestID, rules)
	preview.IsDryRun = true
	return s.reapplyTransaction(preview)
}

var (
	conditionalRules   = command.ReapplicationRules{}
	unconditionalRules = command.ReapplicationRules{IsUnconditional: true}
)

func TestRejectionsBeyondTombstoneLimitAreUnknown(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
		shard.rejectRequests("rejected", maxTombstoneCount)
		require.Equal(t, command.StatusRequestIDReused, shard.previewRequest(1, "rejected0", conditionalRules))
		require.Equal(t, command.StatusApplicable, shard.previewRequest(1, "other", conditionalRules))
		shard.rejectRequests("excess", 1)
		require.Equal(t, command.StatusRejectionsUnknown, shard.previewRequest(1, "rejected0", conditionalRules))
		require.Equal(t, command.StatusApplicable, shard.previewRequest(1, "other", unconditionalRules))
		require.Less(t, shard.countRequestRecords(), 50)
	})
}

func TestMergedTransactionConflictsWithRejectedWriteOfItsKey(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
		shard.rejectRequests("expired", 1)
		merged := makeReapplication(1, "other", command.ReapplicationRules{IsMerged: true})
		merged.IsDryRun = true
		require.Equal(t, command.StatusRejectionsUnknown, shard.reapplyTransaction(merged))
		merged.Writes[0].Key = []byte("b")
		require.Equal(t, command.StatusApplicable, shard.reapplyTransaction(merged))
	})
}

// Replicas of cluster version 2 apply the same log, so a promotion without a marker must store no tombstone of a rejection.
func TestRejectionsWithoutMarkerAreUnknownOnceExpired(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		shard.rejectRequests("first", 1)
		require.Equal(t, 2, shard.countRequestRecords(), "the request ID, and the header of the deleted keys")
		require.Equal(t, command.StatusRequestIDReused, shard.previewRequest(1, "first0", conditionalRules))
		require.Equal(t, command.StatusApplicable, shard.previewRequest(1, "other", conditionalRules))
		shard.rejectRequests("later", 40)
		require.Equal(t, command.StatusRejectionsUnknown, shard.previewRequest(1, "first0", conditionalRules))
	})
}

func TestTombstonesWithMarkerLastForTwoPromotions(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
		shard.deleteKey("a", 1)
		for _, expected := range []command.Status{command.StatusConditionFailed, command.StatusDeletesUnknown} {
			shard.promotionCount++
			shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
			shard.deleteKey("other", 1)
			require.Equal(t, expected, shard.previewRequest(1, "dropped", unconditionalRules))
		}
	})
}

// The current rules skip the retry of a diverged entry instead, and so let no other write replace its value.
func TestDivergedKeyConflicts(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		require.Equal(t, command.StatusApplied, shard.reapplyRequest(5, "retained", conditionalRules))
		expectedPut := command.StatusApplicable
		if shard.legacy == nil {
			expectedPut = command.StatusDiverged
		}
		rules := command.ReapplicationRules{FirstDiverged: 4, LastDiverged: 6, IsCommand: true}
		require.Equal(t, command.StatusDiverged, shard.previewRequest(9, "other", rules))
		retry := makeReapplication(9, "retained", rules)
		retry.IsDryRun, retry.Legacy = true, shard.legacy
		preview := shard.applyEntry(encodeReapplication(retry))
		require.Equal(t, command.StatusApplicable, preview.Status, "it may depend on a conflict of the dry run")
		require.Equal(t, shard.legacy == nil, preview.Replayed, "the dry run counts it as skipped")
		rules.IsUnconditional = true
		require.Equal(t, expectedPut, shard.previewRequest(9, "other", rules))
		if shard.legacy == nil { // The key has a diverged value, so only a skipped transaction has no conflict.
			require.Equal(t, command.StatusApplied, shard.reapplyRequest(9, "retained", rules))
		}
	})
}

// Another export may have created a key that the compared one would have to delete.
func TestComparedExportConflictsWithLaterPosition(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		require.Equal(t, command.StatusApplied, shard.reapplyRequest(5, "first", conditionalRules))
		require.Equal(t, command.StatusShardChanged, shard.previewRequest(9, "merged", command.ReapplicationRules{ComparedAt: 1}))
		require.Equal(t, command.StatusApplicable, shard.previewRequest(9, "merged", command.ReapplicationRules{ComparedAt: 5}))
	})
}

// The old site executed the request ID again after it had expired.
func TestRequestIDOfTwoDroppedTransactionsIsNoRetry(t *testing.T) {
	runWithEachFormat(t, func(t *testing.T, shard *promotedShard) {
		shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
		shard.deleteKey("other", 1)
		require.Equal(t, command.StatusApplied, shard.reapplyRequest(5, "repeated", conditionalRules))
		require.Equal(t, command.StatusApplied, shard.reapplyRequest(9, "repeated", conditionalRules))
	})
}

func TestRejectedWriteOfConditionKeyIsNoRetry(t *testing.T) {
	shard, key := newPromotedShard(t), []byte("rejected")
	shard.applyCommand(command.AppendVersion4PromotionMarker(nil))
	rejected := command.Command{RequestID: []byte("id"), Conditions: []command.Condition{{Key: key, Version: 1}}, Writes: []command.Write{{Key: key}}}
	require.Equal(t, command.StatusConditionFailed, shard.applyCommand(command.AppendCommand(nil, &rejected)))
	for isCondition, expected := range map[bool]command.Status{false: command.StatusRejectionsUnknown, true: command.StatusApplicable} {
		merged := makeReapplication(1, "merged", command.ReapplicationRules{IsMerged: true})
		merged.IsDryRun = true
		merged.Writes = append(merged.Writes, command.ExportedWrite{Write: command.Write{Key: key}, Version: 1, IsCondition: isCondition})
		require.Equal(t, expected, shard.reapplyTransaction(merged))
	}
}
