package partition

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// successor is a new member on the store of a detached replica. A store has one log and one applied state for each shard, and
// both belong to the detached replica until the successor's first image is durable. So the successor exists only in memory,
// and promises nothing: it neither votes, nor acknowledges an entry, nor confirms a read.
type successor struct {
	id, leader base.ReplicaID
	term       base.Term
	// leaderCommit is the commit index in the first raft.MessageCatchUp of leader, or zero.
	leaderCommit base.LogIndex
}

// getSuccessor returns nil unless the replica is detached and has one.
func (r *replica) getSuccessor() *successor {
	if r.detached == nil {
		return nil
	}
	return r.detached.successor
}

// stepSuccessor handles a leader's message to a later member on the store of r, which must be detached.
func (r *replica) stepSuccessor(message *raft.Message) {
	p, s := r.partition, r.getSuccessor()
	// A log-only member is no replacement, so it waits for the release of r.
	if message.IsLogOnly || r.isInstalling || s != nil && (message.Term < s.term || message.Term == s.term && message.To < s.id) {
		return
	}
	if s == nil || s.id != message.To {
		p.catchUp.Cancel(r.shard)
		r.inquiryAt = p.now.Add(timing.InquiryInterval) // A release would restart the transfer.
	}
	if s == nil || s.id != message.To || s.term != message.Term {
		s = &successor{id: message.To, leader: message.From, term: message.Term}
		r.detached.successor = s
	}
	switch message.Type {
	case raft.MessageAppend:
		p.sendShardMessage(r.shard, &raft.Message{
			Type: raft.MessageAppendResponse, From: s.id, To: s.leader, Term: s.term, Index: message.Index, Reject: true,
		}, urgencyLazy)
	case raft.MessageCatchUp:
		s.leaderCommit = cmp.Or(s.leaderCommit, message.Commit)
		p.catchUp.Start(r.shard)
	default:
	}
}

// makeView describes the successor to package catchup, as an empty replica.
func (s *successor) makeView(predecessor base.ReplicaID) catchup.ReplicaView {
	return catchup.ReplicaView{
		ID: s.id, Leader: s.leader, Term: s.term, LeaderCommit: s.leaderCommit, FirstIndex: 1, Config: &raft.Config{},
		Predecessor: predecessor, MinImageTerm: base.MakeRecoveryTerm(s.term.GetRecoveryNumber()),
	}
}

// createReplica replaces predecessor, whose applied state is now durably image. sourceTerm is that of the image's source.
func (s *successor) createReplica(predecessor *replica, sourceTerm base.Term, image *raft.ImageMeta) {
	state := raft.InitialState{HardState: raft.HardState{Term: max(s.term, sourceTerm)}, Applied: *image}
	r := predecessor.partition.installReplica(predecessor.shard, s.id, state, func(*raft.Group) {})
	r.startComparison(true)
	// The leader would repeat this message only after several retries.
	r.step(&raft.Message{Type: raft.MessageCatchUp, From: s.leader, To: s.id, Term: s.term, Commit: s.leaderCommit})
}
