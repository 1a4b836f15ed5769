package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/bitflip"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/table"
)

// FormatVersion is the version of the manifest, and of the tables and value files that it lists.
const FormatVersion = 1

// ManifestName is the file whose atomic replacement commits every change to the set of files.
const ManifestName = "engine.manifest"

const manifestMagic = "twinkvEN"

// manifest is the stored form of a version. Its tables and extents are not loaded.
type manifest struct {
	version *version
	// lastNumber is that of fileSet, and lastSpan that of database. Neither is ever reused.
	lastNumber, lastSpan uint64
}

func (m manifest) encode(kinds []Kind) []byte {
	data := codec.AppendUvarint([]byte(manifestMagic), FormatVersion)
	data = codec.AppendUvarint(codec.AppendUvarint(data, m.lastNumber), m.lastSpan)
	data = codec.AppendUvarint(data, len(kinds))
	for index, t := range m.version.trees {
		data = codec.AppendUvarint(codec.AppendUvarint(append(data, kinds[index].Prefix), t.garbageSince), len(t.runs))
		for _, r := range t.runs {
			data = codec.AppendUvarint(codec.AppendBytes(codec.AppendUvarint(data, r.tier), r.start), len(r.tables))
			for _, stored := range r.tables {
				data = stored.sections.filter.AppendTo(stored.sections.metadata.appendTo(stored.info.appendTo(data)))
			}
		}
	}
	data = codec.AppendUvarint(data, len(m.version.extents))
	for _, e := range m.version.extents {
		data = codec.AppendUvarint(codec.AppendUvarint(data, e.start/extentSpan), e.end/extentSpan)
		data = codec.AppendUvarint(codec.AppendUvarint(e.info.appendTo(data), e.valueSize), e.garbageSince)
		data = e.indexSection.appendTo(data)
	}
	return table.AppendChecksum(data)
}

func (i *fileInfo) appendTo(data []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(append(data, byte(i.fileType)), i.number), i.size), i.checksum)
}

func readFileInfo(reader *codec.Reader) fileInfo {
	return fileInfo{
		fileType(reader.ReadBounded(uint64(fileLogSegment))), reader.ReadUvarint(),
		int64(reader.ReadBounded(math.MaxUint32)), uint32(reader.ReadBounded(math.MaxUint32)),
	}
}

func (s duplicateSection) appendTo(data []byte) []byte { return s[1].AppendTo(s[0].AppendTo(data)) }

func readDuplicateSection(reader *codec.Reader) duplicateSection {
	return duplicateSection{table.ReadSection(reader), table.ReadSection(reader)}
}

// verifyManifest returns data without its checksum. It corrects one flipped bit, which would otherwise cost all shards.
func verifyManifest(data []byte) (contents []byte, isCorrected bool, err error) {
	if end := len(data) - crc32.Size; end >= 0 {
		contents, checksum := data[:end], binary.LittleEndian.Uint32(data[end:])
		isIntact := checksum == table.UpdateChecksum(0, contents)
		if (isIntact || bitflip.CorrectBit(contents, checksum)) && bytes.HasPrefix(contents, []byte(manifestMagic)) {
			return contents[len(manifestMagic):], !isIntact, nil
		}
	}
	return nil, false, fmt.Errorf("%w: %s has an invalid checksum", ErrCorrupt, ManifestName)
}

// decodeManifest decodes the result of verifyManifest.
func decodeManifest(contents []byte, kinds []Kind) (manifest, error) {
	reader := codec.MakeReader(contents)
	if stored := reader.ReadUvarint(); stored != FormatVersion {
		return manifest{}, fmt.Errorf("%s has format version %d; this program supports version %d", ManifestName, stored, FormatVersion)
	}
	m := manifest{&version{trees: make([]tree, len(kinds))}, reader.ReadUvarint(), reader.ReadUvarint()}
	for range reader.ReadCount() {
		prefix, decoded := reader.ReadUint8(), readTree(&reader)
		if index := slices.IndexFunc(kinds, func(kind Kind) bool { return kind.Prefix == prefix }); index >= 0 {
			m.version.trees[index] = decoded
		} else if len(decoded.runs) > 0 {
			return manifest{}, fmt.Errorf("%s has keys of kind %q, which this program does not support", ManifestName, prefix)
		}
	}
	for range reader.ReadCount() {
		m.version.extents = append(m.version.extents, extent{
			start: address(reader.ReadUvarint()) * extentSpan, end: address(reader.ReadUvarint()) * extentSpan,
			info: readFileInfo(&reader), valueSize: int64(reader.ReadUvarint()), garbageSince: timestamp(reader.ReadUvarint()),
			indexSection: readDuplicateSection(&reader),
		})
	}
	if reader.Finish() != nil {
		return manifest{}, fmt.Errorf("%w: %s is malformed", ErrCorrupt, ManifestName)
	}
	return m, nil
}

func readTree(reader *codec.Reader) tree {
	t := tree{garbageSince: timestamp(reader.ReadUvarint())}
	for range reader.ReadCount() {
		r := &run{tier: int(reader.ReadBounded(math.MaxInt32)), start: bytes.Clone(reader.ReadBytes())}
		for range reader.ReadCount() {
			r.tables = append(r.tables, &keyTable{
				info: readFileInfo(reader), sections: tableSections{readDuplicateSection(reader), table.ReadSection(reader)},
			})
		}
		if len(r.tables) == 0 {
			reader.Fail()
		}
		t.runs = append(t.runs, r)
	}
	return t
}

// ReadTableKinds maps the file name of each table in the manifest of directory to the Prefix of its Kind.
func ReadTableKinds(directory disk.FS, options Options) (map[string]byte, error) {
	d := newDatabase(options)
	d.files.directory = directory
	stored, _, err := d.readManifest()
	if err != nil {
		return nil, err
	}
	prefixes := map[string]byte{}
	for index, t := range stored.version.trees {
		for _, r := range t.runs {
			for _, listed := range r.tables {
				prefixes[listed.info.getName()] = options.Kinds[index].Prefix
			}
		}
	}
	return prefixes, nil
}
