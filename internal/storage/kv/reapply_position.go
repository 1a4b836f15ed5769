package kv

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// ReadReappliedPosition returns the version through which shard has decided the exports of generation, once it has
// applied unapplied and ended any committed job.
func (s *Store) ReadReappliedPosition(shard base.ShardID, generation base.Generation, unapplied []raft.Entry) (base.Version, error) {
	image, err := s.OpenView(shard)
	if err != nil {
		return 0, err
	}
	defer image.Close()
	tracker := positionTracker{generation: generation}
	if progress := image.record.copyReapplyState().FindProgress(generation); progress != nil {
		tracker.position = progress.GetInstalledPosition()
	} else if tracker.position, err = image.readLegacyPosition(generation); err != nil {
		return 0, err
	}
	for _, job := range image.record.jobs.ListJobs() {
		tracker.addJob(&job)
	}
	var decoded command.Command
	for _, entry := range unapplied {
		if entry.Kind == raft.EntryNormal && command.DecodeCommand(entry.Data, &decoded) == nil {
			tracker.addCommand(&decoded, entry.Term)
		}
	}
	return tracker.position, image.record.checkReadable(base.MaxEpoch)
}

// positionTracker advances the position of one generation over commands, without their execution.
type positionTracker struct {
	generation base.Generation
	position   base.Version
	// staged is the uncommitted command.JobReapplication, of which a shard has at most one.
	staged staging.Job
}

func (t *positionTracker) addJob(job *staging.Job) {
	switch {
	case job.Kind != command.JobReapplication:
	case job.Phase == staging.PhaseStaging, job.AwaitsDecision():
		t.staged = *job
	case job.IsRunning():
		t.addCommittedJob(job)
	}
}

func (t *positionTracker) addCommittedJob(job *staging.Job) {
	if header, err := command.DecodeReapplication([]byte(job.Descriptor)); err == nil {
		t.addTransaction(header, header.Generation)
	}
}

func (t *positionTracker) addCommand(decoded *command.Command, term base.Term) {
	switch job, header := decoded.Job, decoded.Reapplication; {
	case header != nil:
		t.addTransaction(header, cmp.Or(header.Generation, computeEndedGeneration(term)))
	case job == nil:
	case job.Operation == command.JobBegin:
		t.addJob(&staging.Job{ID: job.ID, Kind: job.Kind, Descriptor: string(job.Descriptor)})
	case job.Operation == command.JobCommit && job.ID == t.staged.ID:
		t.addCommittedJob(&t.staged)
	case job.Operation == command.JobAbort && job.ID == t.staged.ID:
		t.staged = staging.Job{}
	}
}

func (t *positionTracker) addTransaction(header *command.Reapplication, generation base.Generation) {
	position := header.Version
	if header.Legacy != nil {
		position = legacyreapply.ComputeWholePosition(position, header.Legacy.RemainingPartCount)
	}
	if header.IsDecision() && header.After <= t.position && generation == t.generation {
		t.position = max(t.position, position)
	}
}
