package staging

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// Table has the jobs of one shard. It is immutable, and so safe on any goroutine. Nil is the table of a new shard.
type Table struct {
	jobs           []Job
	forgottenEpoch [command.JobKindCount]base.Epoch
	lastStepIndex  base.LogIndex
	// hasActiveJob is unset if all jobs have ended. A write then reads none of them.
	hasActiveJob bool
}

// ListJobs returns all jobs. The caller must not change them.
func (t *Table) ListJobs() []Job {
	if t == nil {
		return nil
	}
	return t.jobs
}

// IterateActiveJobs yields the jobs that have not ended. The caller must not change them.
func (t *Table) IterateActiveJobs(yield func(*Job) bool) {
	for index := 0; t != nil && t.hasActiveJob && index < len(t.jobs); index++ {
		if job := &t.jobs[index]; !job.hasEnded() && !yield(job) {
			return
		}
	}
}

func (t *Table) setJobs(jobs []Job) {
	t.jobs, t.hasActiveJob = jobs, slices.ContainsFunc(jobs, func(job Job) bool { return !job.hasEnded() })
}

// ObserveChange returns t after any event that can make a staged part invalid, so that each job is validated.
func (t *Table) ObserveChange() *Table {
	next := t
	for job := range t.IterateActiveJobs {
		if job.SkipsValidation {
			changed := *job
			changed.SkipsValidation = false
			next = next.PutJob(changed)
		}
	}
	return next
}

// FindJob returns a copy of the job with id.
func (t *Table) FindJob(id command.JobID) (Job, bool) {
	return t.findFirst(func(job *Job) bool { return job.ID == id })
}

// FindRunningJob returns a copy of the job that locks the shard.
func (t *Table) FindRunningJob() (Job, bool) { return t.findFirst((*Job).IsRunning) }

// FindPreparedJob returns the job in PhasePrepared, or nil. The caller must not change it.
func (t *Table) FindPreparedJob() *Job {
	for job := range t.IterateActiveJobs {
		if job.Phase == PhasePrepared {
			return job
		}
	}
	return nil
}

// FindLockingJob returns a copy of the job that is running or prepared. A shard has at most one.
func (t *Table) FindLockingJob() (Job, bool) {
	return t.findFirst(func(job *Job) bool { return job.IsRunning() || job.Phase == PhasePrepared })
}

// LocksQuery reports whether a running or a prepared job may change the result of query.
func (t *Table) LocksQuery(query *command.Query) bool {
	for job := range t.IterateActiveJobs {
		if job.Phase != PhaseStaging && job.overlapsQuery(query) {
			return true
		}
	}
	return false
}

// MayHaveChanged reports whether a job may have changed the result of query since the entry with index. If several have had
// an entry since then, t may have forgotten a further one.
func (t *Table) MayHaveChanged(query *command.Query, index base.LogIndex) bool {
	count := 0
	for jobs := t.ListJobs(); len(jobs) > 0; jobs = jobs[1:] {
		if job := &jobs[0]; job.LastIndex > index && job.Phase != PhaseStaging && job.Kind != command.JobDecision {
			if count++; count > 1 || query.Kind == command.QueryWorkList || job.overlapsQuery(query) {
				return true
			}
		}
	}
	return false
}

// FindOutcome returns the epoch in which decision was committed, or zero if it is aborted. The table must be that of
// command.DecisionShard at decision.Version or later.
func (t *Table) FindOutcome(decision command.Decision) (decisionEpoch base.Epoch, isKnown bool) {
	switch job, _ := t.FindJob(decision.ID); {
	case job.Decision != decision:
		return 0, true
	case job.Phase == PhaseInstalled:
		return job.Commit.Epoch, true
	default:
		return 0, job.Phase != PhaseStaging
	}
}

// IsLockedAt reports whether the snapshot with epoch has the commit of a running job. base.MaxEpoch is the current state.
func (t *Table) IsLockedAt(epoch base.Epoch) bool {
	for job := range t.IterateActiveJobs {
		if job.IsRunning() {
			return job.Commit.Epoch < epoch
		}
	}
	return false
}

func (t *Table) findFirst(isMatch func(*Job) bool) (Job, bool) {
	for index := range t.ListJobs() {
		if isMatch(&t.jobs[index]) {
			return t.jobs[index], true
		}
	}
	return Job{}, false
}

// GetForgottenEpoch returns the highest commit epoch of an installed job of kind that Policy.MaxInstalledCount has removed.
func (t *Table) GetForgottenEpoch(kind command.JobKind) base.Epoch {
	if t == nil {
		return 0
	}
	return t.forgottenEpoch[kind]
}

// GetLastStepIndex returns an index after which no entry has installed a part.
func (t *Table) GetLastStepIndex() base.LogIndex {
	if t == nil {
		return 0
	}
	return t.lastStepIndex
}

// RemoveJob returns a copy of t without the job with id. The caller deletes the records of that job.
func (t *Table) RemoveJob(id command.JobID) *Table {
	next := &Table{}
	if t != nil {
		*next = *t
	}
	next.setJobs(slices.DeleteFunc(slices.Clone(next.jobs), func(job Job) bool { return job.ID == id }))
	return next
}

// PutJob returns a copy of t in which job replaces any other with its ID.
func (t *Table) PutJob(job Job) *Table {
	next := t.RemoveJob(job.ID)
	next.setJobs(append(next.jobs, job))
	return next
}

// findExcessJob returns the oldest job with the kind and the phase of added, if their Policy does not allow that many.
func (t *Table) findExcessJob(added *Job) (Job, bool) {
	policy := policies[added.Kind]
	maxCount := [phaseCount]int{
		PhaseStaging: policy.MaxStagingCount, PhaseInstalled: policy.MaxInstalledCount, PhaseRejected: policy.MaxRejectedCount,
	}[added.Phase]
	peers := slices.DeleteFunc(slices.Clone(t.jobs), func(job Job) bool { return job.Kind != added.Kind || job.Phase != added.Phase })
	if maxCount == 0 || len(peers) <= maxCount {
		return Job{}, false
	}
	return slices.MinFunc(peers, func(a, b Job) int { return cmp.Compare(a.LastIndex, b.LastIndex) }), true
}

// AppendTo appends the encoding of t, which must not be nil.
func (t *Table) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, t.lastStepIndex), len(t.forgottenEpoch))
	for _, epoch := range t.forgottenEpoch {
		buffer = codec.AppendUvarint(buffer, epoch)
	}
	buffer = codec.AppendUvarint(buffer, len(t.jobs))
	for index := range t.jobs {
		buffer = t.jobs[index].AppendTo(buffer)
	}
	return buffer
}

// ReadTable is the inverse of Table.AppendTo.
func ReadTable(reader *codec.Reader) *Table {
	t := &Table{lastStepIndex: base.LogIndex(reader.ReadUvarint())}
	for kind := range reader.ReadBounded(uint64(command.JobKindCount)) {
		t.forgottenEpoch[kind] = base.ReadEpoch(reader)
	}
	for count := reader.ReadCount(); count > 0 && reader.GetError() == nil; count-- {
		t.setJobs(append(t.jobs, ReadJob(reader)))
	}
	return t
}
