package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// adoptUnlistedSegments counts the segment files that the manifest does not list as released. They may also be left
// from an interrupted creation. Without Options.NoteBatch, it removes them.
func (l *Log) adoptUnlistedSegments(names []string) error {
	if l.noteBatch == nil && l.format == formatRetained {
		return fmt.Errorf("%s belongs to a storage node, and this process would remove its values", manifestName)
	}
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err == nil && l.format == formatRetained {
			l.released, l.lastNumber = append(l.released, SegmentNumber(number)), max(l.lastNumber, SegmentNumber(number))
		} else if err := l.directory.RemoveFile(name); err != nil {
			return err
		}
	}
	if l.noteBatch == nil || l.format == formatRetained {
		return nil
	}
	return l.replaceManifest(manifest{l.firstSequence, l.segments, formatRetained}, 0)
}

// TakeReleasedSegments returns the segments that were released since the previous call, or by an earlier process. The
// caller must pass each to ReturnSegment once it needs none of its payloads.
func (l *Log) TakeReleasedSegments() (numbers []SegmentNumber) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	numbers, l.released = l.released, nil
	return numbers
}

// ReturnSegment removes a released segment, or reuses its file if mayReuse is set and the log has few spare ones. A
// reused file is not cleared: its sectors have old sequences.
func (l *Log) ReturnSegment(number SegmentNumber, mayReuse bool) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.mutex.Lock()
	spareCount, err := len(l.segments)-l.activeIndex-1, l.failure
	l.mutex.Unlock()
	isReused := false
	if err == nil && mayReuse && spareCount < maxSpareCount {
		isReused, err = l.reuseSegment(number)
	}
	if err == nil && !isReused {
		err = l.directory.RemoveFile(number.GetFileName())
	}
	if err != nil {
		return l.recordFailure(fmt.Errorf("return segment %s: %w", number.GetFileName(), err))
	}
	return nil
}

// reuseSegment requires manifestMutex. It changes nothing if the segment is one of the first, smaller ones, or is larger: no
// batch would overwrite the deleted values at its end.
func (l *Log) reuseSegment(number SegmentNumber) (isReused bool, err error) {
	file, err := l.directory.OpenFile(number.GetFileName())
	if err != nil {
		return false, err
	}
	size, err := file.GetSize()
	if err == nil && size == l.segmentSize {
		err = file.Sync() // A process may have been killed while it created the file.
	}
	if err = errors.Join(err, file.Close()); err != nil || size != l.segmentSize {
		return false, err
	}
	l.lastNumber++
	reused := &segment{number: l.lastNumber, size: l.segmentSize}
	if err := l.directory.RenameFile(number.GetFileName(), reused.getName()); err != nil {
		return false, err
	}
	// The new name must be durable before a manifest that lists it.
	if err := l.directory.SyncDirectory(); err != nil {
		return false, err
	}
	if reused.file, err = l.directory.OpenFile(reused.getName()); err != nil {
		return false, err
	}
	if err := l.replaceManifest(manifest{l.firstSequence, append(slices.Clone(l.segments), reused), l.format}, 0); err != nil {
		return false, errors.Join(err, reused.file.Close())
	}
	return true, nil
}

// Rotate makes the next batch start a segment that has never been used, and removes the spare ones. After the release of
// all earlier batches, no file of the log has a byte of them.
func (l *Log) Rotate() error {
	err := l.removeSpareSegments()
	if err == nil {
		err = l.addSpareSegment(initialSegmentSize)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isActiveClosed = true
	return err
}

func (l *Log) removeSpareSegments() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.mutex.Lock()
	spares, err := l.segments[l.activeIndex+1:], l.failure
	l.segments = slices.Clip(l.segments[:l.activeIndex+1]) // Append must not move to a spare from here on.
	l.mutex.Unlock()
	if err == nil && len(spares) > 0 {
		err = l.replaceManifest(l.manifest, 0)
	}
	for _, spare := range spares {
		if err = errors.Join(err, spare.file.Close()); err == nil {
			err = l.directory.RemoveFile(spare.getName())
		}
	}
	return l.recordFailure(err)
}

// clearUnusedEnd overwrites what an earlier use of the file has left behind the last batch of a complete segment.
func (s *segment) clearUnusedEnd() error {
	if s.isNew || s.usedSize >= s.size {
		return nil
	}
	return writeZeros(s.file, s.usedSize, s.size)
}
