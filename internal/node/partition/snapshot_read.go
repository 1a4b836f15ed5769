package partition

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/snapshotread"
	"github.com/puvela/twinkv/internal/storage/kv"
)

const (
	// maxCreationCount bounds the requests that wait for a new snapshot.
	maxCreationCount = 4096
	// maxFutureTime is how far a requested time may be ahead of both the node's clock and its newest snapshot.
	// The client waits for a nearer one.
	maxFutureTime = 5 * time.Second
)

func isSnapshotRequest(request *command.Request) bool {
	return request.Query.Snapshot != nil || request.Query.Kind == command.QueryCreateSnapshot
}

// SetSnapshotOnly says whether the partition may serve snapshots although it takes no part in Raft. It then needs no topology.
func (p *Partition) SetSnapshotOnly(isSnapshotOnly bool) { p.snapshots.isSnapshotOnly = isSnapshotOnly }

func (p *Partition) servesSnapshots() bool { return p.isServing || p.snapshots.isSnapshotOnly }

// startSnapshotRequest returns the reason to refuse request, or CodeOK if it has taken w.
func (p *Partition) startSnapshotRequest(w waiter, request *command.Request) command.Code {
	s := &p.snapshots
	switch {
	case !p.servesSnapshots():
		return command.CodeNotServing
	case s.reads.IsFull() || len(s.creations) >= maxCreationCount:
		return command.CodeSnapshotUnavailable // CodeOverloaded would make the client throttle its writes too.
	case request.Query.Kind == command.QueryFindSnapshot:
		return p.findSnapshot(w, request.Query.Snapshot.GetTime())
	case request.Query.Kind != command.QueryCreateSnapshot:
		return p.startSnapshotRead(w, request)
	case !p.isSnapshotCoordinator():
		return command.CodeNotLeader
	case request.RequireBothSites && !p.isInSync() && p.isFloorStale():
		return p.chooseBothSitesRefusal()
	case request.RequireBothSites && s.floor.waitingSize >= maxFloorWaitSize:
		return command.CodeSnapshotUnavailable
	default:
		s.creations = append(s.creations, snapshotCreation{w, s.machine.RequestSnapshot(), request.RequireBothSites})
		return command.CodeOK
	}
}

// findSnapshot answers only once the catalog reaches past asOf, so every node gives the same answer at any time.
func (p *Partition) findSnapshot(w waiter, asOf time.Time) command.Code {
	catalog := p.GetSnapshotCatalog()
	found := catalog.FindByTime(asOf.UnixMilli())
	// Only the coordinator can tell that asOf is in the future, because its clock determines the times of snapshots.
	futureDuration := min(asOf.Sub(p.environment.GetWallTime()), asOf.Sub(found.GetTime()))
	switch committed := p.GetSnapshotLineage().FindCommitted(found); {
	case found == catalog.GetNewest() && futureDuration > maxFutureTime && p.isSnapshotCoordinator():
		return command.CodeInvalid
	case found == catalog.GetNewest():
		return command.CodeSnapshotUnavailable
	case committed.IsZero():
		return command.CodeSnapshotExpired
	default:
		p.respondWithSnapshot(&w, committed)
		return command.CodeOK
	}
}

func (p *Partition) respondWithSnapshot(w *waiter, snapshot base.Snapshot) {
	response := p.makeResponse(command.CodeOK)
	response.Page = command.MakeSnapshotPage(snapshot)
	p.respond(w, response)
}

// isSnapshotInBothSites reports whether every promotion keeps the entries of r below epoch. A secondary node is in sync
// only until a frame of the next state arrives, and so knows no closed epoch of that state.
func (p *Partition) isSnapshotInBothSites(r *replica, epoch base.Epoch) bool {
	return epoch <= p.snapshots.floor.confirmedEpoch || p.isInSecondarySite() && epoch <= p.snapshots.machine.GetConfirmedEpoch() ||
		p.isInSync() && r != nil && p.isServing && p.isInSecondarySite() && r.group.CanCampaign() && r.epochs.IsDurable(epoch)
}

// mayLackPrimaryCopy reports whether r can have committed entries that no replica in the primary site holds.
func (r *replica) mayLackPrimaryCopy() bool {
	p := r.partition
	return !p.isInSync() && p.isInSecondarySite() && r.group.CanCommitWithout(p.options.Self.Site.GetOther())
}

func (p *Partition) startSnapshotRead(w waiter, request *command.Request) command.Code {
	r, query, requireBothSites := p.findReplica(request.Shard), request.Query, request.RequireBothSites
	if code := p.checkSnapshotRead(r, *query.Snapshot); code != command.CodeOK {
		// The client need not wait for the queue before it tries another replica.
		p.respond(&w, p.makeSnapshotResponse(code, request.Shard, *query.Snapshot))
		return command.CodeOK
	}
	if requireBothSites && (!p.isSnapshotInBothSites(r, query.Snapshot.Epoch) || r.mayLackPrimaryCopy()) {
		return command.CodeSnapshotUnavailable // Another replica may serve it.
	}
	shard := request.Shard
	p.snapshots.reads.AddRead(shard, &query, w.deadline, func(code command.Code, page command.Page) {
		response := p.makeSnapshotResponse(code, shard, *query.Snapshot)
		if code == command.CodeOK {
			p.traffic.ReadCount++
			response.Page, response.BothSites = page, requireBothSites
		}
		if code == command.CodeOK && p.isBarrierHeld() && !p.isInSecondarySite() {
			p.respondWithState(&w, response, 0) // An entry of the snapshot may have committed in one site.
		}
		p.respond(&w, response)
	})
	return command.CodeOK
}

// ReadAtSnapshot calls use on a worker with a view of shard that has every entry of snapshot, and the history back to it.
// use must close the view, or pass it on. finish then runs on the partition's thread with CodeOK, or with the reason why
// use failed or was not called. Any replica may serve it, in either site.
func (p *Partition) ReadAtSnapshot(shard base.ShardID, snapshot base.Snapshot, use func(*kv.Image) error, finish func(command.Code)) {
	r := p.findReplica(shard)
	if code := p.checkSnapshotRead(r, snapshot); code != command.CodeOK {
		finish(code)
		return
	}
	requiredIndex, code := r.group.GetAppliedMeta().Index, command.CodeOK
	work := func() (err error) {
		code, err = snapshotread.UseView(p.store, shard, snapshot.Epoch, requiredIndex, use)
		return err
	}
	submit := func() {
		p.submitStorageTask(env.QueueHistory, work, func() {
			if !p.servesSnapshots() && code == command.CodeOK {
				code = command.CodeNotServing
			}
			finish(code)
		})
	}
	if state, _ := p.store.GetShardState(shard); state.Applied.Index >= requiredIndex {
		submit()
	} else {
		r.getApplyQueue().addBarrier(nil, submit)
	}
}

// makeSnapshotResponse marks an expiry whose cause does not apply to the shard's other replicas.
func (p *Partition) makeSnapshotResponse(code command.Code, shard base.ShardID, snapshot base.Snapshot) *command.Response {
	response := p.makeResponse(code)
	if code == command.CodeSnapshotExpired {
		state, _ := p.store.GetShardState(shard)
		response.IsEarlyExpiry = !p.isForeignSnapshot(snapshot) && snapshot.Epoch > state.RecoveredEpoch &&
			p.environment.GetWallTime().Sub(snapshot.GetTime()) < p.settings.HistoryRetention
	}
	return response
}

// isForeignSnapshot reports whether snapshot is of another cluster or an earlier generation, or whether its epoch was used
// again after the loss of every node that knew it.
func (p *Partition) isForeignSnapshot(snapshot base.Snapshot) bool {
	known := p.GetSnapshotCatalog().FindByEpoch(snapshot.Epoch)
	return snapshot.Cluster != p.identity.ClusterID || snapshot.Generation < p.identity.Generation ||
		snapshot.Generation == p.identity.Generation && known.Epoch == snapshot.Epoch && known != snapshot
}

func (p *Partition) checkSnapshotRead(r *replica, snapshot base.Snapshot) command.Code {
	switch isKnown := p.GetSnapshotLineage().HasSnapshot(snapshot); {
	case !p.servesSnapshots():
		return command.CodeNotServing
	case p.isForeignSnapshot(snapshot):
		return command.CodeSnapshotExpired
	case snapshot.Generation > p.identity.Generation:
		return command.CodeSnapshotUnavailable
	case snapshot.Epoch < p.history.GetOldestRetained():
		return command.CodeSnapshotExpired
	case !isKnown && snapshot.Epoch > p.GetSnapshotCatalog().GetNewest().Epoch:
		return command.CodeSnapshotUnavailable
	case !isKnown:
		return command.CodeSnapshotExpired // A replica that took part in its round may still serve it.
	case r == nil || r.hasConflict || r.isInstalling || p.IsDiskStalled() || !r.applyThroughSnapshot(snapshot.Epoch):
		return command.CodeSnapshotUnavailable
	default:
		return command.CodeOK
	}
}

// applyThroughSnapshot reports whether every entry below epoch is applied, or queued for that. The commit index is not
// durable, and without the primary site no leader restores it, so the replica derives it from its complete epoch.
func (r *replica) applyThroughSnapshot(epoch base.Epoch) bool {
	machine := r.partition.snapshots.machine
	// Nothing else applies the entries below a recovered commit index while the node takes no part in Raft.
	hasRecoveredEntries := r.partition.snapshots.isSnapshotOnly && r.group.GetAppliedMeta().Index < r.group.GetCommitIndex()
	if machine.CommitClosedEntries(&r.epochs, epoch) || hasRecoveredEntries {
		r.markDirty()
		r.flush()
	}
	return machine.HasApplied(&r.epochs, epoch)
}

func (p *Partition) expireSnapshotRequests() {
	s := &p.snapshots
	s.reads.ExpireReads(p.now, p.IsDiskStalled())
	s.creations = slices.DeleteFunc(s.creations, func(creation snapshotCreation) bool {
		// The client retries. It then finds a new coordinator, or knows the cause when its own deadline passes.
		if p.now >= min(creation.deadline, creation.acceptedAt.Add(timing.SnapshotInterval)) {
			p.respond(&creation.waiter, p.makeResponse(command.CodeSnapshotUnavailable))
		}
		return creation.responder == nil
	})
}
