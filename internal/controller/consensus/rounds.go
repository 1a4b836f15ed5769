package consensus

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
)

// Each heartbeat of a leader is a round of its mode.Grantor, and each heartbeat of a follower acknowledges the last
// round that it received. Both carry the age of the latest lease grant, because clocks are not comparable.

// receivedRounds is what a controller knows about the rounds of other leaders.
type receivedRounds struct {
	// round is the latest one received from the leader of term.
	term  base.Term
	round uint64
	// lastGrant is at or after the arrival of every granted lease request whose round this controller acknowledged.
	lastGrant env.Instant
	// earlierGrant is lastGrant as it was before term. It is what the leader of term needs to know.
	earlierGrant env.Instant
}

// addRound adds the leader's round, or a follower's acknowledgment, to message.
func (r *Replica) addRound(message *controlpb.PeerMessage) {
	// A follower that forgot the term could acknowledge an older leader's round after it has reported its bound.
	invariants.Assert(r.storage.durableTerm == r.group.GetTerm(), "I6: a round is sent before its term is durable")
	message.Term = uint64(r.group.GetTerm())
	lastGrant, isKnown := r.rounds.lastGrant, true
	if r.leadership != nil && r.leadership.IsCurrent() {
		message.Leader, message.Round = true, r.leadership.grantor.GetRound()
		lastGrant, isKnown = r.leadership.grantor.GetLastGrant()
	} else if r.rounds.term == r.group.GetTerm() {
		message.Round, lastGrant = r.rounds.round, r.rounds.earlierGrant
	}
	if isKnown {
		message.GrantAgeNs = proto.Int64(int64(r.now.Sub(lastGrant)))
	}
}

// receiveRound handles the round in a member's last message, and reports whether it needs an acknowledgment.
func (r *Replica) receiveRound(other *peer) bool {
	message, term := other.last, r.group.GetTerm()
	if base.Term(message.Term) != term {
		return false
	}
	// The delay of the message only makes this later, so it remains an upper bound.
	lastGrant := r.now.Add(-time.Duration(message.GetGrantAgeNs()))
	if !message.Leader {
		if r.leadership != nil && r.leadership.IsCurrent() && message.GrantAgeNs != nil {
			r.leadership.receiveAcknowledgment(other, lastGrant)
		} else if r.group.GetLeader().GetNode() == other.node.ID {
			r.group.ForgetLeader()
		}
		return false
	}
	r.postponeCampaign()
	if r.rounds.term != term {
		r.rounds.term, r.rounds.round, r.rounds.earlierGrant = term, 0, r.rounds.lastGrant
	}
	// The leader's bound covers every earlier grant, so it replaces this controller's own.
	if message.GrantAgeNs != nil && message.Round >= r.rounds.round {
		r.rounds.lastGrant = lastGrant
	}
	isNew := message.Round > r.rounds.round
	r.rounds.round = max(r.rounds.round, message.Round)
	return isNew
}
