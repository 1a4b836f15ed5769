package staging

import "github.com/puvela/twinkv/internal/core/command"

// Handler gives the parts of one command.JobKind their meaning. Each call belongs to one log entry, is deterministic, and
// takes the part at job.Cursor. It may change job.Result and job.State. After an error it must have changed no record.
type Handler interface {
	// ValidatePart changes no key, and treats a malformed part as invalid. Unless isValid is set, the job ends with
	// job.Result, which must then not have command.StatusApplied.
	ValidatePart(job *Job, part []byte) (isValid bool, err error)
	// InstallPart follows the validation of all parts, unless the Policy omits that.
	InstallPart(job *Job, part []byte) error
}

// Shard is the storage of one shard, while it applies one entry.
type Shard interface {
	StorePart(job *Job, index int, part []byte)
	// LoadPart returns the part at job.Cursor. It fails if that is missing or unreadable.
	LoadPart(job *Job) ([]byte, error)
	// ReleasePart deletes the result of LoadPart, which has been installed.
	ReleasePart(job *Job)
	// DeleteRecords deletes all that the shard stores for job.
	DeleteRecords(job *Job)
	GetHandler(kind command.JobKind) Handler
}

// ApplyCommand executes c, which entry holds, and returns the next table. The result lacks Replayed if this entry has
// ended the job. After an error the shard is unchanged.
func (t *Table) ApplyCommand(shard Shard, c *command.JobCommand, entry Entry) (*Table, command.Result, error) {
	job, isKnown := t.FindJob(c.ID)
	switch {
	case !isKnown && c.Operation != command.JobBegin:
		return t, command.Result{Status: command.StatusJobUnknown}, nil
	case !isKnown:
		job = Job{ID: c.ID, Kind: c.Kind, Prefix: string(c.Prefix), Descriptor: string(c.Descriptor), BeginEpoch: entry.Epoch}
		job.SkipsValidation = policies[c.Kind].IsValidWithoutChange
		if c.Kind == command.JobDecision {
			job.Decision = command.Decision{ID: c.ID, Version: entry.GetVersion()}
		}
	case c.Operation == command.JobAbort && !job.IsRunning() && job.Phase != PhaseInstalled:
		shard.DeleteRecords(&job)
		return t.RemoveJob(job.ID), command.Result{Status: command.StatusJobUnknown}, nil
	case c.Operation == command.JobStep && job.IsRunning():
		if err := runStep(shard, &job); err != nil {
			return t, command.Result{}, err
		}
	case c.Operation == command.JobCommit && job.Phase == PhasePrepared && c.DecisionEpoch != 0 && job.matchesParts(c):
		if err := startJob(shard, &job, entry, PhaseInstalling); err != nil {
			return t, command.Result{}, err
		}
	case job.Phase != PhaseStaging:
		return t, job.GetResult(), nil
	case !job.acceptsCommand(c):
		return t, command.Result{Status: command.StatusOutOfOrder, FailedCondition: job.PartCount}, nil
	case c.Operation == command.JobStage && c.PartCount == job.PartCount:
		shard.StorePart(&job, job.PartCount, c.Part)
		job.countGrowth(c.Part)
		job.PartCount, job.Size = job.PartCount+1, job.Size+int64(len(c.Part))
		job.Checksum, job.HasExpiry = command.ExtendJobChecksum(job.Checksum, c.Part), job.HasExpiry || c.HasExpiry
	case c.Operation == command.JobDecide:
		job.Phase, job.Commit, job.Result = PhaseInstalled, entry, command.Result{Status: command.StatusApplied, Replayed: true} // It writes no key.
	case c.Operation.MayLock():
		if _, isLocked := t.FindLockingJob(); isLocked {
			return t, command.Result{Status: command.StatusShardLocked}, nil
		}
		job.Decision = c.Decision
		if err := startJob(shard, &job, entry, job.getFirstPhase()); err != nil {
			return t, command.Result{}, err
		}
	}
	job.LastIndex = entry.Index
	next, result := t.storeJob(shard, job), job.GetResult()
	if c.Operation.MayRunStep() {
		next = next.ObserveChange()
		next.lastStepIndex = entry.Index
	}
	result.Replayed = result.Replayed && job.Result.Replayed
	return next, result, nil
}

// acceptsCommand takes a job in PhaseStaging.
func (j *Job) acceptsCommand(c *command.JobCommand) bool {
	switch c.Operation {
	case command.JobStage:
		return j.Kind != command.JobDecision && c.PartCount <= j.PartCount
	case command.JobCommit, command.JobPrepare:
		return j.matchesParts(c) && c.DecisionEpoch == 0
	case command.JobDecide:
		return j.Kind == command.JobDecision && c.Decision == j.Decision
	default:
		return true
	}
}

// getFirstPhase returns the phase that follows PhaseStaging.
func (j *Job) getFirstPhase() Phase {
	if j.SkipsValidation {
		return j.getValidPhase()
	}
	return PhaseValidating
}

// getValidPhase returns the phase that follows a successful validation.
func (j *Job) getValidPhase() Phase {
	if j.Decision != (command.Decision{}) {
		return PhasePrepared
	}
	return PhaseInstalling
}

func (j *Job) matchesParts(c *command.JobCommand) bool {
	return j.PartCount > 0 && c.PartCount == j.PartCount && c.Checksum == j.Checksum && c.HasExpiry == j.HasExpiry
}

// storeJob is PutJob, followed by the removal of a job that exceeds its Policy.
func (t *Table) storeJob(shard Shard, job Job) *Table {
	next := t.PutJob(job)
	excess, isFound := next.findExcessJob(&job)
	if !isFound {
		return next
	}
	next = next.RemoveJob(excess.ID)
	if excess.Phase == PhaseInstalled {
		next.forgottenEpoch[excess.Kind] = excess.Commit.Epoch
	}
	if excess.Phase == PhaseStaging {
		shard.DeleteRecords(&excess)
	}
	return next
}

// AddInstalledJob returns a copy of t that remembers job, whose writes have reached the shard without its parts.
func (t *Table) AddInstalledJob(job Job) *Table {
	job.Phase, job.Result = PhaseInstalled, command.Result{Status: command.StatusApplied, Version: job.Commit.GetVersion()}
	job.LastIndex = job.Commit.Index
	return t.storeJob(nil, job) // An installed job has no records to delete.
}

func startJob(shard Shard, job *Job, entry Entry, phase Phase) error {
	if job.Phase != PhasePrepared { // Otherwise it has the result of the validation.
		job.Result = command.Result{Status: command.StatusApplied}
	}
	job.Phase, job.Commit, job.Result.Version = phase, entry, entry.GetVersion()
	for job.PartCount == 1 && job.IsRunning() {
		if err := runStep(shard, job); err != nil {
			return err
		}
	}
	return nil
}

func runStep(shard Shard, job *Job) error {
	part, err := shard.LoadPart(job)
	if err != nil {
		return err
	}
	if job.Phase == PhaseValidating {
		return validatePart(shard, job, part)
	}
	if err := shard.GetHandler(job.Kind).InstallPart(job, part); err != nil {
		return err
	}
	shard.ReleasePart(job)
	if job.Cursor++; job.Cursor == job.PartCount {
		endJob(shard, job, job.Result.Status == command.StatusApplied)
	}
	return nil
}

func validatePart(shard Shard, job *Job, part []byte) error {
	switch isValid, err := shard.GetHandler(job.Kind).ValidatePart(job, part); {
	case err != nil:
		return err
	case !isValid:
		endJob(shard, job, false)
	case job.IsAtLastPart():
		job.Phase, job.Cursor = job.getValidPhase(), 0
	default:
		job.Cursor++
	}
	return nil
}

func endJob(shard Shard, job *Job, isInstalled bool) {
	if job.Phase = PhaseRejected; isInstalled {
		job.Phase = PhaseInstalled
	}
	shard.DeleteRecords(job)
}
