package partition

import (
	"errors"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/node/catchup"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// maxCatchUpBacklogSize is the unapplied entry data of one queue above which the node stops pulling.
const maxCatchUpBacklogSize = 2 << 20

var errReplicaUnavailable = errors.New("the replica is removed, installing an image, or on a node that is not serving")

var bulkFramePool = sync.Pool{New: func() any { return new(make([]byte, wire.HeaderSize)) }}

// catchUpHost adapts a Partition to catchup.Host.
type catchUpHost struct{ *Partition }

func (h catchUpHost) GetTopology() *topology.Topology     { return h.topology }
func (h catchUpHost) IsReachable(store base.StoreID) bool { return h.isReachable(store) }
func (h catchUpHost) SubmitFlush(finish func())           { h.flushStore(finish) }

// IsBackpressured holds long before the node refuses foreground entries, which must not wait behind
// a backlog that catch-up has queued.
func (h catchUpHost) IsBackpressured() bool {
	return h.isBackpressured() || h.log.GetBacklogCount() > 1 || h.store.IsBufferFull() ||
		slices.ContainsFunc(h.applyQueues, func(q *applyQueue) bool { return q.next.size > maxCatchUpBacklogSize })
}

func (h catchUpHost) HasSpareLink() bool {
	return h.identity.StateID.GetMode() == base.ModeSync && h.settings.GetLinkBudget() >= catchup.DefaultInSiteBytesPerSecond
}

func (h catchUpHost) SubmitOrdered(shard base.ShardID, run func() error, finish func()) {
	h.flushDirtyReplica(shard)
	h.getApplyQueue(shard).addBarrier(run, finish)
}

// SendBulk drops payload unless ExchangesMessages is set for the peer, as sendOutbox does (I9).
func (h catchUpHost) SendBulk(to base.NodeID, payload []byte) {
	if remote := h.findPeer(to); h.isServing && remote != nil && remote.ExchangesMessages {
		header := h.log.MakeHeader(&h.identity, wire.KindCatchUp)
		frame := bulkFramePool.Get().(*[]byte)
		*frame = append((*frame)[:wire.HeaderSize], payload...)
		wire.PutHeader(*frame, &header)
		h.environment.SendFrame(to, env.LaneBulk, *frame)
		bulkFramePool.Put(frame)
	}
}

func (h catchUpHost) GetReplica(shard base.ShardID) (catchup.ReplicaView, bool) {
	r := h.findReplica(shard)
	if r == nil || r.detached != nil && r.getSuccessor() == nil {
		return catchup.ReplicaView{}, false
	}
	if s := r.getSuccessor(); s != nil {
		return s.makeView(r.group.GetID()), true
	}
	view := catchup.MakeReplicaView(&r.group)
	view.NextEpoch = r.epochs.GetNextEpoch()
	view.RepairIndex, view.RepairSources = r.describeRepair()
	if view.Commit == 0 || view.Applied.IsLogOnly {
		view.MinImageTerm = r.computeMinImageTerm()
	}
	return view, true
}

func (h catchUpHost) GetMemoryEntries(shard base.ShardID, from base.LogIndex, maxBytes int) (raft.EntryID, []raft.Entry) {
	group := h.findReplica(shard).group
	previous := raft.EntryID{Index: from - 1}
	previous.Term, _ = group.GetEntryTerm(previous.Index)
	return previous, group.GetEntries(from, group.GetCommitIndex(), maxBytes)
}

func (h catchUpHost) AppendCommitted(
	shard base.ShardID, term base.Term, retain base.LogIndex, previous raft.EntryID, entries []raft.Entry,
) error {
	r := h.findReplica(shard)
	if r == nil || r.detached != nil || r.isInstalling || !h.isServing {
		return errReplicaUnavailable
	}
	r.markDirty()
	return r.group.AppendCommitted(term, retain, previous, entries)
}

// RaiseCompleteEpoch does nothing if a deposed leader has left entries below epoch, which belong to no snapshot.
func (h catchUpHost) RaiseCompleteEpoch(shard base.ShardID, epoch base.Epoch) {
	if r := h.findReplica(shard); r != nil && r.detached == nil && r.group.FindEpochBoundary(epoch) <= r.group.GetCommitIndex() {
		r.epochs.RaisePulledEpoch(epoch)
	}
}

func (h catchUpHost) BeginInstall(shard base.ShardID, lastEntry raft.EntryID, acceptsAppends bool) bool {
	r := h.findReplica(shard)
	if r == nil || r.leadership != nil || !h.isServing {
		return false
	}
	h.flushDirtyReplica(shard)
	if term, isHeld := r.group.GetEntryTerm(lastEntry.Index); !isHeld || term != lastEntry.Term {
		r.recordArrival(0)
	}
	if r.detached != nil {
		r.beginReplacement()
	}
	r.suspendForInstall(acceptsAppends)
	return true
}

func (h catchUpHost) FinishInstall(shard base.ShardID, term base.Term, retain base.LogIndex, meta *raft.ImageMeta) {
	r := h.findReplica(shard)
	if r == nil {
		return
	}
	r.isInstalling = false
	if s := r.getSuccessor(); s != nil && meta != nil {
		s.createReplica(r, term, meta)
		return
	}
	if meta != nil {
		if r.damage != nil {
			r.archiveCoveredEntries(meta.EntryID)
		}
		r.group.InstallImage(term, *meta)
		if meta.IsLogOnly {
			r.saveLogGap(meta.Index > retain)
		}
		r.invalidateRounds()
		r.invalidateNeighbors()
		h.repair.FinishRepair(repairReplica{r})
		h.log.SaveFlushedIndex(shard, meta.Index)
	}
	r.markDirty()
}

func (h catchUpHost) FinishCatchUp(shard base.ShardID) {
	if r := h.findReplica(shard); r != nil {
		r.group.FinishCatchUp()
		r.markDirty()
	}
}

// flushDirtyReplica queues the committed entries of shard now, ahead of an operation that must see them.
func (p *Partition) flushDirtyReplica(shard base.ShardID) {
	if r := p.findReplica(shard); r != nil && r.isDirty {
		r.flush()
	}
}

// SetCatchUpBudget sets the rate at which the partition may pull from the other site.
// Foreground traffic does not displace protectedRate, which is a part of rate.
func (p *Partition) SetCatchUpBudget(rate, protectedRate int64) {
	p.catchUp.SetBudget(rate)
	p.catchUp.SetProtectedRate(protectedRate)
}

// GetCatchUpWaits returns the total time for which transfers have waited, by reason.
func (p *Partition) GetCatchUpWaits() catchup.WaitDurations { return p.catchUp.GetWaitDurations() }

// AdvanceCatchUp runs the transfers, and returns when to call it again.
func (p *Partition) AdvanceCatchUp() env.Instant { return p.catchUp.Advance() }
