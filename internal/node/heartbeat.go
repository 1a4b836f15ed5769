package node

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// minHeartbeatInterval limits the extra heartbeats that complete a handshake quickly.
	minHeartbeatInterval = 10 * time.Millisecond
	// interestTimeout is how long a node keeps answering a peer that is not its neighbor.
	interestTimeout = 2 * time.Second
)

// heartbeat is the only periodic message between storage nodes.
type heartbeat struct {
	sentAt env.Instant
	// The echo fields return the receiver's latest heartbeat, and say how long the sender held it. An
	// echo proves that packets flow both ways, and that the sender has checked that heartbeat's witness.
	echoIncarnation base.IncarnationID
	echoSentAt      env.Instant
	echoDelay       time.Duration
	// witness is what the sender remembers about the receiver's disk.
	witness base.Witness
	// isHealthy is set when the sender is serving and its disk makes progress.
	isHealthy bool
	// isAttached is set when the sender accepts the receiver's Raft messages.
	isAttached       bool
	isStopping       bool
	isNeighbor       bool
	syncLatency      time.Duration
	timeoutExtension time.Duration
	// steadyPeers are the nodes in the other site that the sender is in contact with.
	steadyPeers []base.NodeID
	storage     storageHealth
}

func (h *heartbeat) encode() []byte {
	buffer := codec.AppendUint64(codec.AppendUvarint(make([]byte, 0, 96), h.sentAt), h.echoIncarnation)
	buffer = appendWitness(codec.AppendUvarint(codec.AppendUvarint(buffer, h.echoSentAt), h.echoDelay), h.witness)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, h.isHealthy), h.isStopping), h.isNeighbor)
	buffer = codec.AppendBool(buffer, h.isAttached)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, h.syncLatency), h.timeoutExtension), len(h.steadyPeers))
	for _, id := range h.steadyPeers {
		buffer = codec.AppendUvarint(buffer, id)
	}
	return h.storage.appendTo(buffer)
}

func decodeHeartbeat(payload []byte) (heartbeat, error) {
	reader := codec.MakeReader(payload)
	h := heartbeat{
		sentAt:           env.Instant(reader.ReadUvarint()),
		echoIncarnation:  base.IncarnationID(reader.ReadUint64()),
		echoSentAt:       env.Instant(reader.ReadUvarint()),
		echoDelay:        time.Duration(reader.ReadUvarint()),
		witness:          readWitness(&reader),
		isHealthy:        reader.ReadBool(),
		isStopping:       reader.ReadBool(),
		isNeighbor:       reader.ReadBool(),
		isAttached:       reader.ReadBool(),
		syncLatency:      time.Duration(reader.ReadUvarint()),
		timeoutExtension: time.Duration(reader.ReadUvarint()),
	}
	for range reader.ReadCount() {
		h.steadyPeers = append(h.steadyPeers, base.NodeID(reader.ReadUvarint()))
	}
	h.storage = readStorageHealth(&reader)
	return h, reader.Finish()
}

func (n *Node) sendHeartbeats() {
	n.heartbeatAt = n.now
	if n.identity.ClusterID == 0 || n.savedIdentity.Fenced || n.verification.rollback != nil {
		return
	}
	for _, p := range n.peers {
		if p.isNeighbor || p.interestedAt != 0 && n.now.Sub(p.interestedAt) < interestTimeout {
			n.sendHeartbeat(p)
		}
	}
}

func (n *Node) sendHeartbeat(to *peer) {
	h := heartbeat{
		sentAt:           n.now,
		echoIncarnation:  to.heardIncarnation,
		echoSentAt:       to.heardSentAt,
		echoDelay:        n.now.Sub(to.heardAt),
		witness:          to.witness,
		isHealthy:        n.isServing && !n.isDiskStalled(),
		isStopping:       n.isStopping,
		isNeighbor:       to.isNeighbor,
		isAttached:       to.attachment.state == stateAttached,
		storage:          n.getStorageHealth(),
		syncLatency:      n.getSyncLatency(),
		timeoutExtension: n.timeoutExtension,
	}
	for _, p := range n.peers {
		if p.site != n.options.Self.Site && p.health.Has(membership.Steady) {
			h.steadyPeers = append(h.steadyPeers, p.id)
		}
	}
	to.sentAt = n.now
	payload := h.encode()
	if to.site != n.options.Self.Site {
		n.statistics.crossSiteSize += uint64(wire.HeaderSize + len(payload))
	}
	n.sendFrame(to.id, env.LaneControl, wire.KindHeartbeat, payload)
}

func (n *Node) receiveHeartbeat(header *wire.Header, payload []byte) error {
	h, err := decodeHeartbeat(payload)
	if err != nil {
		return err
	}
	if !n.checkWitness(header.From, h.witness) {
		return nil
	}
	p := n.getPeer(header.From.GetNode())
	isNewIncarnation := header.Incarnation != p.heardIncarnation
	if header.From.GetEpoch() < max(p.currentStore.GetEpoch(), p.witness.Store.GetEpoch()) || !isNewIncarnation && h.sentAt < p.heardSentAt {
		return nil
	}
	p.heardIncarnation, p.heardSentAt, p.heardAt = header.Incarnation, h.sentAt, n.now
	if h.isNeighbor {
		p.interestedAt = n.now
	}
	wasReachable := p.health.Has(membership.Reachable)
	if h.echoIncarnation == n.getIncarnation() {
		n.acceptEcho(p, header, &h)
	}
	isHandshaking := isNewIncarnation || !wasReachable && (p.isHealthy || h.echoIncarnation != n.getIncarnation())
	if isHandshaking && n.now.Sub(p.sentAt) >= minHeartbeatInterval {
		n.sendHeartbeat(p)
	}
	return nil
}

// acceptEcho processes a heartbeat whose sender has passed this node's rollback check.
func (n *Node) acceptEcho(p *peer, header *wire.Header, h *heartbeat) {
	if !p.observeHeader(header) {
		if h.echoSentAt <= p.echoedAt {
			return // Possibly a delayed heartbeat of an earlier incarnation.
		}
		p.witness = header.GetWitness()
		n.forgetPeer(p)
	}
	p.confirmedAt, p.echoedAt = n.now, max(p.echoedAt, h.echoSentAt)
	if h.isHealthy {
		n.startAttaching(p)
	}
	p.isHealthy = h.isHealthy && h.isAttached && p.attachment.state == stateAttached
	p.isStopping, p.syncLatency, p.timeoutExtension = h.isStopping, h.syncLatency, h.timeoutExtension
	if sample := n.now.Sub(h.echoSentAt) - h.echoDelay; p.health.Has(membership.Reachable) {
		p.roundTrip += (max(sample, 0) - p.roundTrip) / 8
	}
	if !slices.Equal(p.steadyPeers, h.steadyPeers) {
		p.steadyPeers = h.steadyPeers
		n.invalidatePlans()
	}
	n.observeStorageHealth(p, h.storage)
	n.updateHealth(p)
}
