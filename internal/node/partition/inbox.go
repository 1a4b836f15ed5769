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

func (p *Partition) receiveShardMessages(sender *peer, payload []byte) error {
	items, isLazy, err := decodeShardPayload(payload)
	if err != nil {
		return err
	}
	reader := codec.MakeReader(items)
	p.isLazyInput = isLazy
	// Dropping entries is the flow control of a follower that cannot keep up: the leader probes again.
	acceptsEntries := !p.isBackpressured()
	count := 0
	for reader.GetRemaining() > 0 {
		kind, shard := itemKind(reader.ReadUint8()), base.ShardID(reader.ReadUvarint())
		if kind != itemMessage || count == len(p.inbound) {
			p.routeMessages(p.inbound[:count])
			count = 0
		}
		if kind == itemEpoch {
			p.receiveEpochItem(sender.id, &reader)
			continue
		}
		if kind != itemMessage {
			p.receiveRemovalItem(kind, shard, &reader)
			continue
		}
		message := &p.inbound[count]
		message.shard = shard
		raft.ReadMessage(&reader, &message.Message)
		isValid := reader.GetError() == nil && message.From.GetStore() == sender.Store
		if isValid && (acceptsEntries || len(message.Entries) == 0) {
			count++
		}
	}
	p.routeMessages(p.inbound[:count])
	p.isLazyInput = false
	return reader.GetError()
}

func (p *Partition) routeMessages(messages []inboundMessage) {
	findReplica := func(m *inboundMessage) *replica { return p.findReplicaIncludingRemoved(m.shard) }
	handleInputs(p, messages, findReplica, func(m *inboundMessage) {
		p.routeMessage(m.shard, &m.Message)
		clear(m.Entries) // They refer to the frame.
	})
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
