package partition

import (
	"fmt"
	"slices"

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

// inboundItem is a Raft message that its stripe has not decoded yet. data refers to the frame.
type inboundItem struct {
	shard base.ShardID
	// sender is the store that the frame came from.
	sender base.StoreID
	data   []byte
}

// frameResult is a set of facts about the messages of a frame.
type frameResult uint8

const (
	frameHasAcknowledgment frameResult = 1 << iota
	frameHasMalformedMessage
)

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
		switch kind, shard := itemKind(reader.ReadUint8()), base.ShardID(reader.ReadUvarint()); kind {
		case itemMessage, itemMessageWithEntries:
			if data := reader.ReadBytes(); kind == itemMessage || acceptsEntries {
				p.inbound = append(p.inbound, inboundItem{shard, sender.Store, data})
			}
		case itemEpoch:
			p.routeInboundItems()
			p.receiveEpochItem(sender.id, &reader)
		default:
			p.routeInboundItems()
			p.receiveRemovalItem(kind, shard, &reader)
		}
	}
	p.routeInboundItems()
	p.serial.isLazyInput = false
	result := p.serial.takeFrameResult()
	if result&frameHasAcknowledgment != 0 {
		sender.acknowledgedAt = p.now
	}
	if result&frameHasMalformedMessage != 0 {
		reader.Fail()
	}
	return reader.GetError()
}

func (p *Partition) routeInboundItems() {
	handleInputs(p, p.inbound, inputHandler[inboundItem]{
		getShard:   func(item *inboundItem) base.ShardID { return item.shard },
		getData:    func(item *inboundItem) []byte { return item.data },
		decode:     func(p *Partition, item *inboundItem) bool { return p.getStripe(item.shard).decodeMessage(item) },
		isParallel: func(r *replica, _ *inboundItem) bool { return r.canStepInParallel(&r.getStripe().message) },
		handle:     func(p *Partition, item *inboundItem) { p.routeMessage(item.shard, &p.getStripe(item.shard).message) },
	})
	p.inbound = slices.Delete(p.inbound, 0, len(p.inbound))
}

// decodeMessage sets s.message, and reports whether it is valid.
func (s *stripe) decodeMessage(item *inboundItem) bool {
	reader, message := codec.MakeReader(item.data), &s.message
	clear(message.Entries)
	raft.ReadMessage(&reader, message)
	if reader.Finish() != nil {
		s.frameResult |= frameHasMalformedMessage
		return false
	}
	if message.From.GetStore() != item.sender {
		return false
	}
	if message.Type == raft.MessageAppendResponse && !message.Reject {
		s.frameResult |= frameHasAcknowledgment
	}
	return true
}

// takeFrameResult also drops the stripe's references to the frame.
func (s *stripe) takeFrameResult() frameResult {
	result := s.frameResult
	s.frameResult = 0
	clear(s.message.Entries)
	return result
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
