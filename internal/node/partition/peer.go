package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// PeerState is what the node knows about another storage node. Its slices are never modified.
type PeerState struct {
	// Store is the last store of the peer that passed the rollback check. Health describes that store.
	Store  base.StoreID
	Health membership.Health
	// ExchangesMessages is set while Raft and catch-up messages may pass between the two nodes.
	ExchangesMessages bool
	// WasDetachedAtStart is set if the recovered log said that this node was detached from the peer.
	WasDetachedAtStart bool
	// EvidenceStore is the peer's store, if the controllers passed on its witness and that agreed with this disk.
	EvidenceStore base.StoreID
	// EchoedAt is when this process sent the latest heartbeat that the peer has echoed, or zero.
	EchoedAt env.Instant
	// UnshiftedEchoedAt is EchoedAt without the discount for the pauses of this process.
	UnshiftedEchoedAt env.Instant
	// EarliestSuspicion is the instant after which other nodes may suspect the peer.
	EarliestSuspicion env.Instant
	// RoundTrip is that of heartbeats, and SyncLatency the duration of the peer's log writes. Both are smoothed.
	RoundTrip, SyncLatency time.Duration
	// DeliveredAt is an instant before which no frame of shard messages to the peer is still queued.
	DeliveredAt env.Instant
	// HasMTUFault is set while large packets to or from the peer are lost.
	HasMTUFault bool
	// IsDataPathBlocked is set while a peer of this site answers heartbeats, but no shard message.
	IsDataPathBlocked bool
	// SteadyPeers are the nodes that the peer is in contact with. Those of its own site may be absent before version.V6.
	SteadyPeers []base.NodeID
	Storage     diskhealth.Report
	// TopologyVersion is zero unless the peer's heartbeats carry it.
	TopologyVersion uint64
	// RetiringStores is the peer's result of ListRetiringStores.
	RetiringStores []base.StoreID
}

// peer is the partition's copy of a PeerState, with the traffic of its own shards.
type peer struct {
	id   base.NodeID
	site base.SiteID
	PeerState
	contact contact
	// acknowledgedAt is when the peer last acknowledged entries of any shard.
	acknowledgedAt env.Instant
	// voterAcknowledgedAt omits the shards in which the peer is a learner, whose entries may have come through a relay.
	// It is zero for a peer of this site.
	voterAcknowledgedAt env.Instant
	// largestFrameSize is that of the largest recent frame of shard messages to the peer, sent at about largestFrameAt.
	largestFrameSize int
	largestFrameAt   env.Instant
	// sentSize is the size of all frames of shard messages to the peer.
	sentSize uint64
	// catchUpAt is when the peer last sent a catch-up request or notice, or zero.
	catchUpAt env.Instant
	// voterCount is the number of led shards in which the peer votes, as of the last CollectNeighbors.
	voterCount int
	// outbox is the next frame of shard messages, or empty. It must be sent at deadline.
	outbox   []byte
	deadline env.Instant
	// urgencies are those of the items of outbox.
	urgencies urgencySet
	// isInRound is set if the pending proposalRound has an item for the peer.
	isInRound bool
	// hasWrites is set if an item of outbox has an entry of kind raft.EntryNormal.
	hasWrites bool
}

// SetPeer replaces the state of a peer. Replication to it resumes if it has become reachable.
func (p *Partition) SetPeer(id base.NodeID, state PeerState) {
	remote := p.getPeer(id)
	previous, hadOlderTopology := remote.PeerState, p.hasOlderTopology(remote)
	remote.PeerState = state
	hasContactChanged := remote.contact.updateState(p.now, &state)
	if hasContactChanged || (state.Health^previous.Health)&^(membership.Steady|membership.Stable) != 0 ||
		!slices.Equal(state.Storage.DamagedShards, previous.Storage.DamagedShards) || state.Storage.SpaceLevel != previous.Storage.SpaceLevel ||
		!slices.Equal(state.RetiringStores, previous.RetiringStores) || hadOlderTopology != p.hasOlderTopology(remote) {
		p.invalidatePlans()
	} else if state.Health != previous.Health || !slices.Equal(state.SteadyPeers, previous.SteadyPeers) {
		p.replans.isRequested = true
	}
	if state.Health.Has(membership.Reachable) && !previous.Health.Has(membership.Reachable) {
		p.probePeer(remote)
	}
}

// GetSentSize returns the size of all frames of shard messages to a peer.
func (p *Partition) GetSentSize(id base.NodeID) uint64 { return p.getPeer(id).sentSize }

// observeAcknowledgment takes the sender's role from the configuration. frameFlagLazy cannot tell it: an acknowledgment needs
// no sync, so a voter's frame has that flag too.
func (p *Partition) observeAcknowledgment(sender *peer, shard base.ShardID) {
	sender.acknowledgedAt = p.now
	if sender.site == p.options.Self.Site || sender.voterAcknowledgedAt == p.now {
		return
	}
	if r := p.findReplica(shard); r != nil && r.leadership != nil {
		if member := r.group.GetConfig().FindNode(sender.id); member != nil && !member.IsLearner() {
			sender.voterAcknowledgedAt = p.now
		}
	}
}

// GetAcknowledgedInstant returns when a peer of the other site last acknowledged entries as a voter, or zero.
func (p *Partition) GetAcknowledgedInstant(id base.NodeID) env.Instant {
	return p.getPeer(id).voterAcknowledgedAt
}

// ForgetPeer handles a peer's restart: it leads nothing, and has lost the messages in flight.
func (p *Partition) ForgetPeer(id base.NodeID) {
	p.getPeer(id).Health = 0
	p.invalidatePlans()
	for r := range p.iterateReplicas {
		if r.group.GetLeader().GetNode() == id {
			r.group.ForgetLeader()
		}
	}
}

// probePeer resumes replication to a peer that has become reachable.
func (p *Partition) probePeer(remote *peer) {
	for r := range p.iterateReplicas {
		if r.leadership == nil {
			continue
		}
		for _, member := range r.getMembers() {
			if member.ID.GetStore() == remote.Store {
				r.group.ProbeMember(member.ID)
				r.markDirty()
			}
		}
	}
}

func (p *Partition) findPeer(id base.NodeID) *peer {
	if int(id) < len(p.peersByID) {
		return p.peersByID[id]
	}
	return nil
}

// getPeer returns the peer with the given ID, and creates it if necessary.
func (p *Partition) getPeer(id base.NodeID) *peer {
	if remote := p.findPeer(id); remote != nil {
		return remote
	}
	remote := &peer{id: id, deadline: env.Never}
	p.updatePeerSite(remote)
	*base.GetGrownElement(&p.peersByID, int(id)) = remote
	index, _ := slices.BinarySearchFunc(p.peers, remote, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	p.peers = slices.Insert(p.peers, index, remote)
	return remote
}

func (p *Partition) updatePeerSite(remote *peer) {
	if p.topology == nil {
		return
	}
	if node := p.topology.FindNode(remote.id); node != nil {
		remote.site = node.Site
	}
}

// IteratePeerIDs yields every node that the partition has dealt with, in order.
func (p *Partition) IteratePeerIDs(yield func(base.NodeID) bool) {
	for _, remote := range p.peers {
		if !yield(remote.id) {
			return
		}
	}
}

func (p *Partition) isReachable(store base.StoreID) bool {
	if store == p.identity.Store {
		return true
	}
	remote := p.findPeer(store.GetNode())
	return remote != nil && remote.Health.Has(membership.Reachable) && remote.Store == store
}

// isAlmostSuspected reports whether a peer has been silent for so long that other nodes, whose ticks have
// another phase, may already suspect it.
func (p *Partition) isAlmostSuspected(id base.NodeID) bool {
	remote := p.findPeer(id)
	return remote != nil && p.now > remote.EarliestSuspicion
}

func (p *Partition) getHealth(store base.StoreID) membership.Health {
	if store == p.identity.Store {
		if p.isStopping {
			return membership.Reachable | membership.Steady | membership.Degraded | membership.Stopping
		}
		if p.isSlow && len(p.repair.GetDamagedShards()) == 0 { // Slow would keep a damaged replica from some successors.
			return membership.Reachable | membership.Steady | membership.Degraded | membership.Slow
		}
		return membership.Reachable | membership.Steady | membership.Stable
	}
	if node := p.topology.FindNode(store.GetNode()); node != nil && node.StoreSerial > store.GetStoreSerial() {
		return membership.Replaced
	}
	remote := p.findPeer(store.GetNode())
	if remote == nil {
		return 0
	}
	if !p.isReachable(store) {
		return remote.Health & membership.Absent
	}
	return remote.Health
}

// reachesOtherSite reports whether member is in contact with a member of config in the opposite site.
func (p *Partition) reachesOtherSite(member raft.Member, config *raft.Config) bool {
	remote := p.findPeer(member.ID.GetNode())
	for _, other := range config.Members {
		// SteadyPeers names nodes, so it would count the successor of a replaced store.
		if other.Site == member.Site || p.getHealth(other.ID.GetStore()).Has(membership.Replaced) {
			continue
		}
		if member.ID.GetStore() == p.identity.Store && p.hasContact(other.ID.GetStore()) ||
			remote != nil && slices.Contains(remote.SteadyPeers, other.ID.GetNode()) {
			return true
		}
	}
	return false
}
