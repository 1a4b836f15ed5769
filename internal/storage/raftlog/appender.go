package raftlog

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/liveness"
	"github.com/puvela/twinkv/internal/storage/wal"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// latencySampleCount is the time constant of the moving average of write durations.
const latencySampleCount = 8

// maxLatencySample bounds what one write adds to that average. A longer write spans a paused process or a hung disk. It
// predicts nothing, and would prolong the timers that follow the average, such as that of an election, by minutes.
const maxLatencySample = 5 * timing.DiskTimeout

// Appender keeps at most one batch on its way to the disk, so that all records that arrive meanwhile share the next
// sync. Its methods run on the thread of an env.Machine. It must not be copied after its first use.
type Appender struct {
	environment env.Environment
	file        *wal.Log
	// stop receives every I/O error. It must stop the machine, because the state of the file is then unknown.
	stop func(error)
	// watermark, unless it is nil, learns each durable sequence before the machine does.
	watermark *watermark.Record

	// write is the batch in flight since submittedAt. submittedAt is zero if there is none.
	write       appendTask
	submittedAt env.Instant
	// durableSequence is the last batch on the disk, whose write ended at finishedAt.
	durableSequence base.LogSequence
	finishedAt      env.Instant
	// syncLatency is the moving average of the duration of a write.
	syncLatency time.Duration
	// isPreparing is set while a task creates the next segment.
	isPreparing bool
}

// MakeAppender takes ownership of file. stop receives every I/O error, and must stop the machine.
func MakeAppender(environment env.Environment, file *wal.Log, stop func(error)) Appender {
	return Appender{environment: environment, file: file, stop: stop, durableSequence: file.GetLastSequence()}
}

// SetWatermark makes record follow the batches that are submitted from now on.
func (a *Appender) SetWatermark(record *watermark.Record) { a.watermark = record }

// GetDurableSequence returns the sequence of the last batch that is known to be on the disk.
func (a *Appender) GetDurableSequence() base.LogSequence { return a.durableSequence }

// GetSyncLatency returns the smoothed duration of the finished writes.
func (a *Appender) GetSyncLatency() time.Duration { return a.syncLatency }

// EstimateSyncLatency is GetSyncLatency, or more if the batch in flight will raise that.
func (a *Appender) EstimateSyncLatency(now env.Instant) time.Duration {
	return a.syncLatency + max(min(a.GetWriteDuration(now), maxLatencySample)-a.syncLatency, 0)/latencySampleCount
}

// IsWriting reports whether a batch is in flight.
func (a *Appender) IsWriting() bool { return a.submittedAt != 0 }

// GetWriteDuration returns the age of the batch in flight, or zero if there is none.
func (a *Appender) GetWriteDuration(now env.Instant) time.Duration {
	if !a.IsWriting() {
		return 0
	}
	return now.Sub(a.submittedAt)
}

// GetIdleDuration returns the time since the last write ended, or zero while a batch is in flight.
func (a *Appender) GetIdleDuration(now env.Instant) time.Duration {
	if a.IsWriting() {
		return 0
	}
	return now.Sub(a.finishedAt)
}

// DiscountPause excludes pause from the duration of the batch in flight.
func (a *Appender) DiscountPause(pause liveness.Pause) {
	a.submittedAt = pause.ShiftInstant(a.submittedAt)
}

// AppendBlocking writes payload on the calling thread. It is for the start of a process.
func (a *Appender) AppendBlocking(payload []byte) (err error) {
	a.assertIdle()
	a.durableSequence, err = a.file.Append(payload)
	return err
}

// SubmitAppend starts to write payload, and calls done once it is durable. No batch may be in flight.
func (a *Appender) SubmitAppend(now env.Instant, payload []byte, done func()) {
	a.assertIdle()
	a.submittedAt = now
	a.write = appendTask{appender: a, watermark: a.watermark, payload: payload, done: done}
	a.environment.SubmitTask(env.QueueLog, &a.write)
}

func (a *Appender) assertIdle() {
	if a.IsWriting() {
		invariants.Failf("the batch after sequence=%d is still in flight", a.durableSequence)
	}
}

// PrepareSegment takes the next step towards a new segment in the background, if one is due. It follows each write.
func (a *Appender) PrepareSegment() {
	if !a.isPreparing && a.file.NeedsPrepare() {
		a.isPreparing = true
		a.submitMaintenance(a.file.PrepareStep, func() { a.isPreparing = false })
	}
}

// ReleaseSegments frees the segments whose batches all precede firstNeeded, and then calls done.
func (a *Appender) ReleaseSegments(firstNeeded base.LogSequence, done func()) {
	a.submitMaintenance(func() error { return a.file.Release(firstNeeded) }, done)
}

// RotateSegment runs wal.Log.Rotate, and then calls done.
func (a *Appender) RotateSegment(done func()) { a.submitMaintenance(a.file.Rotate, done) }

func (a *Appender) submitMaintenance(work func() error, done func()) {
	env.SubmitFallible(a.environment, env.QueueLogSegments, work, done, a.stop)
}

// Close closes the file. No task may be running.
func (a *Appender) Close() error { return a.file.Close() }

// appendTask is the env.Task that writes one batch.
type appendTask struct {
	appender  *Appender
	watermark *watermark.Record
	payload   []byte
	done      func()
	// sequence and err are the results of Run.
	sequence base.LogSequence
	err      error
}

// Run implements env.Task.
func (t *appendTask) Run() {
	t.sequence, t.err = t.appender.file.Append(t.payload)
	if t.err == nil && t.watermark != nil {
		t.watermark.SetSequence(t.sequence)
	}
}

// Finish implements env.Task.
func (t *appendTask) Finish() {
	a, done := t.appender, t.done
	if t.err != nil {
		a.stop(t.err)
		return
	}
	if t.sequence <= a.durableSequence {
		invariants.Failf("batch sequence=%d does not follow durable sequence=%d", t.sequence, a.durableSequence)
	}
	now := a.environment.GetInstant()
	a.syncLatency += (min(now.Sub(a.submittedAt), maxLatencySample) - a.syncLatency) / latencySampleCount
	a.durableSequence, a.submittedAt, a.finishedAt = t.sequence, 0, now
	*t = appendTask{}
	done()
}
