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
	// If a Reapplication has put the writes back, ID is a command.MakeReappliedRevertID or a command.MakeResolvedRestoreID, and a
	// restore lacks Prefix and ComparedEpoch. Below version.V6 it then also lacks ShardCount.
	command.RewindDescriptor
	// ComparedEpoch is that of the command.RewindParts. The snapshots after CommitEpoch have their writes.
	ComparedEpoch, CommitEpoch base.Epoch
}

// JobTableKey is the key of the encoded staging.Table in a command.QueryWorkList. It is no stored record.
const JobTableKey = "j"

// ListInstalledRewinds returns those that the shard remembers, which include all with a CommitEpoch above forgottenEpoch.
func (s *Image) ListInstalledRewinds() (rewinds []InstalledRewind, forgottenEpoch base.Epoch) {
	return ListInstalledRewinds(s.record.jobs), s.record.jobs.GetForgottenEpoch(command.JobRewind)
}

// ListInstalledRewinds returns those among jobs.
func ListInstalledRewinds(jobs *staging.Table) (rewinds []InstalledRewind) {
	for _, job := range jobs.ListJobs() {
		if job.Kind != command.JobRewind || job.Phase != staging.PhaseInstalled {
			continue
		}
		descriptor, _ := command.DecodeRewindDescriptor([]byte(job.Descriptor)) // A malformed one names no other shard.
		state := codec.MakeReader([]byte(job.State))
		rewinds = append(rewinds, InstalledRewind{job.ID, []byte(job.Prefix), descriptor, base.ReadEpoch(&state), job.Commit.Epoch})
	}
	return rewinds
}

// CompleteRewindEnd returns request after SetRewindJob, if it is the end of a restore or a revert that the shard remembers.
func (s *Image) CompleteRewindEnd(request command.RequestRecord) command.RequestRecord {
	if !request.IsRestoreEnd() && !request.IsRevertEnd() {
		return request
	}
	for _, job := range s.record.jobs.ListJobs() {
		if job.Kind == command.JobRewind && job.Phase == staging.PhaseInstalled && job.Commit.GetVersion() == request.Result.Version {
			request.SetRewindJob(job.ID, job.Descriptor)
		}
	}
	return request
}

// ListRewindEnds returns the ends of the restores and reverts whose commit has a version above first. The shard remembers those
// for longer than their request IDs. It omits the reapplied ones.
func (s *Image) ListRewindEnds(first base.Version) (ends []command.RequestRecord) {
	for _, installed := range ListInstalledRewinds(s.record.jobs) {
		job, _ := s.record.jobs.FindJob(installed.ID)
		if version := job.Commit.GetVersion(); version > first && job.PartCount > 0 {
			rewind := command.Rewind{Prefix: installed.Prefix, First: installed.Target, End: installed.ComparedEpoch}
			ends = append(ends, s.CompleteRewindEnd(command.MakeRewindEnd(&rewind, version)))
		}
	}
	return ends
}

func (s *reapplyShard) RecordRewindEnds(requests []command.RequestRecord) {
	for index := range requests {
		job, descriptor := staging.Job{Kind: command.JobRewind}, command.RewindDescriptor{}
		switch request := requests[index].GetOriginalEnd(); {
		case request.IsRevertEnd():
			original := request.DecodeRevertEnd()
			job.ID, job.Prefix = command.MakeReappliedRevertID(original.End, original.Prefix), string(original.Prefix)
			descriptor.Target, job.State = original.First, string(codec.AppendUvarint(nil, original.End))
		case request.GetRestoreID() != 0:
			job.ID = command.MakeResolvedRestoreID(request.GetRestoreID())
		default:
			continue
		}
		descriptor.ShardCount = requests[index].GetRewindShardCount()
		job.Descriptor = string(descriptor.Encode())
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
