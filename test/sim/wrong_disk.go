package sim

import (
	"slices"

	"github.com/puvela/twinkv/internal/storage/watermark"
)

// RestoreDiskWithoutReboot is RestoreDisk on a host that keeps its memory.
func (p *Process) RestoreDiskWithoutReboot(backup Backup) {
	record := p.Watermark
	p.RestoreDisk(backup)
	p.Watermark = record
}

// UnmountDisk ends the process and leaves it an empty directory. The result ends the process again, and hides
// that directory under the intact disk.
func (p *Process) UnmountDisk() (mount func()) {
	p.Cluster.RecordFault("unmounted disk", p)
	p.endRun()
	storage, store := p.Storage, p.Store
	p.ReplaceStorage(p.MakeEmptyStorage())
	p.IsDamaged = true
	if store != nil {
		store.isUnmounted = true
	}
	return func() {
		p.Cluster.Logf("mount the disk of %s", p)
		p.endRun()
		if p.Store != store {
			p.Store.IsDamaged, p.Store.isBanned = true, true
		}
		if store != nil {
			store.isUnmounted = false
		}
		p.ReplaceStorage(storage)
	}
}

// CloneDisk ends the process and lets it continue on a copy of its directory. The result ends the process again,
// and returns it to the original.
func (p *Process) CloneDisk() (returnToOriginal func()) {
	p.Cluster.RecordFault("cloned disk", p)
	record := p.Watermark
	p.CutPower() // The copy runs on another host.
	original := p.CopyDisk()
	return func() {
		p.RestoreDisk(original)
		p.Watermark = record // It agrees with the original, and proves nothing about the copy's writes.
		p.scheduleRebootWithoutWitness(record)
		p.Cluster.scheduleWaiversIfEmpty(p, original)
	}
}

// scheduleRebootWithoutWitness reboots the original's host if a disaster takes every witness of the copy's writes.
// With the watermark, no input would then distinguish the return from an ordinary restart.
func (p *Process) scheduleRebootWithoutWitness(record *watermark.Record) {
	c, store := p.Cluster, p.Store
	c.Schedule(PollInterval, func() {
		if store == nil || p.Store != store || p.Watermark != record {
			return
		}
		witnesses := c.SelectProcesses(func(other *Process) bool {
			return store.witnessRuns[other.Run] || store.witnessDisks[other.Store]
		})
		isHeldDown := func(other *Process) bool { return other.IsHeldDown }
		isSiteDestroyed := len(slices.DeleteFunc(c.GetSite(p.Spec.Site.GetOther()), isHeldDown)) == 0
		if !isSiteDestroyed || len(slices.DeleteFunc(witnesses, isHeldDown)) > 0 {
			p.scheduleRebootWithoutWitness(record)
			return
		}
		p.CutPower()
		p.Start()
	})
}
