package sim

import (
	"syscall"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// RequestStop does what the daemon of a running storage node does on SIGTERM, with shutdownDelay as its shutdown_delay.
// It calls onExit afterwards, unless another fault ends the process.
func (p *Process) RequestStop(shutdownDelay time.Duration, onExit func()) {
	c, machine := p.Cluster, p.GetNode()
	c.RecordFault("graceful stop", p)
	exit := func() {
		if p.GetNode() == machine {
			p.endRun()
			onExit()
		}
	}
	c.Schedule(timing.MaxStopDuration+timing.FailoverInterval, exit)
	p.Call(func() { machine.RequestStop(shutdownDelay, func() { c.Schedule(20*time.Millisecond, exit) }) })
}

// StopGracefully is RequestStop without a shutdown delay. It advances time until the node has exited.
func (p *Process) StopGracefully() {
	if machine := p.GetNode(); machine != nil {
		p.RequestStop(0, func() {})
		p.Cluster.WaitUntil("the exit of "+p.String(), 2*timing.MaxStopDuration, func() bool { return p.GetNode() != machine })
	}
}

// Kill ends the process. Unsynced writes stay in the page cache.
func (p *Process) Kill() {
	p.Cluster.RecordFault("kill", p)
	p.endRun()
}

// KillWithHungLog is Kill for a process whose HungQueues have env.QueueLog. No waiting write of the log starts, and the hang ends.
func (p *Process) KillWithHungLog() {
	if p.Run != nil {
		p.Run.Queues[env.QueueLog] = nil
	}
	p.Kill()
	delete(p.HungQueues, env.QueueLog)
}

// CutPower ends the process, and drops or tears its unsynced writes.
func (p *Process) CutPower() {
	p.Cluster.RecordFault("power loss", p)
	p.endRun()
	p.Storage.State.Crash()
	p.isPowerOff, p.Watermark = true, &watermark.Record{}
}

// Pause suspends the machine and its tasks. Its clocks keep running.
func (p *Process) Pause() {
	if p.Run != nil && !p.Run.IsPaused {
		p.Cluster.RecordFault("pause", p)
		p.Run.IsPaused, p.Run.pausedAt = true, p.Cluster.now
	}
}

// Resume ends a pause.
func (p *Process) Resume() {
	if p.Run != nil && p.Run.IsPaused {
		p.Cluster.Logf("resume %s", p)
		p.Run.resume()
	}
}

// FailDisk makes every sync and every access to the applied state fail until the process stops.
func (p *Process) FailDisk(includesState bool) {
	if p.Run == nil {
		return
	}
	p.Cluster.RecordFault("disk error", p)
	p.failOperations(0, func(operation disk.Operation) bool { return operation == disk.OperationSync })
	if includesState {
		p.Storage.State.Tables.SetFault(func(disk.Operation) error { return errInjected })
	}
}

// failOperations fails the selected operations of the data directory, except for the first skipCount.
func (p *Process) failOperations(skipCount int, isSelected func(disk.Operation) bool) {
	fault := func(operation disk.Operation) error {
		if isSelected(operation) {
			if skipCount--; skipCount < 0 {
				return errInjected
			}
		}
		return nil
	}
	p.Storage.Log.SetFault(fault)
	p.Storage.State.Tables.SetFault(fault)
}

// WipeDisk ends the process and empties its directory.
func (p *Process) WipeDisk() {
	p.damageDisk("wipe", true)
	p.ReplaceStorage(p.MakeEmptyStorage())
}

// Backup is a copy of a directory.
type Backup struct {
	storage Storage
	store   *storeRecord
	// sequence is the last batch of the copied log.
	sequence base.LogSequence
	// diskID is zero if no process has opened the directory.
	diskID uint64
}

// CopyDisk returns a crash-consistent copy of the directory.
func (p *Process) CopyDisk() Backup {
	backup := Backup{storage: MakeStorage(p.Storage.State.CloneSynced()), store: p.Store}
	if p.Spec.Role == topology.RoleStorage {
		backup.sequence, backup.diskID = p.InspectDisk().Sequence, p.InspectDisk().Identity.DiskID
	}
	return backup
}

// RestoreDisk reboots the host and rolls its directory back to backup.
func (p *Process) RestoreDisk(backup Backup) {
	// A copy from before the first admission of a disk becomes the same store again.
	if backup.store == nil && backup.diskID != 0 && backup.diskID == p.InspectDisk().Identity.DiskID {
		backup.store = p.Store
	}
	p.damageDisk("rollback", p.Store != nil && p.Store != backup.store)
	if p.Store != nil && p.Store == backup.store {
		p.recordWitnesses(backup.sequence)
		p.Store.LostImages = append(p.Store.LostImages, p.InspectDisk())
	}
	p.Watermark = &watermark.Record{}
	p.ReplaceStorage(MakeStorage(backup.storage.State.Clone()))
}

// FlipDiskBit ends the process and inverts one bit of its log, which need not be in live data.
func (p *Process) FlipDiskBit() {
	p.damageDisk("bit flip", false)
	p.Storage.Log.FlipRandomBit()
	p.hasFlippedBit = true
}

func (p *Process) damageDisk(fault string, losesPromises bool) {
	p.Cluster.RecordFault(fault, p)
	p.endRun()
	p.Storage.State.Crash()
	p.IsDamaged = true
	if p.Store != nil {
		p.Store.IsDamaged, p.Store.isBanned = true, p.Store.isBanned || losesPromises
	}
}

func (c *Cluster) RecordFault(fault string, target any) {
	c.Counts[fault]++
	c.Logf("FAULT %s: %v", fault, target)
}

// FailTableReads makes each read of the applied state call onFailure and return EIO, until endFailure.
func (p *Process) FailTableReads(onFailure func()) (endFailure func()) {
	p.Cluster.RecordFault("read errors", p)
	tables := p.Storage.State.Tables
	tables.SetFault(func(operation disk.Operation) error {
		if operation != disk.OperationRead {
			return nil
		}
		onFailure()
		return syscall.EIO
	})
	return func() { tables.SetFault(nil) }
}
