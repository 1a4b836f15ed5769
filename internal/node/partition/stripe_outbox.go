package partition

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxChunkSize is the size after which a stripeOutbox allows a frame to end.
const maxChunkSize = maxShardFrameSize / 8

// stripeOutbox holds the items that one stripe has for one peer, during a parallel step.
type stripeOutbox struct {
	items []byte
	// chunkEnds are ascending offsets between items. openChunkStart is the last of them, or zero.
	chunkEnds      []int
	openChunkStart int
	urgencies      urgencySet
	hasWrites      bool
}

func (o *stripeOutput) addMessage(shard base.ShardID, message *raft.Message, u urgency) {
	to := int(message.To.GetNode())
	if to >= len(o.outboxes) {
		o.outboxes = append(o.outboxes, make([]stripeOutbox, to+1-len(o.outboxes))...)
	}
	outbox := &o.outboxes[to]
	outbox.urgencies |= 1 << u
	if len(outbox.items)-outbox.openChunkStart >= maxChunkSize {
		outbox.openChunkStart = len(outbox.items)
		outbox.chunkEnds = append(outbox.chunkEnds, outbox.openChunkStart)
	}
	outbox.items = appendMessageItem(outbox.items, shard, message)
	outbox.hasWrites = outbox.hasWrites || slices.ContainsFunc(message.Entries, isWriteEntry)
}

// drainStripeOutbox moves the items of source to the outbox of the peer to.
func (p *Partition) drainStripeOutbox(to base.NodeID, source *stripeOutbox) {
	if len(source.items) == 0 {
		return
	}
	source.chunkEnds = append(source.chunkEnds, len(source.items))
	start := 0
	for _, end := range source.chunkEnds {
		remote := p.prepareOutbox(to, source.urgencies)
		remote.outbox = append(remote.outbox, source.items[start:end]...)
		p.finishMessageItems(remote, source.hasWrites)
		start = end
	}
	*source = stripeOutbox{items: source.items[:0], chunkEnds: source.chunkEnds[:0]}
	if cap(source.items) > maxReusedOutboxSize {
		source.items = nil
	}
}
