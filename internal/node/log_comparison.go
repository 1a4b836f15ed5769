package node

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/base"
	"github.com/puvela/twinkv/internal/env"
	"github.com/puvela/twinkv/internal/raft"
)

// comparisonTimeout bounds the delay that a logComparison adds to an election.
const comparisonTimeout = time.Second

// logComparison protects the entries that a replica may have committed as leader before its node restarted.
// A leader sends an entry before its own sync, so no witness shows a rollback of its last batch. The replica
// therefore helps to elect only a log that is at least as long as that of every voter in contact with it.
type logComparison struct {
	// deadline is zero until the first election message arrives.
	deadline env.Instant
	answers  []preVoteAnswer
}

// preVoteAnswer has the last entry of a voter that rejected a pre-vote, or that of the request if it granted one.
type preVoteAnswer struct {
	from base.ReplicaID
	last raft.EntryID
}

// admitElectionMessage reports whether the group may process message while r.comparison is set.
// A dropped message is equivalent to packet loss, and the next campaign repeats it.
func (r *replica) admitElectionMessage(message *raft.Message) bool {
	if message.Type != raft.MessagePreVote && message.Type != raft.MessagePreVoteResponse && message.Type != raft.MessageVote {
		return true
	}
	c, now := r.comparison, r.node.now
	if c.deadline == 0 {
		c.deadline = now.Add(comparisonTimeout)
	}
	candidateLast := message.GetEntryID()
	if message.Type == raft.MessagePreVoteResponse {
		answer := preVoteAnswer{from: message.From, last: candidateLast}
		if answer.last.Term != 0 && !slices.Contains(c.answers, answer) { // The rejection of an old term names no entry.
			c.answers = append(c.answers, answer)
		}
		if message.Reject {
			return true
		}
	}
	return now >= c.deadline || !slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		isOtherVoter := !member.IsLearner() && member.ID != r.group.GetID() && member.ID != message.From
		return isOtherVoter && r.node.isHeard(member.ID.GetStore()) && c.mayBeAhead(member.ID, candidateLast)
	})
}

// mayBeAhead reports whether voter has not answered, or has a longer log than one that ends at last.
func (c *logComparison) mayBeAhead(voter base.ReplicaID, last raft.EntryID) bool {
	hasAnswered := false
	for _, answer := range c.answers {
		if answer.from == voter && last.IsBehind(answer.last) {
			return true
		}
		hasAnswered = hasAnswered || answer.from == voter
	}
	return !hasAnswered
}
