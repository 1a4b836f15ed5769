package transaction

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

var testAttempt = AttemptID{Home: 19_999, Term: 1<<36 + 2, Sequence: 3}

func makeTestPrepare(expiry command.Expiry) Prepare {
	return Prepare{
		Priority: math.MaxUint64, Fingerprint: math.MaxUint64, Participants: []base.ShardID{4, 300}, Reapplication: []byte("header"),
		Part: command.AppendCommand(nil, &command.Command{
			RequestID: []byte("id"), Conditions: []command.Condition{{Key: []byte("a"), Version: 5}},
			Writes: []command.Write{{Key: []byte("b"), Value: []byte("1"), Expiry: expiry}, {Key: []byte("c"), Add: &command.Addition{Amount: -1, Max: 9}}},
		}),
	}
}

func listTestSteps() []Step {
	rejection := &Rejection{RequestID: []byte("id"), Fingerprint: 6, FirstKey: []byte("key"), WasResent: true, Result: command.Result{
		Status: command.StatusOutOfBounds, FailedCondition: command.MaxOperationCount - 1, Counters: command.MakeCounters(-7),
	}}
	return []Step{
		{Kind: StepPrepare, Attempt: testAttempt, Prepare: makeTestPrepare(command.Expiry{})},
		{Kind: StepDecide, Attempt: testAttempt, Outcome: OutcomeCommit, CommitEpoch: 8, Votes: command.MakeParts(command.Part{Shard: 4, Version: 9})},
		{Kind: StepDecide, Attempt: testAttempt, Outcome: OutcomeReject, Rejection: rejection},
		{Kind: StepResolve, Attempt: testAttempt, Outcome: OutcomeCommit, CommitEpoch: 8, Version: 9},
		{Kind: StepResolve, Attempt: testAttempt, Outcome: OutcomeAbort},
		{Kind: StepFence, Attempt: testAttempt},
		{Kind: StepForget, Attempt: testAttempt},
		{Kind: StepInspect, Attempt: testAttempt, Inspection: &Inspection{Fingerprint: 6, RequestID: []byte("id"), Keys: [][]byte{[]byte("key")}, IsImported: true, CommitEpoch: 7, IsCommitted: true, VoteVersion: 9}},
		{Kind: StepPrepare, Attempt: testAttempt, RetryRule: RetryByEachShard, RequestID: []byte("id"), Prepare: makeTestPrepare(command.Expiry{})},
		{Kind: StepDecide, Attempt: testAttempt, RetryRule: RetryIfPresent, Outcome: OutcomeReject, Rejection: rejection},
	}
}

func encodeEntry(steps []Step) (entry []byte) {
	for index := range steps {
		entry = AppendStep(entry, &steps[index])
	}
	return entry
}

func decodeEntry(entry []byte) ([]Step, error) {
	var decoded command.Command
	if err := command.DecodeCommand(entry, &decoded); err != nil {
		return nil, err
	}
	return DecodeSteps(decoded.Steps, nil)
}

func TestEntryNeedsStampOnlyWithExpiry(t *testing.T) {
	steps := listTestSteps()
	require.False(t, command.NeedsStamp(encodeEntry(steps)))
	steps = append(steps, Step{Kind: StepPrepare, Prepare: makeTestPrepare(command.Expiry{TTL: 1})}, Step{Kind: StepForget})
	require.True(t, command.NeedsStamp(encodeEntry(steps)))
	entry := command.AddStamp(encodeEntry(steps), command.Stamp{Monotonic: 1})
	require.True(t, command.HasSteps(entry))
	decoded, err := decodeEntry(entry)
	require.NoError(t, err)
	require.Equal(t, steps, decoded)
}

func TestOnlyLargePartMakesEntryLarge(t *testing.T) {
	steps := slices.Repeat(listTestSteps(), 100)
	require.False(t, command.IsLarge(encodeEntry(steps)))
	part := command.AppendCommand(nil, &command.Command{Writes: slices.Repeat([]command.Write{{Key: []byte("a")}}, 100)})
	entry := encodeEntry(append(steps, Step{Kind: StepPrepare, Prepare: Prepare{Part: part}}))
	require.True(t, command.IsLarge(entry))
	require.False(t, command.NeedsStamp(entry))
	_, err := decodeEntry(entry)
	require.NoError(t, err)
}

func TestClientCannotSendSteps(t *testing.T) {
	request := &command.Request{Command: encodeEntry(listTestSteps())}
	require.ErrorIs(t, command.ValidateRequest(request, 1, &command.Command{}), command.ErrInvalid)
}

func TestTruncatedStepIsMalformed(t *testing.T) {
	for _, step := range listTestSteps() {
		entry := AppendStep(nil, &step)
		for size := range entry {
			_, err := decodeEntry(entry[:size])
			require.Error(t, err, "kind=%d, size=%d", step.Kind, size)
		}
	}
}

func FuzzDecodeSteps(f *testing.F) {
	f.Add(encodeEntry(listTestSteps()))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if steps, err := decodeEntry(entry); err == nil && len(steps) > 0 {
			decoded, err := decodeEntry(encodeEntry(steps))
			require.NoError(t, err)
			require.Equal(t, steps, decoded)
		}
	})
}

func FuzzLoadRecord(f *testing.F) {
	intent := &Intent{Prepare: makeTestPrepare(command.Expiry{TTL: 1}), Vote: Vote{1, 2}, Position: Position{3, 4}, Stamp: command.Stamp{Monotonic: 5}}
	f.Add(AppendRecordKey(nil, RecordIntent, testAttempt), intent.AppendTo(nil))
	f.Add(AppendRecordKey(nil, RecordDecision, testAttempt), (&Decision{Epoch: 2, CommitEpoch: 1, Votes: command.MakeParts(command.Part{Version: 1})}).AppendTo(nil))
	f.Add(AppendRecordKey(nil, RecordVote, testAttempt), (&VoteRecord{Epoch: 3, Vote: Vote{1, 2}}).AppendTo(nil))
	f.Add(AppendFenceKey(nil, 1), AppendFence(nil, 2, 3))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var table, copied Table
		if table.LoadRecord(key, value) != nil {
			return
		}
		for _, intent := range table.ListIntents() {
			require.NoError(t, copied.LoadRecord(key, intent.AppendTo(nil)))
		}
		for _, decision := range table.ListDecisions() {
			require.NoError(t, copied.LoadRecord(key, decision.AppendTo(nil)))
		}
		for _, record := range table.ListVoteRecords() {
			require.NoError(t, copied.LoadRecord(key, record.AppendTo(nil)))
		}
		require.Equal(t, table.ListIntents(), copied.ListIntents())
		require.Equal(t, table.ListDecisions(), copied.ListDecisions())
		require.Equal(t, table.ListVoteRecords(), copied.ListVoteRecords())
	})
}
