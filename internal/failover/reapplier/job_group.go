package reapplier

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// maxRoundJobCount bounds the jobs that get a command between two renewals of their decision.
	maxRoundJobCount = 1000
	// jobRenewalInterval lets a shard miss several renewals before it aborts a staged job.
	jobRenewalInterval = staging.AbandonTimeout / 5
)

// ErrCommandsLost ends a run whose earlier commands a shard no longer has.
var ErrCommandsLost = errors.New("a recovery or another run has discarded commands of this run; run it again")

var errDecisionAborted = fmt.Errorf("the cluster has aborted a commit of several shards, after %s without contact or for another one; run it again",
	staging.DecisionTimeout)

// StagedJob is a command.JobReapplication whose parts its shard has.
type StagedJob struct {
	Shard  base.ShardID
	Writer command.JobWriter
	// Result is the last status that JobGroup.CommitJobs has read, or the zero value.
	Result command.Result
}

// isUnfinished reports whether the job has yet to reach expectedStatus, or to end.
func (j *StagedJob) isUnfinished(expectedStatus command.Status) bool {
	return j.Result.Status == command.StatusJobRunning || j.Result.Status == command.StatusJobPrepared && expectedStatus != command.StatusJobPrepared
}

// JobGroup installs jobs of different shards together or not at all, by the two-phase commit of package staging.
type JobGroup struct {
	reapplier *Reapplier
	jobs      []*StagedJob
	renewedAt time.Time
}

// NewJobGroup returns a group without jobs.
func (r *Reapplier) NewJobGroup() *JobGroup {
	return &JobGroup{reapplier: r, renewedAt: r.coordinator.GetWallTime()}
}

// AddJob takes a job whose commands the caller sends before the next call of any other method.
func (g *JobGroup) AddJob(job *StagedJob) { g.jobs = append(g.jobs, job) }

func newJobQueue(shard base.ShardID, c *command.JobCommand) *Queue {
	return &Queue{Shard: shard, Commands: [][]byte{command.AppendJobCommand(nil, c)}}
}

// RenewJobs keeps the shards from taking the jobs for abandoned. It sends commands at most once per jobRenewalInterval.
func (g *JobGroup) RenewJobs() error {
	now := g.reapplier.coordinator.GetWallTime()
	if now.Sub(g.renewedAt) < jobRenewalInterval {
		return nil
	}
	g.renewedAt = now
	return g.sendOperation(command.JobQuery)
}

// AbortJobs deletes the parts of all jobs. It must not follow CommitJobs.
func (g *JobGroup) AbortJobs() error { return g.sendOperation(command.JobAbort) }

func (g *JobGroup) sendOperation(operation command.JobOperation) error {
	queues := make([]*Queue, len(g.jobs))
	for index, job := range g.jobs {
		queues[index] = newJobQueue(job.Shard, &command.JobCommand{Operation: operation, ID: job.Writer.ID})
	}
	return g.reapplier.RunQueues(queues)
}

// CommitJobs installs all jobs, and gives each its Result. If the validation of one fails, it installs none and returns that job.
// After an error, the cluster installs all or none without a further command.
func (g *JobGroup) CommitJobs() (rejected *StagedJob, _ error) {
	if len(g.jobs) == 0 {
		return nil, nil
	}
	r, decision := g.reapplier, command.Decision{ID: g.reapplier.MakeJobID()}
	begun, err := r.runDecisionCommand(command.JobBegin, decision)
	if err != nil {
		return nil, err
	}
	decision.Version, r.decision = begun.Version, decision.ID
	rejected, err = g.runPhase(command.StatusJobPrepared, func(job *StagedJob) *command.JobCommand { return job.Writer.MakePrepare(decision) })
	if r.decision = 0; err != nil {
		return nil, err
	}
	if rejected != nil {
		_, err := r.runDecisionCommand(command.JobAbort, decision)
		return rejected, errors.Join(err, g.AbortJobs())
	}
	if decided, err := r.runDecisionCommand(command.JobDecide, decision); err != nil {
		return nil, err
	} else if decided.Status != command.StatusApplied {
		return nil, errDecisionAborted
	}
	lost, err := g.runPhase(command.StatusApplied, func(job *StagedJob) *command.JobCommand {
		return &command.JobCommand{Operation: command.JobQuery, ID: job.Writer.ID} // The leader of its shard appends the commit.
	})
	if lost != nil {
		return nil, fmt.Errorf("shard=%d: %w", lost.Shard, ErrCommandsLost)
	}
	return nil, err
}

// runPhase repeats the command of each job until that has expectedStatus, or its transaction was already present. It stops at
// the first job that ends otherwise.
func (g *JobGroup) runPhase(expectedStatus command.Status, makeCommand func(*StagedJob) *command.JobCommand) (failed *StagedJob, _ error) {
	pending := slices.Clone(g.jobs)
	for idleRoundCount := 0; len(pending) > 0; {
		batch := pending[:min(len(pending), maxRoundJobCount)]
		if err := g.runBatch(batch, makeCommand); err != nil {
			return nil, err
		}
		pending, idleRoundCount = pending[len(batch):], idleRoundCount+1
		for _, job := range batch {
			status := job.Result.Status
			if job.isUnfinished(expectedStatus) {
				pending = append(pending, job)
			} else if status != expectedStatus && status != command.StatusApplicable {
				return job, nil
			}
			if status != command.StatusJobPrepared || status == expectedStatus {
				idleRoundCount = 0
			}
		}
		if idleRoundCount > 0 && !g.reapplier.waitForRetry(idleRoundCount) {
			return nil, fmt.Errorf("shard=%d has yet to learn of the commit in shard=%d, which needs no further command", batch[0].Shard, command.DecisionShard)
		}
	}
	return nil, nil
}

// runBatch sends one command for each of jobs, and renews the open decision.
func (g *JobGroup) runBatch(jobs []*StagedJob, makeCommand func(*StagedJob) *command.JobCommand) error {
	queues := g.reapplier.listRenewals()
	renewalCount := len(queues)
	for _, job := range jobs {
		queue := newJobQueue(job.Shard, makeCommand(job))
		queue.isPolledByCaller, queues = true, append(queues, queue)
	}
	if err := g.reapplier.RunQueues(queues); err != nil {
		return err
	}
	if renewalCount > 0 && queues[0].Results[0].Status != command.StatusJobStaging {
		return errDecisionAborted
	}
	for index, job := range jobs {
		job.Result = queues[renewalCount+index].Results[0]
	}
	return nil
}

// listRenewals returns the queue that restarts the timeout of r.decision, if that is set.
func (r *Reapplier) listRenewals() []*Queue {
	if r.decision == 0 {
		return nil
	}
	return []*Queue{newJobQueue(command.DecisionShard, &command.JobCommand{Operation: command.JobQuery, ID: r.decision})}
}

func (r *Reapplier) runDecisionCommand(operation command.JobOperation, decision command.Decision) (command.Result, error) {
	queue := newJobQueue(command.DecisionShard, &command.JobCommand{Operation: operation, ID: decision.ID, Kind: command.JobDecision, Decision: decision})
	if err := r.RunQueues([]*Queue{queue}); err != nil {
		return command.Result{}, err
	}
	return queue.Results[0], nil
}
