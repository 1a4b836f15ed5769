package partition

import (
	"encoding/binary"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxReusedOutboxSize bounds the buffer that is kept between frames.
const maxReusedOutboxSize = 1 << 20

// maxShardFrameSize is the size after which a frame of shard messages is sent without waiting.
const maxShardFrameSize = 256 << 10

// itemKind is the first byte of an item. A KindShardMessages payload is a byte of frame flags,
// followed by items; each item continues with its shard.
type itemKind uint8

const (
	// itemMessage is the size and encoding of a Raft message without entries.
	itemMessage itemKind = iota + 1
	// itemRemovalInquiry asks whether a replica ID has been removed from its group.
	itemRemovalInquiry
	// itemRemoved answers with detachment.VerdictReleased below version.V5.
	itemRemoved
	// itemEpoch is a message of package epoch.
	itemEpoch
	// itemMessageWithEntries is like itemMessage. A receiver that cannot keep up drops it without decoding it.
	itemMessageWithEntries
	// itemRemovalVerdict answers an inquiry with the replica ID, a detachment.Verdict and the leader's term. It needs version.V5.
	itemRemovalVerdict
	// itemJob is a message of package jobdriver. It needs version.V5.
	itemJob
	// itemTransaction is a txmessage.Message. It needs version.V5.
	itemTransaction
)

// beginItem starts an item in the outbox of a peer.
func (p *Partition) beginItem(to base.NodeID, kind itemKind, shard base.ShardID, u urgency) *peer {
	remote := p.prepareOutbox(to, 1<<u)
	remote.outbox = appendItemHeader(remote.outbox, kind, shard)
	return remote
}

func appendItemHeader(buffer []byte, kind itemKind, shard base.ShardID) []byte {
	return codec.AppendUvarint(append(buffer, byte(kind)), shard)
}

// appendMessageItem puts a size before the message, so that the receiver can leave the decoding to the stripes.
func appendMessageItem(buffer []byte, shard base.ShardID, message *raft.Message) []byte {
	kind, reservedSize := itemMessage, 1
	if len(message.Entries) > 0 {
		kind, reservedSize = itemMessageWithEntries, 2
	}
	buffer = append(appendItemHeader(buffer, kind, shard), make([]byte, reservedSize)...)
	start := len(buffer)
	buffer = raft.AppendMessage(buffer, message)
	// The message moves only if its size needs more or fewer bytes than are reserved.
	size := codec.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), len(buffer)-start)
	if len(size) != reservedSize {
		return slices.Replace(buffer, start-reservedSize, start, size...)
	}
	copy(buffer[start-reservedSize:], size)
	return buffer
}

// prepareOutbox returns the peer to, whose outbox the caller must extend by whole items.
func (p *Partition) prepareOutbox(to base.NodeID, added urgencySet) *peer {
	p.assertSerial()
	remote := p.getPeer(to)
	if len(remote.outbox) >= maxShardFrameSize {
		p.sendOutbox(remote)
	}
	if len(remote.outbox) == 0 {
		remote.outbox = append(remote.outbox, make([]byte, wire.HeaderSize+1)...)
	}
	remote.deadline, remote.urgencies = min(remote.deadline, p.getDeadline(added.getMostUrgent())), remote.urgencies|added
	remote.isInRound = remote.isInRound || added.has(urgencyRound)
	return remote
}

func (p *Partition) sendShardMessage(shard base.ShardID, message *raft.Message, u urgency) {
	if output := p.getStripe(shard).output; output != nil {
		output.addMessage(shard, message, u)
		return
	}
	remote := p.prepareOutbox(message.To.GetNode(), 1<<u)
	remote.outbox = appendMessageItem(remote.outbox, shard, message)
	p.finishMessageItems(remote, slices.ContainsFunc(message.Entries, isWriteEntry))
}

// finishMessageItems follows the addition of Raft messages to the outbox of remote.
func (p *Partition) finishMessageItems(remote *peer, hasWrites bool) {
	remote.hasWrites = remote.hasWrites || hasWrites
	// A full frame gains nothing from waiting, here or for its acknowledgment. The delays would limit a member to one
	// flow control window per lazyDelay, so it would fall behind a busy shard without bound.
	if remote.urgencies.has(urgencyLazy) && len(remote.outbox) >= maxShardFrameSize {
		remote.deadline, remote.urgencies = p.now, remote.urgencies|1<<urgencyNow
	}
}

func isWriteEntry(entry raft.Entry) bool { return entry.Kind == raft.EntryNormal }

// SendFrames sends the frames that are due, the urgent ones first, and returns when the next one is.
func (p *Partition) SendFrames() env.Instant {
	p.finishRound()
	deadline := p.hedges.sendHedges(p.now)
	for _, remote := range p.peers {
		if remote.urgencies.isUrgent() && remote.deadline <= p.now {
			p.sendOutbox(remote)
		}
	}
	for _, remote := range p.peers {
		if !remote.urgencies.isUrgent() && remote.deadline <= p.now.Add(lazySlack) {
			p.sendOutbox(remote)
		}
		deadline = min(deadline, remote.deadline)
	}
	return deadline
}

func (p *Partition) sendOutbox(remote *peer) {
	header := p.log.MakeHeader(&p.identity, wire.KindShardMessages)
	wire.PutHeader(remote.outbox, &header)
	codec.AppendBool(remote.outbox[:wire.HeaderSize], !remote.urgencies.needsSync())
	if remote.site != p.options.Self.Site {
		if !remote.hasWrites && p.identity.StateID.GetMode() != base.ModeSync {
			remote.outbox = compressShardFrame(remote.outbox)
		}
		p.traffic.CrossSiteSize += uint64(len(remote.outbox))
		remote.observeFrameSize(p.now, len(remote.outbox))
	}
	if remote.ExchangesMessages {
		remote.sentSize += uint64(len(remote.outbox))
		p.environment.SendFrame(remote.id, env.LaneForeground, remote.outbox)
	}
	remote.outbox, remote.deadline, remote.urgencies, remote.hasWrites = remote.outbox[:0], env.Never, 0, false
	if cap(remote.outbox) > maxReusedOutboxSize {
		remote.outbox = nil
	}
}
