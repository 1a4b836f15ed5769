package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// ErrShardLocked refuses a read that would see a part of a running job or of a transaction across shards, or a key that a prepared job may replace.
var ErrShardLocked = errors.New("the shard is installing a staged change")

// GetJobs returns the committed jobs of shard, from memory. It is safe on any goroutine.
func (s *Store) GetJobs(shard base.ShardID) (jobs *staging.Table, appliedIndex base.LogIndex) {
	record := s.getCommitted(shard)
	return record.jobs, record.Applied.Index
}

// GetJobs returns the jobs of the image.
func (s *Image) GetJobs() *staging.Table { return s.record.jobs }

// IsLockedAt reports whether the state at epoch includes a job or a removal that is still running, or an intent without an outcome.
func (s *Image) IsLockedAt(epoch base.Epoch) bool { return s.record.checkUnlocked(epoch) != nil }

func (r *shardRecord) checkUnlocked(epoch base.Epoch) error {
	if r.jobs.IsLockedAt(epoch) || r.removals.IsRunning() && r.removals.Target < epoch || r.transactionSummary.HasIntentInSnapshot(epoch) {
		return fmt.Errorf("%w: shard=%d", ErrShardLocked, r.Shard)
	}
	return nil
}

func (r *shardRecord) makeJobPrefix(space schema.Namespace, id command.JobID) []byte {
	return binary.BigEndian.AppendUint64(r.appendNamespacePrefix(nil, space), uint64(id))
}

func (r *shardRecord) makePartKey(id command.JobID, index int) []byte {
	return binary.BigEndian.AppendUint32(r.makeJobPrefix(schema.NamespaceJobPart, id), uint32(index))
}

// applyJobCommand executes c as the command of b.entry.
func (b *Batch) applyJobCommand(handle *shardHandle, c *command.JobCommand) (result command.Result, err error) {
	b.beforeWait.Call()
	entry := staging.Entry{Index: b.entry.Index, Term: b.entry.Term, Epoch: b.epoch, Stamp: b.command.Stamp}
	job, _ := handle.jobs.FindJob(c.ID)
	if job.IsRunning() {
		b.epoch, b.command.Stamp = job.Commit.Epoch, job.Commit.Stamp
	} else if (job.Phase == staging.PhaseStaging || job.Phase == staging.PhasePrepared) && c.Operation.MayLock() && isClientJob(&job) {
		if isHeld, err := b.startClientCommand(handle, &b.entry); isHeld || err != nil {
			return command.Result{Status: command.StatusWritesHeld}, err
		}
	}
	handle.jobs, result, err = handle.jobs.ApplyCommand(&jobShard{batch: b, handle: handle}, c, entry)
	b.storeReappliedRewinds(handle)
	b.epoch = entry.Epoch
	return result, err
}

// CompleteRunningJob performs the remaining steps of the job that locks shard, if any, without their entries. The result
// differs from other replicas at the same applied index, so it suits only a copy in memory, or one that replaces them all.
func (s *Store) CompleteRunningJob(shard base.ShardID) error {
	batch := s.NewBatch()
	handle, err := batch.findHandle(shard)
	for err == nil {
		job, isRunning := handle.jobs.FindRunningJob()
		if !isRunning {
			return nil
		}
		batch.markChanged(handle)
		batch.entry = raft.Entry{Index: handle.Applied.Index + 1, Term: handle.Applied.Term}
		_, err = batch.applyJobCommand(handle, &command.JobCommand{Operation: command.JobStep, ID: job.ID})
		batch.deleteInstalledParts(handle, batch.entry.Index, batch.entry.Index) // No entry with that index is applied.
		err = errors.Join(err, batch.Commit())
	}
	return err
}

func (b *Batch) deleteJob(handle *shardHandle, job *staging.Job) {
	(&jobShard{batch: b, handle: handle}).DeleteRecords(job)
	handle.jobs = handle.jobs.RemoveJob(job.ID)
}

// jobShard implements staging.Shard.
type jobShard struct {
	batch  *Batch
	handle *shardHandle
	// loaded is the record of the last result of LoadPart.
	loaded engine.Record
}

func (s *jobShard) StorePart(job *staging.Job, index int, part []byte) {
	s.batch.writes.SetLogged(s.handle.makePartKey(job.ID, index), nil, part, s.batch.findOrigin(part))
}

func (s *jobShard) LoadPart(job *staging.Job) ([]byte, error) {
	b, key := s.batch, s.handle.makePartKey(job.ID, job.Cursor)
	record, err := b.readRecord(key)
	if err != nil || !record.Exists() {
		return nil, cmp.Or(err, schema.MakeRecordError(key))
	}
	s.loaded = append(s.loaded[:0], record...)
	b.part, err = b.reader.ReadValue(key, s.loaded, b.part[:0])
	return b.part, err
}

func (s *jobShard) ReleasePart(job *staging.Job) {
	s.batch.writes.Delete(s.handle.makePartKey(job.ID, job.Cursor))
	if job.Result.Status == command.StatusApplied && !job.Result.Replayed {
		s.batch.recordInstalledPart(s.handle, job, s.loaded)
	}
}

func (s *jobShard) DeleteRecords(job *staging.Job) {
	for _, space := range [...]schema.Namespace{schema.NamespaceJobPart, schema.NamespaceJobScratch} {
		schema.DeletePrefix(s.batch.writes, s.handle.makeJobPrefix(space, job.ID))
	}
}

func (s *jobShard) GetHandler(kind command.JobKind) staging.Handler {
	switch kind {
	case command.JobRewind:
		return rewindHandler{s.batch, s.handle}
	case command.JobReapplication:
		return reapplyHandler{s.batch, s.handle}
	default:
		panic(fmt.Sprintf("job kind=%d has no handler", kind))
	}
}
