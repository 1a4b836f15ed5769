package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// MakeLaggingState implements replicamerge.ShardRecord.
func (r *surveyedRecord) MakeLaggingState() replicamerge.LaggingState {
	state := replicamerge.LaggingState{Ancestor: r.GetApplied(), Epoch: r.Applied.Epoch}
	if job, isRunning := r.jobs.FindRunningJob(); isRunning {
		state.Epoch = job.Commit.Epoch // The remaining steps list their writes with the epoch and the version of the commit.
	} else if r.removals.IsRunning() {
		state.Epoch = r.RecoveredEpoch // The remaining steps list no writes, and the last drops the history through this epoch.
	} else {
		state.Complete = r.GetApplied()
	}
	return state
}

// appliedPrefix finds the changes at the start of an epoch that are proven to come from the entries through complete.
type appliedPrefix struct {
	complete raft.EntryID
	tracker  commandTracker
	isEnded  bool
}

// trackChange must get every change from the start of the epoch, and reports whether c is in the prefix.
func (p *appliedPrefix) trackChange(c change) (isApplied bool) {
	lacksVersion := p.tracker.version == 0 && len(c.key) > 0
	p.tracker.trackChange(c)
	version, term := p.tracker.version, p.complete.Term
	p.isEnded = p.isEnded || lacksVersion || p.tracker.isInexact || version > base.ComputeVersion(term, p.complete.Index)
	// In an epoch that spans a recovery, a reapplied version can directly follow the last retained one.
	mayBeReapplied := term.GetRecoveryNumber() > 0 && version < base.ComputeVersion(term, 0)
	return !p.isEnded && !mayBeReapplied
}

// ListChangedKeys returns the keys that may differ between s and the replica with the state lagging. Those are all keys
// unless the history of s is readable back to lagging.Epoch, and shows that s descends from lagging.Ancestor.
func (s *Image) ListChangedKeys(lagging replicamerge.LaggingState) (recordloss.Loss, error) {
	record, earlier, earlierEpoch := s.record, lagging.Ancestor, lagging.Epoch
	// DiscardRange may have removed a part of the history, and the writes of epoch zero have none.
	if record.Fault == FaultDiscarded || earlierEpoch < max(record.HistoryStart, 1) || earlier.Index > record.Applied.Index {
		return recordloss.AllUserKeys, nil
	}
	// A forced recovery can drop applied entries. It has kept earlier if it has kept a command that is not older.
	isDescendant := earlier.Term.GetRecoveryNumber() == record.Applied.Term.GetRecoveryNumber()
	earlierVersion := base.ComputeVersion(earlier.Term, earlier.Index)
	var changed recordloss.Loss
	var lastEpoch base.Epoch
	// A running removal changes keys without listing them.
	prefix := appliedPrefix{complete: lagging.Complete, isEnded: record.removals.IsRunning()}
	addChange := func(c change) {
		isApplied := c.epoch == earlierEpoch && prefix.trackChange(c)
		switch {
		case c.epoch < earlierEpoch, isApplied && len(c.key) > 0:
		case len(c.key) > 0:
			changed = append(changed, recordloss.MakeSingleKeyRange(recordloss.MakeKey(schema.KindData, c.key)))
		case c.epoch != lastEpoch && c.version >= earlierVersion:
			isDescendant = isDescendant || c.version-earlierVersion < minRecoverySkip
		}
		lastEpoch = c.epoch
	}
	start := schema.AppendChangesPrefix(nil, record.Shard, record.keyspace, earlierEpoch)
	err := engine.ScanValues(s.view, start, schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize]), func(_, changes []byte) (bool, error) {
		return true, visitAllChanges(changes, addChange)
	})
	err = errors.Join(err, visitAllChanges(record.recentChanges, addChange))
	if errors.Is(err, ErrCorrupt) || !isDescendant || raft.HasDroppedEntry(record.listRecoveries(), earlier) {
		return recordloss.AllUserKeys, nil
	}
	return recordloss.Merge(changed), err
}
