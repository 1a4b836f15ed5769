package node

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/agent"
	"github.com/puvela/twinkv/internal/node/diskhealth"
	"github.com/puvela/twinkv/internal/node/partition"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/protocol/membership"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// peer is another storage node.
type peer struct {
	liveness.Peer
	// isDataPathBlocked is the result of that method of the detector at the last updateHealth.
	isDataPathBlocked bool
	// savedWitness is the last Witness that was added to a log batch.
	savedWitness base.Witness
	attachment   attachment
	// storage, topologyVersion and retiringStores are from the peer's latest heartbeat with an echo.
	storage         diskhealth.Report
	topologyVersion uint64
	retiringStores  []base.StoreID
}

// peerTable holds the other storage nodes that this one has dealt with, and keeps the partition's copy current.
type peerTable struct {
	detector  liveness.Detector
	partition *partition.Partition
	logger    *slog.Logger
	// topology is nil until the controller has sent one.
	topology *topology.Topology
	// sorted is ordered by ID.
	sorted []*peer
	byID   map[base.NodeID]*peer
	// refreshedAt is the time of the last refreshNeighbors.
	refreshedAt env.Instant
}

// startDetector must precede every other call. witnesses are those of the recovered log.
func (t *peerTable) startDetector(
	site base.SiteID, incarnation base.IncarnationID, witnesses map[base.NodeID]base.Witness,
) {
	t.detector, t.byID = liveness.MakeDetector(site, incarnation), map[base.NodeID]*peer{}
	for _, id := range slices.Sorted(maps.Keys(witnesses)) {
		p := t.getPeer(id)
		p.Witness, p.savedWitness = witnesses[id], witnesses[id]
		t.publishPeer(p)
	}
}

func (t *peerTable) findPeer(id base.NodeID) *peer { return t.byID[id] }

// getPeer returns the peer with the given ID, and creates it if necessary.
func (t *peerTable) getPeer(id base.NodeID) *peer {
	if p := t.findPeer(id); p != nil {
		return p
	}
	p := &peer{Peer: liveness.Peer{ID: id}}
	t.byID[id], t.sorted = p, append(t.sorted, p)
	slices.SortFunc(t.sorted, func(a, b *peer) int { return cmp.Compare(a.ID, b.ID) })
	t.detector.AddPeer(&p.Peer)
	t.applyTopology(p)
	t.publishPeer(p)
	return p
}

// publishPeer must follow every change of a value that it copies.
func (t *peerTable) publishPeer(p *peer) {
	t.partition.SetPeer(p.ID, partition.PeerState{
		Store:              p.Witness.Store,
		Health:             p.GetHealth(),
		ExchangesMessages:  p.exchangesMessages(),
		WasDetachedAtStart: p.attachment.wasDetachedAtStart,
		EvidenceStore:      p.attachment.evidenceStore,
		EchoedAt:           p.GetEchoedInstant(),
		UnshiftedEchoedAt:  p.GetUnshiftedEchoedInstant(),
		EarliestSuspicion:  p.GetEarliestSuspicion(),
		RoundTrip:          p.GetRoundTrip(),
		SyncLatency:        p.GetSyncLatency(),
		DeliveredAt:        p.GetDeliveredInstant(),
		HasMTUFault:        p.HasMTUFault(),
		IsDataPathBlocked:  p.isDataPathBlocked,
		SteadyPeers:        p.GetSteadyPeers(),
		Storage:            p.storage,
		TopologyVersion:    p.topologyVersion,
		RetiringStores:     p.retiringStores,
	})
}

func (t *peerTable) setTopology(now env.Instant, current *topology.Topology) {
	t.topology = current
	for _, p := range t.sorted {
		t.applyTopology(p)
	}
	t.refreshNeighbors(now)
}

func (t *peerTable) applyTopology(p *peer) {
	if t.topology == nil {
		return
	}
	if node := t.topology.FindNode(p.ID); node != nil {
		p.Site, p.CurrentStore = node.Site, node.GetStore()
		if node.State == topology.NodeRemoved { // Like a retired store, it gets no echo, and so can lead no longer.
			p.CurrentStore = base.MakeStoreID(node.ID, node.StoreSerial+1)
		}
	}
}

// refreshNeighbors recomputes which peers share a shard with this node.
func (t *peerTable) refreshNeighbors(now env.Instant) {
	t.refreshedAt = now
	for _, p := range t.sorted {
		p.IsNeighbor = false
	}
	t.partition.CollectNeighbors(func(id base.NodeID) { t.getPeer(id).IsNeighbor = true })
}

// updatePeers runs at every tick. It adds the peers that the partition has come to need, and recomputes all health.
func (t *peerTable) updatePeers(now env.Instant) {
	for id := range t.partition.IteratePeerIDs {
		t.getPeer(id)
	}
	if t.partition.HaveNeighborsChanged() && t.topology != nil && now.Sub(t.refreshedAt) >= timing.PeerRefreshInterval {
		t.refreshNeighbors(now)
	}
	for _, p := range t.sorted {
		t.updateHealth(now, p)
	}
}

// updateHealth recomputes the health of p, and publishes p.
func (t *peerTable) updateHealth(now env.Instant, p *peer) {
	p.AcknowledgedAt = t.partition.GetAcknowledgedInstant(p.ID)
	changed := t.detector.UpdateHealth(now, &p.Peer)
	p.isDataPathBlocked = t.detector.IsDataPathBlocked(now, &p.Peer)
	if changed&(membership.Reachable|membership.Degraded) != 0 && p.IsNeighbor {
		health := p.GetHealth()
		t.logger.Info("changed a peer's health", "peer", p.Witness.Store.String(),
			"reachable", health.Has(membership.Reachable), "degraded", health.Has(membership.Degraded),
			"failure", t.detector.FindFailure(now, &p.Peer))
	}
	t.publishPeer(p)
}

// appendChangedWitnesses adds witness records to a batch that is written anyway.
func (t *peerTable) appendChangedWitnesses(payload []byte) []byte {
	for _, p := range t.sorted {
		if p.Witness != p.savedWitness {
			p.savedWitness = p.Witness
			payload = raftlog.AppendWitnessRecord(payload, p.Witness)
		}
	}
	return payload
}

// resetWitnesses follows a promotion, which adopts each disk as it is. A witness of the old generation must neither
// start a rebuild, nor reject an adopted disk as replaced by one that the promoted topology does not know.
func (t *peerTable) resetWitnesses(promoted *topology.Topology) {
	for _, p := range t.sorted {
		p.Witness.Sequence = 0
		if node := promoted.FindNode(p.ID); node != nil && p.Witness.Store.GetStoreSerial() > node.StoreSerial {
			p.Witness = base.Witness{Store: base.MakeStoreID(p.ID, 0)} // The log indexes witnesses by node ID.
		}
	}
}

// markWitnessesUnsaved makes the next batch hold every witness.
func (t *peerTable) markWitnessesUnsaved() {
	for _, p := range t.sorted {
		p.savedWitness = base.Witness{}
	}
}

// listWitnesses returns what this node has seen of the disks of the selected peers.
func (t *peerTable) listWitnesses(isSelected func(*peer) bool) (witnesses []*controlpb.Witness) {
	for _, p := range t.sorted {
		if witness := p.Witness; witness.Incarnation != 0 && isSelected(p) {
			witnesses = append(witnesses, &controlpb.Witness{
				Store: uint32(witness.Store), Incarnation: uint64(witness.Incarnation), Sequence: uint64(witness.Sequence),
			})
		}
	}
	return witnesses
}

func (t *peerTable) describeNeighbors() (reports []agent.PeerReport) {
	for _, p := range t.sorted {
		if p.IsNeighbor {
			reports = append(reports, agent.PeerReport{
				Node: p.ID, Live: p.GetHealth().Has(membership.Reachable),
				RoundTrip: p.GetRoundTrip(), SyncLatency: p.GetSyncLatency(),
			})
		}
	}
	return reports
}
