package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// InstalledRewind is a restore or a revert that a shard has completely.
type InstalledRewind struct {
	ID     command.JobID
	Prefix []byte
	// RewindDescriptor has no ShardCount if a Reapplication has put the writes back. ID is then not the original one, and a
	// restore has only a command.MakeResolvedRestoreID and its CommitEpoch.
	command.RewindDescriptor
	// ComparedEpoch is that of the command.RewindParts. The snapshots after CommitEpoch have their writes.
	ComparedEpoch, CommitEpoch base.Epoch
}

// ListInstalledRewinds returns those that the shard remembers, which include all with a CommitEpoch above forgottenEpoch.
func (s *Image) ListInstalledRewinds() (rewinds []InstalledRewind, forgottenEpoch base.Epoch) {
	for _, job := range s.record.jobs.ListJobs() {
		if job.Kind != command.JobRewind || job.Phase != staging.PhaseInstalled {
			continue
		}
		descriptor, _ := command.DecodeRewindDescriptor([]byte(job.Descriptor)) // A malformed one names no other shard.
		state := codec.MakeReader([]byte(job.State))
		rewinds = append(rewinds, InstalledRewind{job.ID, []byte(job.Prefix), descriptor, base.ReadEpoch(&state), job.Commit.Epoch})
	}
	return rewinds, s.record.jobs.GetForgottenEpoch(command.JobRewind)
}

// FindInstalledRewindID returns the ID of the restore or revert whose commit has version, or zero if the shard has forgotten it.
func (s *Image) FindInstalledRewindID(version base.Version) command.JobID {
	for _, job := range s.record.jobs.ListJobs() {
		if job.Kind == command.JobRewind && job.Phase == staging.PhaseInstalled && job.Commit.GetVersion() == version {
			return job.ID
		}
	}
	return 0
}

func (s *reapplyShard) RecordRewindEnds(requests []command.RequestRecord) {
	for index := range requests {
		job := staging.Job{Kind: command.JobRewind}
		switch request := requests[index].GetOriginalEnd(); {
		case request.IsRevertEnd():
			original := request.DecodeRevertEnd()
			job.ID, job.Prefix = command.JobID(command.ExtendJobChecksum(uint64(original.End), original.Prefix)), string(original.Prefix)
			job.Descriptor, job.State = string(command.RewindDescriptor{Target: original.First}.Encode()), string(codec.AppendUvarint(nil, original.End))
		case request.GetRestoreID() != 0:
			job.ID, job.Descriptor = command.MakeResolvedRestoreID(request.GetRestoreID()), string(command.RewindDescriptor{}.Encode())
		default:
			continue
		}
		s.batch.reappliedRewinds = append(s.batch.reappliedRewinds, job)
	}
}

// storeReappliedRewinds ends an entry. During the step of a job, a change of the shard's jobs would be overwritten.
func (b *Batch) storeReappliedRewinds(handle *shardHandle) {
	for _, job := range b.reappliedRewinds {
		job.Commit = staging.Entry{Index: b.entry.Index, Term: b.entry.Term, Epoch: b.epoch}
		handle.jobs = handle.jobs.AddInstalledJob(job)
	}
	b.reappliedRewinds = nil
}
