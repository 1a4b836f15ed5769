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
	// RewindDescriptor has no ShardCount if a Reapplication has put the revert back. ID then differs between shards.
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

// recordReappliedRevert notes that the entry which is being applied completes a revert that a promotion had dropped.
func (b *Batch) recordReappliedRevert(handle *shardHandle, original command.Rewind) {
	commit := staging.Entry{Index: b.entry.Index, Term: b.entry.Term, Epoch: b.epoch}
	handle.jobs = handle.jobs.AddInstalledJob(staging.Job{
		ID:   command.JobID(command.ExtendJobChecksum(uint64(original.End), original.Prefix)),
		Kind: command.JobRewind, Prefix: string(original.Prefix), Commit: commit,
		Descriptor: string(command.RewindDescriptor{Target: original.First}.Encode()), State: string(codec.AppendUvarint(nil, original.End)),
	})
}
