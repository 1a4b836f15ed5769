package wal

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/puvela/twinkv/internal/storage/disk"
)

// Position locates the payload of a batch.
type Position struct {
	Segment SegmentNumber
	// Offset does not count sector headers, so byte i of the payload is at Offset+i.
	Offset int64
}

func (l *Log) announceBatch(holder *segment, fileOffset int64, payload []byte) {
	if l.noteBatch != nil {
		l.noteBatch(Position{holder.number, fileOffset / disk.SectorSize * sectorPayloadSize}, payload)
	}
}

// ComputeFileSize returns the size of the sectors that hold all offsets below end.
func ComputeFileSize(end int64) int64 {
	return (end + sectorPayloadSize - 1) / sectorPayloadSize * disk.SectorSize
}

// LocatePayload returns the part of a segment's file that has size bytes of a payload from a Position.Offset.
func LocatePayload(offset int64, size int) (fileOffset int64, storedSize int) {
	skippedSize := offset % sectorPayloadSize
	return offset/sectorPayloadSize*disk.SectorSize + sectorHeaderSize + skippedSize,
		size + (int(skippedSize)+size-1)/sectorPayloadSize*sectorHeaderSize
}

// ReadPayload returns size bytes of a payload from a Position.Offset in a segment, in the array of buffer if that is large
// enough. It verifies nothing, so that damage elsewhere in a sector costs nothing. The caller needs its own checksum.
func ReadPayload(segment io.ReaderAt, offset int64, size int, buffer []byte) ([]byte, error) {
	fileOffset, storedSize := LocatePayload(offset, size)
	buffer = slices.Grow(buffer[:0], storedSize)[:storedSize]
	if _, err := segment.ReadAt(buffer, fileOffset); err != nil {
		return buffer[:0], err
	}
	end := sectorPayloadSize - int(offset%sectorPayloadSize)
	for next := end + sectorHeaderSize; end < size; next += disk.SectorSize {
		end += copy(buffer[end:], buffer[next:min(next+sectorPayloadSize, storedSize)])
	}
	return buffer[:size], nil
}

// ReadCorrectedPayload is ReadPayload after correcting each sector that has exactly one flipped bit.
func ReadCorrectedPayload(segment io.ReaderAt, offset int64, size int) ([]byte, error) {
	start := offset / sectorPayloadSize * disk.SectorSize
	sectors := make([]byte, ComputeFileSize(offset+int64(size))-start)
	if _, err := segment.ReadAt(sectors, start); err != nil {
		return nil, err
	}
	correctSectors(sectors)
	return ReadPayload(bytes.NewReader(sectors), offset%sectorPayloadSize, size, nil)
}

// VerifySectors returns ErrCorrupt unless all sectors of data are intact. data starts at a block of a segment, and ends
// within its batches. A sector of zeros is valid only as the padding of a batch.
func VerifySectors(data []byte) error {
	var previous sector
	for offset := 0; offset < len(data); offset += disk.SectorSize {
		current := decodeSector(data, offset)
		if !current.intact {
			return fmt.Errorf("%w: a sector has an invalid checksum", ErrCorrupt)
		}
		if offset%disk.BlockSize != 0 && previous.remainingSize <= sectorPayloadSize {
			continue
		}
		if minSequence := max(previous.sequence, 1); current.sequence < minSequence {
			return fmt.Errorf("%w: a sector has sequence=%d, expected at least %d", ErrCorrupt, current.sequence, minSequence)
		}
		previous = current
	}
	return nil
}
