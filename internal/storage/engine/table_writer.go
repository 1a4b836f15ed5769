package engine

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/storage/hashfilter"
	"github.com/puvela/twinkv/internal/storage/table"
)

const (
	// recordCost is the work for a record besides its bytes, in the unit of Options.getStepCost.
	recordCost = 32
	// One in hiddenSampleInterval records is tested for whether it replaces an older one.
	hiddenSampleInterval = 16
	minFilterBitCount    = 4
)

// tableWriter writes one keyTable.
type tableWriter struct {
	output  *fileWriter
	builder table.Builder
	kind    *Kind
	// older are the runs that the table's records hide.
	older          runList
	filterBitCount int

	metadata tableMetadata
	summary  summaryBuilder
	hashes   *[]uint64
	// referencedSizes lacks lastReferences. Consecutive records often share an extent.
	referencedSizes map[address]int64
	lastReferences  referenceTotal
}

// createTable starts a table of a run that will have about runRecordCount records. It reuses the array of hashes.
func (j *job) createTable(kind *Kind, current *version, older runList, runRecordCount int64, hashes *[]uint64) (*tableWriter, error) {
	output, err := j.createFile(fileTable)
	if err != nil {
		return nil, err
	}
	builder := table.MakeBuilder(output)
	builder.ShouldCompress, *hashes = kind.IsCompressed, (*hashes)[:0]
	return &tableWriter{
		output: output, builder: builder, kind: kind, older: older, referencedSizes: map[address]int64{},
		filterBitCount: chooseFilterBitCount(j.database.options.getFilterBudget(), current.filteredCount, runRecordCount),
		hashes:         hashes,
	}, nil
}

// chooseFilterBitCount divides budget bytes among totalCount keys. A lookup tests many small runs and few large ones,
// so the small ones get more bits for each of their runCount keys.
func chooseFilterBitCount(budget, totalCount, runCount int64) int {
	bitCount := 7 * budget / max(totalCount, runCount, 1)
	if runCount < totalCount/32 {
		bitCount = 3 * bitCount / 2
	}
	return int(min(max(bitCount, minFilterBitCount), hashfilter.PreciseBitCount))
}

// addRecord adds a record whose key is above all earlier ones. It drops a tombstone that has nothing to hide.
func (w *tableWriter) addRecord(key []byte, record Record) {
	hash := hashStoredKey(key)
	switch {
	case record.Exists():
		if hash%hiddenSampleInterval == 0 && w.kind.HasFilter && w.older.mayContain(key, hash) {
			w.metadata.hiddenCount += hiddenSampleInterval
		}
	case w.older.mayContain(key, hash):
		w.metadata.hiddenCount++
	default:
		return
	}
	if w.kind.GetLifetime != nil {
		w.metadata.lifetimes = w.metadata.lifetimes.addRecord(w.kind, w.builder.GetBlockIndex(), key, record)
	}
	w.builder.AddRecord(key, record)
	w.metadata.recordCount++
	if w.kind.HasFilter {
		*w.hashes = append(*w.hashes, hash)
	}
	if offset := w.kind.SummaryOffset; offset > 0 && len(key) >= offset {
		w.summary.addSuffix(key[offset:])
	}
	size := len(key) + len(record)
	for body := range record.iterateReferences {
		w.beginReferences(body.address - body.address%extentSpan)
		w.lastReferences.size += int64(body.size)
		size += int(body.size)
	}
	w.metadata.sizes = w.metadata.sizes.addRecord(key, size)
}

func (w *tableWriter) beginReferences(start address) {
	if last := w.lastReferences; last.start != start {
		if last.size > 0 {
			w.referencedSizes[last.start] += last.size
		}
		w.lastReferences = referenceTotal{start: start}
	}
}

// finishTable makes the table durable. deletions are those of the run if this is its last table.
func (w *tableWriter) finishTable(deletions RangeSet) (*keyTable, error) {
	w.beginReferences(0)
	m := &w.metadata
	for _, start := range slices.Sorted(maps.Keys(w.referencedSizes)) {
		m.references = append(m.references, referenceTotal{start, w.referencedSizes[start]})
	}
	if len(w.older) > 0 {
		m.deletions = deletions
	}
	for _, deleted := range m.deletions {
		m.hiddenCount += w.older.estimateRecordCount(deleted)
	}
	m.index, m.summary = w.builder.FinishTable(), w.summary.prefixes
	encoded, t := m.appendTo(nil), &keyTable{file: w.output.file}
	t.sections.metadata[0] = w.output.appendSection(encoded)
	if w.kind.HasFilter {
		t.filter = hashfilter.MakeFilter(len(*w.hashes), w.filterBitCount)
		for _, hash := range *w.hashes {
			t.filter.AddHash(hash)
		}
		t.sections.filter = w.output.appendSection(t.filter)
	}
	t.sections.metadata[1] = w.output.appendSeparately(encoded)
	if err := w.output.finishFile(); err != nil {
		return nil, err
	}
	// The decoded copy has no spare capacity, and does not refer to the write buffer.
	var err error
	t.info = w.output.info
	t.tableMetadata, err = decodeTableMetadata(encoded)
	return t, err
}
