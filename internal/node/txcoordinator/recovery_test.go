package txcoordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/internal/node/txmessage/txtest"
)

const homeTerm, otherShard = 5, 1

// testHome leads shard 0, and records its own steps among the messages of the node.
type testHome struct {
	txtest.Node
	table              transaction.Table
	hasCommittedInTerm bool
}

func (h *testHome) GetShard() base.ShardID                { return 0 }
func (h *testHome) GetTerm() base.Term                    { return homeTerm }
func (h *testHome) HasEnded() bool                        { return false }
func (h *testHome) HasCommittedInTerm() bool              { return h.hasCommittedInTerm }
func (h *testHome) GetSummary() transaction.Summary       { return transaction.Summary{} }
func (h *testHome) GetEpoch() base.Epoch                  { return 1 }
func (h *testHome) GetTable() *transaction.Table          { return &h.table }
func (h *testHome) SubmitStep(message *txmessage.Message) { h.DeliverMessage(message) }
func (h *testHome) ForgetDecision(transaction.AttemptID)  {}

func newTestCoordinator() (*Coordinator, *testHome) {
	home := &testHome{Node: txtest.Node{Now: 1}, hasCommittedInTerm: true}
	return New(home, txmessage.NewExchange(txtest.Self, home)), home
}

// Another leader may commit the attempt: one with the prepare that this one lacks, or that of a later term.
func TestQueryIsAnsweredOnlyWithWholeLog(t *testing.T) {
	for _, test := range []struct {
		term                          base.Term
		hasCommittedInTerm, isAborted bool
	}{{homeTerm - 1, true, true}, {homeTerm, true, true}, {homeTerm - 1, false, false}, {homeTerm + 1, true, false}} {
		c, home := newTestCoordinator()
		home.hasCommittedInTerm = test.hasCommittedInTerm
		step := transaction.Step{Attempt: transaction.AttemptID{Term: test.term, Sequence: 1}}
		c.ReceiveQuery(home, txtest.Peer, &txmessage.Message{Kind: txmessage.KindQuery, Shard: otherShard, Step: step})
		var expected []txmessage.Message
		if step.Kind, step.Outcome = transaction.StepResolve, transaction.OutcomeAbort; test.isAborted {
			expected = []txmessage.Message{{Kind: txmessage.KindStep, Shard: otherShard, Step: step}}
		}
		require.Equal(t, expected, home.TakeMessages(), test)
	}
}

// The node has led an earlier term too. It then acknowledged the vote of a repeated prepare, while the rejection of the first
// copy was delayed.
func TestLateRejectionDoesNotAnswerFence(t *testing.T) {
	c, home := newTestCoordinator()
	id := transaction.AttemptID{Term: homeTerm - 2, Sequence: 1}
	intent := &transaction.Intent{Attempt: id, Prepare: transaction.Prepare{Participants: []base.ShardID{otherShard}}, Vote: transaction.Vote{Version: 10, Epoch: 3}}
	home.table.ApplyResult(&transaction.StepResult{Added: intent})
	c.ResumeAttempts(home)
	require.Equal(t, transaction.StepFence, home.TakeMessages()[0].Step.Kind)

	reply := txmessage.Message{Kind: txmessage.KindResult, Shard: otherShard, Step: transaction.Step{Kind: transaction.StepPrepare, Attempt: id}}
	reply.Status, reply.Result = transaction.StatusRejected, command.Result{Status: command.StatusOutOfBounds}
	c.ReceiveReply(txtest.Peer, &reply)
	require.Empty(t, home.TakeMessages())

	reply.Step.Kind, reply.Status, reply.Vote = transaction.StepFence, transaction.StatusPrepared, transaction.Vote{Version: 20, Epoch: 2}
	c.ReceiveReply(txtest.Peer, &reply)
	votes := command.MakeParts(command.Part{Version: 10}, command.Part{Shard: otherShard, Version: 20})
	expected := transaction.Step{Kind: transaction.StepDecide, Attempt: id, Outcome: transaction.OutcomeCommit, CommitEpoch: 3, Votes: votes}
	require.Equal(t, expected, home.TakeMessages()[0].Step)
}

// Each shard of a wide transaction queries its home, so an answer that decodes all votes makes one round quadratic.
func TestQueryDoesNotDecodeAllVotes(t *testing.T) {
	const shardCount = 1000
	c, home := newTestCoordinator()
	id, votes := transaction.AttemptID{Term: homeTerm, Sequence: 1}, make([]command.Part, shardCount)
	for shard := range votes {
		votes[shard] = command.Part{Shard: base.ShardID(shard), Version: base.Version(7 * shard)}
	}
	decision := &transaction.Decision{Attempt: id, CommitEpoch: 1, Votes: command.MakeParts(votes...)}
	home.table.ApplyResult(&transaction.StepResult{Attempt: id, Decision: decision})
	for _, vote := range votes[1:] {
		c.ReceiveQuery(home, txtest.Peer, &txmessage.Message{Kind: txmessage.KindQuery, Shard: vote.Shard, Step: transaction.Step{Attempt: id}})
		require.Equal(t, vote.Version, home.TakeMessages()[0].Step.Version)
		decision.Votes = command.Parts(make([]byte, len(decision.Votes))) // A later decoding would find no vote.
	}
}
