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

// FormatVersion is the version of the manifest and of the segments that it lists.
const FormatVersion = 1

const (
	manifestName  = "wal.manifest"
	manifestMagic = "twinkvWL"
	segmentSuffix = ".wal"
)

// segment is one preallocated file.
type segment struct {
	number uint64
	size   int64 // preallocated; a batch that exceeds it extends the file
	// firstSequence is set once the segment holds a batch.
	firstSequence base.LogSequence
	file          disk.File
}

func (s *segment) getName() string { return fmt.Sprintf("%08d%s", s.number, segmentSuffix) }

// manifest lists the segments in write order, including those that hold no batch yet. So a missing
// segment is always detected, and moving to the next segment needs no write.
type manifest struct {
	firstSequence base.LogSequence
	segments      []*segment
}

func (m manifest) encode() []byte {
	data := codec.AppendUvarint([]byte(manifestMagic), FormatVersion)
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
	if version := reader.ReadUvarint(); version != FormatVersion {
		return manifest{}, fmt.Errorf("%s has format version %d; this program supports version %d",
			manifestName, version, FormatVersion)
	}
	result := manifest{firstSequence: base.LogSequence(reader.ReadUvarint())}
	for range reader.ReadCount() {
		result.segments = append(result.segments, &segment{number: reader.ReadUvarint(), size: int64(reader.ReadUvarint())})
	}
	if reader.Finish() != nil || result.firstSequence == 0 {
		return manifest{}, fmt.Errorf("%w: %s is malformed", ErrCorrupt, manifestName)
	}
	return result, nil
}
