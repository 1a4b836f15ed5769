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

// ReceiveFrame processes a frame of catch-up data, or queues the Raft messages of a frame. RouteQueuedMessages must follow
// before any input other than a further frame of shard messages. The caller has checked that the sender is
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
	// isLazy is set if no client waits for this node to sync an item of the frame.
	isLazy bool
	// sender is the store that the frame came from.
	sender base.StoreID
	data   []byte
}

func (p *Partition) receiveShardMessages(sender *peer, payload []byte) error {
	items, isLazy, err := decodeShardPayload(payload)
	if err != nil {
		return err
	}
	reader := codec.MakeReader(items)
	// Dropping entries is the flow control of a follower that cannot keep up: the leader probes again.
	acceptsEntries := !p.isBackpressured()
	for reader.GetRemaining() > 0 {
		switch kind, shard := itemKind(reader.ReadUint8()), base.ShardID(reader.ReadUvarint()); kind {
		case itemMessage, itemMessageWithEntries:
			if data := reader.ReadBytes(); kind == itemMessage || acceptsEntries {
				p.inbound = append(p.inbound, inboundItem{shard, isLazy, sender.Store, data})
				if raft.IsAcknowledgment(data) {
					p.observeAcknowledgment(sender, shard)
				}
			}
		case itemJob:
			p.routeInboundItems()
			p.receiveJobItem(sender.id, &reader)
		case itemTransaction: // It proposes nothing before the next AdvanceTransactions, so it may overtake the Raft messages.
			p.transactions.receiveItem(sender.id, shard, &reader)
		case itemEpoch:
			p.routeInboundItems()
			p.receiveEpochItem(sender.id, &reader)
		default:
			p.routeInboundItems()
			p.receiveRemovalItem(kind, shard, &reader)
		}
	}
	return reader.GetError()
}

// RouteQueuedMessages delivers the messages of all frames since its last call, as one group of inputs.
func (p *Partition) RouteQueuedMessages() error {
	p.routeInboundItems()
	if sender := p.serial.takeMalformedSender(); sender != 0 {
		return fmt.Errorf("message from store=%s: %w", sender, codec.ErrMalformed)
	}
	return nil
}

func (p *Partition) routeInboundItems() {
	handleInputs(p, p.inbound, inputHandler[inboundItem]{
		getShard:   func(item *inboundItem) base.ShardID { return item.shard },
		getData:    func(item *inboundItem) []byte { return item.data },
		decode:     func(p *Partition, item *inboundItem) bool { return p.decodeMessage(item) },
		isParallel: func(r *replica, _ *inboundItem) bool { return r.canStepInParallel(&r.getStripe().message) },
		handle: func(p *Partition, item *inboundItem) {
			s := p.getStripe(item.shard)
			s.isLazyInput = item.isLazy
			p.routeMessage(item.shard, &s.message)
			s.isLazyInput = false
		},
	})
	p.inbound = slices.Delete(p.inbound, 0, len(p.inbound))
}

// decodeMessage sets the message of the item's stripe, and reports whether it is valid.
func (p *Partition) decodeMessage(item *inboundItem) bool {
	s := p.getStripe(item.shard)
	reader, message := codec.MakeReader(item.data), &s.message
	clear(message.Entries)
	raft.ReadMessage(&reader, message)
	if reader.Finish() != nil {
		s.malformedSender = item.sender
		return false
	}
	return message.From.GetStore() == item.sender || p.acceptsRelayed(message)
}

// takeMalformedSender also drops the stripe's references to the frames.
func (s *stripe) takeMalformedSender() (sender base.StoreID) {
	sender, s.malformedSender = s.malformedSender, 0
	clear(s.message.Entries)
	return sender
}
