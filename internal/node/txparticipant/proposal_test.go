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
