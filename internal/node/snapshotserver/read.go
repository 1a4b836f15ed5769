package snapshotserver

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/node/snapshotread"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// isSnapshotInBothSites reports whether every promotion keeps the entries of r below epoch. A secondary node is in sync
// only until a frame of the next state arrives, and so knows no closed epoch of that state.
func (s *Server) isSnapshotInBothSites(r Replica, epoch base.Epoch) bool {
	return epoch <= s.Gate.GetConfirmedEpoch() || s.Host.IsInSecondarySite() && epoch <= s.Epochs.GetConfirmedEpoch() ||
		s.isInSync() && s.Host.IsServing() && s.Host.IsInSecondarySite() && r.GetGroup().CanCampaign() && r.GetEpochs().IsDurable(epoch)
}

// mayLackPrimaryCopy reports whether r can have committed entries that no replica in the primary site holds.
func (s *Server) mayLackPrimaryCopy(r Replica) bool {
	return !s.isInSync() && s.Host.IsInSecondarySite() && r.GetGroup().CanCommitWithout(s.Site.GetOther())
}

// MayLackPrimaryCopy is false if the node has no replica of shard.
func (s *Server) MayLackPrimaryCopy(shard base.ShardID) bool {
	r := s.Host.FindReplica(shard)
	return r != nil && s.mayLackPrimaryCopy(r)
}

func (s *Server) startRead(w responsegate.Waiter, request *command.Request) command.Code {
	r, query, requireBothSites := s.Host.FindReplica(request.Shard), request.Query, request.RequireBothSites
	if code := s.checkRead(r, *query.Snapshot); code != command.CodeOK {
		// The client need not wait for the queue before it tries another replica.
		w.SendResponse(s.makeReadResponse(code, request.Shard, *query.Snapshot))
		return command.CodeOK
	}
	if requireBothSites && (!s.isSnapshotInBothSites(r, query.Snapshot.Epoch) || s.mayLackPrimaryCopy(r)) {
		return command.CodeSnapshotUnavailable // Another replica may serve it.
	}
	shard := request.Shard
	s.reads.AddRead(shard, &query, w.Deadline, func(code command.Code, page command.Page) {
		response := s.makeReadResponse(code, shard, *query.Snapshot)
		if code == command.CodeOK {
			s.Traffic.ReadCount++
			response.Page, response.BothSites = page, requireBothSites
		}
		if code == command.CodeOK && s.Gate.IsBarrierHeld() && !s.Host.IsInSecondarySite() {
			s.Gate.SendResponse(&w, response, 0) // An entry of the snapshot may have committed in one site.
		}
		w.SendResponse(response)
	})
	return command.CodeOK
}

// ReadAtSnapshot calls use on a worker with a view of shard that has every entry of snapshot, and the history back to it.
// use must close the view, or pass it on. finish then runs on the partition's thread with CodeOK, or with the reason why
// use failed or was not called. Any replica may serve it, in either site.
func (s *Server) ReadAtSnapshot(shard base.ShardID, snapshot base.Snapshot, use func(*kv.Image) error, finish func(command.Code)) {
	r := s.Host.FindReplica(shard)
	if code := s.checkRead(r, snapshot); code != command.CodeOK {
		finish(code)
		return
	}
	requiredIndex, code := r.GetGroup().GetAppliedMeta().Index, command.CodeOK
	work := func() (err error) {
		code, err = snapshotread.UseView(s.Store, shard, snapshot.Epoch, requiredIndex, use)
		return err
	}
	submit := func() {
		env.SubmitFallible(s.Environment, env.QueueHistory, work, func() {
			if !s.servesSnapshots() && code == command.CodeOK {
				code = command.CodeNotServing
			}
			finish(code)
		}, s.Stop)
	}
	if state, _ := s.Store.GetShardState(shard); state.Applied.Index >= requiredIndex {
		submit()
	} else {
		r.AddApplyBarrier(nil, submit)
	}
}

// makeReadResponse marks an expiry whose cause does not apply to the shard's other replicas.
func (s *Server) makeReadResponse(code command.Code, shard base.ShardID, snapshot base.Snapshot) *command.Response {
	response := s.Host.MakeResponse(code)
	if code == command.CodeSnapshotExpired {
		state, _ := s.Store.GetShardState(shard)
		response.IsEarlyExpiry = !s.isForeignSnapshot(snapshot) && snapshot.Epoch > state.RecoveredEpoch &&
			s.Environment.GetWallTime().Sub(snapshot.GetTime()) < s.Host.GetSettings().HistoryRetention
	}
	return response
}

// isForeignSnapshot reports whether snapshot is of another cluster or an earlier generation, or whether its epoch was used
// again after the loss of every node that knew it.
func (s *Server) isForeignSnapshot(snapshot base.Snapshot) bool {
	identity, known := s.Host.GetIdentity(), s.Epochs.GetCatalog().FindByEpoch(snapshot.Epoch)
	return snapshot.Cluster != identity.ClusterID || snapshot.Generation < identity.Generation ||
		snapshot.Generation == identity.Generation && known.Epoch == snapshot.Epoch && known != snapshot
}

func (s *Server) checkRead(r Replica, snapshot base.Snapshot) command.Code {
	switch isKnown := s.Epochs.GetLineage().HasSnapshot(snapshot); {
	case !s.servesSnapshots():
		return command.CodeNotServing
	case s.isForeignSnapshot(snapshot):
		return command.CodeSnapshotExpired
	case snapshot.Generation > s.Host.GetIdentity().Generation:
		return command.CodeSnapshotUnavailable
	case snapshot.Epoch < s.History.GetOldestRetained():
		return command.CodeSnapshotExpired
	case !isKnown && snapshot.Epoch > s.Epochs.GetCatalog().GetNewest().Epoch:
		return command.CodeSnapshotUnavailable
	case !isKnown:
		return command.CodeSnapshotExpired // A replica that took part in its round may still serve it.
	case r == nil || s.Host.IsAnyDiskTaskStalled() || !s.applyThroughSnapshot(r, snapshot.Epoch):
		return command.CodeSnapshotUnavailable
	default:
		return command.CodeOK
	}
}

// FindLastIndexBelow implements that method of feedserver.Host.
func (s *Server) FindLastIndexBelow(shard base.ShardID, epoch base.Epoch) (index base.LogIndex, isComplete bool) {
	if r := s.Host.FindReplica(shard); r != nil && s.applyThroughSnapshot(r, epoch) {
		return r.GetGroup().FindEpochBoundary(epoch), true
	}
	return 0, false
}

// applyThroughSnapshot reports whether every entry below epoch is applied, or queued for that. The commit index is not
// durable, and without the primary site no leader restores it, so the replica derives it from its complete epoch.
func (s *Server) applyThroughSnapshot(r Replica, epoch base.Epoch) bool {
	// Nothing else applies the entries below a recovered commit index while the node takes no part in Raft.
	hasRecoveredEntries := s.isSnapshotOnly && r.GetGroup().GetAppliedMeta().Index < r.GetGroup().GetCommitIndex()
	if s.Epochs.CommitClosedEntries(r.GetEpochs(), epoch) || hasRecoveredEntries {
		r.ApplyCommittedEntries()
	}
	return s.Epochs.HasApplied(r.GetEpochs(), epoch)
}
