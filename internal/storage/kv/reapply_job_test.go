package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// stagedVersion is that of each transaction of stageTransaction.
const stagedVersion = 100

func newShardAfterPromotions(t *testing.T, promotionCount int) *promotedShard {
	shard := newPromotedShard(t)
	shard.promotionCount = 0
	for range promotionCount {
		shard.applyPromotion()
	}
	return shard
}

func (s *promotedShard) applyPromotion() {
	s.promotionCount++
	s.applyCommand(command.AppendPromotionMarker(nil, 1000))
}

// stageTransaction stages a transaction of generation 1 with one part for each key, and returns its commit.
func (s *promotedShard) stageTransaction(keys ...string) *command.JobCommand {
	state, _ := s.store.GetShardState(0)
	writer := command.JobWriter{ID: command.JobID(state.Applied.Index + 1)}
	header := &command.Reapplication{Version: stagedVersion, ReapplicationRules: command.ReapplicationRules{Generation: 1}}
	s.applyJobEntry(&command.JobCommand{Operation: command.JobBegin, ID: writer.ID, Kind: command.JobReapplication, Descriptor: encodeReapplication(header)})
	for _, key := range keys {
		part := makeReapplication(stagedVersion, key, conditionalRules)
		part.Writes[0].Key = []byte(key)
		require.Equal(s.t, command.StatusJobStaging, s.applyJobEntry(writer.MakeStage(encodeReapplication(part), false)).Status)
	}
	return writer.MakeCommit()
}

// applyJobEntry starts the next epoch.
func (s *promotedShard) applyJobEntry(next *command.JobCommand) command.Result {
	s.epoch++
	return s.applyEntry(command.AppendJobCommand(nil, next))
}

func (s *promotedShard) applyJobStep(commit *command.JobCommand) command.Result {
	return s.applyJobEntry(&command.JobCommand{Operation: command.JobStep, ID: commit.ID})
}

// finishJob requires that no read succeeds before the end.
func (s *promotedShard) finishJob(commit *command.JobCommand) command.Result {
	result := s.applyJobEntry(commit)
	for ; result.Status == command.StatusJobRunning; result = s.applyJobStep(commit) {
		_, err := s.store.Query(0, &command.Query{Kind: command.QueryScan})
		require.ErrorIs(s.t, err, ErrShardLocked)
	}
	return result
}

func (s *promotedShard) listUserKeys() []string { return s.listUserKeysAt(base.MaxEpoch) }

func (s *promotedShard) listUserKeysAt(epoch base.Epoch) (keys []string) {
	image, err := s.store.OpenView(0)
	require.NoError(s.t, err)
	defer image.Close()
	page, err := image.QueryAt(epoch, &command.Query{Kind: command.QueryScan})
	require.NoError(s.t, err)
	for _, item := range page.Items {
		keys = append(keys, string(item.Key))
	}
	return keys
}

// makeLaterTransaction returns a client's transaction in the export of generation 2.
func makeLaterTransaction(write command.ExportedWrite) *command.Reapplication {
	transaction := makeReapplication(base.VersionsPerGeneration+1, "later", conditionalRules)
	write.Version, transaction.Generation = transaction.Version, 2
	transaction.Writes[0] = write
	return transaction
}

func TestEverySnapshotHasWholeStagedTransaction(t *testing.T) {
	shard := newShardAfterPromotions(t, 1)
	commit := shard.stageTransaction("a", "b", "c")
	commitEpoch := shard.epoch + 1
	require.Equal(t, command.Result{Status: command.StatusApplied, Version: stagedVersion}, shard.finishJob(commit))
	require.Empty(t, shard.listUserKeysAt(commitEpoch))
	for epoch := commitEpoch + 1; epoch <= shard.epoch+1; epoch++ {
		require.Equal(t, []string{"a", "b", "c"}, shard.listUserKeysAt(epoch))
	}
	shard.deleteKey("a", 1)
	require.Equal(t, command.StatusApplicable, shard.finishJob(shard.stageTransaction("a", "b", "c")).Status)
	require.Equal(t, []string{"b", "c"}, shard.listUserKeys())
}

func TestConflictOfLastPartStopsWholeTransaction(t *testing.T) {
	applyLater := func(write command.ExportedWrite) func(*promotedShard) {
		write.Key = []byte("c")
		return func(s *promotedShard) {
			require.Equal(s.t, command.StatusApplied, s.reapplyTransaction(makeLaterTransaction(write)))
		}
	}
	for name, test := range map[string]struct {
		useKey   func(*promotedShard)
		expected command.Status
	}{
		"delete by a client":            {func(s *promotedShard) { s.deleteKey("c", 1) }, command.StatusConditionFailed},
		"put of the later export":       {applyLater(command.ExportedWrite{}), command.StatusConditionFailed},
		"delete of the later export":    {applyLater(command.ExportedWrite{Write: command.Write{Delete: true}}), command.StatusConditionFailed},
		"condition of the later export": {applyLater(command.ExportedWrite{IsCondition: true}), command.StatusKeyInCondition},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newShardAfterPromotions(t, 2)
			commit := shard.stageTransaction("a", "b", "c")
			test.useKey(shard)
			expectedKeys := shard.listUserKeys()
			require.Equal(t, command.Result{Status: test.expected, FailedCondition: 2, Version: stagedVersion}, shard.finishJob(commit))
			require.Equal(t, command.StatusDependent, shard.reapplyRequest(stagedVersion+1, "dependent", conditionalRules))
			require.Equal(t, test.expected, shard.previewRequest(stagedVersion, "repeated", conditionalRules))
			require.Equal(t, expectedKeys, shard.listUserKeys())
		})
	}
}

func TestCommittedTransactionOutlastsPromotions(t *testing.T) {
	for stepCount := range 6 {
		shard := newShardAfterPromotions(t, 2)
		commit := shard.stageTransaction("a", "b", "c")
		shard.applyJobEntry(commit)
		for range stepCount {
			shard.applyJobStep(commit)
		}
		position, err := shard.store.ReadReappliedPosition(0, 1, nil)
		require.NoError(t, err)
		require.EqualValues(t, stagedVersion, position)
		shard.applyPromotion()
		require.Equal(t, command.StatusApplied, shard.finishJob(commit).Status)
		require.Equal(t, []string{"a", "b", "c"}, shard.listUserKeys())
	}
}

func TestOmittedTransactionsAreConflicts(t *testing.T) {
	const transactionCount = 60
	shard := newShardAfterPromotions(t, 1)
	reapplyVersion := func(version base.Version) command.Status {
		next := makeReapplication(version, "id", unconditionalRules)
		next.Previous = version - 1
		return shard.reapplyTransaction(next)
	}
	for version := base.Version(3); version <= transactionCount; version += 3 {
		require.Equal(t, command.StatusApplied, reapplyVersion(version))
	}
	for version := base.Version(1); version <= transactionCount; version++ {
		require.Equal(t, version%3 != 0, reapplyVersion(version) == command.StatusMergedConflict, "version=%d", version)
	}
}

// newShardWithLegacyPart has the first part of the transaction of stageTransaction("a", "b"), from cluster version 4.
func newShardWithLegacyPart(t *testing.T) *promotedShard {
	shard, part := newPromotedShard(t), makeVersion4Reapplication(stagedVersion, "a", conditionalRules)
	shard.applyCommand(command.AppendVersion4PromotionMarker(nil))
	part.Requests, part.Legacy.RemainingPartCount = nil, 1
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(part)))
	require.Equal(t, command.StatusInterrupted, shard.runAction(command.ReapplyQuery))
	return shard
}

func (s *promotedShard) runAction(action command.ReapplyAction) command.Status {
	return s.reapplyTransaction(&command.Reapplication{Action: action, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: 1}})
}

func (s *promotedShard) putUserKey(key string) command.Status {
	return s.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte(key)}}}))
}

func TestJobCompletesInterruptedLegacyTransaction(t *testing.T) {
	shard := newShardWithLegacyPart(t)
	commit := shard.stageTransaction("a", "b")
	require.Equal(t, command.StatusWritesHeld, shard.putUserKey("b"))
	commitEpoch := shard.epoch + 1
	require.Equal(t, command.StatusApplied, shard.finishJob(commit).Status)
	require.Equal(t, command.StatusApplicable, shard.runAction(command.ReapplyQuery))
	require.Equal(t, command.StatusApplied, shard.putUserKey("c"))
	require.Equal(t, []string{"a", "b", "c"}, shard.listUserKeys())
	image, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	lowest, highest, err := image.FindPartialEpochs(1, 100)
	require.NoError(t, err)
	require.Equal(t, []base.Epoch{2, commitEpoch}, []base.Epoch{lowest, highest})
}

func TestConflictOfReleasedLegacyTransactionIsNoProofOfAbsence(t *testing.T) {
	shard := newShardWithLegacyPart(t)
	require.Equal(t, command.StatusApplicable, shard.runAction(command.ReapplyRelease))
	require.Equal(t, command.StatusApplied, shard.putUserKey("b"))
	for range 2 {
		require.Equal(t, command.StatusProgressLost, shard.finishJob(shard.stageTransaction("a", "b")).Status)
	}
}

func TestTentativeTransactionCompletesInterruptedLegacyRevert(t *testing.T) {
	shard, first := newPromotedShard(t), makeVersion4Reapplication(stagedVersion, string(command.MakeRewindRequestID("1")), conditionalRules)
	shard.applyCommand(command.AppendVersion4PromotionMarker(nil))
	first.Legacy.IsWithinRevert = true
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(first)))
	rest := makeReapplication(stagedVersion+5, string(command.MakeRewindRequestID("2")), command.ReapplicationRules{IsRefused: true})
	rest.IsTentative = true
	require.Equal(t, command.StatusProgressLost, shard.reapplyTransaction(rest))
	require.Equal(t, command.StatusInterrupted, shard.runAction(command.ReapplyQuery))
	require.Equal(t, command.StatusWritesHeld, shard.putUserKey("b"))
	rest.IsRefused = false
	require.Equal(t, command.StatusApplied, shard.reapplyTransaction(rest))
	require.Equal(t, command.StatusApplied, shard.putUserKey("b"))
}

func TestRepeatedRequestOfTransactionIsStoredOnce(t *testing.T) {
	shard := newShardAfterPromotions(t, 1)
	initialCount := shard.countRequestRecords()
	require.Equal(t, command.StatusApplied, shard.finishJob(shard.stageTransaction("a", "a", "a")).Status)
	next := makeReapplication(stagedVersion+1, "b", conditionalRules)
	next.Requests = slices.Repeat(next.Requests, 3)
	require.Equal(t, command.StatusApplied, shard.reapplyTransaction(next))
	require.Equal(t, initialCount+2, shard.countRequestRecords())
}
