package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

func TestHomeFindsTransactionThatVersion5HasReapplied(t *testing.T) {
	shard, part := newPromotedShard(t), exportPayment(t, "transfer", 100)
	applyStep := func(step *transaction.Step) transaction.StepResult {
		return transaction.GetStepResults(new(shard.applyEntry(encodeSteps(step))))[0]
	}
	shard.applyCommand(command.AppendVersion5PromotionMarker(nil))
	part.Part = command.ExportedPart{Attempt: command.Attempt{Home: localHome, Term: 1, Sequence: 1}, VoteVersion: 90, PartCount: 2}
	part.Requests[0].Fingerprint = testFingerprint
	header := *part
	header.Writes, header.IsVersion5 = nil, true
	prepare := &transaction.Step{Kind: transaction.StepPrepare, Attempt: transaction.AttemptID{
		Home: localHome, Term: base.MakeRecoveryTerm(base.RecoveriesPerGeneration) + 1, Sequence: 1,
	}}
	prepare.Prepare.Part, prepare.Prepare.Reapplication = makePayment("transfer"), encodeReapplication(&header)
	prepare.Prepare.Fingerprint, prepare.Prepare.Participants = testFingerprint, []base.ShardID{remoteHome}
	applyStep(makeCommit(applyStep(prepare)))

	part.Action, part.IsDryRun = command.ReapplyCheckPart, true
	require.Equal(t, command.StatusApplied, shard.reapplyTransaction(part))
}
