package engine

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/storage/hashfilter"
	"github.com/puvela/twinkv/internal/storage/table"
)

// keyTable is one immutable file of a run. It consists of blocks of records, the metadata, the filter, and the metadata
// again. One block costs only its own keys if it is damaged, and the second copy makes that true of every part.
type keyTable struct {
	info     fileInfo
	sections tableSections
	file     *storedFile
	tableMetadata
	// filter is nil if the Kind has none, or if it is unreadable.
	filter hashfilter.Filter

	damageMutex sync.Mutex
	// damagedRanges are those of the blocks that were found to be unreadable.
	damagedRanges RangeSet
}

// tableSections are stored in the manifest.
type tableSections struct {
	metadata duplicateSection
	filter   table.Section
}

// duplicateSection is two copies of the same contents.
type duplicateSection [2]table.Section

func (s duplicateSection) readContents(file *storedFile) ([]byte, error) {
	contents, err := s[0].ReadContents(file.handle, nil)
	if errors.Is(file.classifyError(err), ErrCorrupt) {
		contents, err = s[1].ReadContents(file.handle, nil)
	}
	return contents, file.classifyError(err)
}

// tableMetadata stays in memory.
type tableMetadata struct {
	index       table.Index
	summary     keySummary
	sizes       sizeMarks
	lifetimes   blockLifetimes
	recordCount int64
	// hiddenCount estimates the records of older runs that the table's records and deletions replace.
	hiddenCount int64
	// references are sorted by address.
	references []referenceTotal
	// deletions is empty except in the last table of a run. It hides keys of older runs only.
	deletions RangeSet
}

// referenceTotal is the size of the bodies that a table refers to among the extentSpan addresses from start.
type referenceTotal struct {
	start address
	size  int64
}

func hashStoredKey(key []byte) uint64 { return xxhash.Sum64(key) }

func (m *tableMetadata) appendTo(buffer []byte) []byte {
	buffer = m.sizes.appendTo(m.summary.appendTo(m.index.AppendTo(buffer)))
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, m.recordCount), m.hiddenCount)
	buffer = codec.AppendUvarint(m.lifetimes.appendTo(buffer), len(m.references))
	for _, total := range m.references {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, total.start/extentSpan), total.size)
	}
	buffer = codec.AppendUvarint(buffer, len(m.deletions))
	for _, deleted := range m.deletions {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, deleted.Start), deleted.End)
	}
	return buffer
}

func decodeTableMetadata(data []byte) (tableMetadata, error) {
	reader := codec.MakeReader(data)
	m := tableMetadata{
		index: table.ReadIndex(&reader), summary: readKeySummary(&reader), sizes: readSizeMarks(&reader),
		recordCount: int64(reader.ReadUvarint()), hiddenCount: int64(reader.ReadUvarint()),
		lifetimes: readBlockLifetimes(&reader), references: make([]referenceTotal, reader.ReadCount()),
	}
	for index := range m.references {
		m.references[index] = referenceTotal{address(reader.ReadUvarint()) * extentSpan, int64(reader.ReadUvarint())}
	}
	m.deletions = make(RangeSet, reader.ReadCount())
	for index := range m.deletions {
		m.deletions[index] = KeyRange{bytes.Clone(reader.ReadBytes()), bytes.Clone(reader.ReadBytes())}
	}
	return m, reader.Finish()
}

// loadTable completes a table of which the manifest has given info and sections.
func (t *keyTable) loadTable(files *fileSet) (err error) {
	if t.file, err = files.openFile(t.info); err != nil {
		return err
	}
	data, err := t.sections.metadata.readContents(t.file)
	if err == nil {
		t.tableMetadata, err = decodeTableMetadata(data)
	}
	if err != nil || t.sections.filter.Size == 0 {
		return t.file.classifyError(err)
	}
	t.filter, err = t.sections.filter.ReadContents(t.file.handle, nil)
	if err = t.file.classifyError(err); errors.Is(err, ErrCorrupt) {
		return nil // Lookups read blocks instead, until a merge replaces the damaged file.
	}
	return err
}

func (t *keyTable) mayContain(hash uint64) bool { return t.filter == nil || t.filter.MayContain(hash) }

// classifyBlockError records the damage, if err reports any, of the block that may have key.
func (t *keyTable) classifyBlockError(key []byte, err error) error {
	if err = t.file.classifyError(err); errors.Is(err, ErrCorrupt) {
		t.damageMutex.Lock()
		defer t.damageMutex.Unlock()
		t.damagedRanges = t.damagedRanges.AddRanges(t.getBlockRange(t.index.FindBlock(key)))
	}
	return err
}

func (t *keyTable) getBlockRange(blockIndex int) KeyRange {
	return KeyRange{t.index.GetBoundary(blockIndex), t.index.GetBoundary(blockIndex + 1)}
}

func (t *keyTable) removeDamagedRange(readable KeyRange) {
	t.damageMutex.Lock()
	defer t.damageMutex.Unlock()
	t.damagedRanges = t.damagedRanges.SubtractRanges(RangeSet{readable})
}

func (t *keyTable) getDamagedRanges() RangeSet {
	t.damageMutex.Lock()
	defer t.damageMutex.Unlock()
	return t.damagedRanges
}

// estimateShare returns the part of the table that is within bounds. It counts a block for the range that has its end.
func (t *keyTable) estimateShare(bounds KeyRange) float64 {
	return float64(t.index.FindBlock(bounds.End)-t.index.FindBlock(bounds.Start)) / float64(max(t.index.GetBlockCount(), 1))
}
