package staging

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

const (
	// AbandonTimeout is the time without a command after which a leader aborts a job in PhaseStaging.
	AbandonTimeout = 10 * time.Minute
	// DecisionTimeout replaces it for a command.JobDecision, for which the keys of other shards wait.
	DecisionTimeout = 5 * time.Second
)

// Phase is the state of a Job.
type Phase uint8

const (
	// PhaseStaging accepts parts.
	PhaseStaging Phase = iota
	// PhaseValidating locks the shard, and has changed no key.
	PhaseValidating
	// PhaseInstalling locks the shard, and has installed the parts before Job.Cursor.
	PhaseInstalling
	// PhaseInstalled has ended with command.StatusApplied.
	PhaseInstalled
	// PhaseRejected has ended with any other status.
	PhaseRejected
	// PhasePrepared is valid, has changed no key, and locks those with Job.Prefix until the outcome of Job.Decision.
	PhasePrepared
	phaseCount
)

// Policy has the rules for the jobs of one kind. It must be the same on all replicas.
type Policy struct {
	// MaxStagingCount bounds the jobs in PhaseStaging. A further one replaces the one whose last command is the oldest.
	MaxStagingCount int
	// MaxInstalledCount and MaxRejectedCount bound the remembered jobs in those phases.
	MaxInstalledCount, MaxRejectedCount int
	// IsValidWithoutChange omits PhaseValidating unless Table.ObserveChange or another job's commit has followed the begin.
	IsValidWithoutChange bool
}

var policies = [command.JobKindCount]Policy{
	command.JobRewind:        {MaxStagingCount: 8, MaxInstalledCount: 32, MaxRejectedCount: 8, IsValidWithoutChange: true},
	command.JobReapplication: {MaxStagingCount: 1, MaxInstalledCount: 1, MaxRejectedCount: 1},
	// A second decision aborts the first, so two senders cannot wait for each other's shards. A decision is needed while a shard is
	// prepared for it. Each later one needs a snapshot, which that shard prevents, so only the staged rewinds can follow it.
	command.JobDecision: {MaxStagingCount: 1, MaxInstalledCount: 16, MaxRejectedCount: 1},
}

// Entry describes the log entry of a command.
type Entry struct {
	Index base.LogIndex
	Term  base.Term
	Epoch base.Epoch
	Stamp command.Stamp
}

// GetVersion returns the version of a key that e writes.
func (e Entry) GetVersion() base.Version { return base.ComputeVersion(e.Term, e.Index) }

// Job is the replicated state of one job.
type Job struct {
	ID    command.JobID
	Kind  command.JobKind
	Phase Phase
	// Prefix and Descriptor are those of the begin, whose entry has BeginEpoch.
	Prefix, Descriptor string
	BeginEpoch         base.Epoch
	// LastIndex is that of the last entry that has named the job before its end.
	LastIndex base.LogIndex
	// PartCount, Size, Checksum and HasExpiry describe all parts that were staged.
	PartCount int
	Size      int64
	Checksum  uint64
	HasExpiry bool
	// SkipsValidation implements Policy.IsValidWithoutChange.
	SkipsValidation bool
	// Decision is that of the command.JobPrepare, or else zero. A command.JobDecision has its own.
	Decision command.Decision
	// Commit is zero in PhaseStaging. It is the entry of the command.JobPrepare until a command.JobCommit follows.
	Commit Entry
	// Cursor is the index of the part of the next step.
	Cursor int
	// Result is the outcome. The prepare or the commit sets command.StatusApplied and its own version, and a Handler may replace that.
	Result command.Result
	// State belongs to the Handler. It must stay small, because the shard's record holds it.
	State string
	// growthSize is that of the countedPartCount parts that this process has staged. Neither is encoded, or affects a result.
	growthSize       int64
	countedPartCount int
}

// IsRunning reports whether j locks its shard.
func (j *Job) IsRunning() bool { return j.Phase == PhaseValidating || j.Phase == PhaseInstalling }

// AwaitsDecision reports whether j has had a command.JobPrepare, and neither a commit nor a rejection.
func (j *Job) AwaitsDecision() bool {
	return j.Phase == PhasePrepared || j.Phase == PhaseValidating && j.Decision != (command.Decision{})
}

// GetAbandonTimeout returns AbandonTimeout or DecisionTimeout.
func (j *Job) GetAbandonTimeout() time.Duration {
	if j.Kind == command.JobDecision {
		return DecisionTimeout
	}
	return AbandonTimeout
}

// MakeCommit returns the command that installs a prepared job, whose decision has been committed in decisionEpoch.
func (j *Job) MakeCommit(decisionEpoch base.Epoch) *command.JobCommand {
	return &command.JobCommand{
		Operation: command.JobCommit, ID: j.ID, PartCount: j.PartCount, Checksum: j.Checksum, HasExpiry: j.HasExpiry, DecisionEpoch: decisionEpoch,
	}
}

// OverlapsCommand reports whether c may read or change a key with j.Prefix.
func (j *Job) OverlapsCommand(c *command.Command) bool {
	return c.Reapplication != nil || c.Imports != nil ||
		slices.ContainsFunc(c.Writes, func(write command.Write) bool { return j.hasKey(write.Key) }) ||
		slices.ContainsFunc(c.Conditions, func(condition command.Condition) bool { return j.hasKey(condition.Key) }) ||
		slices.ContainsFunc(c.DueKeys, func(due command.DueKey) bool { return j.hasKey(due.Key) })
}

// overlapsQuery reports whether query may return a key with j.Prefix, which is empty unless j is a command.JobRewind.
func (j *Job) overlapsQuery(query *command.Query) bool {
	return j.hasKey(query.Key) || query.Kind != command.QueryGet && strings.HasPrefix(j.Prefix, string(query.Key))
}

func (j *Job) hasKey(key []byte) bool { return bytes.HasPrefix(key, []byte(j.Prefix)) }

func (j *Job) hasEnded() bool { return j.Phase == PhaseInstalled || j.Phase == PhaseRejected }

// IsAtLastPart reports whether Cursor names the last part.
func (j *Job) IsAtLastPart() bool { return j.Cursor == j.PartCount-1 }

// CountRemainingSteps returns the number of steps after which j has ended or is prepared, at the latest.
func (j *Job) CountRemainingSteps() int {
	switch j.Phase {
	case PhaseValidating:
		if j.Decision != (command.Decision{}) {
			return j.PartCount - j.Cursor
		}
		return 2*j.PartCount - j.Cursor
	case PhaseInstalling:
		return j.PartCount - j.Cursor
	default:
		return 0
	}
}

// GetResult returns command.StatusJobStaging with the number of parts in FailedCondition and the Version of Decision,
// command.StatusJobRunning, command.StatusJobPrepared, or else Result with Replayed.
func (j *Job) GetResult() command.Result {
	switch {
	case j.Phase == PhaseStaging:
		return command.Result{Status: command.StatusJobStaging, FailedCondition: j.PartCount, Version: j.Decision.Version}
	case j.IsRunning():
		return command.Result{Status: command.StatusJobRunning}
	case j.Phase == PhasePrepared:
		return command.Result{Status: command.StatusJobPrepared}
	default:
		result := j.Result
		result.Replayed = true
		return result
	}
}

// AppendTo appends the encoding of j.
func (j *Job) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint64(buffer, j.ID), byte(j.Kind), byte(j.Phase))
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, j.Prefix), j.Descriptor)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, j.BeginEpoch), j.LastIndex)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, j.PartCount), j.Size)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendUint64(buffer, j.Checksum), j.HasExpiry), j.SkipsValidation)
	buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, j.Commit.Index), j.Commit.Term), j.Commit.Epoch)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, j.Commit.Stamp.Monotonic), j.Commit.Stamp.WallTime)
	buffer = codec.AppendBool(append(codec.AppendUvarint(buffer, j.Cursor), byte(j.Result.Status)), j.Result.Replayed)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, j.Result.FailedCondition), j.Result.Version)
	return j.Decision.AppendTo(codec.AppendBytes(codec.AppendBytes(buffer, j.Result.Counters), j.State))
}

// ReadJob is the inverse of Job.AppendTo. The result aliases nothing.
func ReadJob(reader *codec.Reader) Job {
	job := Job{
		ID: command.JobID(reader.ReadUint64()), Kind: command.JobKind(reader.ReadBounded(uint64(command.JobKindCount - 1))),
		Phase:  Phase(reader.ReadBounded(uint64(phaseCount - 1))),
		Prefix: string(reader.ReadBytes()), Descriptor: string(reader.ReadBytes()),
		BeginEpoch: base.ReadEpoch(reader), LastIndex: base.LogIndex(reader.ReadUvarint()),
		PartCount: int(reader.ReadBounded(command.MaxJobPartCount)), Size: int64(reader.ReadUvarint()),
		Checksum: reader.ReadUint64(), HasExpiry: reader.ReadBool(), SkipsValidation: reader.ReadBool(),
		Commit: Entry{
			Index: base.LogIndex(reader.ReadUvarint()), Term: base.Term(reader.ReadUvarint()), Epoch: base.ReadEpoch(reader),
			Stamp: command.Stamp{Monotonic: command.ReadMilliseconds(reader), WallTime: command.ReadMilliseconds(reader)},
		},
		Cursor: int(reader.ReadBounded(command.MaxJobPartCount)),
		Result: command.Result{
			Status: command.Status(reader.ReadUint8()), Replayed: reader.ReadBool(), FailedCondition: int(reader.ReadUvarint()),
			Version: base.Version(reader.ReadUvarint()), Counters: command.ReadCounters(reader),
		},
		State: string(reader.ReadBytes()), Decision: command.ReadDecision(reader),
	}
	if job.Kind == 0 || job.IsRunning() && job.Cursor >= job.PartCount {
		reader.Fail()
	}
	return job
}
