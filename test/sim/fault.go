package sim

import (
	"syscall"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// StopGracefully does what the daemon of a storage node does on SIGTERM. It advances time.
func (p *Process) StopGracefully() {
	c, machine := p.cluster, p.GetNode()
	if machine == nil {
		return
	}
	c.recordFault("graceful stop", p)
	c.RunUntil(timing.SafeStopTimeout, func() bool { return p.GetNode() != machine || !machine.IsNeededForMajority() })
	if p.GetNode() != machine {
		return
	}
	p.Call(machine.BeginShutdown)
	c.RunUntil(3*time.Second, func() bool { return p.GetNode() != machine || !machine.HasVotingDuties() })
	if p.GetNode() == machine {
		p.Call(machine.Retire)
		c.RunFor(20 * time.Millisecond)
		p.endRun()
	}
}

// Kill ends the process. Unsynced writes stay in the page cache.
func (p *Process) Kill() {
	p.cluster.recordFault("kill", p)
	p.endRun()
}

// CutPower ends the process, and drops or tears its unsynced writes.
func (p *Process) CutPower() {
	p.cluster.recordFault("power loss", p)
	p.endRun()
	p.Storage.State.Crash()
	p.isPowerOff, p.watermark = true, &watermark.Record{}
}

// Pause suspends the machine and its tasks. Its clocks keep running.
func (p *Process) Pause() {
	if p.run != nil && !p.run.isPaused {
		p.cluster.recordFault("pause", p)
		p.run.isPaused, p.run.pausedAt = true, p.cluster.now
	}
}

// Resume ends a pause.
func (p *Process) Resume() {
	if p.run != nil && p.run.isPaused {
		p.cluster.Logf("resume %s", p)
		p.run.resume()
	}
}

// FailDisk makes every sync and every access to the applied state fail until the process stops.
func (p *Process) FailDisk(includesState bool) {
	if p.run == nil {
		return
	}
	p.cluster.recordFault("disk error", p)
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
	p.replaceStorage(p.makeEmptyStorage())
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
	backup := Backup{storage: makeStorage(p.Storage.State.CloneSynced()), store: p.store}
	if p.Spec.Role == topology.RoleStorage {
		backup.sequence, backup.diskID = p.InspectDisk().Sequence, p.InspectDisk().Identity.DiskID
	}
	return backup
}

// RestoreDisk reboots the host and rolls its directory back to backup.
func (p *Process) RestoreDisk(backup Backup) {
	// A copy from before the first admission of a disk becomes the same store again.
	if backup.store == nil && backup.diskID != 0 && backup.diskID == p.InspectDisk().Identity.DiskID {
		backup.store = p.store
	}
	p.damageDisk("rollback", p.store != nil && p.store != backup.store)
	if p.store != nil && p.store == backup.store {
		p.recordWitnesses(backup.sequence)
		p.store.lostImages = append(p.store.lostImages, p.InspectDisk())
	}
	p.watermark = &watermark.Record{}
	p.replaceStorage(makeStorage(backup.storage.State.Clone()))
}

// FlipDiskBit ends the process and inverts one bit of its log, which need not be in live data.
func (p *Process) FlipDiskBit() {
	p.damageDisk("bit flip", false)
	p.Storage.Log.FlipRandomBit()
	p.hasFlippedBit = true
}

func (p *Process) damageDisk(fault string, losesPromises bool) {
	p.cluster.recordFault(fault, p)
	p.endRun()
	p.Storage.State.Crash()
	p.isDamaged = true
	if p.store != nil {
		p.store.isDamaged, p.store.isBanned = true, p.store.isBanned || losesPromises
	}
}

func (c *Cluster) recordFault(fault string, target any) {
	c.counts[fault]++
	c.Logf("FAULT %s: %v", fault, target)
}

// FailTableReads makes each read of the applied state call onFailure and return EIO, until endFailure.
func (p *Process) FailTableReads(onFailure func()) (endFailure func()) {
	p.cluster.recordFault("read errors", p)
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
