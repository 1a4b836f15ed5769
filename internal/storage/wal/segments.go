package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// initialSegmentSize keeps startup quick. Each prepared segment is twice the size of the largest one.
	initialSegmentSize = 1 << 20
	// maxSpareCount limits the released segments that are kept for reuse. It covers what a checkpoint or the
	// cleaner frees at once, so that a node under steady load fills no new segment with zeros.
	maxSpareCount = 12
	// From an average batch of minUnfilledBatchSize, a new segment is not filled with zeros. That would double the bytes
	// of a log that is limited by the device's throughput, while the slower first write matters only to small batches.
	minUnfilledBatchSize = 64 << 10
	// zeroingSize limits each write that fills a new segment, so that appends do not queue behind it.
	zeroingSize = 512 << 10
)

// hasSpareSegment requires mutex.
func (l *Log) hasSpareSegment() bool { return l.activeIndex+1 < len(l.segments) }

// Prepare creates the next segment, unless one is ready. Without it, Append has to.
func (l *Log) Prepare() error { return l.addSpareSegment(l.segmentSize) }

func (l *Log) addSpareSegment(maxSize int64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.mutex.Lock()
	next, ready, hasLargeBatches, err := l.manifest, l.hasSpareSegment(), l.hasLargeBatches(), l.failure
	size := max(min(l.computeNextSize(), maxSize), l.stagedSize)
	l.mutex.Unlock()
	if ready || err != nil {
		return err
	}
	l.lastNumber++
	added := &segment{number: l.lastNumber, size: size, isNew: true}
	added.file, err = l.takeStagingFile(added.getName(), size, !hasLargeBatches)
	if err != nil {
		return l.recordFailure(fmt.Errorf("create segment %s: %w", added.getName(), err))
	}
	next.segments = append(slices.Clone(next.segments), added)
	// The file must be durable before a manifest that lists it.
	err = l.directory.SyncDirectory()
	if err == nil {
		err = l.replaceManifest(next, 0)
	}
	if err != nil {
		return l.recordFailure(errors.Join(fmt.Errorf("create segment %s: %w", added.getName(), err), added.file.Close()))
	}
	return nil
}

// hasLargeBatches requires mutex.
func (l *Log) hasLargeBatches() bool {
	return l.offset > 0 && l.offset >= minUnfilledBatchSize*int64(l.GetLastSequence()+2-l.segments[l.activeIndex].firstSequence)
}

// getZeros returns a buffer that all logs share and none changes.
var getZeros = sync.OnceValue(func() []byte { return disk.MakeAlignedBuffer(zeroingSize) })

func writeDurably(file disk.File, data []byte, offset int64) error {
	return disk.RetryWhileFull(func() error { return file.WriteDurably(data, offset) })
}

func writeZeros(file disk.File, start, end int64) error {
	for ; start < end; start += zeroingSize {
		if err := writeDurably(file, getZeros()[:min(zeroingSize, end-start)], start); err != nil {
			return err
		}
	}
	return nil
}

// replaceManifest requires manifestMutex. Append uses a segment only after its position is durable.
func (l *Log) replaceManifest(next manifest, releasedCount int) error {
	if err := disk.ReplaceFile(l.directory, manifestName, next.encode()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.manifest = next
	l.activeIndex -= releasedCount
	return nil
}

// Release declares that the batches below before need not be replayed. The segments that hold no other batch are
// released. Without Options.NoteBatch, they are reused or removed at once.
func (l *Log) Release(before base.LogSequence) error {
	err := l.unlistSegments(before)
	if err == nil && l.noteBatch == nil {
		for _, number := range l.TakeReleasedSegments() {
			err = errors.Join(err, l.ReturnSegment(number, true))
		}
	}
	return err
}

func (l *Log) unlistSegments(before base.LogSequence) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.mutex.Lock()
	// A segment may already be reserved for a batch that is not durable yet.
	before = min(before, l.GetLastSequence()+1)
	segments, releasedCount, err := l.segments, 0, l.failure
	for releasedCount < l.activeIndex && segments[releasedCount+1].firstSequence <= before {
		releasedCount++
	}
	l.mutex.Unlock()
	if releasedCount == 0 || err != nil {
		return err
	}
	next := manifest{segments[releasedCount].firstSequence, slices.Clone(segments[releasedCount:]), l.format}
	for index := 0; index < releasedCount && l.noteBatch != nil && err == nil; index++ {
		err = segments[index].clearUnusedEnd()
	}
	if err == nil {
		err = l.replaceManifest(next, releasedCount)
	}
	if err != nil {
		return l.recordFailure(fmt.Errorf("release batches below %d: %w", before, err))
	}
	for _, released := range segments[:releasedCount] {
		err = errors.Join(err, released.file.Close())
		l.mutex.Lock()
		l.released = append(l.released, released.number)
		l.mutex.Unlock()
	}
	return l.recordFailure(err)
}
