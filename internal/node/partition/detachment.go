package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/detachment"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// detachedState belongs to a replica that has left its group and keeps its data; see package detachment.
//
// It is not durable. After a restart the replica is one that has not heard of its removal, which Raft and every recovery
// must tolerate anyway, until a leader tells it again.
type detachedState struct {
	// term is that of the leader which reported the removal.
	term base.Term
	// successor is nil unless the group has added this store again.
	successor *successor
}

// hasData reports whether the replica is a copy of its shard, as opposed to an empty or a log-only one.
func (r *replica) hasData() bool { return r.group.GetCommitIndex() > 0 && !r.group.IsLogOnly() }

// detachFromGroup ends the replica's part in Raft.
func (r *replica) detachFromGroup(term base.Term) {
	if r.detached != nil {
		r.detached.term = max(r.detached.term, term)
		return
	}
	r.detached = &detachedState{term: term}
	r.stopRaft()
	r.addToWatchList()
}

// reattachToGroup follows a forced configuration that has the replica as a member again.
func (r *replica) reattachToGroup() {
	if r.detached != nil {
		r.partition.catchUp.Cancel(r.shard)
		r.detached = nil
		r.markDirty()
	}
}

// isRestoredBy reports whether the sender of message has a log from after the removal, and yet treats the replica as a member.
func (d *detachedState) isRestoredBy(message *raft.Message) bool {
	isVoteRequest := message.Type == raft.MessagePreVote || message.Type == raft.MessageVote
	return message.Type.IsFromLeader() && message.Term > d.term || isVoteRequest && message.LogTerm > d.term
}

// applyVerdict executes the verdict of the leader of term.
func (r *replica) applyVerdict(verdict detachment.Verdict, term base.Term) {
	switch {
	case verdict == detachment.VerdictNone, r.isInstalling:
	case r.hasConflict: // It may be the last copy of a committed entry.
	case !r.hasData():
		r.partition.deleteReplica(r)
	case term.GetRecoveryNumber() < r.group.GetTerm().GetRecoveryNumber(): // That recovery may have restored the replica.
	case verdict == detachment.VerdictDetached:
		r.detachFromGroup(term)
	case r.getSuccessor() == nil || !r.partition.catchUp.IsReceivingImage(r.shard):
		r.partition.deleteReplica(r)
	}
}

// inquireAboutRemoval periodically asks the nodes of the layout, if that omits the replica or the replica is detached. A voter
// that was removed while it was absent campaigns in vain, and such a leader hears from no member again, so each role asks.
func (r *replica) inquireAboutRemoval() {
	if r.isAssigned() && r.detached == nil {
		return
	}
	r.scheduleSlowRetry()
	if r.partition.now < r.inquiryAt {
		return
	}
	r.inquiryAt = r.partition.now.Add(timing.InquiryInterval)
	for _, id := range r.getLayout() {
		if id != 0 && id != r.partition.options.Self.ID {
			r.partition.beginRemovalItem(id, itemRemovalInquiry, r.shard, r.group.GetID())
		}
	}
}

// answerRemovalInquiry sends the verdict for the replica id. Only a leader that has committed in its term answers: a forced
// configuration can restore a member that the configuration before it lacks.
func (r *replica) answerRemovalInquiry(id base.ReplicaID) {
	p, config := r.partition, r.group.GetCommittedConfig()
	node := p.topology.FindNode(id.GetNode())
	if node == nil || !r.group.HasCommittedInTerm() {
		return
	}
	shard := detachment.Shard{Config: config, ConfigIndex: r.group.GetCommittedConfigIndex(), Copies: r.listCopies(r.IsReachable)}
	switch verdict := detachment.DecideRemoval(shard, id, node.Site); {
	case config.NextSerial <= id.GetSerial() && !r.group.HasPendingConfig():
		// The entry that added the replica was overwritten. Skipping its serial number makes the proof possible.
		r.proposeConfig(&raft.Config{Members: config.Members, NextSerial: id.GetSerial() + 1})
	case verdict != detachment.VerdictNone && p.topology.ClusterVersion >= version.V5:
		remote := p.beginRemovalItem(node.ID, itemRemovalVerdict, r.shard, id)
		remote.outbox = codec.AppendUvarint(codec.AppendUvarint(remote.outbox, verdict), r.group.GetTerm())
	case verdict == detachment.VerdictReleased:
		p.beginRemovalItem(node.ID, itemRemoved, r.shard, id)
	}
}

// listCopies returns a leader's view of the members that count as copies, among those for which isPresent holds.
func (r *replica) listCopies(isPresent func(base.ReplicaID) bool) (copies []detachment.Copy) {
	for _, member := range r.getMembers() {
		if isPresent(member.ID) && !r.group.IsMemberLogOnly(member) && !r.isDamaged(member.ID) && !r.mayBeRetired(member.ID.GetStore()) {
			progress, _ := r.group.GetProgress(member.ID)
			copies = append(copies, detachment.Copy{Site: member.Site, DurableIndex: progress.Match})
		}
	}
	return copies
}

func (p *Partition) beginRemovalItem(to base.NodeID, kind itemKind, shard base.ShardID, id base.ReplicaID) *peer {
	remote := p.beginItem(to, kind, shard, urgencyLazy)
	remote.outbox = codec.AppendUint64(remote.outbox, id)
	return remote
}

func (p *Partition) receiveRemovalItem(kind itemKind, shard base.ShardID, reader *codec.Reader) {
	r, id := p.findReplica(shard), base.ReplicaID(reader.ReadUint64())
	isRecipient := r != nil && r.group.GetID() == id
	switch kind {
	case itemRemovalInquiry:
		if r != nil {
			r.answerRemovalInquiry(id)
		}
	case itemRemoved:
		if isRecipient {
			r.applyVerdict(detachment.VerdictReleased, r.group.GetTerm())
		}
	case itemRemovalVerdict:
		verdict := detachment.Verdict(reader.ReadBounded(uint64(detachment.VerdictReleased)))
		if term := base.Term(reader.ReadUvarint()); isRecipient && reader.GetError() == nil {
			r.applyVerdict(verdict, term)
		}
	default:
		reader.Fail()
	}
}
