package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// These bound how long an election waits for a voter that is reachable, and for one that only sends heartbeats.
const (
	reachableVoterTimeout = 5 * time.Second
	heardVoterTimeout     = time.Second
)

// logComparison protects the entries that a replica helped to commit just before its node restarted. A rollback
// of the last batch may have no witness: a leader sends an entry before its own sync, and a crash erases the
// witnesses that it has not saved. The replica therefore helps to elect only a log that is at least as long as
// that of every voter in contact with it. Its own pre-votes collect their last entries.
type logComparison struct {
	// previousVote is exempt as a candidate, because it led the term of the last batch if any replica did.
	previousVote base.ReplicaID
	// startedAt is when the first candidate was compared.
	startedAt env.Instant
	answers   []preVoteAnswer
}

// preVoteAnswer has the last entry of a voter that rejected a pre-vote, or that of the request if it granted one.
type preVoteAnswer struct {
	from base.ReplicaID
	last raft.EntryID
}

// admitMessage reports whether the group may process message while r.comparison is set.
// The next campaign repeats what it does not admit.
func (r *replica) admitMessage(message *raft.Message) bool {
	c, last := r.comparison, message.GetEntryID()
	switch message.Type {
	case raft.MessagePreVoteResponse:
		c.recordAnswer(preVoteAnswer{from: message.From, last: last})
		return message.Reject || r.isLongestLog(last, message.From)
	case raft.MessagePreVote, raft.MessageVote:
		// The group rejects a shorter log by itself.
		if message.From == c.previousVote || last.IsBehind(r.group.GetLastID()) || r.isLongestLog(last, message.From) {
			return true
		}
		if message.Type == raft.MessagePreVote { // The sender may be comparing too, and needs an answer.
			r.group.RejectPreVote(message)
		}
		return false
	default:
		return true
	}
}

// isLongestLog reports whether no awaited voter, except sender, may have entries beyond last.
func (r *replica) isLongestLog(last raft.EntryID, sender base.ReplicaID) bool {
	n, c := r.node, r.comparison
	c.startedAt = cmp.Or(c.startedAt, n.now)
	elapsed := n.now.Sub(c.startedAt)
	return !slices.ContainsFunc(r.getMembers(), func(member raft.Member) bool {
		isOtherVoter := !member.IsLearner() && member.ID != r.group.GetID() && member.ID != sender
		isAwaited := elapsed < reachableVoterTimeout && r.IsReachable(member.ID) || elapsed < heardVoterTimeout && n.isHeard(member.ID.GetStore())
		return isOtherVoter && isAwaited && c.mayBeAhead(member.ID, last)
	})
}

func (c *logComparison) recordAnswer(answer preVoteAnswer) {
	if answer.last.Term != 0 && !slices.Contains(c.answers, answer) { // The rejection of an old term names no entry.
		c.answers = append(c.answers, answer)
	}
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
