package sim

import (
	"slices"

	"github.com/puvela/twinkv/internal/storage/watermark"
)

// RestoreDiskWithoutReboot is RestoreDisk on a host that keeps its memory.
func (p *Process) RestoreDiskWithoutReboot(backup Backup) {
	record := p.watermark
	p.RestoreDisk(backup)
	p.watermark = record
}

// UnmountDisk ends the process and leaves it an empty directory. The result ends the process again, and hides
// that directory under the intact disk.
func (p *Process) UnmountDisk() (mount func()) {
	p.cluster.recordFault("unmounted disk", p)
	p.endRun()
	storage, store := p.Storage, p.store
	p.replaceStorage(p.makeEmptyStorage())
	p.isDamaged = true
	if store != nil {
		store.isUnmounted = true
	}
	return func() {
		p.cluster.Logf("mount the disk of %s", p)
		p.endRun()
		if p.store != store {
			p.store.isDamaged, p.store.isBanned = true, true
		}
		if store != nil {
			store.isUnmounted = false
		}
		p.replaceStorage(storage)
	}
}

// CloneDisk ends the process and lets it continue on a copy of its directory. The result ends the process again,
// and returns it to the original.
func (p *Process) CloneDisk() (returnToOriginal func()) {
	p.cluster.recordFault("cloned disk", p)
	record := p.watermark
	p.CutPower() // The copy runs on another host.
	original := p.CopyDisk()
	return func() {
		p.RestoreDisk(original)
		p.watermark = record // It agrees with the original, and proves nothing about the copy's writes.
		p.scheduleRebootWithoutWitness(record)
		p.cluster.scheduleWaiversIfEmpty(p, original)
	}
}

// scheduleRebootWithoutWitness reboots the original's host if a disaster takes every witness of the copy's writes.
// With the watermark, no input would then distinguish the return from an ordinary restart.
func (p *Process) scheduleRebootWithoutWitness(record *watermark.Record) {
	c, store := p.cluster, p.store
	c.Schedule(pollInterval, func() {
		if store == nil || p.store != store || p.watermark != record {
			return
		}
		witnesses := c.SelectProcesses(func(other *Process) bool {
			return store.witnessRuns[other.run] || store.witnessDisks[other.store]
		})
		isHeldDown := func(other *Process) bool { return other.isHeldDown }
		isSiteDestroyed := len(slices.DeleteFunc(c.GetSite(p.Spec.Site.GetOther()), isHeldDown)) == 0
		if !isSiteDestroyed || len(slices.DeleteFunc(witnesses, isHeldDown)) > 0 {
			p.scheduleRebootWithoutWitness(record)
			return
		}
		p.CutPower()
		p.Start()
	})
}
