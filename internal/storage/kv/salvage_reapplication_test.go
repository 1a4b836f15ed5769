package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

// salvageAfterReapplications returns a shard that has processed exported, and then lost the records with lostPrefix.
func salvageAfterReapplications(t *testing.T, lostPrefix []byte, exported ...*command.Reapplication) *promotedShard {
	return salvageAfterPromotions(t, 1, lostPrefix, exported...)
}

func salvageAfterPromotions(t *testing.T, promotionCount uint32, lostPrefix []byte, exported ...*command.Reapplication) *promotedShard {
	log := slices.Repeat([]raft.Entry{{Data: command.AppendPromotionMarker(nil)}}, int(promotionCount))
	for _, next := range exported {
		log = append(log, raft.Entry{Data: command.AppendReapplication(nil, next)})
	}
	log = append(log, raft.Entry{Kind: raft.EntrySalvage, Data: new(SalvagePlan).Encode()})
	for index := range log {
		log[index].Index = base.LogIndex(index + 1)
		log[index].Term = base.MakeRecoveryTerm(min(uint32(index+1), promotionCount)*base.RecoveriesPerGeneration) + 1
	}
	shard, device := newPromotedShard(t), enginetest.NewOpenDisk(ListEngineKinds())
	shard.store = buildStore(t, device.GetEngine(), Options{}, 0, log[:len(log)-1])
	shard.promotionCount = promotionCount
	damaged := makePrefixRange(new(shardRecord).makeEngineKey(lostPrefix))
	device.DamageRange(damaged)
	source := surveyStore(t, shard.store, log)
	patch, err := MergeReplicas(source, []*SalvageSource{source}, base.LogIndex(len(log)))
	require.NoError(t, err)
	require.NotEmpty(t, patch.Loss)
	require.NoError(t, shard.store.DiscardRange(damaged))
	require.NoError(t, shard.store.SalvageShard(0, patch))
	return shard
}

// repeatPutAfterSalvage returns the status of a put that the shard had reapplied before a delete of its key.
func repeatPutAfterSalvage(t *testing.T, hasVersion4 bool) command.Status {
	rules := command.ReapplicationRules{IsUnconditional: true, HasVersion4: hasVersion4}
	put, deletion := makeReapplication(1, "put", rules), makeReapplication(2, "delete", rules)
	deletion.Writes[0].Delete = true
	shard := salvageAfterReapplications(t, makeRequestLossKey(reapplicationPeriod, nil), put, deletion)
	status := shard.applyCommand(command.AppendReapplication(nil, put))
	require.Equal(t, status, shard.applyCommand(command.AppendReapplication(nil, put)))
	return status
}

func TestReapplicationConflictsAfterSalvageOfPosition(t *testing.T) {
	assert.Equal(t, command.StatusProgressLost, repeatPutAfterSalvage(t, true))
}

func TestKnownIssueVersion3SalvageDropsReappliedPosition(t *testing.T) {
	status := repeatPutAfterSalvage(t, false)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, command.StatusApplied, status) })
}

func TestSalvageOfConflictKeyAffectsOnlyUnprocessedTransactions(t *testing.T) {
	rules := command.ReapplicationRules{IsUnconditional: true, HasVersion4: true}
	first, second, third := makeReapplication(1, "first", rules), makeReapplication(2, "second", rules), makeReapplication(3, "third", rules)
	second.Writes[0].Delete, second.FirstDiverged, second.LastDiverged = true, 2, 2 // Its key has a record even without a conflict.
	lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, 1, second.Writes[0].Key))
	for hasConflict, expected := range map[bool]command.Status{true: command.StatusProgressLost, false: command.StatusApplied} {
		second.IsRefused = hasConflict
		shard := salvageAfterReapplications(t, lostPrefix, first, second)
		assert.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, first)))
		assert.Equal(t, expected, shard.applyCommand(command.AppendReapplication(nil, third)))
	}
}

func TestReapplicationConflictsAfterSalvageOfOverlap(t *testing.T) {
	rules := command.ReapplicationRules{HasVersion4: true}
	earlier, later := makeReapplication(1, "earlier", rules), makeReapplication(base.VersionsPerGeneration+1, "later", rules)
	later.Generation, later.Writes[0].IsUpdate = 2, true
	applyLaterExport := func(lostGeneration uint32) command.Status {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, lostGeneration, later.Writes[0].Key))
		return salvageAfterPromotions(t, 2, lostPrefix, earlier).applyCommand(command.AppendReapplication(nil, later))
	}
	require.Equal(t, command.StatusConditionFailed, applyLaterExport(1))
	assert.Equal(t, command.StatusProgressLost, applyLaterExport(2))
}

func TestReapplicationConflictsAfterSalvageOfVersion3Conflict(t *testing.T) {
	first := makeReapplication(1, "put", command.ReapplicationRules{})
	first.IsRefused = true
	repeatPut := func(lostGeneration uint32) command.Status {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, lostGeneration, first.Writes[0].Key))
		return salvageAfterReapplications(t, lostPrefix, first).reapplyRequest(1, "put", command.ReapplicationRules{HasVersion4: true})
	}
	require.Equal(t, command.StatusRefused, repeatPut(2))
	assert.Equal(t, command.StatusProgressLost, repeatPut(1))
}

func TestSalvageKeepsKeysOfDryRun(t *testing.T) {
	put := makeReapplication(1, "put", command.ReapplicationRules{HasVersion4: true})
	log := []raft.Entry{{Data: command.AppendPromotionMarker(nil)}, {Data: command.AppendReapplication(nil, put)}}
	put.IsDryRun = true
	log = append(log, raft.Entry{Data: command.AppendReapplication(nil, put)}, raft.Entry{Kind: raft.EntrySalvage, Data: new(SalvagePlan).Encode()})
	for index := range log {
		log[index].Index, log[index].Term = base.LogIndex(index+1), base.MakeRecoveryTerm(base.RecoveriesPerGeneration)+1
	}
	device := enginetest.NewOpenDisk(ListEngineKinds())
	store := buildStore(t, device.GetEngine(), Options{}, 0, log[:2])
	device.DamageRange(makePrefixRange(new(shardRecord).makeEngineKey(makePositionLossKey(1))))
	source := surveyStore(t, store, log)
	patch, err := MergeReplicas(source, []*SalvageSource{source}, base.LogIndex(len(log)))
	require.NoError(t, err)
	require.NotEmpty(t, patch.Loss)
	require.Empty(t, patch.Loss.intersectLoss(allUserKeys))
}

func TestSalvageKeepsHoldOfPartialTransaction(t *testing.T) {
	part := makeReapplication(1, "first", command.ReapplicationRules{HasVersion4: true})
	part.RemainingPartCount = 1
	queryHold := func(lostKey []byte) command.Status {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, 1, lostKey))
		return salvageAfterReapplications(t, lostPrefix, part).runHoldAction(command.HoldQuery)
	}
	require.Equal(t, command.StatusRefused, queryHold([]byte("other")))
	assert.Equal(t, command.StatusRefused, queryHold(nil))
	shard := salvageAfterReapplications(t, makePositionLossKey(1), part)
	require.Equal(t, command.StatusApplicable, shard.runHoldAction(command.HoldRelease))
	assert.Equal(t, command.StatusApplicable, shard.runHoldAction(command.HoldQuery))
}

func TestKnownIssueSalvageDropsPartialEpochs(t *testing.T) {
	part := makeReapplication(1, "first", command.ReapplicationRules{HasVersion4: true})
	part.RemainingPartCount = 1
	findLastPartialEpoch := func(lostKey []byte) base.Epoch {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, 1, lostKey))
		image, err := salvageAfterReapplications(t, lostPrefix, part).store.OpenView(0)
		require.NoError(t, err)
		defer image.Close()
		_, highest, err := image.FindPartialEpochs(1, 20)
		require.NoError(t, err)
		return highest
	}
	require.NotZero(t, findLastPartialEpoch([]byte("other")))
	epoch := findLastPartialEpoch(nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, epoch) })
}

func TestKnownIssueSalvageEndsHoldAfterSecondPromotion(t *testing.T) {
	part := makeReapplication(1, "first", command.ReapplicationRules{HasVersion4: true})
	part.RemainingPartCount = 1
	query := &command.Reapplication{HoldAction: command.HoldQuery, IsDryRun: true, ReapplicationRules: part.ReapplicationRules}
	queryHold := func(lostKey []byte) command.Status {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, 1, lostKey))
		return salvageAfterPromotions(t, 2, lostPrefix, part).applyCommand(command.AppendReapplication(nil, query))
	}
	require.Equal(t, command.StatusRefused, queryHold([]byte("other")))
	status := queryHold(nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusRefused, status) })
}

func TestSalvageOfOtherKeysSplitsNoTransaction(t *testing.T) {
	first := makeReapplication(base.VersionsPerGeneration+1, "first", command.ReapplicationRules{HasVersion4: true})
	last := makeReapplication(first.Version, "last", first.ReapplicationRules)
	first.Generation, first.RemainingPartCount, last.Generation, last.Writes[0].Key = 2, 1, 2, []byte("b")
	query := &command.Reapplication{HoldAction: command.HoldQuery, IsDryRun: true, ReapplicationRules: first.ReapplicationRules}
	isCompletedOrHeld := func(lostGeneration uint32) bool {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, lostGeneration, []byte("other")))
		shard := salvageAfterPromotions(t, 2, lostPrefix, first)
		require.Equal(t, command.StatusRefused, shard.applyCommand(command.AppendReapplication(nil, query)))
		return shard.applyCommand(command.AppendReapplication(nil, last)) == command.StatusApplied ||
			shard.applyCommand(command.AppendReapplication(nil, query)) == command.StatusRefused
	}
	require.True(t, isCompletedOrHeld(1))
	require.True(t, isCompletedOrHeld(2))
}
