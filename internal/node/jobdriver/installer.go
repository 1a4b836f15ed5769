package jobdriver

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	// measurementDelay is the time after a flush from which the usage of a nearly full disk includes it.
	measurementDelay = 60 * time.Millisecond
	// The replicas are visited at each tick until visitDuration after the last sign of a job.
	visitDuration = 10 * time.Second
)

// Replica is any replica of the node.
type Replica interface {
	// GetJobs returns the applied state.
	GetJobs() *staging.Table
	// ListUnappliedEntries returns the committed entries that have not entered the apply queue.
	ListUnappliedEntries() []raft.Entry
	// GetInstallState returns the same value at each call.
	GetInstallState() *InstallState
	// ResumeApplying follows each increase of the result of InstallState.CountAdmittedEntries.
	ResumeApplying()
	// GetRetainIndex returns the index through which every member has the log.
	GetRetainIndex() base.LogIndex
	// ReleaseParts deletes the parts that the entries up to through have installed.
	ReleaseParts(through base.LogIndex)
}

// InstallHost is the node of an Installer.
type InstallHost interface {
	IterateReplicas(yield func(Replica) bool)
	// FlushState calls done, from a later input, once all operations in the apply queues are durable.
	FlushState(done func(now env.Instant))
}

// InstallState is the state of an Installer for one Replica.
type InstallState struct {
	// The entries up to admittedIndex may be applied. The parts that those up to releasedIndex have installed are deleted.
	admittedIndex, releasedIndex base.LogIndex
	isWaiting                    bool
}

func mayInstallPart(entry *raft.Entry) bool {
	operation := command.GetJobOperation(entry.Data)
	return entry.Kind == raft.EntryNormal && (operation == command.JobCommit || operation == command.JobStep)
}

// CountAdmittedEntries returns the length of the prefix of committed entries that the replica may apply.
func (s *InstallState) CountAdmittedEntries(entries []raft.Entry) (count int) {
	for count < len(entries) && (entries[count].Index <= s.admittedIndex || !mayInstallPart(&entries[count])) {
		count++
	}
	return count
}

// Installer keeps the jobs of all replicas of a node within its disk space. The zero value is ready for use.
type Installer struct {
	budget space.InstallBudget
	// waiting are the replicas with an entry that lacks space, in the order of their arrival.
	waiting []Replica
	// visitUntil is zero until the first tick. reservation is the result of the last visit.
	visitUntil  env.Instant
	reservation Reservation
	// measureAt is zero without a flush, and env.Never during one. The usage includes flushedSize from then on.
	measureAt   env.Instant
	flushedSize int64
}

// ObserveJobEntry must follow the commit of each job command.
func (i *Installer) ObserveJobEntry(now env.Instant) { i.visitUntil = now.Add(visitDuration) }

// GetReservation returns that of the last tick. The caller must not change it.
func (i *Installer) GetReservation() *Reservation { return &i.reservation }

// AdmitEntries reports whether it has admitted all committed entries of r. Otherwise later ticks do, as the space allows.
func (i *Installer) AdmitEntries(r Replica) bool {
	state := r.GetInstallState()
	if !state.isWaiting && !i.admitParts(r) {
		i.waiting, state.isWaiting = append(i.waiting, r), true
	}
	return !state.isWaiting
}

// admitParts reports whether r may apply all its committed entries.
func (i *Installer) admitParts(r Replica) (isComplete bool) {
	var decoded command.Command
	state, entries := r.GetInstallState(), r.ListUnappliedEntries()
	for {
		if entries = entries[state.CountAdmittedEntries(entries):]; len(entries) == 0 {
			return true
		}
		isValid := command.DecodeCommand(entries[0].Data, &decoded) == nil
		if isValid && !i.budget.AdmitPart(r.GetJobs().EstimateInstallCost(decoded.Job)) {
			return false
		}
		state.admittedIndex = entries[0].Index
		r.ResumeApplying()
	}
}

// RunTick takes the latest usage of the disk.
func (i *Installer) RunTick(now env.Instant, usage space.Usage, host InstallHost) {
	i.budget.SetUsage(usage)
	if i.measureAt != 0 && now >= i.measureAt {
		i.budget.ObserveFlush(i.flushedSize)
		i.measureAt = 0
	}
	for len(i.waiting) > 0 && i.admitParts(i.waiting[0]) {
		i.waiting[0].GetInstallState().isWaiting = false
		i.waiting[0], i.waiting = nil, i.waiting[1:]
	}
	if i.visitUntil == 0 || len(i.waiting) > 0 {
		i.ObserveJobEntry(now)
	}
	isFlushing := i.measureAt != 0
	hasReleased := now < i.visitUntil && i.visitReplicas(now, usage.Level, host, !isFlushing)
	if !isFlushing && (hasReleased || i.budget.NeedsFlush() || len(i.waiting) > 0 && i.budget.GetUnmeasuredSize() > 0) {
		i.measureAt, i.flushedSize = env.Never, i.budget.GetUnmeasuredSize()
		host.FlushState(func(now env.Instant) { i.measureAt = now.Add(measurementDelay) })
	}
}

// visitReplicas updates reservation. With mayRelease it deletes installed parts if space is short, and reports whether it did.
func (i *Installer) visitReplicas(now env.Instant, level space.Level, host InstallHost, mayRelease bool) (hasReleased bool) {
	mayRelease, i.reservation = mayRelease && (level >= space.LevelLow || len(i.waiting) > 0), Reservation{}
	for r := range host.IterateReplicas {
		jobs, state := r.GetJobs(), r.GetInstallState()
		i.reservation.addJobs(jobs)
		through := jobs.GetLastStepIndex()
		if level < space.LevelFull { // Only an export of entries that another member lacks reads the parts.
			through = min(through, r.GetRetainIndex())
		}
		if mayRelease && through > state.releasedIndex {
			r.ReleaseParts(through)
			state.releasedIndex, hasReleased = through, true
		}
	}
	if i.reservation.GetSize() > 0 || hasReleased {
		i.ObserveJobEntry(now)
	}
	return hasReleased
}
