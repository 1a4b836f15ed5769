package partition

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/snapshotread"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// snapshotState connects the partition to package epoch.
type snapshotState struct {
	machine *epoch.Machine
	// changeCount counts the calls of invalidateRounds.
	changeCount uint64
	// observedLeaderCount is the partition's leaderCount at the last GetReplicaVersion.
	observedLeaderCount int
	// heldResponses wait for the end of the machine's hold and of the barrier.
	heldResponses []heldResponse
	// creations are the requests that wait for a round.
	creations []snapshotCreation
	reads     *snapshotread.Queue
	floor     floorState
	// isSnapshotOnly is the last argument of SetSnapshotOnly.
	isSnapshotOnly bool
	// hasTransactions implements epoch.Host.HasTransactions. Parallel steps set it.
	hasTransactions atomic.Bool
}

type heldResponse struct {
	waiter
	response     command.Response
	appliedEpoch base.Epoch
}

type snapshotCreation struct {
	waiter
	// roundNumber is that of the first round that starts after the request.
	roundNumber      uint64
	requireBothSites bool
}

// epochHost implements epoch.Host.
type epochHost struct{ *Partition }

func (p *Partition) openSnapshots() (err error) {
	p.snapshots.machine, err = epoch.Open(epochHost{p}, p.log, p.options.Self.ID)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	if !p.GetSnapshotCatalog().GetNewest().IsZero() {
		p.history.MarkHoldsLost()
	}
	return nil
}

// resetSnapshots follows the start, and each change of the identity's generation.
func (p *Partition) resetSnapshots() {
	p.history.ResetBounds()
	p.snapshots.floor.confirmedEpoch = 0
	p.snapshots.machine.SetIdentity(p.identity.ClusterID, p.identity.Generation, p.identity.GetIncarnation())
	p.snapshots.machine.ResetReplicas(func(yield func(*epoch.Replica) bool) {
		p.iterateReplicas(func(r *replica) bool { return yield(&r.epochs) })
	})
}

func (p *Partition) isSnapshotCoordinator() bool {
	r := p.findReplica(command.CoordinatorShard)
	return r != nil && r.leadership != nil
}

// collectCoordinatorNeighbors visits the nodes that a coordinator must exchange messages with. All leaders can be in
// the secondary site after a forced recovery.
func (p *Partition) collectCoordinatorNeighbors(visit func(base.NodeID)) {
	if !p.isSnapshotCoordinator() {
		return
	}
	for _, site := range slices.Compact([]base.SiteID{p.topology.PrimarySite, p.options.Self.Site}) {
		for _, node := range placement.ListStorageNodes(p.topology.Nodes, site) {
			visit(node.ID)
		}
	}
}

// AdvanceSnapshots runs the snapshot rounds and scans, and returns when it must be called again.
func (p *Partition) AdvanceSnapshots() env.Instant {
	barrierDeadline, shardCount := p.advanceBarrier(), 0
	// The secondary site would serve a new snapshot without waiting for the barrier.
	if p.isSnapshotCoordinator() && !p.isBarrierHeld() {
		shardCount = len(p.topology.Layouts)
	}
	scanDeadline := p.snapshots.reads.StartReads(p.now)
	return min(barrierDeadline, scanDeadline, p.snapshots.machine.Advance(p.now, shardCount))
}

func (p *Partition) receiveEpochItem(from base.NodeID, reader *codec.Reader) {
	if p.snapshots.machine.ReceiveMessage(p.now, from, reader.ReadBytes()) != nil {
		reader.Fail()
	}
}

func (p *Partition) runSnapshotTick() {
	p.expireSnapshotRequests()
	p.expireHeldResponses()
	p.runFloorTick()
	if !p.isServing {
		return
	}
	if p.isInSecondarySite() {
		p.snapshots.machine.UpdateProgress(p.now, p.topology, func(shard base.ShardID) *epoch.Replica {
			if r := p.findReplica(shard); r != nil && !r.group.IsLogOnly() && !r.hasConflict {
				return &r.epochs
			}
			return nil
		})
	}
	p.history.advanceExpiry()
}

// isInSecondarySite requires servesSnapshots. Only a node of that site serves them without a topology.
func (p *Partition) isInSecondarySite() bool {
	return p.topology == nil || p.options.Self.Site != p.topology.PrimarySite
}

// GetSnapshotProgress returns the newest snapshot that a partition of the secondary site durably holds.
func (p *Partition) GetSnapshotProgress() epoch.Progress { return p.snapshots.machine.GetProgress() }

// GetCompleteEpoch returns that of the replica of shard, which must exist.
func (p *Partition) GetCompleteEpoch(shard base.ShardID) base.Epoch {
	return p.findReplica(shard).epochs.GetCompleteEpoch()
}

// GetSnapshotLineage returns the proof of the snapshots that the cluster has had. The caller must not keep it.
func (p *Partition) GetSnapshotLineage() *epoch.Lineage { return p.snapshots.machine.GetLineage() }

// GetSnapshotCatalog returns the snapshots that the partition knows. The caller must not keep it.
func (p *Partition) GetSnapshotCatalog() *epoch.Catalog { return p.snapshots.machine.GetCatalog() }

// respondWithState is respond for a response that depends on an applied state with appliedEpoch. While a round is
// starting that epoch, another leader may still use the previous epoch for a write that the response causes.
func (p *Partition) respondWithState(w *waiter, response *command.Response, appliedEpoch base.Epoch) {
	s := &p.snapshots
	if p.mustHoldResponse(appliedEpoch) {
		s.heldResponses = append(s.heldResponses, heldResponse{*w, *response, appliedEpoch})
		w.responder = nil
		return
	}
	p.respond(w, response)
}

func (p *Partition) mustHoldResponse(appliedEpoch base.Epoch) bool {
	return p.snapshots.machine.MustHold(appliedEpoch) || p.isServing && p.isBarrierHeld()
}

// ReleaseResponses implements epoch.Host.
func (h epochHost) ReleaseResponses() {
	if h.isServing {
		h.transactions.exchange.ReleaseMessages()
	}
	held := h.snapshots.heldResponses
	h.snapshots.heldResponses = nil
	for i := range held {
		if h.mustHoldResponse(held[i].appliedEpoch) {
			h.snapshots.heldResponses = append(h.snapshots.heldResponses, held[i])
			continue
		}
		response := &held[i].response
		if h.isServing && response.Generation == h.identity.Generation {
			// The node may have used a later state ID during the hold (I5). Any ID read after the commit is valid (I3).
			response.StateID = h.identity.StateID
			response.BothSites = response.BothSites || response.StateID.GetMode() == base.ModeSync
		} else { // A node acknowledges nothing from before a fence.
			response = h.makeResponse(command.CodeLeadershipLost)
		}
		h.respond(&held[i].waiter, response)
	}
}

// PublishSnapshot implements epoch.Host.
func (h epochHost) PublishSnapshot(snapshot base.Snapshot, roundNumber uint64, leaders []base.NodeID) {
	isOutsidePrimarySite := func(id base.NodeID) bool {
		node := h.topology.FindNode(id)
		return node == nil || node.Site != h.topology.PrimarySite
	}
	h.snapshots.creations = slices.DeleteFunc(h.snapshots.creations, func(creation snapshotCreation) bool {
		if creation.roundNumber > roundNumber {
			return false
		}
		response, exposed := h.makeResponse(command.CodeOK), exposedLog{epoch: snapshot.Epoch - 1, isSnapshot: true, leaderSite: h.topology.PrimarySite}
		response.Page, response.BothSites = command.MakeSnapshotPage(snapshot), creation.requireBothSites
		switch {
		case creation.requireBothSites && slices.ContainsFunc(leaders, isOutsidePrimarySite): // The floor says nothing about the primary site.
			h.respond(&creation.waiter, h.makeResponse(h.chooseBothSitesRefusal()))
		case creation.requireBothSites && !h.isInBothSites(&exposed):
			h.waitForFloor(&creation.waiter, response, exposed, 0, false)
		default:
			h.respond(&creation.waiter, response)
		}
		return true
	})
}

// HasUnfinishedChange implements epoch.Host.
func (h epochHost) HasUnfinishedChange() bool { return h.jobs.HasLockingJob() }

// GetWallTime implements epoch.Host.
func (h epochHost) GetWallTime() time.Time { return h.environment.GetWallTime() }

// GetStateID implements epoch.Host.
func (h epochHost) GetStateID() base.StateID { return h.identity.StateID }

// ListReachableNodes implements epoch.Host.
func (h epochHost) ListReachableNodes() (nodes []base.NodeID) {
	for _, remote := range h.peers {
		if remote.ExchangesMessages {
			nodes = append(nodes, remote.id)
		}
	}
	return nodes
}

// ListRelayTargets implements epoch.Host.
func (h epochHost) ListRelayTargets() (nodes []base.NodeID) {
	h.collectCoordinatorNeighbors(func(id base.NodeID) {
		if id != h.options.Self.ID && !h.IsNodeReachable(id) {
			nodes = append(nodes, id)
		}
	})
	return nodes
}

// IsNodeReachable implements epoch.Host.
func (h epochHost) IsNodeReachable(id base.NodeID) bool {
	remote := h.findPeer(id)
	return remote != nil && h.isReachable(remote.Store)
}

// SendMessage implements epoch.Host.
func (h epochHost) SendMessage(to base.NodeID, data []byte) {
	if h.IsNodeReachable(to) {
		remote := h.beginItem(to, itemEpoch, command.CoordinatorShard, urgencyNow)
		remote.outbox = codec.AppendBytes(remote.outbox, data)
	}
}

// IterateLeaders implements epoch.Host.
func (h epochHost) IterateLeaders(yield func(*epoch.Replica) bool) {
	if h.leaderCount == 0 {
		return
	}
	leaders := make([]*replica, 0, prefetchCount)
	yieldLeaders := func() bool {
		h.serial.prefetchSum += prefetchReplicas(leaders)
		isStopped := slices.ContainsFunc(leaders, func(r *replica) bool { return !yield(&r.epochs) })
		leaders = leaders[:0]
		return !isStopped
	}
	for r := range h.iterateReplicas {
		if r.leadership == nil {
			continue
		}
		if leaders = append(leaders, r); len(leaders) == prefetchCount && !yieldLeaders() {
			return
		}
	}
	yieldLeaders()
}

// FindReplica implements epoch.Host.
func (h epochHost) FindReplica(shard base.ShardID) *epoch.Replica {
	r := h.findReplica(shard)
	if r == nil || r.hasConflict || r.detached != nil || r.comparison != nil && !r.comparison.IsExempt(r.group.GetTerm()) {
		return nil
	}
	return &r.epochs
}

// invalidateRounds must accompany each change that epoch.Host.GetReplicaVersion lists, unless invalidatePlans does
// or a leadership ends.
func (r *replica) invalidateRounds() {
	r.partition.runSerially(r.shard, func() { r.partition.snapshots.changeCount++ })
}

// GetReplicaVersion implements epoch.Host.
func (h epochHost) GetReplicaVersion() uint64 {
	for _, r := range h.serial.dirty { // flush has not reported their changes yet.
		r.epochs.ObserveChange()
		if r.config != r.group.GetConfig() {
			r.invalidateRounds()
		}
	}
	if s := &h.snapshots; s.observedLeaderCount != h.leaderCount { // A leadership has ended.
		s.changeCount, s.observedLeaderCount = s.changeCount+1, h.leaderCount
	}
	return 1 + h.snapshots.changeCount + uint64(h.planVersion)
}
