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
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/feedserver"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/snapshotserver"
	"github.com/puvela/twinkv/internal/protocol/epoch"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// roundState has what epochHost tracks for the snapshot rounds.
type roundState struct {
	// changeCount counts the calls of invalidateRounds.
	changeCount uint64
	// observedLeaderCount is the partition's leaderCount at the last GetReplicaVersion.
	observedLeaderCount int
	// hasTransactions implements epoch.Host.HasTransactions. Parallel steps set it.
	hasTransactions atomic.Bool
}

// epochHost implements epoch.Host.
type epochHost struct{ *Partition }

func (p *Partition) openSnapshots() (err error) {
	p.epochs, err = epoch.Open(epochHost{p}, p.log, p.options.Self.ID)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	p.gate = responsegate.MakeGate(gateHost{nodeView{p}}, p.epochs, p.logger)
	p.snapshots = snapshotserver.New(snapshotserver.Dependencies{
		Site: p.options.Self.Site, Host: snapshotHost{nodeView{p}}, Environment: p.environment, Store: p.store, Scheduler: p.scheduler,
		Epochs: p.epochs, Gate: &p.gate, History: &p.history.History, Traffic: &p.traffic, Stop: p.stop,
	})
	p.feed = &feedserver.Server{Dependencies: feedserver.Dependencies{
		Host: feedHost{nodeView{p}}, Environment: p.environment, Store: p.store, Epochs: p.epochs, Gate: &p.gate, Retention: &p.history.Feed,
		PageSize: p.options.FeedPageSize, Stop: p.stop,
	}}
	return nil
}

// resetSnapshots follows the start, and each change of the identity's generation.
func (p *Partition) resetSnapshots() {
	p.history.ResetBounds()
	p.epochs.SetIdentity(p.identity.ClusterID, p.identity.Generation, p.identity.GetIncarnation())
	p.epochs.ResetReplicas(func(yield func(*epoch.Replica) bool) {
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
	barrierDeadline, shardCount := p.gate.AdvanceBarrier(p.now), 0
	// The secondary site would serve a new snapshot without waiting for the barrier.
	if p.isSnapshotCoordinator() && !p.gate.IsBarrierHeld() {
		shardCount = len(p.topology.Layouts)
	}
	scanDeadline := p.snapshots.StartReads()
	return min(barrierDeadline, scanDeadline, p.epochs.Advance(p.now, shardCount))
}

func (p *Partition) receiveEpochItem(from base.NodeID, reader *codec.Reader) {
	if p.epochs.ReceiveMessage(p.now, from, reader.ReadBytes()) != nil {
		reader.Fail()
	}
}

func (p *Partition) runSnapshotTick() {
	p.snapshots.RunTick()
	p.feed.RunTick()
	p.gate.RunTick()
	if !p.isServing {
		return
	}
	if p.isInSecondarySite() {
		if p.settings.FeedRetention > 0 { // The floor determines the lag of the feed.
			p.epochs.ExpediteProgress(p.now)
		}
		p.epochs.UpdateProgress(p.now, p.topology, func(shard base.ShardID) *epoch.Replica {
			if r := p.findReplica(shard); r != nil && !r.group.IsLogOnly() && !r.hasConflict {
				return &r.epochs
			}
			return nil
		})
	}
	if p.topology.ClusterVersion >= version.V6 {
		p.epochs.UpdateAncestry(p.now, p.settings.FeedRetainedEpochs)
	}
	p.history.RunTick(p.now, historyHost{nodeView{p}}, p.epochs)
}

// GetEpochMachine returns the node's part in the snapshot rounds, with its catalog, lineage, progress and floor.
func (p *Partition) GetEpochMachine() *epoch.Machine { return p.epochs }

// GetCompleteEpoch returns that of the replica of shard, which must exist.
func (p *Partition) GetCompleteEpoch(shard base.ShardID) base.Epoch {
	return p.findReplica(shard).epochs.GetCompleteEpoch()
}

// ReleaseResponses implements epoch.Host.
func (h epochHost) ReleaseResponses() { h.gate.ReleaseResponses() }

// PublishSnapshot implements epoch.Host.
func (h epochHost) PublishSnapshot(snapshot base.Snapshot, roundNumber uint64, leaders []base.NodeID) {
	h.snapshots.PublishSnapshot(snapshot, roundNumber, leaders)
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
	return remote != nil && h.isReachable(remote.Store) && !remote.IsDataPathBlocked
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
	r.partition.runSerially(r.shard, func() { r.partition.rounds.changeCount++ })
}

// GetReplicaVersion implements epoch.Host.
func (h epochHost) GetReplicaVersion() uint64 {
	for _, r := range h.serial.dirty { // flush has not reported their changes yet.
		r.epochs.ObserveChange()
		if r.config != r.group.GetConfig() {
			r.invalidateRounds()
		}
	}
	if s := &h.rounds; s.observedLeaderCount != h.leaderCount { // A leadership has ended.
		s.changeCount, s.observedLeaderCount = s.changeCount+1, h.leaderCount
	}
	return 1 + h.rounds.changeCount + uint64(h.planVersion)
}
