package partition

import (
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// Log is the node's log writer.
type Log = raftlog.Writer[SyncedMessage]

// SyncedMessage is a Raft message that waits in the Log until the records that it depends on are durable.
type SyncedMessage struct {
	sender  *replica
	message raft.Message
	// isLazy is the isLazyInput of the input that caused message.
	isLazy bool
}

// findRecipient returns the sender if the message is its acknowledgment to itself.
func (m *SyncedMessage) findRecipient() *replica {
	if m.message.To == m.message.From {
		return m.sender
	}
	return nil
}

// ReleaseMessages sends the messages of a durable batch. A leader's acknowledgment to itself may commit entries.
func (p *Partition) ReleaseMessages(messages []SyncedMessage) {
	handleInputs(p, messages, (*SyncedMessage).findRecipient, func(synced *SyncedMessage) {
		p.isLazyInput = synced.isLazy
		switch sender := synced.sender; {
		case sender.isRemoved:
		case synced.message.To == synced.message.From:
			sender.step(&synced.message)
		default:
			sender.SendMessage(&synced.message)
		}
	})
	p.isLazyInput = false
}
