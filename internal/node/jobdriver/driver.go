package jobdriver

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// A shard gets up to maxShardStepCount steps for each round trip of a commit.
	maxShardStepCount   = 32
	maxPendingStepCount = 4 * maxShardStepCount
	// ticksPerTimeoutCheck is the interval between the checks for abandoned jobs.
	ticksPerTimeoutCheck = 10
)

// Leadership is a replica during one term in which it leads.
type Leadership interface {
	HasEnded() bool
	// GetJobs returns the applied state.
	GetJobs() (jobs *staging.Table, appliedIndex base.LogIndex)
	// ProposeCommand returns the index of the new entry, or zero if the leader can append none now.
	ProposeCommand(data []byte) base.LogIndex
}

// Driver serves the shards that one node leads. The zero value is ready for use.
type Driver struct {
	// These are in the order of their arrival. locked and prepared are subsets of shards.
	shards, locked, prepared []*Shard
	tickCount                int
}

// Shard is the state of a Driver for one Leadership. The zero value has no job.
type Shard struct {
	// leadership is nil unless the Driver lists the shard.
	leadership Leadership
	// awaitedIndex is that of the last known entry with a job command, and lockIndex that of the last commit or step.
	awaitedIndex, lockIndex base.LogIndex
	pendingStepCount        int
	isLocked                bool
	// lockedSize is the staging.Job.Size of the running job.
	lockedSize int64
	// prepared is nil unless the Driver lists the shard as prepared.
	prepared *preparedJob
	idleJobs []idleJob
}

// idleJob says since when the staging.Job.LastIndex of a job has been lastIndex.
type idleJob struct {
	lastIndex base.LogIndex
	since     env.Instant
}

// RefusesRequest reports whether the leader should refuse request, which a job would otherwise reject within the log.
func (s *Shard) RefusesRequest(request *command.Request) bool {
	switch {
	case !s.isLocked && s.prepared == nil, command.GetJobOperation(request.Command) != 0:
		return false
	case request.Command == nil: // The store refuses a read that meets a later job.
		jobs, _ := s.leadership.GetJobs()
		return jobs.LocksQuery(&request.Query)
	case s.isLocked:
		return true
	default:
		var decoded command.Command
		return command.DecodeCommand(request.Command, &decoded) == nil && s.prepared.job.OverlapsCommand(&decoded)
	}
}

// HasLockingJob reports whether the log of any shard may end with a running or a prepared job.
func (d *Driver) HasLockingJob() bool { return len(d.locked)+len(d.prepared) > 0 }

// WatchShard says that the entries through index may change the jobs of s, and with mayLock, that one may then be running.
func (d *Driver) WatchShard(s *Shard, leadership Leadership, index base.LogIndex, mayLock bool) {
	if s.leadership == nil {
		s.leadership, d.shards = leadership, append(d.shards, s)
	}
	s.awaitedIndex = max(s.awaitedIndex, index)
	if !mayLock {
		return
	}
	s.lockIndex = max(s.lockIndex, index)
	if !s.isLocked {
		s.isLocked, d.locked = true, append(d.locked, s)
	}
}

// AdvanceJobs appends the steps that are due. It should follow the application of each commit or step.
func (d *Driver) AdvanceJobs() {
	freeStepCount := maxPendingStepCount
	for _, s := range d.locked {
		freeStepCount -= s.pendingStepCount
	}
	d.locked = slices.DeleteFunc(d.locked, func(s *Shard) bool {
		freeStepCount += s.pendingStepCount
		s.advanceRunningJob(min(freeStepCount, maxShardStepCount))
		freeStepCount -= s.pendingStepCount
		if !s.isLocked {
			d.updatePreparedJob(s)
		}
		return !s.isLocked
	})
	d.prepared = slices.DeleteFunc(d.prepared, func(s *Shard) bool { return s.prepared == nil })
	d.commitDecidedJobs()
}

func (s *Shard) advanceRunningJob(maxStepCount int) {
	jobs, appliedIndex := s.leadership.GetJobs()
	hasEnded := s.leadership.HasEnded()
	if appliedIndex < s.lockIndex && !hasEnded {
		return
	}
	job, isRunning := jobs.FindRunningJob()
	s.pendingStepCount, s.isLocked, s.lockedSize = 0, isRunning && !hasEnded, job.Size
	step := command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobStep, ID: job.ID})
	for s.isLocked && s.pendingStepCount < min(maxStepCount, job.CountRemainingSteps()) {
		index := s.leadership.ProposeCommand(step)
		if index == 0 {
			return
		}
		s.lockIndex, s.pendingStepCount = index, s.pendingStepCount+1
	}
}

// RunTick repeats AdvanceJobs, asks for the outcomes of decisions, and aborts abandoned jobs. It runs once per timing.TickInterval.
func (d *Driver) RunTick(now env.Instant, network Network) {
	for _, s := range d.prepared {
		if !s.isLocked {
			d.updatePreparedJob(s)
		}
	}
	d.AdvanceJobs()
	d.sendInquiries(network)
	if d.tickCount++; d.tickCount%ticksPerTimeoutCheck != 0 {
		return
	}
	d.shards = slices.DeleteFunc(d.shards, func(s *Shard) bool {
		isPending := !s.leadership.HasEnded() && s.abortAbandonedJobs(now)
		if !isPending && !s.isLocked && s.prepared == nil {
			*s = Shard{}
		}
		return s.leadership == nil
	})
}

// abortAbandonedJobs reports whether the shard needs another call.
func (s *Shard) abortAbandonedJobs(now env.Instant) (isPending bool) {
	jobs, appliedIndex := s.leadership.GetJobs()
	var idleJobs []idleJob
	for _, job := range jobs.ListJobs() {
		if job.Phase != staging.PhaseStaging {
			continue
		}
		idle := idleJob{job.LastIndex, now}
		if index := slices.IndexFunc(s.idleJobs, func(known idleJob) bool { return known.lastIndex == job.LastIndex }); index >= 0 {
			idle = s.idleJobs[index]
		}
		if now.Sub(idle.since) >= job.GetAbandonTimeout() && appliedIndex >= s.awaitedIndex {
			abort := command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobAbort, ID: job.ID})
			s.awaitedIndex = max(s.awaitedIndex, s.leadership.ProposeCommand(abort))
		}
		idleJobs = append(idleJobs, idle)
	}
	s.idleJobs = idleJobs
	return len(idleJobs) > 0 || appliedIndex < s.awaitedIndex
}
