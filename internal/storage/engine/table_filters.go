package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/puvela/twinkv/internal/core/invariants"
)

// filterRefreshInterval is the pause before each check whether the keyFilter needs a new listing of tables.
const filterRefreshInterval = 250 * time.Millisecond

// tableFilters holds the Bloom filters that Pebble has written into its tables. It is immutable.
type tableFilters struct {
	// Each run is sorted, and its tables do not overlap.
	runs [][]tableFilter
	// blocksByName holds the resident filters of runs, which have totalSize bytes.
	blocksByName map[string][]byte
	totalSize    int64
	// hasDeletedFile is set if a compaction deleted a table before its filter was read.
	hasDeletedFile bool
}

type tableFilter struct {
	// startPrefix is computePrefix(bounds.Start), so that a search rarely reads a key.
	startPrefix uint64
	bounds      KeyRange
	// block is empty if the filter is not resident. Every key within bounds then matches.
	block []byte
}

func (t *tableFilters) mayContain(key []byte) bool {
	prefix := computePrefix(key)
	for _, run := range t.runs {
		next := sort.Search(len(run), func(index int) bool {
			if table := &run[index]; table.startPrefix != prefix {
				return table.startPrefix > prefix
			}
			return bytes.Compare(run[index].bounds.Start, key) > 0
		})
		if next > 0 && run[next-1].mayContain(key) {
			return true
		}
	}
	return false
}

// mayContain requires that key is not below t.bounds.Start.
func (t *tableFilter) mayContain(key []byte) bool {
	if len(t.block) > 0 && !lastLevelFilterPolicy.MayContain(pebble.TableFilter, t.block, key) {
		return false
	}
	return bytes.Compare(key, t.bounds.End) < 0
}

// partitionIntoRuns returns the least possible number of runs.
func partitionIntoRuns(tables []tableFilter) (runs [][]tableFilter) {
	slices.SortFunc(tables, func(a, b tableFilter) int { return bytes.Compare(a.bounds.Start, b.bounds.Start) })
	for _, table := range tables {
		index := slices.IndexFunc(runs, func(run []tableFilter) bool { return !run[len(run)-1].bounds.Overlaps(table.bounds) })
		if index < 0 {
			index, runs = len(runs), append(runs, nil)
		}
		runs[index] = append(runs[index], table)
	}
	return runs
}

// filterLoader keeps the tables of a keyFilter current, and charges their memory to the block cache.
type filterLoader struct {
	engine *pebbleEngine
	// No further filter is read once the resident ones have maxSize bytes.
	maxSize      int64
	releaseCache func()
}

func (l *filterLoader) refreshFilters(ctx context.Context) error {
	return l.engine.filter.replaceTables(func(previous tableFilters) (tableFilters, error) {
		loaded, err := l.loadFilters(ctx, previous)
		if err == nil {
			l.releaseCache()
			l.releaseCache = l.engine.cache.Reserve(int(loaded.totalSize))
		}
		return loaded, err
	})
}

// loadFilters prefers the upper levels, whose filters answer the most lookups for each byte.
func (l *filterLoader) loadFilters(ctx context.Context, previous tableFilters) (tableFilters, error) {
	levels, err := l.engine.db.SSTables()
	if err != nil {
		return tableFilters{}, err
	}
	loaded := tableFilters{blocksByName: map[string][]byte{}}
	var tables []tableFilter
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + tableExtension
		filterBlock, isResident := loaded.blocksByName[name] // Virtual tables share a file.
		if !isResident && loaded.totalSize < l.maxSize {
			filterBlock, err = l.findFilterBlock(name, previous)
			switch {
			case errors.Is(err, fs.ErrNotExist):
				loaded.hasDeletedFile = true
			case isCorruption(err):
				l.engine.damage.recordDamage(name, 0)
			case err != nil || ctx.Err() != nil:
				return tableFilters{}, errors.Join(err, ctx.Err())
			}
			loaded.blocksByName[name] = filterBlock
			loaded.totalSize += int64(cap(filterBlock))
		}
		bounds := KeyRange{table.Smallest.UserKey, MakeSuccessor(table.Largest.UserKey)}
		tables = append(tables, tableFilter{computePrefix(bounds.Start), bounds, filterBlock})
	}
	loaded.runs = partitionIntoRuns(tables)
	return loaded, nil
}

// findFilterBlock returns nil for a table without a filter. It verifies the checksum of a block that it reads.
func (l *filterLoader) findFilterBlock(name string, previous tableFilters) ([]byte, error) {
	if filterBlock, isResident := previous.blocksByName[name]; isResident {
		return filterBlock, nil
	}
	table, err := l.engine.openTable(name)
	if err != nil {
		return nil, err
	}
	defer table.reader.Close()
	extent := table.filterBlock
	if extent.Length == 0 {
		return nil, nil
	}
	if err := table.checkBlock(extent); err != nil {
		return nil, err
	}
	isUncompressed := block.CompressionIndicator(table.buffer[extent.Length]) == block.NoCompressionIndicator
	invariants.Assert(isUncompressed, "Pebble has compressed a filter block")
	return table.buffer[:extent.Length], nil
}
