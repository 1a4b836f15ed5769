package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// recoverSegments replays the log and, unless readOnly is set, makes it ready for Append.
func (l *Log) recoverSegments(readOnly bool, replay func(base.LogSequence, []byte) error) error {
	unlistedNames, err := l.loadManifest()
	if err != nil {
		return err
	}
	l.lastSequence.Store(uint64(l.firstSequence - 1))
	var tornRanges []tornRange
	if len(l.segments) > 0 {
		if tornRanges, err = l.replaySegments(replay); err != nil {
			return err
		}
	}
	if readOnly {
		return nil
	}
	// A process that was killed may have left its last batch or manifest readable but not durable.
	if err := l.directory.SyncDirectory(); err != nil {
		return err
	}
	if err := l.adoptUnlistedSegments(unlistedNames); err != nil {
		return err
	}
	if len(l.segments) == 0 {
		// The manifest comes first, so segments without a manifest always mean corruption.
		if err := l.replaceManifest(l.manifest, 0); err != nil {
			return err
		}
		return l.Prepare()
	}
	// The next batch reuses the torn batch's sequence, so a second crash must not combine their sectors.
	for _, torn := range tornRanges {
		if err := writeZeros(torn.file, torn.start, torn.end); err != nil {
			return err
		}
	}
	return l.segments[l.activeIndex].file.Sync()
}

// loadManifest opens the listed segments and returns the names of the other segment files.
func (l *Log) loadManifest() ([]string, error) {
	names, err := l.directory.ListFiles()
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	data, err := disk.ReadFile(l.directory, manifestName)
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(names) > 0:
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, manifestName)
	case errors.Is(err, fs.ErrNotExist):
		l.firstSequence, l.format = 1, formatPlain
		return nil, nil
	case err != nil:
		return nil, err
	}
	if correctManifest(data) {
		l.correctedBitCount++
	}
	l.manifest, err = decodeManifest(data)
	if err != nil {
		return nil, err
	}
	for _, current := range l.segments {
		index := slices.Index(names, current.getName())
		if index < 0 {
			return nil, fmt.Errorf("%w: segment %s is missing", ErrCorrupt, current.getName())
		}
		names, l.lastNumber = slices.Delete(names, index, index+1), max(l.lastNumber, current.number)
		current.file, err = l.directory.OpenFile(current.getName())
		if err != nil {
			return nil, err
		}
		size, err := current.file.GetSize()
		if err != nil {
			return nil, err
		}
		if size < current.size {
			return nil, fmt.Errorf("%w: segment %s has %d bytes, expected %d", ErrCorrupt, current.getName(), size, current.size)
		}
	}
	return names, nil
}

// readSegment corrects flipped bits in memory only: rewriting a block would put its other sectors at risk.
func (l *Log) readSegment(index int) ([]byte, error) {
	data, err := disk.ReadFile(l.directory, l.segments[index].getName())
	l.correctedBitCount += correctSectors(data)
	return data, err
}

// GetCorrectedBitCount returns the number of flipped bits that Open has corrected.
func (l *Log) GetCorrectedBitCount() int { return l.correctedBitCount }

// replaySegments sets activeIndex and offset to the end of the last valid batch.
func (l *Log) replaySegments(replay func(base.LogSequence, []byte) error) ([]tornRange, error) {
	data, err := l.readSegment(0)
	if err != nil {
		return nil, err
	}
	for {
		sequence := l.GetLastSequence() + 1
		payload, state := decodeBatch(data, int(l.offset), sequence)
		if state != batchValid {
			// A batch that did not fit starts the next segment.
			var nextData []byte
			if l.hasSpareSegment() {
				if nextData, err = l.readSegment(l.activeIndex + 1); err != nil {
					return nil, err
				}
			}
			nextPayload, nextState := decodeBatch(nextData, 0, sequence)
			if nextState != batchValid {
				if state == batchDamaged || nextState == batchDamaged {
					return nil, l.makeDamageError("has an invalid checksum")
				}
				return l.checkTail(data, nextData)
			}
			l.advanceSegment()
			data, payload = nextData, nextPayload
		}
		if l.offset == 0 {
			l.segments[l.activeIndex].firstSequence = sequence
		}
		l.lastSequence.Store(uint64(sequence))
		if err := replay(sequence, payload); err != nil {
			return nil, fmt.Errorf("replay batch %d: %w", sequence, err)
		}
		l.announceBatch(l.segments[l.activeIndex], l.offset, payload)
		l.offset += int64(computeBatchSize(len(payload)))
	}
}

func (l *Log) makeDamageError(cause string) error {
	return fmt.Errorf("%w: batch %d, after offset %d of segment %s, %s",
		ErrCorrupt, l.GetLastSequence()+1, l.offset, l.segments[l.activeIndex].getName(), cause)
}

// tornRange covers the sectors that an interrupted Append wrote.
type tornRange struct {
	file       disk.File
	start, end int64
}

// checkTail examines what follows the last valid batch, given the contents of the active and the next
// segment. Each batch is durable before its successor is written, so a sector with a later sequence proves
// that the absent batch had been synced.
func (l *Log) checkTail(activeData, nextData []byte) ([]tornRange, error) {
	var tornRanges []tornRange
	absentSequence, firstBlock := l.GetLastSequence()+1, make([]byte, disk.BlockSize)
	for index, current := range l.segments[l.activeIndex:] {
		data, torn := nextData, tornRange{file: current.file}
		if index == 0 {
			data, torn.start = activeData, l.offset
		} else if index > 1 {
			data = firstBlock
			clear(data)
			if _, err := current.file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
				return nil, disk.ClassifyReadError(err)
			}
		}
		for offset := torn.start; offset < int64(len(data)); offset += disk.SectorSize {
			if sequence := decodeSector(data, int(offset)).sequence; sequence > absentSequence {
				return nil, l.makeDamageError(fmt.Sprintf("is incomplete although batch %d was written", sequence))
			} else if sequence == absentSequence {
				torn.end = disk.RoundUpToBlock(offset + 1)
			}
		}
		if torn.end > 0 {
			tornRanges = append(tornRanges, torn)
		}
	}
	return tornRanges, nil
}
