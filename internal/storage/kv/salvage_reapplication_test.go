package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// salvageAfterReapplications returns a shard that has processed exported, and then lost the records with lostPrefix.
func salvageAfterReapplications(t *testing.T, lostPrefix []byte, exported ...*command.Reapplication) *promotedShard {
	return salvageAfterPromotions(t, 1, lostPrefix, exported...)
}

func salvageAfterPromotions(t *testing.T, promotionCount uint32, lostPrefix []byte, exported ...*command.Reapplication) *promotedShard {
	marker := command.AppendPromotionMarker(nil, 1000)
	if exported[0].Legacy != nil {
		marker = command.AppendVersion3PromotionMarker(nil)
	}
	log := slices.Repeat([]raft.Entry{{Data: marker}}, int(promotionCount))
	for _, next := range exported {
		log = append(log, raft.Entry{Data: encodeReapplication(next)})
	}
	log = append(log, raft.Entry{Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()})
	for index := range log {
		log[index].Index = base.LogIndex(index + 1)
		log[index].Term = base.MakeRecoveryTerm(min(uint32(index+1), promotionCount)*base.RecoveriesPerGeneration) + 1
	}
	shard, device := newPromotedShard(t), enginetest.NewOpenDisk(ListEngineKinds())
	shard.store = buildStore(t, device.GetEngine(), Options{}, 0, log[:len(log)-1])
	shard.promotionCount = promotionCount
	damaged := recordloss.MakePrefixRange(new(shardRecord).makeEngineKey(lostPrefix))
	device.DamageRange(damaged)
	source := surveyStore(t, shard.store, log)
	patch, err := MergeReplicas(source, []*replicamerge.Source{source}, base.LogIndex(len(log)))
	require.NoError(t, err)
	require.NotEmpty(t, patch.Loss)
	require.NoError(t, shard.store.DiscardRange(damaged))
	require.NoError(t, shard.store.SalvageShard(0, patch))
	return shard
}

// The put must not return after the delete of its key.
func TestSalvageKeepsReappliedPosition(t *testing.T) {
	for _, test := range []struct {
		legacy   *command.LegacyReapplication
		expected command.Status
	}{
		{nil, command.StatusApplied},
		{&command.LegacyReapplication{}, command.StatusProgressLost},
		{&command.LegacyReapplication{TracksCommandConflicts: true}, command.StatusProgressLost},
	} {
		put, deletion := makeReapplication(1, "put", unconditionalRules), makeReapplication(2, "delete", unconditionalRules)
		put.Legacy, deletion.Legacy, deletion.Writes[0].Delete = test.legacy, test.legacy, true
		shard := salvageAfterReapplications(t, recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil), put, deletion)
		require.Equal(t, test.expected, shard.reapplyTransaction(put))
		require.Empty(t, shard.listUserKeys())
		require.Equal(t, test.expected, shard.reapplyRequest(3, "next", unconditionalRules))
	}
}

func TestSalvageOfConflictRecordsMakesResultsUnknown(t *testing.T) {
	refused := makeReapplication(1, "refused", command.ReapplicationRules{IsRefused: true})
	shard := salvageAfterReapplications(t, recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil), refused)
	require.Equal(t, command.StatusProgressLost, shard.reapplyTransaction(refused))
	require.Equal(t, command.StatusProgressLost, shard.reapplyRequest(2, "dependent", conditionalRules))
}

func TestSalvageOfLaterDeleteStopsWholeTransaction(t *testing.T) {
	lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, 1, []byte("b")))
	shard := salvageAfterPromotions(t, 2, lostPrefix, makeLaterTransaction(command.ExportedWrite{Write: command.Write{Key: []byte("b"), Delete: true}}))
	require.Equal(t, command.StatusProgressLost, shard.finishJob(shard.stageTransaction("a", "b")).Status)
	require.Empty(t, shard.listUserKeys())
}

var transactionFormats = []func(base.Version, string, command.ReapplicationRules) *command.Reapplication{makeReapplication, makeVersion4Reapplication}

func TestSalvageOfConflictKeyAffectsOnlyUnprocessedTransactions(t *testing.T) {
	for _, makeTransaction := range transactionFormats {
		rules := command.ReapplicationRules{IsUnconditional: true}
		first, second, third := makeTransaction(1, "first", rules), makeTransaction(2, "second", rules), makeTransaction(3, "third", rules)
		second.Writes[0].Delete, second.FirstDiverged, second.LastDiverged = true, 2, 2 // Its key has a record even without a conflict.
		lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, 1, second.Writes[0].Key))
		for hasConflict, expected := range map[bool]command.Status{true: command.StatusProgressLost, false: command.StatusApplied} {
			second.IsRefused = hasConflict
			shard := salvageAfterReapplications(t, lostPrefix, first, second)
			assert.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(first)))
			assert.Equal(t, expected, shard.applyCommand(encodeReapplication(third)))
		}
	}
}

func TestReapplicationConflictsAfterSalvageOfOverlap(t *testing.T) {
	for _, makeTransaction := range transactionFormats {
		rules := command.ReapplicationRules{}
		earlier, later := makeTransaction(1, "earlier", rules), makeTransaction(base.VersionsPerGeneration+1, "later", rules)
		later.Generation, later.Writes[0].IsUpdate = 2, true
		applyLaterExport := func(lostGeneration uint32) command.Status {
			lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, lostGeneration, later.Writes[0].Key))
			return salvageAfterPromotions(t, 2, lostPrefix, earlier).applyCommand(encodeReapplication(later))
		}
		require.Equal(t, command.StatusConditionFailed, applyLaterExport(1))
		assert.Equal(t, command.StatusProgressLost, applyLaterExport(2))
	}
}

func TestReapplicationConflictsAfterSalvageOfVersion3Conflict(t *testing.T) {
	first := makeVersion3Reapplication(1, "put", command.ReapplicationRules{})
	first.IsRefused = true
	repeatPut := func(lostGeneration uint32) command.Status {
		lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, lostGeneration, first.Writes[0].Key))
		return salvageAfterReapplications(t, lostPrefix, first).reapplyRequest(1, "put", command.ReapplicationRules{})
	}
	require.Equal(t, command.StatusRefused, repeatPut(2))
	assert.Equal(t, command.StatusProgressLost, repeatPut(1))
}

func TestSalvageKeepsKeysOfDryRun(t *testing.T) {
	put := makeVersion4Reapplication(1, "put", command.ReapplicationRules{})
	log := []raft.Entry{{Data: command.AppendVersion3PromotionMarker(nil)}, {Data: encodeReapplication(put)}}
	put.IsDryRun = true
	log = append(log, raft.Entry{Data: encodeReapplication(put)}, raft.Entry{Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()})
	for index := range log {
		log[index].Index, log[index].Term = base.LogIndex(index+1), base.MakeRecoveryTerm(base.RecoveriesPerGeneration)+1
	}
	device := enginetest.NewOpenDisk(ListEngineKinds())
	store := buildStore(t, device.GetEngine(), Options{}, 0, log[:2])
	device.DamageRange(recordloss.MakePrefixRange(new(shardRecord).makeEngineKey(makePositionLossKey(1))))
	source := surveyStore(t, store, log)
	patch, err := MergeReplicas(source, []*replicamerge.Source{source}, base.LogIndex(len(log)))
	require.NoError(t, err)
	require.NotEmpty(t, patch.Loss)
	require.Empty(t, patch.Loss.Intersect(recordloss.AllUserKeys))
}

func TestSalvageKeepsHoldOfPartialTransaction(t *testing.T) {
	part := makeVersion4Reapplication(1, "first", command.ReapplicationRules{})
	part.Legacy.RemainingPartCount = 1
	queryHold := func(lostKey []byte) command.Status {
		lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, 1, lostKey))
		return salvageAfterReapplications(t, lostPrefix, part).runHoldAction(command.HoldQuery)
	}
	require.Equal(t, command.StatusRefused, queryHold([]byte("other")))
	assert.Equal(t, command.StatusRefused, queryHold(nil))
	shard := salvageAfterReapplications(t, makePositionLossKey(1), part)
	require.Equal(t, command.StatusApplicable, shard.runHoldAction(command.HoldRelease))
	assert.Equal(t, command.StatusApplicable, shard.runHoldAction(command.HoldQuery))
}

func TestSalvageOfOtherKeysSplitsNoTransaction(t *testing.T) {
	first := makeVersion4Reapplication(base.VersionsPerGeneration+1, "first", command.ReapplicationRules{})
	last := makeVersion4Reapplication(first.Version, "last", first.ReapplicationRules)
	first.Generation, first.Legacy.RemainingPartCount, last.Generation, last.Writes[0].Key = 2, 1, 2, []byte("b")
	query := &command.Reapplication{Legacy: &command.LegacyReapplication{TracksCommandConflicts: true, HoldAction: command.HoldQuery}, IsDryRun: true, ReapplicationRules: first.ReapplicationRules}
	isCompletedOrHeld := func(lostGeneration uint32) bool {
		lostPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, lostGeneration, []byte("other")))
		shard := salvageAfterPromotions(t, 2, lostPrefix, first)
		require.Equal(t, command.StatusRefused, shard.applyCommand(encodeReapplication(query)))
		return shard.applyCommand(encodeReapplication(last)) == command.StatusApplied ||
			shard.applyCommand(encodeReapplication(query)) == command.StatusRefused
	}
	require.True(t, isCompletedOrHeld(1))
	require.True(t, isCompletedOrHeld(2))
}

func TestInterruptedLegacyTransactionStaysKnown(t *testing.T) {
	part := makeVersion4Reapplication(stagedVersion, "a", conditionalRules)
	part.Legacy.RemainingPartCount = 1
	later := makeLaterTransaction(command.ExportedWrite{Write: command.Write{Key: []byte("unrelated"), Delete: true}})
	later.Legacy = &command.LegacyReapplication{TracksCommandConflicts: true}
	unrelatedPrefix := recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, 3, nil))
	for name, shard := range map[string]*promotedShard{
		"salvaged position":                      salvageAfterPromotions(t, 1, makePositionLossKey(1), part),
		"salvaged position of earlier promotion": salvageAfterPromotions(t, 2, makePositionLossKey(1), part),
		"later export":                           salvageAfterPromotions(t, 2, unrelatedPrefix, later, part),
	} {
		for range 2 { // The query converts the progress.
			require.Equal(t, []base.Epoch{10, 20}, shard.findPartialEpochs(10, 20), name)
			require.Equal(t, command.StatusInterrupted, shard.runAction(command.ReapplyQuery), name)
		}
	}
}
