package engine

import (
	"slices"
	"sync/atomic"
	"time"
)

// timestamp is a reading of the wall clock in milliseconds. It only schedules background work, so a wrong one is harmless.
type timestamp int64

// getAge returns a very long time if the clock has jumped back by more than a minute, so that no work is postponed.
func (t timestamp) getAge(now timestamp) time.Duration {
	const maxAge = timestamp(100 * 365 * 24 * time.Hour / time.Millisecond)
	age := min(now-t, maxAge)
	if age < -timestamp(time.Minute/time.Millisecond) {
		age = maxAge
	}
	return time.Duration(age) * time.Millisecond
}

// tree holds the flushed records of one Kind.
type tree struct {
	runs runList
	// garbageSince is when the tree first had anything that only a merge of all its runs removes, or zero.
	garbageSince timestamp
}

// version is the set of files at one instant. It is immutable once it is published, and durable before that.
type version struct {
	// trees is parallel to Options.Kinds.
	trees   []tree
	extents extentList
	// filteredCount is the number of records whose Kind has a filter.
	filteredCount int64
	// logSize is the size of the log segments.
	logSize int64
	// readerCount includes the write buffer while the version is the current one.
	readerCount atomic.Int32
}

// cloneVersion returns a copy whose lists of runs and extents the caller may change.
func (v *version) cloneVersion() *version {
	clone := &version{trees: slices.Clone(v.trees), extents: slices.Clone(v.extents)}
	for index := range clone.trees {
		clone.trees[index].runs = slices.Clone(clone.trees[index].runs)
	}
	return clone
}

func (v *version) iterateTables(yield func(*keyTable) bool) {
	for _, t := range v.trees {
		for _, r := range t.runs {
			for _, stored := range r.tables {
				if !yield(stored) {
					return
				}
			}
		}
	}
}

func (v *version) listFiles() (files []*storedFile) {
	for t := range v.iterateTables {
		files = append(files, t.file)
	}
	for index := range v.extents {
		files = append(files, v.extents[index].file)
	}
	return files
}

// retainFiles gives the version its first reader.
func (v *version) retainFiles() {
	v.readerCount.Store(1)
	for _, file := range v.listFiles() {
		file.versionCount.Add(1)
	}
}

// addReader requires that the version has a reader already. It returns v.
func (v *version) addReader() *version {
	v.readerCount.Add(1)
	return v
}

func (v *version) releaseReader() {
	if v.readerCount.Add(-1) > 0 {
		return
	}
	for _, file := range v.listFiles() {
		file.releaseVersion()
	}
}

// replaceExtents removes the extents within the addresses of added, and inserts it.
func (v *version) replaceExtents(added extent) {
	v.extents = slices.Replace(v.extents, v.extents.countBelow(added.start), v.extents.countBelow(added.end), added)
}

// countReferences computes the fields that follow from the tables.
func (v *version) countReferences(kinds []Kind) {
	v.filteredCount, v.logSize = 0, 0
	for index := range v.extents {
		e := &v.extents[index]
		if e.referencedSize, e.temporarySize = 0, 0; e.isLogSegment() {
			v.logSize += e.info.size
		}
	}
	for t := range v.iterateTables {
		if t.sections.filter.Size > 0 {
			v.filteredCount += t.recordCount
		}
	}
	for kindIndex, t := range v.trees {
		for _, r := range t.runs {
			for _, stored := range r.tables {
				v.extents.addReferences(stored.references, kinds[kindIndex].Separation)
			}
		}
	}
}

// collectGarbage drops the extents that no record refers to, which takes no copying, and dates the other garbage.
func (v *version) collectGarbage(kinds []Kind, now timestamp) {
	v.extents = slices.DeleteFunc(v.extents, func(e extent) bool { return e.estimateLiveSize() == 0 && !e.isInLog })
	updateDate := func(since *timestamp, hasGarbage bool) {
		if !hasGarbage {
			*since = 0
		} else if *since == 0 {
			*since = now
		}
	}
	for index := range v.extents {
		e := &v.extents[index]
		updateDate(&e.garbageSince, e.isLogSegment() || e.referencedSize != e.valueSize)
	}
	for index := range v.trees {
		t := &v.trees[index]
		// The tables of a run with a start still have the records below it.
		updateDate(&t.garbageSince, len(t.runs) > 1 || len(t.runs) == 1 && (kinds[index].MakeExpiryTest != nil || len(t.runs[0].start) > 0))
	}
}
