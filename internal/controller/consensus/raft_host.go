package consensus

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// outgoingMessage is an encoded Raft message.
type outgoingMessage struct {
	to   *peer
	data []byte
}

// raftHost implements raft.Host. It only buffers, because a raft.Host must not use the group during these calls.
type raftHost struct{ replica *Replica }

// GetStateID returns zero: the controllers' own log commits by majority in every mode.
func (raftHost) GetStateID() base.StateID { return 0 }

// ConfirmRead is never called, because lease rounds replace ReadIndex.
func (raftHost) ConfirmRead(uint64, base.LogIndex) {}

func (h raftHost) SaveHardState(raft.HardState) { h.replica.storage.isDirty = true }

func (h raftHost) RequestCatchUp() { h.replica.needsImage = true }

func (h raftHost) SaveEntries(previous raft.EntryID, entries []raft.Entry) {
	h.replica.storage.saveEntries(previous, entries)
}

func (h raftHost) IsReachable(id base.ReplicaID) bool { return h.replica.isReachable(id) }

// HasBacklog implements raft.Host. The controllers' entries are too few for one.
func (raftHost) HasBacklog(base.ReplicaID) bool { return false }

func (h raftHost) SendMessage(message *raft.Message) { h.replica.queueMessage(message) }

func (h raftHost) SendMessageAfterSync(message *raft.Message) {
	h.replica.storage.afterSync = append(h.replica.storage.afterSync, *message)
}

func (r *Replica) queueMessage(message *raft.Message) {
	if other := r.findPeer(message.To.GetNode()); other != nil {
		r.outbox = append(r.outbox, outgoingMessage{to: other, data: raft.AppendMessage(nil, message)})
	}
}

// deliverAfterSync releases the messages that waited for a batch to be durable.
func (r *Replica) deliverAfterSync(messages []raft.Message) {
	for index := range messages {
		message := &messages[index]
		if message.To != r.group.GetID() {
			r.queueMessage(message)
		} else if !r.isSuperseded {
			r.group.Step(message)
		}
	}
	r.updateLeadership()
	// Every other controller learns the new sequence with the next tick, so that it can detect a rollback.
	for _, other := range r.peers {
		other.sentAt = 0
	}
}
