package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/bitflip"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// The versions of the manifest. Their segments are the same.
const (
	// formatPlain says that a segment which the manifest does not list is garbage.
	formatPlain = 1
	// formatRetained says that such a segment may hold values, so a program that would remove it must refuse the log.
	formatRetained = 2
)

const (
	manifestName  = "wal.manifest"
	manifestMagic = "twinkvWL"
	segmentSuffix = ".wal"
)

// segment is one preallocated file.
type segment struct {
	number SegmentNumber
	size   int64 // preallocated; a batch that exceeds it extends the file
	// firstSequence is set once the segment holds a batch.
	firstSequence base.LogSequence
	// usedSize is set once the segment is no longer the active one.
	usedSize int64
	// isNew is set if this process has created the file.
	isNew bool
	file  disk.File
}

func (s *segment) getName() string { return s.number.GetFileName() }

// SegmentNumber names a segment. A file that is reused gets a new one.
type SegmentNumber uint64

// GetFileName returns the name of the segment in the directory of its log.
func (n SegmentNumber) GetFileName() string { return disk.FormatFileName(uint64(n), segmentSuffix) }

// manifest lists the segments in write order, including those that hold no batch yet. So a missing
// segment is always detected, and moving to the next segment needs no write.
type manifest struct {
	firstSequence base.LogSequence
	segments      []*segment
	format        uint64
}

func (m manifest) encode() []byte {
	data := codec.AppendUvarint([]byte(manifestMagic), m.format)
	data = codec.AppendUvarint(data, m.firstSequence)
	data = codec.AppendUvarint(data, len(m.segments))
	for _, current := range m.segments {
		data = codec.AppendUvarint(codec.AppendUvarint(data, current.number), current.size)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// correctManifest reports whether data had exactly one flipped bit, which it has corrected.
func correctManifest(data []byte) bool {
	end := len(data) - crc32.Size
	if end < 0 || !bitflip.CorrectBit(data[:end], binary.LittleEndian.Uint32(data[end:])) {
		return false
	}
	binary.LittleEndian.PutUint32(data[end:], crc32.Checksum(data[:end], checksumTable))
	return true
}

func decodeManifest(data []byte) (manifest, error) {
	end := len(data) - crc32.Size
	if end < len(manifestMagic) || !bytes.HasPrefix(data, []byte(manifestMagic)) ||
		binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], checksumTable) {
		return manifest{}, fmt.Errorf("%w: %s has an invalid checksum", ErrCorrupt, manifestName)
	}
	reader := codec.MakeReader(data[len(manifestMagic):end])
	format := reader.ReadUvarint()
	if format != formatPlain && format != formatRetained {
		return manifest{}, fmt.Errorf("%s has format version %d; this program supports versions %d to %d",
			manifestName, format, formatPlain, formatRetained)
	}
	result := manifest{format: format, firstSequence: base.LogSequence(reader.ReadUvarint())}
	for range reader.ReadCount() {
		result.segments = append(result.segments, &segment{number: SegmentNumber(reader.ReadUvarint()), size: int64(reader.ReadUvarint())})
	}
	if reader.Finish() != nil || result.firstSequence == 0 {
		return manifest{}, fmt.Errorf("%w: %s is malformed", ErrCorrupt, manifestName)
	}
	return result, nil
}
