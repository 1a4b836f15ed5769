package sim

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

// MoveDirectory ends the process and lets it continue on a copy of its directory on another host. The result ends the process
// again, and returns it to the original, whose host has not rebooted.
func (p *Process) MoveDirectory() (returnToOriginal func() Backup) {
	record, locationID := p.Watermark, p.LocationID
	p.CutPower()
	p.Cluster.Counts["moved directory"]++
	p.LocationID = 1 + uint64(p.Cluster.Counts["moved directory"])
	original := p.CopyDisk()
	return func() Backup {
		p.RestoreDisk(original)
		p.Watermark, p.LocationID = record, locationID // It agrees with the original, and proves nothing about the copy's writes.
		return original
	}
}

// CloneDisk is MoveDirectory as a fault.
func (p *Process) CloneDisk() (returnToOriginal func()) {
	p.Cluster.RecordFault("cloned disk", p)
	restoreOriginal := p.MoveDirectory()
	return func() { p.Cluster.scheduleWaiversIfEmpty(p, restoreOriginal()) }
}
