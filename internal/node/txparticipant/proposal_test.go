package txparticipant

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

// proposeStep returns the entry that follows the arrival of step, or nil.
func (s *testShard) proposeStep(step transaction.Step) []byte {
	s.entry = nil
	s.ReceiveMessage(txtest.Peer, &txmessage.Message{Kind: txmessage.KindStep, Shard: 1, Step: step})
	s.participant.Advance()
	return s.entry
}

func (s *testShard) finishStep(step transaction.Step) {
	results := &transaction.Results{Steps: []transaction.StepResult{*s.makeResult(s.table, &step)}}
	s.HandleResults(&command.Result{Status: command.StatusApplied, Steps: results})
}

func TestPendingInspectionIsNotAppendedAgain(t *testing.T) {
	s, step := newTestShard(t), makeStep(transaction.StepInspect, 1)
	step.Inspection = &transaction.Inspection{Keys: [][]byte{testKey}}
	require.NotNil(t, s.proposeStep(step))
	require.Nil(t, s.proposeStep(step))
	s.finishStep(step)
	require.Len(t, s.TakeMessages(), 1)
	require.NotNil(t, s.proposeStep(step))
}

// Such an entry must not run under the timeout of an ordinary apply queue.
func TestEntryThatWritesManyKeysIsLarge(t *testing.T) {
	s, prepare, resolve := newTestShard(t), makeStep(transaction.StepPrepare, 1), makeStep(transaction.StepResolve, 1)
	var part command.Command
	for number := range 1000 {
		part.Writes = append(part.Writes, command.Write{Key: fmt.Append(nil, "key-", number), Delete: true})
	}
	prepare.Prepare.Part, resolve.Outcome = command.AppendCommand(nil, &part), transaction.OutcomeCommit
	s.proposeStep(prepare)
	s.finishStep(prepare)
	require.True(t, command.IsLarge(s.proposeStep(resolve)))
}

// testExpiration is the removal of testKey.
type testExpiration struct{ proposalCount int }

func (e *testExpiration) GetCommand() []byte {
	return command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: testKey, Delete: true}}})
}
func (e *testExpiration) CheckExpiry() bool { return false }
func (e *testExpiration) Propose()          { e.proposalCount++ }
func (e *testExpiration) Fail()             { panic("the leadership refuses no request") }

// The table lacks the intent of a prepare that is not applied. An expiration after that entry would meet its lock, and have no effect.
func TestExpirationWaitsForUnappliedPrepare(t *testing.T) {
	s, expiration := newTestShard(t, 1), &testExpiration{}
	prepare, resolve := makeStep(transaction.StepPrepare, 2), makeStep(transaction.StepResolve, 1)
	require.NotNil(t, s.proposeStep(prepare))
	s.QueueExpiration(expiration)
	require.NotNil(t, s.proposeStep(resolve))
	require.Zero(t, expiration.proposalCount, "the prepare of attempt 2 is not applied")

	s.finishStep(prepare)
	s.finishStep(resolve)
	s.participant.Advance()
	require.Zero(t, expiration.proposalCount, "attempt 2 has an intent")

	require.NotNil(t, s.proposeStep(makeStep(transaction.StepResolve, 2)))
	require.Equal(t, 1, expiration.proposalCount)
}
