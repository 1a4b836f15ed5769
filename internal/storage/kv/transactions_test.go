package kv

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// The fixture's shard 0 is the home of an attempt with localHome, and a participant of one with remoteHome.
	localHome, remoteHome base.ShardID = 0, 1
	testFingerprint                    = 7
)

// stepFixture applies steps to shard 0.
type stepFixture struct {
	*jobFixture
	sequence uint64
}

func newStepFixture(t require.TestingT) *stepFixture {
	return &stepFixture{jobFixture: newJobFixture(t)}
}

func makeKeyAddition(key string, amount, minimum, maximum int64) command.Write {
	return command.Write{Key: []byte(key), Add: &command.Addition{Amount: amount, Min: minimum, Max: maximum}}
}

func makeDebit(key string, amount int64) command.Write {
	return makeKeyAddition(key, -amount, 0, math.MaxInt64)
}

func makeCredit(key string, amount int64) command.Write {
	return makeKeyAddition(key, amount, math.MinInt64, math.MaxInt64)
}

func encodeSteps(steps ...*transaction.Step) (data []byte) {
	for _, step := range steps {
		data = transaction.AppendStep(data, step)
	}
	return data
}

func (f *stepFixture) applySteps(steps ...*transaction.Step) []transaction.StepResult {
	result := f.applyData(encodeSteps(steps...))
	require.Equal(f.t, command.StatusApplied, result.Status)
	return transaction.GetStepResults(&result)
}

func (f *stepFixture) applyStep(step *transaction.Step) transaction.StepResult {
	return f.applySteps(step)[0]
}

func (f *stepFixture) makePrepare(home base.ShardID, part *command.Command) *transaction.Step {
	f.sequence++
	step := &transaction.Step{Kind: transaction.StepPrepare, Attempt: transaction.AttemptID{Home: home, Term: 1, Sequence: f.sequence}}
	if step.Prepare.Part = command.AppendCommand(nil, part); home == localHome {
		step.Prepare.Fingerprint, step.Prepare.Participants = testFingerprint, []base.ShardID{remoteHome}
	}
	return step
}

// prepareWrites applies the prepare of a remote home.
func (f *stepFixture) prepareWrites(writes ...command.Write) transaction.StepResult {
	return f.applyStep(f.makePrepare(remoteHome, &command.Command{Writes: writes}))
}

// prepareRequest applies the prepare of the local home.
func (f *stepFixture) prepareRequest(requestID string, writes ...command.Write) transaction.StepResult {
	return f.applyStep(f.makePrepare(localHome, &command.Command{RequestID: []byte(requestID), Writes: writes}))
}

func makeAbort(vote transaction.StepResult) *transaction.Step {
	step := &transaction.Step{Kind: transaction.StepResolve, Attempt: vote.Attempt, Outcome: transaction.OutcomeAbort}
	if vote.Attempt.Home == localHome {
		step.Kind = transaction.StepDecide
	}
	return step
}

func makeCommit(vote transaction.StepResult) *transaction.Step {
	step := makeAbort(vote)
	if step.Outcome, step.CommitEpoch = transaction.OutcomeCommit, vote.Vote.Epoch; step.Kind == transaction.StepResolve {
		step.Version = vote.Vote.Version
	} else {
		step.Votes = command.MakeParts(command.Part{Shard: localHome, Version: vote.Vote.Version}, command.Part{Shard: remoteHome, Version: 99})
	}
	return step
}

func makeReject(attempt transaction.AttemptID, requestID string, wasResent bool) *transaction.Step {
	return &transaction.Step{Kind: transaction.StepDecide, Attempt: attempt, Outcome: transaction.OutcomeReject, Rejection: &transaction.Rejection{
		RequestID: []byte(requestID), Fingerprint: testFingerprint, WasResent: wasResent,
		Result: command.Result{Status: command.StatusOutOfBounds, FailedCondition: 1},
	}}
}

// readItem returns the zero value for an absent key.
func (f *stepFixture) readItem(key string) command.Item {
	page, err := f.store.Query(0, &command.Query{Kind: command.QueryGet, Key: []byte(key)})
	require.NoError(f.t, err)
	return append(page.Items, command.Item{})[0]
}

func (f *stepFixture) readText(key string) string { return string(f.readItem(key).Value) }

func (f *stepFixture) reopenStore() {
	store, err := Open(f.store.engine, Options{})
	require.NoError(f.t, err)
	f.store = store
}

// installImage replaces the store with one that has received its image.
func (f *stepFixture) installImage() {
	image, err := f.store.OpenImage(0)
	require.NoError(f.t, err)
	store := buildStore(f.t, newTestEngine(), Options{}, 0, nil)
	installer, err := store.BeginInstall(0)
	require.NoError(f.t, err)
	for _, chunk := range readChunks(f.t, image, 100) {
		require.NoError(f.t, installer.WriteChunk(chunk))
	}
	require.NoError(f.t, installer.Commit(image.GetMeta()))
	installed, err := store.OpenImage(0)
	require.NoError(f.t, err)
	require.Equal(f.t, computeChecksum(f.t, image), computeChecksum(f.t, installed))
	f.store = store
}

func (f *stepFixture) loadTable() *transaction.Table {
	table, err := f.store.LoadTransactions(0)
	require.NoError(f.t, err)
	return table
}

// encodeIntents omits the fields that are not stored.
func encodeIntents(intents ...*transaction.Intent) (encoded []string) {
	for _, intent := range intents {
		encoded = append(encoded, string(intent.AppendTo(intent.Attempt.AppendTo(nil))))
	}
	return encoded
}

// originRecorder has the origin of each body that equals value.
type originRecorder struct {
	engine.WriteBatch
	value   []byte
	origins []engine.Origin
}

func (r *originRecorder) SetLogged(key, header, body []byte, origin engine.Origin) {
	if bytes.Equal(body, r.value) {
		r.origins = append(r.origins, origin)
	}
	r.WriteBatch.SetLogged(key, header, body, origin)
}

func TestWrittenValueRefersToItsPrepare(t *testing.T) {
	f := newStepFixture(t)
	put := command.Write{Key: []byte("a"), Value: bytes.Repeat([]byte("value"), 100), Expiry: command.Expiry{TTL: 1}}
	vote := f.applySteps(f.makePrepare(remoteHome, &command.Command{}), f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{put}}))[1]
	batch := f.store.NewBatch()
	recorder := &originRecorder{WriteBatch: batch.writes, value: put.Value}
	batch.writes = recorder
	require.NoError(t, batch.Apply(0, []raft.Entry{{Index: 2, Term: 1, Kind: raft.EntryNormal, Epoch: 1, Data: encodeSteps(makeCommit(vote))}}, nil))
	require.Equal(t, []engine.Origin{{Version: vote.Vote.Version, Offset: uint32(bytes.Index(f.log[0].Data, put.Value))}}, recorder.origins)
}

func TestEscrowAdmitsOnlyAdditionsThatCannotFail(t *testing.T) {
	const prepared, locked, rejected = transaction.StatusPrepared, transaction.StatusKeyLocked, transaction.StatusRejected
	for name, test := range map[string]struct {
		held, next command.Write
		expected   transaction.Status
	}{
		"both debits fit":               {makeDebit("a", 60), makeDebit("a", 40), prepared},
		"debit fits only after abort":   {makeDebit("a", 60), makeDebit("a", 41), locked},
		"debit fits only after credit":  {makeCredit("a", 60), makeDebit("a", 160), locked},
		"debit never fits":              {makeCredit("a", 60), makeDebit("a", 161), rejected},
		"debit breaks the held minimum": {makeDebit("a", 60), makeCredit("a", -41), locked},
		"credit breaks held maximum":    {makeKeyAddition("a", 10, 0, 120), makeCredit("a", 11), locked},
		"credit may overflow":           {makeCredit("a", math.MaxInt64-100), makeCredit("a", 1), locked},
		"credit always overflows":       {makeCredit("a", 1), makeCredit("a", math.MaxInt64-99), rejected},
		"addition after put":            {makeJobWrite("a", "1"), makeCredit("a", 1), locked},
		"put after addition":            {makeCredit("a", 1), makeJobWrite("a", "1"), locked},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStepFixture(t)
			f.writeKey("", "a", "100")
			require.Equal(t, prepared, f.prepareWrites(test.held).Status)
			result := f.prepareWrites(test.next)
			require.Equal(t, test.expected, result.Status)
			require.Empty(t, result.Result.Counters, "a key with an intent has no current value")
			require.Equal(t, "100", f.readText("a"))
		})
	}
}

func TestLockedCommandHasNoEffect(t *testing.T) {
	f := newStepFixture(t)
	vote := f.prepareRequest("home", makeCredit("a", 5))
	addition := command.AppendCommand(nil, &command.Command{RequestID: []byte("single"), Writes: []command.Write{makeCredit("a", 1)}})
	condition := &command.Command{Conditions: []command.Condition{{Key: []byte("a")}}, Writes: []command.Write{makeJobWrite("b", "1")}}
	require.Equal(t, command.StatusKeyLocked, f.applyData(addition).Status)
	require.Equal(t, command.StatusKeyLocked, f.applyData(command.AppendCommand(nil, condition)).Status)
	require.Equal(t, command.StatusKeyLocked, f.writeKey("home", "b", "1").Status)
	require.Equal(t, command.StatusApplied, f.writeKey("other", "b", "1").Status)
	f.applyStep(makeCommit(vote))
	result := f.applyData(addition)
	require.False(t, result.Replayed)
	require.Equal(t, command.MakeCounters(6), result.Counters)
	require.Equal(t, command.StatusRequestIDReused, f.writeKey("home", "b", "1").Status)
}

func TestHomeAppliesRequestIDOnce(t *testing.T) {
	f := newStepFixture(t)
	vote := f.prepareRequest("id", makeCredit("a", 5))
	require.Equal(t, transaction.StatusRequestLocked, f.prepareRequest("id", makeCredit("a", 5)).Status)
	require.Equal(t, transaction.StatusDone, f.applyStep(makeReject(transaction.AttemptID{Term: 1, Sequence: 2}, "id", false)).Status)
	commit := makeCommit(vote)
	expected := command.Result{Status: command.StatusApplied, Parts: commit.Votes}
	require.Equal(t, expected, f.applyStep(commit).Result)
	require.Nil(t, f.applyStep(commit).Removed)
	f.reopenStore()
	require.Equal(t, commit.Votes, f.loadTable().FindDecision(vote.Attempt).Votes)
	f.applyStep(&transaction.Step{Kind: transaction.StepForget, Attempt: vote.Attempt})
	f.installImage()
	require.Zero(t, f.loadTable().CountRetainedRecords())

	expected.Replayed, expected.CommitEpoch = true, f.epoch
	retry := f.prepareRequest("id", makeCredit("a", 5))
	require.Equal(t, transaction.StatusAnswered, retry.Status)
	require.Equal(t, expected, retry.Result)
	require.Equal(t, expected, f.applyStep(makeReject(retry.Attempt, "id", false)).Result)
	require.Equal(t, "5", f.readText("a"))
}

func TestOutdatedRecoveryTokenOnlyReplaysMultiTagRequest(t *testing.T) {
	f := newStepFixture(t)
	whole := command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{makeCredit("a", 5), makeCredit("b", 5)}})
	replay := command.ReplayOnly{Token: 1, Command: whole}.Encode()
	require.Equal(t, command.StatusRecoveryTokenChanged, f.applyData(replay).Status)
	prepare := f.makePrepare(localHome, &command.Command{RequestID: []byte("id"), Writes: []command.Write{makeCredit("a", 5)}})
	prepare.Prepare.Fingerprint = command.ComputeFingerprint(whole)
	commit := makeCommit(f.applyStep(prepare))
	require.Equal(t, command.StatusKeyLocked, f.applyData(replay).Status)
	f.applyStep(commit)
	require.Equal(t, command.Result{Status: command.StatusApplied, Replayed: true, Parts: commit.Votes, CommitEpoch: commit.CommitEpoch}, f.applyData(replay))
}

func TestRejectionReportsAbortedAttempt(t *testing.T) {
	for _, test := range []struct{ isAborted, wasResent bool }{{false, false}, {true, false}, {false, true}} {
		f := newStepFixture(t)
		if test.isAborted {
			f.applyStep(makeAbort(f.prepareRequest("id", makeCredit("a", 1))))
		}
		expected := command.Result{Status: command.StatusOutOfBounds, FailedCondition: 1, HasAbortedAttempt: test.isAborted || test.wasResent}
		require.Equal(t, expected, f.applyStep(makeReject(f.prepareRequest("id", makeCredit("a", 1)).Attempt, "id", test.wasResent)).Result)
		f.installImage()
		expected.Replayed = true
		require.Equal(t, expected, f.prepareRequest("id", makeCredit("a", 1)).Result)
		require.Empty(t, f.readText("a"))
	}
}

func TestAbortRecordExpiresWithRequestIDs(t *testing.T) {
	f := newStepFixture(t)
	f.applyStep(makeAbort(f.prepareRequest("id", makeCredit("a", 1))))
	prefix := string(new(shardRecord).appendTransactionKey(nil, nil))
	countRecords := func() int { return strings.Count(strings.Join(listKeys(t, f.store.engine), ""), prefix) }
	require.Equal(t, 1, countRecords())
	for range 2 * stepsPerWindow {
		f.time += computeStep(f.store.windowSeconds)
		f.writeKey("", "b", "1")
	}
	require.Zero(t, countRecords())
}

func TestResolveOfAnotherVersionAborts(t *testing.T) {
	f := newStepFixture(t)
	prepare := f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeCredit("a", 5)}})
	vote := f.applyStep(prepare)
	require.Equal(t, vote.Vote, f.applyStep(prepare).Vote)
	require.True(t, f.applyStep(makeCommit(vote)).IsWritten)
	require.Equal(t, transaction.StatusPrepared, f.applyStep(prepare).Status)
	require.False(t, f.applyStep(makeCommit(vote)).IsWritten)
	require.Zero(t, f.loadTable().CountIntents())
	require.Equal(t, "5", f.readText("a"))
}

func TestFenceRefusesLaterPrepares(t *testing.T) {
	f := newStepFixture(t)
	part := &command.Command{Writes: []command.Write{makeCredit("a", 5)}}
	vote, delayed := f.prepareWrites(makeCredit("a", 1)), f.makePrepare(remoteHome, part)
	require.Equal(t, transaction.StatusRefused, f.applyStep(&transaction.Step{Kind: transaction.StepFence, Attempt: delayed.Attempt}).Status)
	require.Equal(t, vote.Vote, f.applyStep(&transaction.Step{Kind: transaction.StepFence, Attempt: vote.Attempt}).Vote)
	require.Equal(t, transaction.StatusRefused, f.applyStep(delayed).Status)
	f.installImage()
	require.Equal(t, transaction.StatusRefused, f.applyStep(delayed).Status)
	require.Equal(t, transaction.StatusPrepared, f.applyStep(f.makePrepare(localHome, part)).Status)
	delayed.Attempt.Term++
	require.Equal(t, transaction.StatusPrepared, f.applyStep(delayed).Status)
}

func TestCarriedOverResolveLeavesVoteRecord(t *testing.T) {
	f := newStepFixture(t)
	prepare := f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeCredit("a", 5)}})
	vote, ordinary := f.applyStep(prepare), f.prepareWrites(makeCredit("a", 1))
	f.epoch++
	require.Nil(t, f.applyStep(makeCommit(ordinary)).VoteRecord)
	f.epoch = base.InitialStateID.GetNextAsync().GetFirstEpoch()
	f.applyStep(makeCommit(vote))
	f.reopenStore()
	fence := f.applyStep(&transaction.Step{Kind: transaction.StepFence, Attempt: vote.Attempt})
	require.Equal(t, transaction.StatusPrepared, fence.Status)
	require.Equal(t, vote.Vote, fence.Vote)
	require.Equal(t, transaction.StatusRefused, f.applyStep(prepare).Status)
	f.applyStep(&transaction.Step{Kind: transaction.StepForget, Attempt: vote.Attempt})
	f.reopenStore()
	require.Zero(t, f.loadTable().CountRetainedRecords())
}

func TestSummaryHasOldestIntent(t *testing.T) {
	f := newStepFixture(t)
	older := f.prepareWrites(makeCredit("a", 1))
	f.epoch++
	newer := f.prepareWrites(makeCredit("a", 1))
	for _, test := range []struct {
		vote     transaction.StepResult
		expected transaction.Summary
	}{
		{older, transaction.Summary{IsUsed: true, IntentCount: 1, OldestIntentEpoch: 2, LastCommitEpoch: 1}},
		{newer, transaction.Summary{IsUsed: true, LastCommitEpoch: 2}},
	} {
		f.applyStep(makeCommit(test.vote))
		f.installImage()
		summary, _ := f.store.GetTransactionSummary(0)
		require.Equal(t, test.expected, summary)
	}
}

func TestExpirySkipsKeyWithIntent(t *testing.T) {
	f := newStepFixture(t)
	put := command.Write{Key: []byte("a"), Value: []byte("10"), Expiry: command.Expiry{TTL: 100}}
	vote := f.prepareWrites(put)
	f.applyData(command.AppendExpiration(nil, command.Stamp{Monotonic: 51}, nil))
	f.reopenStore()
	f.applyStep(makeCommit(vote))
	require.Equal(t, command.Expiry{TTL: 51, ExpiresAt: 1100}, f.readItem("a").Expiry, "the ttl counts from the prepare")
	expireKeys := func() {
		keys, _, err := f.store.ListDueKeys(0, 1000, 10)
		require.NoError(t, err)
		require.Len(t, keys, 1)
		f.applyData(command.AppendExpiration(nil, command.Stamp{Monotonic: 1000}, keys))
	}
	vote = f.prepareWrites(makeDebit("a", 10))
	expireKeys()
	require.True(t, f.applyStep(makeCommit(vote)).IsWritten)
	require.Equal(t, "0", f.readText("a"))
	expireKeys()
	require.Zero(t, f.readItem("a"))
}

func TestJobWaitsForIntents(t *testing.T) {
	f := newStepFixture(t)
	vote := f.prepareWrites(makeCredit("a", 1))
	writer := f.beginJob(1)
	f.stageParts(writer, f.makePart("b", "1"), f.makePart("c", "1"))
	require.Equal(t, command.StatusShardLocked, f.sendJobCommand(writer.MakeCommit()).Status)
	f.applyStep(makeAbort(vote))
	require.Equal(t, command.StatusJobRunning, f.sendJobCommand(writer.MakeCommit()).Status)
	result := f.applyData(encodeSteps(f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeCredit("a", 1)}})))
	require.Equal(t, command.Result{Status: command.StatusShardLocked}, result)
}

func TestPrepareWaitsForPreparedJob(t *testing.T) {
	f := newStepFixture(t)
	vote := f.prepareWrites(makeCredit("outside", 1))
	f.sendJobCommand(&command.JobCommand{Operation: command.JobBegin, ID: 1, Kind: command.JobRewind, Prefix: []byte("job")})
	f.epoch++
	writer := &command.JobWriter{ID: 1}
	f.stageParts(writer, f.makePart("job/a", "1"))
	require.Equal(t, command.StatusJobPrepared, f.sendJobCommand(writer.MakePrepare(command.Decision{ID: 2, Version: 1})).Status)
	require.Equal(t, transaction.StatusKeyLocked, f.prepareWrites(makeCredit("job/b", 1)).Status)
	require.Equal(t, transaction.StatusPrepared, f.prepareWrites(makeCredit("outside", 1)).Status)
	require.True(t, f.applyStep(makeCommit(vote)).IsWritten)
}

func TestReapplicationJobWaitsForIntent(t *testing.T) {
	f := newStepFixture(t)
	f.prepareWrites(makeCredit("a", 1))
	exported := &command.Reapplication{Version: 1, Writes: []command.ExportedWrite{{Write: makeJobWrite("a", "1"), Version: 1}}}
	data := command.AppendReapplication(nil, exported)
	f.sendJobCommand(&command.JobCommand{Operation: command.JobBegin, ID: 1, Kind: command.JobReapplication})
	writer := command.JobWriter{ID: 1}
	f.sendJobCommand(writer.MakeStage(data, false))
	require.Equal(t, command.StatusShardLocked, f.sendJobCommand(writer.MakeCommit()).Status)
}

func TestEntryWithUnreadableInputChangesNothing(t *testing.T) {
	f := newStepFixture(t)
	f.writeKey("", "stored", "10")
	store, endFailure := openFailingStore(t, f.log)
	first := f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeJobWrite("new", "1")}})
	second := f.makePrepare(remoteHome, &command.Command{Writes: []command.Write{makeDebit("stored", 10)}})
	entries := []raft.Entry{{Index: 2, Term: 1, Kind: raft.EntryNormal, Epoch: 1, Data: encodeSteps(first, second)}}
	batch, results := store.NewBatch(), make([]command.Result, 1)
	require.ErrorIs(t, batch.Apply(0, entries, results), disk.ErrReadFailed)
	require.NoError(t, batch.Commit())
	endFailure()
	require.NoError(t, batch.Apply(0, entries, results))
	for _, result := range transaction.GetStepResults(&results[0]) {
		require.NotNil(t, result.Added)
	}
}

func TestLargestPartCommits(t *testing.T) {
	f := newStepFixture(t)
	var writes []command.Write
	for index := range command.MaxOperationCount {
		writes = append(writes, makeCredit(fmt.Sprint(index%(command.MaxOperationCount/2)), 1))
	}
	prepare := f.makePrepare(localHome, &command.Command{RequestID: []byte("id"), Writes: writes})
	for shard := range base.ShardID(command.MaxOperationCount) {
		prepare.Prepare.Participants = append(prepare.Prepare.Participants, 2+shard)
	}
	vote := f.applyStep(prepare)
	require.NoError(t, f.store.Flush())
	f.reopenStore()
	require.Equal(t, prepare.Prepare, f.loadTable().FindIntent(vote.Attempt).Prepare)
	require.True(t, f.applyStep(makeCommit(vote)).IsWritten)
	require.Equal(t, "2", f.readText("4999"))
}

func TestOnlyLargePartCallsWaitHook(t *testing.T) {
	for valueSize, expected := range map[int]bool{maxQuickPartSize / 2: false, maxQuickPartSize: true} {
		f := newStepFixture(t)
		commit := makeCommit(f.prepareWrites(command.Write{Key: []byte("a"), Value: make([]byte, valueSize)}))
		batch, isCalled := f.store.NewBatch(), false
		batch.SetWaitHook(func() { isCalled = true })
		require.NoError(t, batch.Apply(0, []raft.Entry{{Index: 2, Term: 1, Kind: raft.EntryNormal, Epoch: 1, Data: encodeSteps(commit)}}, nil))
		require.Equal(t, expected, isCalled, "valueSize=%d", valueSize)
	}
}
