package engine

import "slices"

// The log is written past the page cache, and recent values are the ones that are read most. They are also the costliest
// for a scan, because their neighbors belong to other shards. So WorkPreload reads the log back, sequentially, once a
// flush has made it the source of those values.

// residentLogSize is assumed to fit in the page cache. Only the newest part of the log with that size is preloaded.
const residentLogSize = 1 << 30

// findPreloadExtent returns the newest log segment that has a part to preload, or nil.
func (v *version) findPreloadExtent() *extent {
	var newerSize int64
	for index := range slices.Backward(v.extents) {
		e := &v.extents[index]
		if !e.isLogSegment() {
			continue
		}
		if e.file.preloadedSize.Load() < e.info.size {
			return e
		}
		if newerSize += e.info.size; newerSize >= residentLogSize {
			break
		}
	}
	return nil
}

// runPreload is the job of WorkPreload.
func (j *job) runPreload() (err error) {
	for err == nil && j.database.preloadRange() {
		err = j.endStep(Step{})
	}
	return err
}

// preloadRange does one step, and reports whether there was any to do.
func (d *database) preloadRange() bool {
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	e := current.findPreloadExtent()
	if e == nil {
		return false
	}
	offset := e.file.preloadedSize.Load()
	size := min(int64(d.options.getStepCost()), e.info.size-offset)
	e.file.handle.Prefetch(offset, size)
	e.file.preloadedSize.Store(offset + size)
	return true
}
