package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
)

const unwrittenPrefix = "the write of an unfinished transaction, restore, revert or apply to "

// salvageShard replaces the store with the result of a salvage, and returns the lines of the loss.
func (f *stepFixture) salvageShard(t *testing.T, damaged engine.KeyRange, appliedCounts ...int) []string {
	store, loss := salvageRange(t, version.Latest, f.log, damaged, appliedCounts...)
	f.store, f.log = store, append(f.log, raft.Entry{})
	return loss.DescribeRanges()
}

func TestSalvageReplaysStepsAndKeepsIntents(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "lost", "1")
	f.writeKey("", "a", "10")
	first := f.prepareRequest("id", makeDebit("a", 3))
	appliedCount := len(f.log)
	second := f.prepareWrites(makeDebit("a", 7))
	f.applyStep(makeCommit(first))
	require.Equal(t, command.StatusKeyLocked, f.writeKey("", "a", "99").Status)
	require.Equal(t, []string{`key "lost"`}, f.salvageShard(t, makeKeyDamage("lost"), appliedCount))
	require.Equal(t, "7", f.readText("a"))
	require.NotNil(t, f.loadTable().FindDecision(first.Attempt))
	require.True(t, f.prepareRequest("id", makeDebit("a", 3)).Result.Replayed)
	require.True(t, f.applyStep(makeCommit(second)).IsWritten)
	require.Equal(t, "0", f.readText("a"))
}

func TestSalvageSkipsEntryWithLostInput(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "lost", "1")
	f.writeKey("", "a", "10")
	debit, lostDebit := f.prepareWrites(makeDebit("a", 3)), f.prepareWrites(makeDebit("lost", 1))
	appliedCount := len(f.log)
	f.applySteps(makeCommit(debit), makeCommit(lostDebit))
	f.applyData(command.AppendCommand(nil, &command.Command{Writes: []command.Write{makeCredit("a", 1), makeCredit("b", 1)}}))
	f.writeKey("", "c", "1")
	require.Equal(t, []string{
		`key "lost"`, unwrittenPrefix + `key "a"`, unwrittenPrefix + `key "b"`, unwrittenPrefix + `key "lost"`,
	}, f.salvageShard(t, makeKeyDamage("lost"), appliedCount))
	require.Equal(t, []string{"10", "", "1"}, []string{f.readText("a"), f.readText("b"), f.readText("c")})
	results := f.applySteps(makeCommit(debit), makeCommit(lostDebit))
	require.True(t, results[0].IsWritten)
	require.False(t, results[1].IsWritten)
	require.Equal(t, []string{"7", ""}, []string{f.readText("a"), f.readText("lost")})
}

func TestSalvageForgetsLocksOfLostIntent(t *testing.T) {
	f := newStepFixture(t)
	lost, kept := f.prepareWrites(makeCredit("a", 3)), f.prepareWrites(makeCredit("b", 1))
	key := new(shardRecord).appendTransactionKey(nil, transaction.AppendRecordKey(nil, transaction.RecordIntent, lost.Attempt))
	require.Equal(t, []string{"an internal record"}, f.salvageShard(t, recordloss.MakeSingleKeyRange(key), len(f.log)))
	summary, _ := f.store.GetTransactionSummary(0)
	require.Equal(t, 1, summary.IntentCount)
	require.Equal(t, command.StatusApplied, f.writeKey("", "a", "1").Status)
	require.True(t, f.applyStep(makeCommit(kept)).IsWritten)
}

// The lagging replica can read the key, but not the counter that a later part adds to.
func TestSalvageTakesNoKeyThatUnknownStepMayHaveWritten(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "a", "10")
	f.writeKey("", "b", "10")
	laggingCount := len(f.log)
	f.applyStep(makeCommit(f.prepareWrites(makeDebit("a", 3), makeCredit("b", 3))))
	plan := raft.Entry{Index: f.log[len(f.log)-1].Index + 1, Term: 1, Kind: raft.EntrySalvage, Data: new(replicamerge.Plan).Encode()}
	surveyReplica := func(count int, damagedKey string) *replicamerge.Source {
		device := enginetest.NewOpenDisk(ListEngineKinds())
		store := buildStore(t, device.GetEngine(), Options{}, 0, f.log[:count])
		device.DamageRange(makeKeyDamage(damagedKey))
		return surveyStore(t, store, append(f.log, plan))
	}
	for damagedKey, expected := range map[string][]string{"b": {`key "a"`}, "unused": {}} {
		target := surveyReplica(len(f.log), "a")
		patch, err := MergeReplicas(target, []*replicamerge.Source{target, surveyReplica(laggingCount, damagedKey)}, plan.Index)
		require.NoError(t, err)
		require.Equal(t, expected, patch.Loss.DescribeRanges())
	}
}

// skipFirstEntry appends an entry with steps that needs the key "lost", and returns the number of entries before it.
func (f *stepFixture) skipFirstEntry() (appliedCount int) {
	f.writeKey("", "lost", "1")
	appliedCount = len(f.log)
	f.prepareWrites(makeDebit("lost", 1))
	return appliedCount
}

func TestSalvageListsWritesAfterSkippedAbort(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "wallet", "10")
	aborted := f.prepareWrites(makeJobWrite("a", "booked"))
	appliedCount := f.skipFirstEntry()
	f.applyStep(makeAbort(aborted))
	f.applyData(command.AppendCommand(nil, &command.Command{Writes: []command.Write{makeJobWrite("a", "declined"), makeDebit("wallet", 10)}}))
	withdrawal := command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{makeDebit("wallet", 10), makeJobWrite("z", "paid")}})
	require.Equal(t, command.StatusOutOfBounds, f.applyData(withdrawal).Status)
	require.Subset(t, f.salvageShard(t, makeKeyDamage("lost"), appliedCount), []string{unwrittenPrefix + `key "a"`, unwrittenPrefix + `key "wallet"`})
	require.Equal(t, command.StatusPartlyReverted, f.applyData(withdrawal).Status)
	require.Equal(t, []string{"10", ""}, []string{f.readText("wallet"), f.readText("z")})
}

func TestSalvageFailsRetryOfSkippedHome(t *testing.T) {
	f := newStepFixture(t)
	prepared := f.prepareRequest("prepared", makeCredit("a", 1))
	appliedCount := f.skipFirstEntry()
	f.applySteps(makeCommit(prepared), makeCommit(f.prepareRequest("skipped", makeCredit("b", 1))))
	require.Equal(t, command.StatusRequestIDReused, f.writeKey("skipped", "c", "1").Status)
	f.salvageShard(t, makeKeyDamage("lost"), appliedCount)
	require.Empty(t, f.readText("c"))
	f.applyStep(makeAbort(prepared)) // The other shards have forgotten their votes.
	require.Equal(t, command.StatusPartlyReverted, f.prepareRequest("prepared", makeCredit("a", 1)).Result.Status)
	require.Equal(t, command.StatusPartlyReverted, f.prepareRequest("skipped", makeCredit("b", 1)).Result.Status)
}

func TestSalvageListsJobAfterSkippedEntry(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "lost", "1")
	debit, appliedCount := f.prepareWrites(makeDebit("lost", 1)), len(f.log)
	f.applyStep(makeCommit(debit))
	writer := f.beginJob(1)
	f.stageParts(writer, f.makePart("a", "restored"))
	require.Equal(t, command.StatusApplied, f.runJob(writer))
	require.Contains(t, f.salvageShard(t, makeKeyDamage("lost"), appliedCount), unwrittenPrefix+`key "a"`)
	require.Empty(t, f.readText("a"))
}

func TestSalvageSkipsReapplicationAfterSkippedEntry(t *testing.T) {
	f := newStepFixture(t)
	aborted := f.prepareWrites(makeJobWrite("a", "booked"))
	appliedCount := f.skipFirstEntry()
	f.applyStep(makeAbort(aborted))
	f.applyData(encodeReapplication(makeReapplication(1, "id", command.ReapplicationRules{})))
	require.Contains(t, f.salvageShard(t, makeKeyDamage("lost"), appliedCount), unwrittenPrefix+`key "a"`)
}

func TestSalvageKeepsWritesAfterJob(t *testing.T) {
	for prefix, isSkipped := range map[string]bool{"a": false, "": true} {
		f := newStepFixture(t)
		f.writeKey("reverted", "a2", "1")
		f.writeKey("", "lost", "1")
		debit, appliedCount := f.prepareWrites(makeDebit("lost", 1)), len(f.log)
		f.applyStep(makeCommit(debit))
		f.sendJobCommand(&command.JobCommand{Operation: command.JobBegin, ID: 1, Kind: command.JobRewind, Prefix: []byte(prefix)})
		f.epoch++
		writer := &command.JobWriter{ID: 1}
		f.stageParts(writer, f.makePart("a", "restored"), f.makePart("a1", "restored"))
		require.Equal(t, command.StatusJobRunning, f.sendJobCommand(writer.MakeCommit()).Status)
		require.Equal(t, command.StatusShardLocked, f.writeKey("", "refused", "1").Status)
		for f.sendOperation(command.JobStep, writer.ID) == command.StatusJobRunning {
		}
		f.writeKey("reverted", "a2", "1")
		f.writeKey("", "a1", "dependent")
		credit := command.Command{RequestID: []byte("id"), Writes: []command.Write{makeCredit("balance", 5)}}
		require.Equal(t, command.StatusApplied, f.applyData(command.AppendCommand(nil, &credit)).Status)

		expectedLoss, expectedValues := []string{`key "lost"`}, []string{"restored", "dependent", "", "5"}
		unwrittenKeys := []string{"lost"}
		if isSkipped {
			expectedValues, unwrittenKeys = []string{"", "", "", "5"}, []string{"a", "a1", "a2", "lost", "refused"}
		}
		for _, key := range unwrittenKeys {
			expectedLoss = append(expectedLoss, unwrittenPrefix+`key "`+key+`"`)
		}
		require.ElementsMatch(t, expectedLoss, f.salvageShard(t, makeKeyDamage("lost"), appliedCount), "prefix=%q", prefix)
		require.Equal(t, expectedValues, []string{f.readText("a"), f.readText("a1"), f.readText("refused"), f.readText("balance")}, "prefix=%q", prefix)
	}
}

func (f *stepFixture) promoteShard() {
	f.recoveryTerm = base.MakeRecoveryTerm(base.RecoveriesPerGeneration)
	f.applyData(command.AppendPromotionMarker(nil, 1000))
}

// preparePart takes the transaction.Prepare.Reapplication of an attempt in the current term, or nil.
func (f *stepFixture) preparePart(part *command.Command, reapplication []byte) transaction.StepResult {
	step := f.makePrepare(localHome, part)
	step.Attempt.Term, step.Prepare.Reapplication = f.recoveryTerm+1, reapplication
	return f.applyStep(step)
}

func TestSalvageKeepsUnrelatedReapplications(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "lost", "1")
	f.promoteShard()
	appliedCount := len(f.log)
	f.applyStep(makeCommit(f.preparePart(&command.Command{Writes: []command.Write{makeDebit("lost", 1), makeJobWrite("b", "1")}}, nil)))
	for index, key := range []string{"a", "b", "c"} {
		exported := makeReapplication(base.Version(index+1), key, unconditionalRules)
		exported.Writes[0].Write = makeJobWrite(key, "exported")
		f.applyData(encodeReapplication(exported))
	}
	require.Equal(t, []string{"exported", "1", "exported"}, []string{f.readText("a"), f.readText("b"), f.readText("c")})
	loss := f.salvageShard(t, makeKeyDamage("lost"), appliedCount)
	require.Equal(t, []string{"exported", "", ""}, []string{f.readText("a"), f.readText("b"), f.readText("c")})
	require.NotContains(t, loss, unwrittenPrefix+`key "a"`)
	require.Contains(t, loss, unwrittenPrefix+`key "c"`, "its position follows the skipped conflict")
}

func TestSalvageFailsRetryOfSkippedReappliedPart(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "lost", "1")
	f.promoteShard()
	appliedCount := len(f.log)
	f.preparePart(&command.Command{Writes: []command.Write{makeDebit("lost", 1)}}, nil)
	part := &command.Command{RequestID: []byte("id"), Writes: []command.Write{makeCredit("a", 1)}}
	header := makeReapplication(1, "id", unconditionalRules)
	header.Writes, header.Requests[0].Fingerprint = nil, testFingerprint+1
	f.preparePart(part, command.AppendReapplication(nil, header))
	f.salvageShard(t, makeKeyDamage("lost"), appliedCount)
	retry := f.makePrepare(localHome, part)
	retry.Attempt.Term, retry.Prepare.Fingerprint = f.recoveryTerm+1, testFingerprint+1
	require.Equal(t, command.StatusPartlyReverted, f.applyStep(retry).Result.Status)
}
