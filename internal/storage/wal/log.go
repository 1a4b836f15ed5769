package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const (
	// MaxPayloadSize is the limit of one batch.
	MaxPayloadSize = 64 << 20
	// DefaultSegmentSize is the default of Options.SegmentSize.
	DefaultSegmentSize = 8 << 20
	// maxRetainedBufferSize limits the write buffer that is kept between appends.
	maxRetainedBufferSize = 12 << 20
)

// ErrCorrupt reports damage in synced data, as opposed to a torn tail.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

var (
	errReadOnly = errors.New("write-ahead log is read-only")
	errClosed   = errors.New("write-ahead log is closed")
)

// Options configures a Log.
type Options struct {
	// SegmentSize is the size that segments grow to. Zero means DefaultSegmentSize.
	SegmentSize int64
	// ReadOnly replays the log without changing any file.
	ReadOnly bool
	// NoteBatch, if it is set, receives each durable batch, from Open and from Append, and must not retain payload. The
	// log then keeps the file of a released segment, for ReadPayload, until ReturnSegment.
	NoteBatch func(position Position, payload []byte)
}

// Log is an open write-ahead log. One goroutine at a time may call Append. Every other method except
// Close is safe at any time. After an I/O error, every later write returns that error.
type Log struct {
	directory    disk.FS
	segmentSize  int64
	lastSequence atomic.Uint64
	buffer       []byte // owned by Append
	noteBatch    func(Position, []byte)
	// correctedBitCount is constant after Open.
	correctedBitCount int

	// manifestMutex serializes changes to the list of segments, and is held during their I/O.
	manifestMutex sync.Mutex
	// lastNumber is the highest number of any segment file. manifestMutex guards it.
	lastNumber SegmentNumber
	// stagingFile is nil, or has the first stagedSize zeros of the next segment. manifestMutex guards both, and
	// a change of stagedSize also requires mutex.
	stagingFile disk.File
	stagedSize  int64

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	manifest
	activeIndex int   // the segment of the last batch; the later ones are spare
	offset      int64 // the end of the last batch
	// isActiveClosed makes the next batch start another segment.
	isActiveClosed bool
	failure        error
	// released has the segments for TakeReleasedSegments.
	released []SegmentNumber
}

// Open opens or creates the log in directory and calls replay, which may retain payload, for each batch.
// Every replayed batch is durable when Open returns. The caller keeps ownership of directory.
func Open(directory disk.FS, options Options, replay func(sequence base.LogSequence, payload []byte) error) (*Log, error) {
	if options.SegmentSize < 0 {
		return nil, fmt.Errorf("SegmentSize=%d: must not be negative", options.SegmentSize)
	}
	l := &Log{
		directory: directory, segmentSize: disk.RoundUpToBlock(cmp.Or(options.SegmentSize, DefaultSegmentSize)),
		noteBatch: options.NoteBatch,
	}
	if err := l.recoverSegments(options.ReadOnly, replay); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	if options.ReadOnly {
		l.failure = errReadOnly
	}
	return l, nil
}

// Append writes one batch, which is durable on return. It does not retain payload.
func (l *Log) Append(payload []byte) (base.LogSequence, error) {
	if len(payload) > MaxPayloadSize {
		return 0, fmt.Errorf("payload of %d bytes exceeds the limit of %d", len(payload), MaxPayloadSize)
	}
	sequence, size := l.GetLastSequence()+1, computeBatchSize(len(payload))
	buffer := l.getBuffer(size)
	encodeBatch(buffer, sequence, payload)
	for {
		active, offset, err := l.reserveSpace(sequence, int64(size))
		if err != nil {
			return 0, err
		}
		if active == nil {
			// Prepare was not called in time. A small segment keeps the stall short.
			if err := l.addSpareSegment(initialSegmentSize); err != nil {
				return 0, err
			}
			continue
		}
		if err := writeDurably(active.file, buffer, offset); err != nil {
			return 0, l.recordFailure(fmt.Errorf("write batch %d: %w", sequence, err))
		}
		l.announceBatch(active, offset, payload)
		l.lastSequence.Store(uint64(sequence))
		return sequence, nil
	}
}

func (l *Log) getBuffer(size int) []byte {
	if size > maxRetainedBufferSize {
		return disk.MakeAlignedBuffer(size)
	}
	if size > len(l.buffer) {
		l.buffer = disk.MakeAlignedBuffer(min(2*size, maxRetainedBufferSize))
	}
	return l.buffer[:size]
}

// reserveSpace returns the position of the next batch, or nil if that needs a new segment.
func (l *Log) reserveSpace(sequence base.LogSequence, size int64) (*segment, int64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return nil, 0, l.failure
	}
	if l.offset > 0 && (l.offset+size > l.segments[l.activeIndex].size || l.isActiveClosed) {
		if !l.hasSpareSegment() {
			return nil, 0, nil
		}
		l.advanceSegment()
	}
	active, offset := l.segments[l.activeIndex], l.offset
	if offset == 0 {
		active.firstSequence = sequence
	}
	l.offset += size
	return active, offset, nil
}

// advanceSegment requires mutex, except during Open.
func (l *Log) advanceSegment() {
	l.segments[l.activeIndex].usedSize = l.offset
	l.activeIndex, l.offset, l.isActiveClosed = l.activeIndex+1, 0, false
}

func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = err
	}
	return err
}

// GetLastSequence returns the sequence of the last durable batch, or zero for a new log.
func (l *Log) GetLastSequence() base.LogSequence { return base.LogSequence(l.lastSequence.Load()) }

// Close closes the files. No other call may be in progress.
func (l *Log) Close() error {
	err := l.closeStagingFile()
	for _, current := range l.segments {
		if current.file != nil {
			err = errors.Join(err, current.file.Close())
			current.file = nil
		}
	}
	l.failure = errClosed
	return err
}
