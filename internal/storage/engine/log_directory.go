package engine

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/table"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// The position of an entry is remembered until the log releases its segment, but at most for maxGenerationCount flushes
// of later entries. A body that a key refers to only after that is written again.
const maxGenerationCount = 32

// LoggedEntry locates the data of a log entry in its segment.
type LoggedEntry struct {
	Shard   base.ShardID
	Version base.Version
	// Offset is the wal.Position.Offset of Data.
	Offset int64
	Data   []byte
	Term   base.Term
}

// entryAddress is the address of the first byte of an entry's data.
type entryAddress struct {
	version base.Version
	address address
	shard   base.ShardID
	// maskedChecksum is zero, or the result of maskChecksum for the entry.
	maskedChecksum uint32
}

// maskChecksum is its own inverse. An entry that truncation has replaced has the version of its successor, but another term.
// A list that refers to the wrong one of the two therefore gets a wrong checksum, as it would from its own data.
func maskChecksum(checksum uint32, term base.Term) uint32 {
	return checksum ^ uint32(term) ^ uint32(term>>32)
}

// logSegment is a segment of the log that has addresses, from start on.
type logSegment struct {
	number wal.SegmentNumber
	start  address
	// size is the part of the file that holds the noted entries.
	size int64
	// file is nil until a version lists the segment.
	file *storedFile
}

// logDirectory finds the addresses of recent log entries. The index stores those addresses, so the directory needs no
// durability: the replay of the log rebuilds it, and a body that it cannot find is only written a second time.
type logDirectory struct {
	// file is set by AdoptSegments. hasReleases is set from then until WorkFlush has looked at its released segments.
	file        atomic.Pointer[wal.Log]
	hasReleases atomic.Bool
	// expectsLists is Conditions.ExpectsLists.
	expectsLists atomic.Bool

	mutex sync.Mutex // Guards segments and pending.
	// segments are those that the log is not known to have released, in the order of their addresses.
	segments []*logSegment
	// pending has the entries that were noted since the last flush, in the order of the log.
	pending []entryAddress

	// The fields below belong to WorkFlush. generations are ordered from the newest to the oldest.
	generations []entryGeneration
	spare       []entryAddress
}

// entryGeneration has the entries that were noted between two flushes, ordered by shard, version and address.
type entryGeneration struct {
	entries []entryAddress
	// The entries of shard i are from shardStarts[i] up to but excluding shardStarts[i+1].
	shardStarts []uint32
	// lastAddress is that of the entry that was noted last.
	lastAddress address
}

func (l *logDirectory) loadSegments(extents extentList) {
	for _, e := range extents {
		if e.isLogSegment() {
			l.segments = append(l.segments, &logSegment{wal.SegmentNumber(e.info.number), e.start, e.info.size, e.file})
		}
	}
}

func (d *database) NoteEntries(number wal.SegmentNumber, entries []LoggedEntry) {
	l := &d.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var target *logSegment
	expectsLists := l.expectsLists.Load()
	for _, entry := range entries {
		end := entry.Offset + int64(len(entry.Data))
		if len(entry.Data) <= d.options.MaxInlineSize || end > int64(extentSpan) {
			continue
		}
		if target == nil {
			target = d.findOrAddSegment(number)
		}
		target.size = max(target.size, wal.ComputeFileSize(end))
		noted := entryAddress{version: entry.Version, address: target.start + address(entry.Offset), shard: entry.Shard}
		if expectsLists {
			noted.maskedChecksum = maskChecksum(table.UpdateChecksum(0, entry.Data), entry.Term)
		}
		l.pending = append(l.pending, noted)
	}
}

// findOrAddSegment requires the mutex of the logDirectory.
func (d *database) findOrAddSegment(number wal.SegmentNumber) *logSegment {
	for _, known := range slices.Backward(d.log.segments) {
		if known.number == number {
			return known
		}
	}
	added := &logSegment{number: number, start: d.allocateSpan(spaceLog)}
	d.log.segments = append(d.log.segments, added)
	return added
}

// startGeneration lets findEntry find all entries that have been noted. It returns the extents that have them.
func (l *logDirectory) startGeneration(files *fileSet) (extents extentList, err error) {
	l.mutex.Lock()
	noted, segments := l.pending, slices.Clone(l.segments)
	l.pending, l.spare = l.spare[:0], noted
	for _, s := range segments {
		info := fileInfo{fileType: fileLogSegment, number: uint64(s.number), size: s.size}
		extents = append(extents, extent{start: s.start, end: s.start + extentSpan, info: info, isInLog: true})
	}
	l.mutex.Unlock()
	for index, s := range segments {
		if s.file == nil {
			if s.file, err = files.openFile(extents[index].info); err != nil {
				return nil, err
			}
		}
		extents[index].file = s.file
	}
	l.addGeneration(noted, extents)
	return extents, nil
}

// addGeneration drops the generations without an entry in extents, and reuses the memory of one.
func (l *logDirectory) addGeneration(noted []entryAddress, extents extentList) {
	if len(noted) == 0 {
		return
	}
	var added entryGeneration
	for last := len(l.generations) - 1; last >= 0; last-- {
		if last+1 < maxGenerationCount && extents.findExtent(l.generations[last].lastAddress) >= 0 {
			break
		}
		added = l.generations[last]
		l.generations = slices.Delete(l.generations, last, last+1)
	}
	added.replaceEntries(noted)
	added.lastAddress = noted[len(noted)-1].address
	l.generations = slices.Insert(l.generations, 0, added)
}

// replaceEntries is a counting sort by shard. The entries of a shard are almost always in order already.
func (g *entryGeneration) replaceEntries(noted []entryAddress) {
	starts := g.shardStarts[:0]
	for index := range noted {
		slot := int(noted[index].shard) + 2
		if slot >= len(starts) {
			starts = append(starts, make([]uint32, slot+1-len(starts))...)
		}
		starts[slot]++
	}
	for slot := 1; slot < len(starts); slot++ {
		starts[slot] += starts[slot-1]
	}
	g.entries, g.shardStarts = slices.Grow(g.entries[:0], len(noted))[:len(noted)], starts
	for _, entry := range noted {
		g.entries[starts[entry.shard+1]] = entry
		starts[entry.shard+1]++
	}
	for slot := 1; slot < len(starts); slot++ {
		slices.SortFunc(g.entries[starts[slot-1]:starts[slot]], func(a, b entryAddress) int {
			return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.address, b.address))
		})
	}
}

// findEntry returns the newest address of an entry's data, or the zero value. A checkpoint logs an unapplied entry again.
func (l *logDirectory) findEntry(shard base.ShardID, version base.Version) entryAddress {
	for _, g := range l.generations {
		if int(shard)+1 >= len(g.shardStarts) {
			continue
		}
		entries := g.entries[g.shardStarts[shard]:g.shardStarts[shard+1]]
		end := sort.Search(len(entries), func(index int) bool { return entries[index].version > version })
		if end > 0 && entries[end-1].version == version {
			return entries[end-1]
		}
	}
	return entryAddress{}
}

func (d *database) AdoptSegments(log *wal.Log) {
	d.log.file.Store(log)
	d.log.hasReleases.Store(true)
}

// adoptReleasedSegments runs in WorkFlush, between two flushes. So no flush finds an address in a segment that the
// cleaner may be copying, or that a version has dropped.
func (j *job) adoptReleasedSegments() error {
	l := &j.database.log
	if !l.hasReleases.Swap(false) {
		return nil
	}
	log := l.file.Load()
	var adopted []*storedFile
	for _, number := range log.TakeReleasedSegments() {
		if file := l.removeSegment(number); file != nil {
			adopted = append(adopted, file)
		} else if err := log.ReturnSegment(number, j.database.mayReuseSegments()); err != nil {
			return err
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	return j.commitEdit(false, func(next *version) {
		for index := range next.extents {
			e := &next.extents[index]
			e.isInLog = e.isInLog && !slices.Contains(adopted, e.file)
		}
	})
}

// mayReuseSegments is false while space is low, because the spare segments of the log can exceed the reserve of a small disk.
func (d *database) mayReuseSegments() bool { return !d.getConditions().IsSpaceLow }

// removeSegment returns the file of the segment if a version lists it.
func (l *logDirectory) removeSegment(number wal.SegmentNumber) (file *storedFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.segments, func(s *logSegment) bool { return s.number == number }); index >= 0 {
		file = l.segments[index].file
		l.segments = slices.Delete(l.segments, index, index+1)
	}
	return file
}
