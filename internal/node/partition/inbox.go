package partition

import (
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// ReceiveFrame processes a frame of shard messages or of catch-up data. The caller has checked that the sender is
// the incarnation that SetPeer describes, and that the frame's state ID is durable here.
func (p *Partition) ReceiveFrame(header *wire.Header, payload []byte) error {
	if header.StateID > p.identity.StateID {
		invariants.Failf("a frame has stateID=%d above the durable stateID=%d", header.StateID, p.identity.StateID)
	}
	sender := p.findPeer(header.From.GetNode())
	if !p.isServing || sender == nil || !sender.ExchangesMessages {
		return nil
	}
	switch header.Kind {
	case wire.KindShardMessages:
		if sender.site != p.options.Self.Site {
			p.catchUp.ObserveForeground(p.now, wire.HeaderSize+len(payload))
		}
		return p.receiveShardMessages(sender, payload)
	case wire.KindCatchUp:
		if p.catchUp.ReceiveFrame(header.From, payload) {
			sender.catchUpAt = p.now
		}
		return nil
	default:
		return fmt.Errorf("unknown frame kind=%d", header.Kind)
	}
}

type inboundMessage struct {
	shard base.ShardID
	raft.Message
}

// maxInboundCount bounds the decoded messages, and separately their entries, that wait to be handled together.
const maxInboundCount = 4096

// inboundMessages are decoded messages of one frame. Their Entries are parts of entries.
type inboundMessages struct {
	messages []inboundMessage
	entries  []raft.Entry
}

// readMessage appends the next message of reader, and returns it.
func (m *inboundMessages) readMessage(shard base.ShardID, reader *codec.Reader) *inboundMessage {
	m.messages = append(m.messages, inboundMessage{shard: shard})
	message := &m.messages[len(m.messages)-1]
	message.Entries = m.entries[len(m.entries):]
	raft.ReadMessage(reader, &message.Message)
	m.entries = append(m.entries, message.Entries...) // They are there already, unless the array was too small.
	return message
}

func (m *inboundMessages) isFull() bool {
	return max(len(m.messages), len(m.entries)) >= maxInboundCount
}

func (p *Partition) receiveShardMessages(sender *peer, payload []byte) error {
	items, isLazy, err := decodeShardPayload(payload)
	if err != nil {
		return err
	}
	reader := codec.MakeReader(items)
	p.serial.isLazyInput = isLazy
	// Dropping entries is the flow control of a follower that cannot keep up: the leader probes again.
	acceptsEntries := !p.isBackpressured()
	for reader.GetRemaining() > 0 {
		kind, shard := itemKind(reader.ReadUint8()), base.ShardID(reader.ReadUvarint())
		if kind != itemMessage || p.inbound.isFull() {
			p.routeInboundMessages()
		}
		if kind == itemEpoch {
			p.receiveEpochItem(sender.id, &reader)
			continue
		}
		if kind != itemMessage {
			p.receiveRemovalItem(kind, shard, &reader)
			continue
		}
		message := p.inbound.readMessage(shard, &reader)
		isValid := reader.GetError() == nil && message.From.GetStore() == sender.Store
		if !isValid || !acceptsEntries && len(message.Entries) > 0 {
			p.inbound.messages = p.inbound.messages[:len(p.inbound.messages)-1]
		} else if message.Type == raft.MessageAppendResponse && !message.Reject {
			sender.acknowledgedAt = p.now
		}
	}
	p.routeInboundMessages()
	p.serial.isLazyInput = false
	return reader.GetError()
}

func (p *Partition) routeInboundMessages() {
	inbound := &p.inbound
	handleInputs(p, inbound.messages, inputHandler[inboundMessage]{
		getShard:   func(m *inboundMessage) base.ShardID { return m.shard },
		isParallel: func(r *replica, m *inboundMessage) bool { return r.canStepInParallel(&m.Message) },
		handle:     func(p *Partition, m *inboundMessage) { p.routeMessage(m.shard, &m.Message) },
	})
	clear(inbound.messages) // Both refer to the frame.
	clear(inbound.entries)
	inbound.messages, inbound.entries = inbound.messages[:0], inbound.entries[:0]
}

func (p *Partition) receiveRemovalItem(kind itemKind, shard base.ShardID, reader *codec.Reader) {
	id := base.ReplicaID(reader.ReadUint64())
	switch kind {
	case itemRemovalInquiry:
		p.answerRemovalInquiry(shard, id)
	case itemRemoved:
		if r := p.findReplica(shard); r != nil && r.group.GetID() == id && !r.hasConflict {
			p.removeReplica(r)
		}
	default:
		reader.Fail()
	}
}
