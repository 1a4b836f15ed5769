package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// Log is the node's log writer.
type Log = raftlog.Writer[SyncedMessage]

// SyncedMessage is a Raft message that waits in the Log until the records that it depends on are durable.
type SyncedMessage struct {
	sender  *replica
	message raft.Message
	// shard is that of sender. The copy saves a cache miss.
	shard base.ShardID
	// isLazy is the isLazyInput of the input that caused message.
	isLazy bool
}

// ReleaseMessages sends the messages of a durable batch. A leader's acknowledgment to itself may commit entries.
func (p *Partition) ReleaseMessages(messages []SyncedMessage) {
	handleInputs(p, messages, inputHandler[SyncedMessage]{
		getShard:   func(synced *SyncedMessage) base.ShardID { return synced.shard },
		isParallel: (*replica).canReleaseInParallel,
		handle:     (*Partition).releaseMessage,
	})
}

func (p *Partition) releaseMessage(synced *SyncedMessage) {
	s := p.getStripe(synced.shard)
	s.isLazyInput = synced.isLazy
	switch sender := synced.sender; {
	case sender.isRemoved:
	case synced.message.To == synced.message.From:
		sender.step(&synced.message)
	default:
		sender.SendMessage(&synced.message)
	}
	s.isLazyInput = false
}
