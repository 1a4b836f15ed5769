package partition

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// A replica stops applying before the undo command of a consistent promotion. It waits for the release of a held undo,
// runs the undo in steps between the work of other shards, and only then takes the entry. It replicates and votes
// throughout. Every read needs a later applied index, so none sees the shard before the undo is complete.

const (
	alarmRemovalHeld alarm.Kind = "removal-held"
	// maxUndoStepCount bounds the steps in the apply queues, and so the time that other shards wait for them.
	maxUndoStepCount = 16
)

// pendingUndo is the state of a replica whose next committed entry is an undo.
type pendingUndo struct {
	command.Undo
	replica *replica
	index   base.LogIndex
	// isLong is set once a step has left work for another, and isDone once none is left.
	isLong, isDone bool
}

// undoScheduler runs the steps of the node's undos in turn.
type undoScheduler struct {
	// held wait for their release, and ready for their next step. Both may have elements that are no longer current.
	held, ready  []*pendingUndo
	runningCount int
}

// isCurrent is false once the replica has taken the entry or seen its release, or its state has been replaced.
func (u *pendingUndo) isCurrent() bool {
	return u != nil && u.replica.undo == u && !u.replica.isRemoved && u.replica.group.GetAppliedMeta().Index+1 == u.index
}

// isUndoBlocking reports whether a request would wait long for an undo.
func (r *replica) isUndoBlocking() bool {
	return r.undo.isCurrent() && (r.undo.IsHeld || r.undo.isLong)
}

// applyCommittedEntries queues the entries up to through, which must be committed. It stops at an undo whose steps have not run.
func (r *replica) applyCommittedEntries(through base.LogIndex) {
	if r.undo.isCurrent() && r.undo.isDone {
		r.undo = nil
		r.applyEntries(r.describeEntries(r.group.TakeCommitted(1)))
	}
	entries := r.group.GetUnappliedEntries(through)
	count := slices.IndexFunc(entries, kv.NeedsHistory)
	if count < 0 || r.group.IsLogOnly() {
		count = len(entries)
	}
	if count > 0 {
		r.applyEntries(r.describeEntries(r.group.TakeCommitted(count)))
	}
	if count < len(entries) {
		r.awaitUndo(&entries[count], entries[count+1:])
	}
}

// awaitUndo takes the next entry, which is an undo, and the committed ones after it.
func (r *replica) awaitUndo(entry *raft.Entry, later []raft.Entry) {
	undo, _ := command.FindUndo(entry.Data)
	undo.IsHeld = undo.IsHeld && !slices.ContainsFunc(later, kv.NeedsHistory)
	isSalvage := func(entry raft.Entry) bool { return entry.Kind == raft.EntrySalvage }
	if undo.IsHeld && r.damage != nil && slices.ContainsFunc(later, isSalvage) {
		r.damage.MarkApplyFailed() // The store would refuse that entry. The salvage skips the undo.
	}
	if !r.undo.isCurrent() || r.undo.Undo != undo {
		r.undo = &pendingUndo{Undo: undo, replica: r, index: entry.Index}
		r.applyEntries(committedEntries{replica: r, shard: r.shard, undo: r.undo})
	}
}

func (s *undoScheduler) addUndo(undo *pendingUndo) {
	if undo.IsHeld {
		s.held = append(s.held, undo)
	} else {
		s.ready = append(s.ready, undo)
	}
}

// queueUndoSteps queues no step while the write buffer is full, because every other write would then wait for a flush.
func (p *Partition) queueUndoSteps() {
	for s := &p.undos; len(s.ready) > 0 && s.runningCount < maxUndoStepCount && !p.store.IsBufferFull(); {
		undo := s.ready[0]
		s.ready = s.ready[1:]
		switch r := undo.replica; {
		case !undo.isCurrent():
		case r.isInstalling || !r.canApply():
			r.undo = nil // applyCommittedEntries finds the entry again if no image covers it.
		default:
			p.queueUndoStep(undo)
		}
	}
}

func (p *Partition) queueUndoStep(undo *pendingUndo) {
	r, isDone, stepSize := undo.replica, false, p.options.UndoStepSize
	p.undos.runningCount++
	r.getApplyQueue().add(applyOperation{size: stepSize, update: func(batch *kv.Batch) (err error) {
		if isDone, err = batch.RunUndoStep(r.shard, undo.Target, stepSize); errors.Is(err, kv.ErrCorrupt) {
			return nil // The store refuses the entry with the same error, which starts the repair.
		}
		return err
	}, finish: func() {
		p.undos.runningCount--
		if undo.isDone = isDone; !isDone {
			undo.isLong = true
			p.undos.addUndo(undo)
		}
		if undo.isCurrent() {
			r.markDirty()
		}
	}}, false)
}

// updateHeldUndoAlarm runs at every tick.
func (p *Partition) updateHeldUndoAlarm() {
	p.undos.held = slices.DeleteFunc(p.undos.held, func(undo *pendingUndo) bool { return !undo.isCurrent() })
	var shards []base.ShardID
	for _, undo := range p.undos.held[:min(len(p.undos.held), alarm.MaxNamedShardCount)] {
		shards = append(shards, undo.replica.shard)
	}
	if len(shards) == 0 {
		p.alarms.Clear(alarmRemovalHeld)
		return
	}
	p.alarms.Raise(alarmRemovalHeld, fmt.Sprintf("%d shards serve no request until their removed writes are exported; "+
		"run 'twinkv dr promote' again unless it is still running: shards %v", len(p.undos.held), shards))
}

// mayNeedUndo reports whether the replica must keep its history for an undo that it has not applied, or has not received.
func (r *replica) mayNeedUndo(state *kv.ShardState) bool {
	return state.PendingUndo.Target != 0 || failover.PrecedesGeneration(state.Applied.Term, r.partition.identity.Generation) ||
		slices.ContainsFunc(r.group.GetUnappliedEntries(math.MaxInt64), kv.NeedsHistory)
}

// isUndoHeld reports whether the replica has applied everything before a held undo, and its log has no release.
func (r *replica) isUndoHeld() bool {
	return r.undo.isCurrent() && r.undo.IsHeld && !r.isInstalling &&
		!slices.ContainsFunc(r.group.GetUnappliedEntries(math.MaxInt64)[1:], kv.NeedsHistory)
}

// AdvanceUndo implements that method of failover.Host.
func (p *Partition) AdvanceUndo(request *failoverpb.AdvanceUndo) failoverpb.UndoState {
	r := p.findReplica(base.ShardID(request.GetShard()))
	switch {
	case !p.isServing || r == nil || r.leadership == nil || !r.canApply() || r.group.IsLogOnly():
	case r.isUndoHeld() && !request.GetRelease():
		return failoverpb.UndoState_UNDO_STATE_HELD
	case r.isUndoHeld():
		// The caller repeats the request until the state is another, so it needs no error.
		_, _ = r.group.Propose(command.AppendUndo(nil, command.Undo{Target: r.undo.Target}), 0)
		r.markDirty()
	case r.undo.isCurrent() && !r.undo.IsHeld:
		return failoverpb.UndoState_UNDO_STATE_RUNNING
	case r.group.GetAppliedMeta().Term == r.group.GetTerm():
		return failoverpb.UndoState_UNDO_STATE_DONE
	}
	return failoverpb.UndoState_UNDO_STATE_UNSPECIFIED
}
