package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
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
	blocksByName map[string]filterBlock
	totalSize    int64
	// hasDeletedFile is set if a compaction deleted a table before its filter was read.
	hasDeletedFile bool
}

type tableFilter struct {
	// startPrefix is computePrefix(bounds.Start), so that a search rarely reads a key.
	startPrefix uint64
	bounds      KeyRange
	filterBlock
}

// filterBlock is the filter of one file. At most one field is set. Without one, the filter is not resident and matches
// every key.
type filterBlock struct {
	lines lineFilter
	// builtin has the format of builtinFilterPolicy.
	builtin []byte
}

// maxProbeCount is the number of filter lines whose cache misses overlap.
const maxProbeCount = 48

// filterProbe is the test of one key against one table. hash is computeLineHash of the key.
type filterProbe struct {
	table    *tableFilter
	hash     uint64
	keyIndex int
}

// markPossibleKeys sets isPossible[i] if a table may hold keys[i].
func (t *tableFilters) markPossibleKeys(keys [][]byte, isPossible []bool) {
	probes := make([]filterProbe, 0, maxProbeCount)
	for index, key := range keys {
		if isPossible[index] {
			continue
		}
		if len(probes)+len(t.runs) > maxProbeCount {
			runProbes(probes, keys, isPossible)
			probes = probes[:0]
		}
		prefix, hash := computePrefix(key), computeLineHash(key)
		for _, run := range t.runs {
			if table := findTable(run, key, prefix); table != nil {
				probes = append(probes, filterProbe{table, hash, index})
			}
		}
	}
	runProbes(probes, keys, isPossible)
}

// findTable returns the last table of run that starts at or below key, or nil. prefix is computePrefix(key).
func findTable(run []tableFilter, key []byte, prefix uint64) *tableFilter {
	next := sort.Search(len(run), func(index int) bool {
		if table := &run[index]; table.startPrefix != prefix {
			return table.startPrefix > prefix
		}
		return bytes.Compare(run[index].bounds.Start, key) > 0
	})
	if next == 0 {
		return nil
	}
	return &run[next-1]
}

func runProbes(probes []filterProbe, keys [][]byte, isPossible []bool) {
	// This loop only loads the lines, so that their cache misses overlap.
	var prefetchSum byte
	for _, probe := range probes {
		if lines := probe.table.lines; lines != nil {
			prefetchSum += lines.getLine(probe.hash)[0]
		}
	}
	runtime.KeepAlive(prefetchSum)
	for _, probe := range probes {
		if probe.table.mayContain(keys[probe.keyIndex], probe.hash) {
			isPossible[probe.keyIndex] = true
		}
	}
}

// mayContain requires that key is not below t.bounds.Start, and that hash is computeLineHash(key).
func (t *tableFilter) mayContain(key []byte, hash uint64) bool {
	if t.lines != nil && !t.lines.mayContain(hash) {
		return false
	}
	if t.builtin != nil && !builtinFilterPolicy.MayContain(pebble.TableFilter, t.builtin, key) {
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
	maxSize int64

	mutex        sync.Mutex // Serializes the listings, and guards releaseCache.
	releaseCache func()
}

func (l *filterLoader) refreshFilters(ctx context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.replaceFilters(ctx)
}

// coverNewTables follows a flush. Afterwards the keyFilter matches the keys of all tables.
func (l *filterLoader) coverNewTables(ctx context.Context) error {
	filter := l.engine.filter
	if !l.mutex.TryLock() {
		// The first listing of a large store takes seconds. Instead of waiting, every key matches until the next one.
		filter.finishSource(filter.addRangeSource(allKeys))
		return nil
	}
	defer l.mutex.Unlock()
	filter.finishSource(filter.addRangeSource(KeyRange{})) // It matches nothing, and makes a listing due.
	return l.replaceFilters(ctx)
}

func (l *filterLoader) replaceFilters(ctx context.Context) error {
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
	loaded := tableFilters{blocksByName: map[string]filterBlock{}}
	var tables []tableFilter
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + tableExtension
		filter, isResident := loaded.blocksByName[name] // Virtual tables share a file.
		if !isResident && loaded.totalSize < l.maxSize {
			filter, err = l.findFilterBlock(name, previous)
			switch {
			case errors.Is(err, fs.ErrNotExist):
				loaded.hasDeletedFile = true
			case isCorruption(err):
				l.engine.damage.recordDamage(name, 0)
			case err != nil || ctx.Err() != nil:
				return tableFilters{}, errors.Join(err, ctx.Err())
			}
			loaded.blocksByName[name] = filter
			loaded.totalSize += int64(cap(filter.lines) + cap(filter.builtin))
		}
		bounds := KeyRange{table.Smallest.UserKey, MakeSuccessor(table.Largest.UserKey)}
		tables = append(tables, tableFilter{computePrefix(bounds.Start), bounds, filter})
	}
	loaded.runs = partitionIntoRuns(tables)
	return loaded, nil
}

// findFilterBlock returns zero for a table without a filter of a known format. It verifies the checksum of a
// block that it reads.
func (l *filterLoader) findFilterBlock(name string, previous tableFilters) (filterBlock, error) {
	if filter, isResident := previous.blocksByName[name]; isResident {
		return filter, nil
	}
	table, err := l.engine.openTable(name)
	if err != nil {
		return filterBlock{}, err
	}
	defer table.reader.Close()
	extent := table.filterBlock.Handle
	if extent.Length == 0 {
		return filterBlock{}, nil
	}
	if err := table.checkBlock(extent); err != nil {
		return filterBlock{}, err
	}
	isUncompressed := block.CompressionIndicator(table.buffer[extent.Length]) == block.NoCompressionIndicator
	invariants.Assert(isUncompressed, "Pebble has compressed a filter block")
	switch data := table.buffer[:extent.Length]; strings.TrimPrefix(table.filterBlock.Name, "fullfilter.") {
	case lineFilterName:
		return filterBlock{lines: data}, nil
	case builtinFilterPolicy.Name():
		return filterBlock{builtin: data}, nil
	default:
		return filterBlock{}, nil
	}
}
