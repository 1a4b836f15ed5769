package wal

import "github.com/puvela/twinkv/internal/storage/disk"

// A storage node retains its segments for an hour, so it keeps creating new ones. Filling one at once would saturate the
// device for a good part of a second, several times a minute. The zeros therefore go to a staging file, step by step,
// while the middle half of the last segment is written.

// stagingName is not that of a segment, so Open ignores the file. The next preparation replaces it.
const stagingName = "wal.spare"

// NeedsPrepare reports whether PrepareStep has work to do.
func (l *Log) NeedsPrepare() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dueSize, fullSize := l.computeDueSize()
	return dueSize >= min(l.stagedSize+zeroingSize, fullSize)
}

// computeDueSize returns the size of the next segment, and how much of it should exist by now. It requires mutex.
func (l *Log) computeDueSize() (dueSize, fullSize int64) {
	activeSize, fullSize := l.segments[l.activeIndex].size, l.computeNextSize()
	progress := float64(l.offset-activeSize/4) / float64(activeSize/2)
	switch {
	case l.failure != nil || l.hasSpareSegment() || progress < 0:
		return 0, fullSize
	case l.hasLargeBatches():
		return fullSize, fullSize
	default:
		return min(initialSegmentSize+int64(progress*float64(fullSize))/zeroingSize*zeroingSize, fullSize), fullSize
	}
}

// computeNextSize requires mutex.
func (l *Log) computeNextSize() int64 {
	size := int64(initialSegmentSize)
	for _, current := range l.segments {
		size = max(size, 2*current.size)
	}
	return min(size, l.segmentSize)
}

// PrepareStep does the part of Prepare that is due.
func (l *Log) PrepareStep() error {
	l.mutex.Lock()
	dueSize, fullSize := l.computeDueSize()
	err := l.failure
	l.mutex.Unlock()
	switch dueSize {
	case 0:
		return err
	case fullSize:
		return l.Prepare()
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	return l.recordFailure(l.fillStagingFile(dueSize))
}

// fillStagingFile creates the file if necessary, and gives it at least size zeros. It requires manifestMutex.
func (l *Log) fillStagingFile(size int64) error {
	if l.stagingFile == nil {
		err := disk.RetryWhileFull(func() (err error) {
			l.stagingFile, err = l.directory.CreateFile(stagingName)
			return err
		})
		if err != nil {
			return err
		}
	}
	if size <= l.stagedSize {
		return nil
	}
	if err := writeZeros(l.stagingFile, l.stagedSize, size); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stagedSize = size
	return nil
}

// takeStagingFile completes the file to size bytes, and renames it to name. It requires manifestMutex.
func (l *Log) takeStagingFile(name string, size int64, needsZeros bool) (file disk.File, err error) {
	if needsZeros {
		err = l.fillStagingFile(size)
	} else if err = l.fillStagingFile(0); err == nil {
		err = disk.RetryWhileFull(func() error { return l.stagingFile.Allocate(size) })
	}
	if err == nil {
		err = l.closeStagingFile()
	}
	if err == nil {
		err = l.directory.RenameFile(stagingName, name)
	}
	if err != nil {
		return nil, err
	}
	return l.directory.OpenFile(name)
}

// closeStagingFile requires manifestMutex, except during Close.
func (l *Log) closeStagingFile() error {
	l.mutex.Lock()
	file := l.stagingFile
	l.stagingFile, l.stagedSize = nil, 0
	l.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}
