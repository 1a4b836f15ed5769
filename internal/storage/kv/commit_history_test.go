package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const historySeedCount = 300

var historyKeys = []string{"a", "a\x00", "ab", "b", "ba", "c"}

// committedWrites belong to the snapshots above epoch.
type committedWrites struct {
	epoch     base.Epoch
	requestID string
	writes    []command.Write
}

// historyFixture runs random single-tag commands and attempts, whose intents span epochs.
type historyFixture struct {
	*stepFixture
	random           *rand.Rand
	pending, decided []transaction.StepResult
	committed        []committedWrites
	writtenAttempts  []transaction.AttemptID
	abortEpochs      map[transaction.AttemptID]base.Epoch
	commitEpochs     map[transaction.AttemptID]base.Epoch
	requestCount     int
}

func runRandomHistory(t *testing.T, seed uint64) *historyFixture {
	f := &historyFixture{
		stepFixture: newStepFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
		abortEpochs: map[transaction.AttemptID]base.Epoch{}, commitEpochs: map[transaction.AttemptID]base.Epoch{},
	}
	f.store.RaiseVersion(version.Latest)
	for range 80 {
		switch choice := f.random.IntN(20); {
		case choice < 3:
			f.epoch++
		case choice < 5:
			f.runSingleTagCommand()
		case choice < 12:
			f.prepareAttempt()
		case choice < 17:
			f.finishAttempt()
		case choice < 19 && len(f.decided) > 0:
			f.applyStep(&transaction.Step{Kind: transaction.StepForget, Attempt: f.decided[0].Attempt})
			f.decided = f.decided[1:]
		case f.random.IntN(2) == 0:
			require.NoError(t, f.store.Flush())
		default:
			f.installImage()
			f.store.RaiseVersion(version.Latest)
		}
	}
	return f
}

func (f *historyFixture) drawCommand() *command.Command {
	f.requestCount++
	c := &command.Command{RequestID: fmt.Append(nil, "request-", f.requestCount)}
	for range 1 + f.random.IntN(3) {
		key := historyKeys[f.random.IntN(len(historyKeys))]
		if f.random.IntN(3) > 0 {
			c.Writes = append(c.Writes, makeCredit(key, f.random.Int64N(200)-100))
		} else {
			c.Writes = append(c.Writes, makeJobWrite(key, []string{"", "", "5", "7000"}[f.random.IntN(4)]))
		}
	}
	return c
}

func (f *historyFixture) runSingleTagCommand() {
	if c := f.drawCommand(); f.applyData(command.AppendCommand(nil, c)).Status == command.StatusApplied {
		f.committed = append(f.committed, committedWrites{f.epoch, string(c.RequestID), c.Writes})
	}
}

func (f *historyFixture) prepareAttempt() {
	c, home := f.drawCommand(), localHome
	if f.random.IntN(2) == 0 {
		c.RequestID, home = nil, remoteHome
	}
	if vote := f.applyStep(f.makePrepare(home, c)); vote.Status == transaction.StatusPrepared {
		f.pending = append(f.pending, vote)
	}
}

func (f *historyFixture) finishAttempt() {
	if len(f.pending) == 0 {
		return
	}
	index := f.random.IntN(len(f.pending))
	vote := f.pending[index]
	if f.pending = slices.Delete(f.pending, index, index+1); f.random.IntN(6) == 0 {
		f.applyStep(makeAbort(vote))
		f.abortEpochs[vote.Attempt] = f.epoch
		return
	}
	step := makeCommit(vote)
	step.CommitEpoch += base.Epoch(f.random.IntN(int(f.epoch-vote.Vote.Epoch) + 1))
	require.True(f.t, f.applyStep(step).IsWritten)
	f.committed = append(f.committed, committedWrites{step.CommitEpoch, string(vote.Added.RequestID), vote.Added.Writes})
	f.writtenAttempts, f.commitEpochs[vote.Attempt] = append(f.writtenAttempts, vote.Attempt), step.CommitEpoch
	if vote.Attempt.Home == localHome {
		f.decided = append(f.decided, vote)
	}
}

func (f *historyFixture) finishAllAttempts() {
	for len(f.pending) > 0 {
		f.finishAttempt()
	}
}

// applyModelWrites gives a deleted key the empty value.
func applyModelWrites(values map[string]string, writes []command.Write) {
	for _, write := range writes {
		text := string(write.Value)
		if write.Add != nil {
			counter, _ := command.ParseCounter([]byte(values[string(write.Key)]))
			text = fmt.Sprint(counter + write.Add.Amount)
		}
		values[string(write.Key)] = text
	}
}

func (f *historyFixture) computeSnapshot(epoch base.Epoch) (values map[string]string, requestIDs []string) {
	values = map[string]string{}
	for _, c := range f.committed {
		if c.epoch < epoch {
			applyModelWrites(values, c.writes)
			requestIDs = append(requestIDs, c.requestID)
		}
	}
	maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	return values, slices.DeleteFunc(requestIDs, func(id string) bool { return id == "" })
}

func openTestView(t *testing.T, store *Store) *Image {
	view, err := store.OpenView(0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, view.Close()) })
	return view
}

func scanValuesAt(t *testing.T, view *Image, epoch base.Epoch, prefix string, limit int) map[string]string {
	values := map[string]string{}
	for query := (command.Query{Kind: command.QueryScan, Key: []byte(prefix), Limit: limit}); ; {
		page, err := view.QueryAt(epoch, &query)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Items), limit)
		for _, item := range page.Items {
			require.Greater(t, string(item.Key), string(query.After))
			values[string(item.Key)], query.After = string(item.Value), item.Key
		}
		if !page.HasMore {
			return values
		}
		require.NotEmpty(t, page.Items)
	}
}

func applyItem(values map[string]string, item command.Item) {
	if values[string(item.Key)] = string(item.Value); item.Version == 0 {
		delete(values, string(item.Key))
	}
}

func listRequestIDs(t *testing.T, view *Image, end base.Epoch) (requestIDs []string) {
	for request, err := range view.IterateRequests(0, end) {
		require.NoError(t, err)
		requestIDs = append(requestIDs, string(request.RequestID))
	}
	return requestIDs
}

func TestSnapshotsHaveTransactionsByCommitEpoch(t *testing.T) {
	for seed := range uint64(historySeedCount) {
		f := runRandomHistory(t, seed)
		f.finishAllAttempts()
		view := openTestView(t, f.store)
		for epoch := base.Epoch(1); epoch <= f.epoch+1; epoch++ {
			expected, requestIDs := f.computeSnapshot(epoch)
			require.Equal(t, expected, scanValuesAt(t, view, epoch, "", 1+f.random.IntN(7)), "seed=%d, epoch=%d", seed, epoch)
			require.ElementsMatch(t, requestIDs, listRequestIDs(t, view, epoch), "seed=%d, epoch=%d", seed, epoch)
			for _, key := range historyKeys {
				page, err := view.QueryAt(epoch, &command.Query{Kind: command.QueryGet, Key: []byte(key)})
				require.NoError(t, err)
				require.Equal(t, expected[key], string(append(page.Items, command.Item{})[0].Value), "seed=%d, epoch=%d, key=%q", seed, epoch, key)
			}
			maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, "b") })
			require.Equal(t, expected, scanValuesAt(t, view, epoch, "b", 1), "seed=%d, epoch=%d", seed, epoch)
		}
	}
}

func TestDifferencesAndRevisionsHaveLateWrites(t *testing.T) {
	for seed := range uint64(historySeedCount) {
		f := runRandomHistory(t, seed)
		f.finishAllAttempts()
		view, origin, target := openTestView(t, f.store), base.Epoch(1+f.random.IntN(int(f.epoch))), base.Epoch(1+f.random.IntN(int(f.epoch)))
		values, _ := f.computeSnapshot(origin)
		for item, err := range view.IterateDifferences(origin, target, nil) {
			require.NoError(t, err)
			applyItem(values, item)
		}
		expected, _ := f.computeSnapshot(target)
		require.Equal(t, expected, values, "seed=%d", seed)

		first, end := min(origin, target), max(origin, target)
		for epoch := first; epoch <= end; epoch++ {
			values, _ = f.computeSnapshot(first)
			for revision, err := range view.IterateRevisions(first, end) {
				if require.NoError(t, err); revision.Epoch < epoch {
					applyItem(values, revision.Item)
				}
			}
			expected, _ = f.computeSnapshot(epoch)
			require.Equal(t, expected, values, "seed=%d, epoch=%d", seed, epoch)
		}
	}
}

func TestSnapshotWaitsForEarlierIntent(t *testing.T) {
	f := newStepFixture(t)
	vote := f.prepareWrites(makeCredit("a", 5))
	f.epoch++
	f.writeKey("later", "b", "1")
	view, query := openTestView(t, f.store), &command.Query{Kind: command.QueryGet, Key: []byte("a")}
	_, err := view.QueryAt(f.epoch, query)
	require.ErrorIs(t, err, ErrShardLocked)
	require.True(t, view.IsLockedAt(f.epoch))
	require.False(t, view.IsLockedAt(f.epoch-1))

	f.applyStep(makeCommit(vote))
	page, err := openTestView(t, f.store).QueryAt(f.epoch, query)
	require.NoError(t, err)
	require.Equal(t, []command.Item{{Value: []byte("5"), Version: vote.Vote.Version}}, page.Items)
}

func TestLargestLatePartSurvivesImageAndUndo(t *testing.T) {
	f, value := newStepFixture(t), strings.Repeat("v", 1<<20-100)
	f.store.RaiseVersion(version.Latest)
	vote := f.prepareWrites(makeJobWrite("a", value), makeJobWrite("b", value), makeJobWrite("c", value), makeJobWrite("d", value))
	f.epoch++
	require.True(t, f.applyStep(makeCommit(vote)).IsWritten)
	require.NoError(t, f.store.Flush())
	f.installImage()
	require.NoError(t, f.store.Flush())
	require.Equal(t, map[string]string{"a": value, "b": value, "c": value, "d": value}, scanValuesAt(t, openTestView(t, f.store), f.epoch, "", 10))

	startRemoval(t, f.log, f.epoch).completeRemoval(f.store)
	f.reopenStore()
	require.Empty(t, f.readText("a"))
	require.Equal(t, encodeIntents(vote.Added), encodeIntents(f.loadTable().ListIntents()...))
}

func listCommitAttempts(t *testing.T, view *Image) (attempts []transaction.AttemptID) {
	for commit, err := range view.IterateCommits(view.GetOldestCommitEpoch()) {
		require.NoError(t, err)
		attempts = append(attempts, commit.Intent.Attempt)
	}
	return attempts
}

func TestCommitRecordsFollowLogAndExpire(t *testing.T) {
	f := runRandomHistory(t, 1)
	require.Equal(t, f.writtenAttempts, listCommitAttempts(t, openTestView(t, f.store)))
	batch := f.store.NewBatch()
	batch.ExpireHistory(0, f.epoch+1)
	require.NoError(t, batch.Commit())
	view := openTestView(t, f.store)
	require.NoError(t, view.scanRecords(schema.HistoryKinds[:], nil, func(kind schema.Kind, _, _ []byte) bool {
		require.Fail(t, "a history record has not expired", "kind=%c", kind)
		return false
	}))
	for _, err := range view.IterateCommits(f.epoch) {
		require.ErrorIs(t, err, ErrHistoryExpired)
	}
}

// The undo must leave what the entries below its target had produced, except for the intents that have aborted since.
func TestUndoRestoresIntentsAndDecisions(t *testing.T) {
	for seed := range uint64(historySeedCount) {
		f := runRandomHistory(t, seed)
		target := base.Epoch(1 + f.random.IntN(int(f.epoch)))
		retained := slices.DeleteFunc(slices.Clone(f.log), func(entry raft.Entry) bool { return entry.Epoch >= target })
		expected := openTestView(t, buildStore(t, newTestEngine(), Options{}, 0, retained))
		promoted := startRemoval(t, f.log, target)
		promoted.entries[len(f.log)].Epoch = f.epoch + 1 // A forced entry starts an epoch.
		promoted.applyTo(f.store)
		for stepCount := 1; !promoted.planSteps(f.store, stepCount, 200); stepCount *= 2 { // Each call is a new leader.
			promoted.applyTo(f.store)
		}
		promoted.applyTo(f.store)

		actual := openTestView(t, f.store)
		require.Equal(t, scanValuesAt(t, expected, base.MaxEpoch, "", 10), scanValuesAt(t, actual, base.MaxEpoch, "", 10), "seed=%d", seed)
		require.ElementsMatch(t, listRequestIDs(t, expected, base.MaxEpoch), listRequestIDs(t, actual, base.MaxEpoch), "seed=%d", seed)
		require.Equal(t, listCommitAttempts(t, expected), listCommitAttempts(t, actual), "seed=%d", seed)
		expectedTable, err := expected.LoadTransactions()
		require.NoError(t, err)
		expectedIntents := slices.DeleteFunc(expectedTable.ListIntents(), func(intent *transaction.Intent) bool { return f.abortEpochs[intent.Attempt] != 0 })
		table := f.loadTable()
		require.ElementsMatch(t, encodeIntents(expectedIntents...), encodeIntents(table.ListIntents()...), "seed=%d", seed)
		require.ElementsMatch(t, expectedTable.ListDecisions(), table.ListDecisions(), "seed=%d", seed)
		f.checkSnapshotsBeforeUndo(t, promoted, target)
	}
}

// checkSnapshotsBeforeUndo finishes the restored intents as they had ended. A revert must then find each addition once.
func (f *historyFixture) checkSnapshotsBeforeUndo(t *testing.T, promoted *promotedLog, target base.Epoch) {
	for _, intent := range f.loadTable().ListIntents() {
		vote := transaction.StepResult{Attempt: intent.Attempt, Vote: intent.Vote}
		step := makeAbort(vote)
		if commitEpoch := f.commitEpochs[intent.Attempt]; commitEpoch != 0 && commitEpoch < target {
			step = makeCommit(vote)
			step.CommitEpoch = commitEpoch
		}
		promoted.appendCommand(encodeSteps(step))
	}
	promoted.applyTo(f.store)
	view := openTestView(t, f.store)
	for epoch := base.Epoch(1); epoch <= target; epoch++ {
		values := scanValuesAt(t, view, base.MaxEpoch, "", 10)
		for item, err := range view.IterateDifferences(base.MaxEpoch, epoch, nil) {
			require.NoError(t, err)
			applyItem(values, item)
		}
		expected, _ := f.computeSnapshot(epoch)
		require.Equal(t, expected, values, "epoch=%d", epoch)
	}
}

// Another shard can reject a retry before the home's prepare has found its result.
func TestRejectionFindsResultThatRestoreHasImported(t *testing.T) {
	const requestID, shardCount = "payment", 4
	f, key := newStepFixture(t), []byte("a")
	for topology.ComputeShard(key, shardCount) == topology.ComputeShard(nil, shardCount) {
		key = append(key, 'a')
	}
	writer := f.beginJob(1)
	f.stageParts(writer, command.RewindPart{ComparedEpoch: f.epoch, Requests: []command.RequestRecord{{
		RequestID: []byte(requestID), Fingerprint: testFingerprint, Result: command.Result{Status: command.StatusApplied, Version: 5},
		Origins: []command.Origin{{Shard: topology.ComputeShard(key, shardCount), ShardCount: shardCount}},
	}}})
	require.Equal(t, command.StatusApplied, f.sendJobCommand(writer.MakeCommit()).Status)
	reject := makeReject(transaction.AttemptID{Term: 1, Sequence: 1}, requestID, false)
	reject.Rejection.FirstKey = key
	require.Equal(t, command.Result{Status: command.StatusApplied, Replayed: true, IsImported: true, CommitEpoch: f.epoch}, f.applyStep(reject).Result)
}
