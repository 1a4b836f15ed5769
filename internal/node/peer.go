package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxShardFrameSize is the size after which a frame of shard messages is sent without waiting.
const maxShardFrameSize = 256 << 10

// itemKind is the first byte of an item. A KindShardMessages payload is a byte that says whether the
// frame is lazy, followed by items; each item continues with its shard.
type itemKind uint8

const (
	// itemMessage is a Raft message.
	itemMessage itemKind = iota + 1
	// itemRemovalInquiry asks whether a replica ID has been removed from its group.
	itemRemovalInquiry
	// itemRemoved answers that it has.
	itemRemoved
)

// peerTable holds the other storage nodes that this one has dealt with.
type peerTable struct {
	// peers is sorted by ID; peersByID is indexed by it.
	peers     []*peer
	peersByID []*peer
	// arePeersStale is set when the set of neighbors may have changed.
	arePeersStale    bool
	peersRefreshedAt env.Instant
	heartbeatAt      env.Instant
	wasDiskStalled   bool
	// timeoutExtension is added to the failure detector's timeouts, here and by the peers.
	timeoutExtension time.Duration
}

// peer is another storage node.
type peer struct {
	id   base.NodeID
	site base.SiteID
	// currentStore is the peer's store according to the controller.
	currentStore base.StoreID
	// isNeighbor is set when the peer shares a shard with this node.
	isNeighbor bool
	// witness is the highest durable position seen from an incarnation that passed the rollback check.
	witness      base.Witness
	savedWitness base.Witness
	liveness
	attachment attachment

	// outbox is the next frame of shard messages, or empty.
	outbox   []byte
	deadline env.Instant
	isUrgent bool
}

func (n *Node) findPeer(id base.NodeID) *peer {
	if int(id) < len(n.peersByID) {
		return n.peersByID[id]
	}
	return nil
}

// getPeer returns the peer with the given ID, and creates it if necessary.
func (n *Node) getPeer(id base.NodeID) *peer {
	if p := n.findPeer(id); p != nil {
		return p
	}
	p := &peer{id: id, deadline: env.Never}
	n.describePeer(p)
	n.peersByID = append(n.peersByID, make([]*peer, max(0, int(id)+1-len(n.peersByID)))...)
	n.peersByID[id] = p
	index, _ := slices.BinarySearchFunc(n.peers, id, func(p *peer, id base.NodeID) int { return cmp.Compare(p.id, id) })
	n.peers = slices.Insert(n.peers, index, p)
	return p
}

func (n *Node) describePeer(p *peer) {
	if n.topology == nil {
		return
	}
	if node := n.topology.FindNode(p.id); node != nil {
		p.site, p.currentStore = node.Site, node.GetStore()
	}
}

// refreshPeers recomputes the neighbors: the members of every hosted shard, actual and intended.
func (n *Node) refreshPeers() {
	n.arePeersStale, n.peersRefreshedAt = false, n.now
	for _, p := range n.peers {
		p.isNeighbor = false
		n.describePeer(p)
	}
	addNeighbor := func(id base.NodeID) {
		if id != 0 && id != n.options.Self.ID {
			n.getPeer(id).isNeighbor = true
		}
	}
	for r := range n.iterateReplicas {
		for _, member := range r.getMembers() {
			addNeighbor(member.ID.GetNode())
		}
		for _, id := range r.getLayout() {
			addNeighbor(id)
		}
	}
}

// observeHeader reports whether a frame is from the incarnation that passed the rollback check, and
// advances the witness if so.
func (p *peer) observeHeader(header *wire.Header) bool {
	if header.From != p.witness.Store || header.Incarnation != p.witness.Incarnation {
		return false
	}
	p.witness.Sequence = max(p.witness.Sequence, header.Sequence)
	return true
}

// appendChangedWitnesses adds witness records to a batch that is written anyway.
func (n *Node) appendChangedWitnesses(payload []byte) []byte {
	for _, p := range n.peers {
		if p.witness != p.savedWitness {
			p.savedWitness = p.witness
			payload = appendWitness(append(payload, byte(recordWitness)), p.witness)
		}
	}
	return payload
}

// beginItem starts an item in the outbox of a peer.
func (n *Node) beginItem(to base.NodeID, kind itemKind, shard base.ShardID, u urgency) *peer {
	p := n.getPeer(to)
	if len(p.outbox) >= maxShardFrameSize {
		n.sendOutbox(p)
	}
	if len(p.outbox) == 0 {
		p.outbox = append(p.outbox, make([]byte, wire.HeaderSize+1)...)
	}
	p.outbox = codec.AppendUvarint(append(p.outbox, byte(kind)), shard)
	p.deadline, p.isUrgent = min(p.deadline, n.getDeadline(u)), p.isUrgent || u != urgencyLazy
	return p
}

func (n *Node) sendShardMessage(shard base.ShardID, message *raft.Message, u urgency) {
	p := n.beginItem(message.To.GetNode(), itemMessage, shard, u)
	p.outbox = raft.AppendMessage(p.outbox, message)
	// A full frame gains nothing from waiting, here or for its acknowledgment. The delays would limit a member to one
	// flow control window per lazyDelay, so it would fall behind a busy shard without bound.
	if u == urgencyLazy && len(p.outbox) >= maxShardFrameSize {
		p.deadline, p.isUrgent = n.now, true
	}
}

func (n *Node) sendRemovalItem(to base.NodeID, kind itemKind, shard base.ShardID, id base.ReplicaID) {
	p := n.beginItem(to, kind, shard, urgencyLazy)
	p.outbox = codec.AppendUint64(p.outbox, id)
}

// flushPeers sends the frames that are due, and returns when the next one is.
func (n *Node) flushPeers() env.Instant {
	deadline := env.Never
	for _, p := range n.peers {
		if p.deadline <= n.now {
			n.sendOutbox(p)
		}
		deadline = min(deadline, p.deadline)
	}
	return deadline
}

func (n *Node) sendOutbox(p *peer) {
	header := n.makeHeader(wire.KindShardMessages)
	wire.PutHeader(p.outbox, &header)
	codec.AppendBool(p.outbox[:wire.HeaderSize], !p.isUrgent)
	if p.site != n.options.Self.Site {
		n.statistics.crossSiteSize += uint64(len(p.outbox))
	}
	if p.exchangesMessages() {
		n.environment.SendFrame(p.id, env.LaneForeground, p.outbox)
	}
	p.outbox, p.deadline, p.isUrgent = p.outbox[:0], env.Never, false
	if cap(p.outbox) > maxReusedBufferSize {
		p.outbox = nil
	}
}

type inboundMessage struct {
	shard base.ShardID
	raft.Message
}

func (n *Node) receiveShardMessages(sender *peer, payload []byte) error {
	reader := codec.MakeReader(payload)
	n.isLazyInput = reader.ReadBool()
	// Dropping entries is the flow control of a follower that cannot keep up: the leader probes again.
	acceptsEntries := !n.isBackpressured()
	count := 0
	for reader.GetRemaining() > 0 {
		kind, shard := itemKind(reader.ReadUint8()), base.ShardID(reader.ReadUvarint())
		if kind != itemMessage || count == len(n.inbound) {
			n.routeMessages(n.inbound[:count])
			count = 0
		}
		if kind != itemMessage {
			n.receiveRemovalItem(kind, shard, &reader)
			continue
		}
		message := &n.inbound[count]
		message.shard = shard
		raft.ReadMessage(&reader, &message.Message)
		if reader.GetError() == nil && message.From.GetStore() == sender.witness.Store && (acceptsEntries || len(message.Entries) == 0) {
			count++
		}
	}
	n.routeMessages(n.inbound[:count])
	n.isLazyInput = false
	return reader.GetError()
}

func (n *Node) routeMessages(messages []inboundMessage) {
	handleInputs(n, messages, func(m *inboundMessage) *replica { return n.getReplicaSlot(m.shard) }, func(m *inboundMessage) {
		n.routeMessage(m.shard, &m.Message)
		clear(m.Entries) // They refer to the frame.
	})
}

func (n *Node) receiveRemovalItem(kind itemKind, shard base.ShardID, reader *codec.Reader) {
	id := base.ReplicaID(reader.ReadUint64())
	switch kind {
	case itemRemovalInquiry:
		n.answerRemovalInquiry(shard, id)
	case itemRemoved:
		if r := n.findReplica(shard); r != nil && r.group.GetID() == id {
			n.removeReplica(r)
		}
	default:
		reader.Fail()
	}
}
