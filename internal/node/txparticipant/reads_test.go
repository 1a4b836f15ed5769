package txparticipant

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

var testKey = []byte("account")

// testShard is a leadership whose steps all add to testKey, and succeed. The priority of an attempt is also its sequence.
type testShard struct {
	txtest.Node
	*Shard
	t            *testing.T
	entry        []byte
	finishLoad   func(*transaction.Table)
	needsPartner bool
	// writtenKeys replace testKey in the attempts with their priorities.
	writtenKeys map[transaction.Priority]string
}

func (s *testShard) GetEpoch() base.Epoch                           { return 1 }
func (s *testShard) CheckSteps() command.Code                       { return command.CodeOK }
func (s *testShard) CheckPrepare(*transaction.Prepare) command.Code { return command.CodeOK }
func (s *testShard) ProposeSteps(entry []byte)                      { s.entry = entry }
func (s *testShard) NeedsPartner() bool                             { return s.needsPartner }

func (s *testShard) LoadTable(done func(*transaction.Table)) bool {
	s.finishLoad = done
	return true
}

func makeStep(kind transaction.StepKind, priority transaction.Priority) transaction.Step {
	step := transaction.Step{Kind: kind, Attempt: transaction.AttemptID{Term: 1, Sequence: uint64(priority)}}
	switch kind {
	case transaction.StepPrepare:
		write := command.Write{Key: testKey, Add: &command.Addition{Amount: 1, Max: math.MaxInt64}}
		step.Prepare = transaction.Prepare{Priority: priority, Part: command.AppendCommand(nil, &command.Command{Writes: []command.Write{write}})}
	case transaction.StepResolve:
		step.Outcome = transaction.OutcomeAbort
	}
	return step
}

func (s *testShard) makeResult(table *transaction.Table, step *transaction.Step) *transaction.StepResult {
	result := &transaction.StepResult{Kind: step.Kind, Attempt: step.Attempt, Status: transaction.StatusPrepared}
	switch step.Kind {
	case transaction.StepPrepare:
		if table.FindIntent(step.Attempt) != nil {
			break
		}
		var err error
		result.Added, err = transaction.NewIntent(step.Attempt, &step.Prepare)
		require.NoError(s.t, err)
		result.Added.Position.Index = base.LogIndex(step.Prepare.Priority)
	case transaction.StepResolve:
		result.Status, result.Removed = transaction.StatusDone, table.FindIntent(step.Attempt)
	}
	return result
}

// newTestShard returns a shard that has inherited an intent with each of priorities.
func newTestShard(t *testing.T, priorities ...transaction.Priority) *testShard {
	s := &testShard{Node: txtest.Node{Now: 1}, t: t}
	s.Shard = New(s, txmessage.NewExchange(txtest.Self, s)).ResumeShard(1, s, true, func() {})
	s.Now = s.participant.Advance()
	s.participant.Advance()
	table := &transaction.Table{}
	for _, priority := range priorities {
		table.ApplyResult(s.makeResult(table, new(makeStep(transaction.StepPrepare, priority))))
	}
	s.finishLoad(table)
	return s
}

// applyStep returns the result of takeVotes.
func (s *testShard) applyStep(kind transaction.StepKind, priority transaction.Priority) []uint64 {
	step := makeStep(kind, priority)
	if key, found := s.writtenKeys[priority]; found && kind == transaction.StepPrepare {
		step.Prepare.Part = command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte(key), Delete: true}}})
	}
	s.ReceiveMessage(txtest.Peer, &txmessage.Message{Kind: txmessage.KindStep, Shard: 1, Step: step})
	s.participant.Advance()
	require.Equal(s.t, transaction.AppendStep(nil, &step), s.entry)
	results := &transaction.Results{Steps: []transaction.StepResult{*s.makeResult(s.table, &step)}}
	s.HandleResults(&command.Result{Status: command.StatusApplied, Steps: results})
	return s.takeVotes()
}

// takeVotes returns the priorities of the votes that have been sent since its last call.
func (s *testShard) takeVotes() (priorities []uint64) {
	s.participant.Advance()
	for _, message := range s.TakeMessages() {
		if message.Status == transaction.StatusPrepared {
			priorities = append(priorities, message.Step.Attempt.Sequence)
		}
	}
	return priorities
}

type testRead struct {
	ticket      Ticket
	page        command.Page
	lookupCount int
}

func (r *testRead) GetQuery() *command.Query {
	return &command.Query{Kind: command.QueryGet, Key: testKey}
}
func (r *testRead) GetPage() *command.Page        { return &r.page }
func (r *testRead) GetTicket() *Ticket            { return &r.ticket }
func (r *testRead) CheckExpiry() bool             { return false }
func (r *testRead) Suspend(isQueueFull bool) bool { return isQueueFull }
func (r *testRead) StartLookup()                  { r.lookupCount++ }

// The lookup could see a transaction that has followed the acknowledgment of this vote, and miss the vote's own.
func TestVoteDuringLookupRepeatsIt(t *testing.T) {
	s, read := newTestShard(t), &testRead{}
	require.True(t, s.AdmitRead(read))
	require.Equal(t, []uint64{10}, s.applyStep(transaction.StepPrepare, 10))
	require.False(t, s.FinishLookup(read))
	s.takeVotes()
	require.Zero(t, read.lookupCount)
	s.applyStep(transaction.StepResolve, 10)
	require.Equal(t, 1, read.lookupCount)
	require.True(t, s.FinishLookup(read))
}

// Attempt 15 may hold a key elsewhere for which the inherited attempt 20 waits, so withholding its vote would be a deadlock.
func TestHoldWithholdsOnlyYoungerVotes(t *testing.T) {
	s, read := newTestShard(t, 20), &testRead{}
	require.False(t, s.AdmitRead(read))
	require.Equal(t, []uint64{15}, s.applyStep(transaction.StepPrepare, 15))
	require.Empty(t, s.applyStep(transaction.StepPrepare, 30))
	require.Empty(t, s.applyStep(transaction.StepResolve, 20))
	require.Zero(t, read.lookupCount, "the read has not waited for the later intent")
	require.Empty(t, s.applyStep(transaction.StepResolve, 15))
	require.Equal(t, 1, read.lookupCount)

	next := &testRead{}
	require.False(t, s.AdmitRead(next))
	require.Empty(t, s.applyStep(transaction.StepPrepare, 5))
	require.True(t, s.FinishLookup(read))
	require.Equal(t, []uint64{30, 5}, s.takeVotes())
	require.Zero(t, next.lookupCount)
}

func TestFenceReleasesVoteAndRepeatsLookup(t *testing.T) {
	s, read := newTestShard(t, 20), &testRead{}
	require.False(t, s.AdmitRead(read))
	s.applyStep(transaction.StepPrepare, 30)
	s.applyStep(transaction.StepResolve, 20)
	require.Equal(t, 1, read.lookupCount)
	require.Equal(t, []uint64{30}, s.applyStep(transaction.StepFence, 30))
	require.False(t, s.FinishLookup(read))
	s.applyStep(transaction.StepResolve, 30)
	require.Equal(t, 2, read.lookupCount)
	require.True(t, s.FinishLookup(read))
}

func TestRepeatedPrepareReleasesVote(t *testing.T) {
	s, read := newTestShard(t, 20), &testRead{}
	require.False(t, s.AdmitRead(read))
	require.Empty(t, s.applyStep(transaction.StepPrepare, 30))
	require.Equal(t, []uint64{30}, s.applyStep(transaction.StepPrepare, 30))
	s.applyStep(transaction.StepResolve, 20)
	require.Zero(t, read.lookupCount)
}

func TestVoteWaitsForSecondDisk(t *testing.T) {
	s := newTestShard(t, 10)
	s.needsPartner = true
	require.Empty(t, s.applyStep(transaction.StepPrepare, 20))
	s.ReceiveMessage(txtest.Peer, &txmessage.Message{Kind: txmessage.KindPoll, Shard: 1, Step: makeStep(transaction.StepPrepare, 10)})
	require.Empty(t, s.takeVotes())
	s.needsPartner, s.Now = false, s.participant.Advance()
	require.Equal(t, []uint64{20}, s.takeVotes())
}

func TestReadsOfOneHoldAreBounded(t *testing.T) {
	s := newTestShard(t, 20)
	for range maxHoldReadCount + 1 {
		require.False(t, s.AdmitRead(&testRead{}))
	}
	require.Len(t, s.holds[0].waiting, maxHoldReadCount)
}

func TestReadsOfOverdueHoldHaveLowerLimit(t *testing.T) {
	s := newTestShard(t, 20)
	require.False(t, s.AdmitRead(&testRead{}))
	s.Now = s.Now.Add(s.getMaxWait() + 1)
	for range maxOverdueHoldReadCount {
		require.False(t, s.AdmitRead(&testRead{}))
	}
	require.Len(t, s.holds[0].waiting, maxOverdueHoldReadCount)
}
