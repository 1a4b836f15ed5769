package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
)

func (s *promotedShard) applyStep(step *transaction.Step) transaction.StepResult {
	result := s.applyEntry(encodeSteps(step))
	require.Equal(s.t, command.StatusApplied, result.Status)
	return transaction.GetStepResults(&result)[0]
}

// preparePayment applies the home's prepare of a multi-tag transaction whose part is makePayment. reapplication is nil for a client.
func (s *promotedShard) preparePayment(requestID string, reapplication []byte) transaction.StepResult {
	term := base.MakeRecoveryTerm(s.promotionCount*base.RecoveriesPerGeneration) + 1
	return s.applyStep(&transaction.Step{
		Kind: transaction.StepPrepare, Attempt: transaction.AttemptID{Home: localHome, Term: term, Sequence: uint64(s.store.getHandle(0).Applied.Index)},
		Prepare: transaction.Prepare{
			Part: makePayment(requestID), Fingerprint: testFingerprint, Participants: []base.ShardID{remoteHome}, Reapplication: reapplication,
		},
	})
}

// A promotion of version.V5 pins no request IDs, so the tombstone of a timely retry is the only evidence after the window.
func TestVersion5PromotionRemembersMultiTagRetry(t *testing.T) {
	const requestID = "retried"
	for name, test := range map[string]struct {
		makeDecide func(vote transaction.StepResult) *transaction.Step
		expected   command.Result
	}{
		"committed": {makeCommit, command.Result{Status: command.StatusApplied, Replayed: true}},
		"rejected": {
			func(vote transaction.StepResult) *transaction.Step { return makeReject(vote.Attempt, requestID, false) },
			command.Result{Status: command.StatusRequestIDReused},
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newPromotedShard(t)
			shard.applyCommand(command.AppendVersion5PromotionMarker(nil))
			require.Equal(t, transaction.StatusAnswered, shard.applyStep(test.makeDecide(shard.preparePayment(requestID, nil))).Status)
			shard.advancePeriods(2 * periodCount)

			header := exportPayment(t, requestID, 100)
			header.Writes, header.Requests[0].Fingerprint = nil, testFingerprint
			header.Part = command.ExportedPart{Attempt: command.Attempt{Home: localHome, Term: 1, Sequence: 1}, VoteVersion: 99, CommitEpoch: 1, PartCount: 2}
			vote := shard.preparePayment(requestID, command.AppendReapplication(nil, header))
			require.Equal(t, test.expected, command.Result{Status: vote.Result.Status, Replayed: vote.Result.Replayed})
			require.Nil(t, vote.Added, "the shard must not execute the transaction again")
		})
	}
}
