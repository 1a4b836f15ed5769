package reconcile

import (
	"cmp"
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// errPartsMissing is the cause of a PartialShardError if the stores do not show the end of a transaction of several entries.
var errPartsMissing = errors.New("these stores have only the first parts of a transaction of several log entries")

// pendingTransaction collects the entries of a job, or the parts of a transaction that was reapplied below cluster version 5,
// so that the export has them as one transaction.
type pendingTransaction struct {
	// version identifies the job or the reapplied transaction.
	version         base.Version
	isUnfinishedJob bool
	// start precedes the first part. The transaction gets the position of the entry id.
	start  raft.ImageMeta
	id     raft.EntryID
	writes []Write
}

// addPending adds the writes of part, and emits the transaction with the last part.
func (t *shardTask) addPending(part pendingTransaction, isLast bool) error {
	if t.pending != nil && t.pending.version == part.version {
		t.pending.id, t.pending.writes = part.id, append(t.pending.writes, part.writes...)
	} else {
		if err := t.emitPending(); err != nil {
			return err
		}
		t.pending = &part
	}
	if !isLast {
		return nil
	}
	t.pending.isUnfinishedJob = false
	return t.emitPending()
}

func (t *shardTask) emitPending() error {
	pending := t.pending
	if t.pending = nil; pending == nil {
		return nil
	}
	if pending.isUnfinishedJob {
		t.markPartsMissing(pending)
	}
	return t.emitWrites(pending.writes, pending.id)
}

// finishPending ends a task whose last transaction lacks parts. If the best log ends within a job, nobody has seen its writes.
func (t *shardTask) finishPending() error {
	if t.pending.isUnfinishedJob && t.partial == nil {
		t.pending = nil
		return nil
	}
	t.markPartsMissing(t.pending)
	return t.emitPending()
}

func (t *shardTask) markPartsMissing(pending *pendingTransaction) {
	t.partial = cmp.Or(t.partial, &PartialShardError{t.shard, computeVersion(pending.start.EntryID), errPartsMissing})
}

// exportInstalledPart omits a job whose commit the promotion retained, because the promoted shard has completed that. A merged
// transaction likewise has the whole job of a commit that it covers.
func (t *shardTask) exportInstalledPart(installed *kv.InstalledPart, template Write) error {
	job := &installed.Job
	commitID := raft.EntryID{Index: job.Commit.Index, Term: job.Commit.Term}
	if t.isRetained(commitID) || commitID.Index <= t.mergedIndex {
		return nil
	}
	template.Transaction, template.Rules.Epoch = job.Commit.GetVersion(), job.Commit.Epoch
	template.Committed = job.Commit.Index <= t.commitIndex
	listWrites := listRewindWrites
	if job.Kind == command.JobReapplication {
		listWrites = listReappliedJobWrites
	}
	writes, err := listWrites(installed, template)
	if err != nil {
		return err
	}
	start := raft.ImageMeta{EntryID: raft.EntryID{Index: commitID.Index - 1, Term: commitID.Term}, Epoch: job.Commit.Epoch}
	return t.addPending(pendingTransaction{version: template.Transaction, isUnfinishedJob: true, start: start, id: commitID, writes: writes}, job.IsAtLastPart())
}

func listReappliedJobWrites(installed *kv.InstalledPart, template Write) ([]Write, error) {
	reapplied, headerError := command.DecodeReapplication([]byte(installed.Job.Descriptor))
	part, partError := command.DecodeReapplication(installed.Data)
	if !reapplied.IsRejection { // Its request IDs would count as successes.
		reapplied.Writes, reapplied.Requests = part.Writes, part.Requests
	}
	return listReappliedWrites(reapplied, kv.Effect{Sums: installed.Job.Result.Counters}, template), errors.Join(headerError, partError)
}

// listReappliedWrites keeps the versions and request IDs of a transaction that two promotions in a row have dropped. effect is
// that of its entry.
func listReappliedWrites(reapplied *command.Reapplication, effect kv.Effect, template Write) (writes []Write) {
	if id := reapplied.GetID(); id.Generation != 0 {
		template.Rules.OriginalGeneration, template.Rules.OriginalVersion = id.Generation, id.Version
	}
	if reapplied = reapplied.ComputeInstalledForm(effect.Sums, template.Transaction); reapplied.NeedsStoredExpiries() {
		command.SetStoredExpiries(reapplied.Writes, effect.Expiries)
	}
	template.Rules.IsMerged, template.Rules.IsCommand = reapplied.IsMerged, reapplied.IsCommand
	template.LacksConditions = reapplied.Legacy != nil && !reapplied.Legacy.TracksCommandConflicts && !reapplied.IsUnconditional
	for _, template.ExportedWrite = range reapplied.Writes {
		template.IsUpdate = !reapplied.IsUnconditional // The entry lacks the versions that the conditions required.
		writes = append(writes, template)
	}
	for index := range reapplied.Requests {
		writes = append(writes, makeRequestWrite(&reapplied.Requests[index], template))
	}
	return writes
}

// listRewindWrites returns the writes of a part of a restore or a revert, and the request IDs that rewindMarker describes.
func listRewindWrites(installed *kv.InstalledPart, template Write) (writes []Write, _ error) {
	job := &installed.Job
	part, err := command.DecodeRewindPart(installed.Data)
	if err != nil {
		return nil, err
	}
	for _, write := range part.Writes {
		write.Expiry = job.Commit.Stamp.ResolveExpiry(write.Expiry)
		template.ExportedWrite = command.ExportedWrite{Write: write.Write, Version: template.Transaction, IsUpdate: write.ReplacedVersion != 0}
		writes = append(writes, template)
	}
	if len(part.Writes) > 0 {
		marker := command.RequestRecord{RequestID: command.MakeRewindJobRequestID(job.ID), Result: command.Result{Version: template.Transaction}}
		writes = append(writes, makeRequestWrite(&marker, template))
	}
	for index := range part.Rewinds {
		if record := (command.RequestRecord{Rewind: &part.Rewinds[index]}); record.IsRewindEnd() {
			end := command.MakeRewindEnd(record.Rewind, template.Transaction)
			end.SetRewindJob(job.ID, job.Descriptor)
			return append(writes, makeRequestWrite(&end, template)), nil
		}
	}
	return writes, nil
}

// applyRemainingParts advances the keys in memory until they have no transaction in part.
func (r openReplica) applyRemainingParts() error {
	for {
		image, err := r.state.OpenView(r.shard)
		if err != nil {
			return err
		}
		_, hasRunningJob := image.GetJobs().FindRunningJob()
		isWhole, next := !hasRunningJob && !image.IsWithinReapplication(), image.GetMeta().Index+1
		switch err := image.Close(); {
		case err != nil || isWhole:
			return err
		case hasRunningJob && next > r.log.sharedIndex:
			return r.state.CompleteRunningJob(r.shard)
		case !hasRunningJob && (next > r.log.sharedIndex || !r.isCovered && next > r.commitIndex):
			return errPartsMissing
		}
		batch := r.state.NewBatch()
		if err := errors.Join(batch.Apply(r.shard, r.group.GetEntries(next, next, readSize), nil), batch.Commit()); err != nil {
			return err
		}
	}
}
