package engine

import (
	"cmp"
	"errors"
	"slices"
)

// ErrViewRevoked fails the reads of a ShardView whose files the engine has released.
var ErrViewRevoked = errors.New("the node is short of disk space, and has released the replaced data that the read needs")

// ViewLimit bounds the disk space of the replaced files that only revocable views retain. The zero value is no limit.
type ViewLimit struct {
	// Beyond MaxRetainedSize no cleaning or long merge starts, because its output would only add to its retained inputs.
	MaxRetainedSize int64
	// MayRevoke also revokes the oldest views, until the others are within MaxRetainedSize.
	MayRevoke bool
}

func (v *shardView) AllowRevocation() { v.isRevocable.Store(true) }

// revokeView may run beside reads, each of which retains the state until it returns.
func (v *shardView) revokeView() {
	v.isRevoked.Store(true)
	_ = v.Close() // It never fails.
}

// getVersion returns nil once the view is closed.
func (v *shardView) getVersion() *version {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state.version
}

// enforceViewLimit reports whether the views still exceed limit.
func (d *database) enforceViewLimit(current *version, limit ViewLimit) (isExceeded bool) {
	if limit.MaxRetainedSize == 0 {
		return false
	}
	var views []*shardView
	for key := range d.views.Range {
		if view := key.(*shardView); view.isRevocable.Load() {
			views = append(views, view)
		}
	}
	slices.SortFunc(views, func(a, b *shardView) int { return cmp.Compare(b.sequence, a.sequence) })
	isCounted, previous, retainedSize := map[*storedFile]bool{}, current, int64(0)
	current.countNewFiles(isCounted)
	for _, view := range views {
		if viewed := view.getVersion(); viewed != nil && viewed != previous {
			retainedSize, previous = retainedSize+viewed.countNewFiles(isCounted), viewed
		}
		if retainedSize > limit.MaxRetainedSize && limit.MayRevoke {
			d.options.Logger.Warn("revoked a view to free disk space", "shard", view.shard, "retained_bytes", retainedSize)
			view.revokeView()
		}
	}
	return retainedSize > limit.MaxRetainedSize && !limit.MayRevoke
}

// countNewFiles adds the files of v to isCounted, and returns the size of those that it lacked.
func (v *version) countNewFiles(isCounted map[*storedFile]bool) (size int64) {
	countFile := func(file *storedFile, info fileInfo) {
		if !isCounted[file] {
			isCounted[file], size = true, size+info.size
		}
	}
	for t := range v.iterateTables {
		countFile(t.file, t.info)
	}
	for index := range v.extents {
		countFile(v.extents[index].file, v.extents[index].info)
	}
	return size
}
