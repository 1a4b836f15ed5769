package engine

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
)

// Flushes become parallel once the next segment has startParallelFillRatio at the end of one, which was then unpaced for
// a third of its time. They stay so down to stopParallelFillRatio.
const (
	startParallelFillRatio = 0.75
	stopParallelFillRatio  = 0.25
)

// requestedFlushDebt spreads the flush of a checkpoint over seconds, unless the next segment fills sooner.
const requestedFlushDebt = MaxDebt / 5

// flushScratch is the memory that the flushes of one Kind reuse.
type flushScratch struct {
	sorter itemSorter
	hashes []uint64
}

func (d *database) RequestFlush() FlushID {
	id := d.buffer.getLastID()
	for requested := d.requestedID.Load(); requested < uint64(id); requested = d.requestedID.Load() {
		d.requestedID.CompareAndSwap(requested, uint64(id))
	}
	return id
}

func (d *database) IsFlushed(id FlushID) bool {
	return d.options.ReadOnly || d.flushedID.Load() >= uint64(id)
}

func (d *database) IsBufferFull() bool { return d.buffer.getFillRatio() >= 1 }

func (d *database) Flush() error {
	id := d.RequestFlush()
	return d.runFlushUntil(func() bool { return d.IsFlushed(id) })
}

// runFlushUntil runs the steps of WorkFlush without pauses, in turn with the engine's owner.
func (d *database) runFlushUntil(isDone func() bool) (err error) {
	for err = d.getFailure(); err == nil && !isDone(); {
		_, err = d.RunStep(WorkFlush)
	}
	return err
}

func (d *database) isFlushRequested() bool { return d.requestedID.Load() > d.flushedID.Load() }

// flushProgress counts the changes and the listed bodies of the running flush. Both numbers are zero between flushes.
type flushProgress struct{ writtenCount, totalCount atomic.Int64 }

func (p *flushProgress) getFraction() float64 {
	return min(float64(p.writtenCount.Load())/float64(max(p.totalCount.Load(), 1)), 1)
}

func (p *flushProgress) resetCounts(totalCount int) {
	p.writtenCount.Store(0)
	p.totalCount.Store(int64(totalCount))
}

// getFlushDebt is the lead of the next segment over the flush, which therefore has an even pace. It runs at full speed if
// it has not advanced when that segment is half full, and in any case when that is full.
func (d *database) getFlushDebt() Debt {
	debt := Debt(2*d.buffer.getFillRatio() - d.flushProgress.getFraction())
	switch {
	case d.isFlushRequested():
		return max(requestedFlushDebt, debt)
	case d.IsBufferFull() || d.workers[WorkFlush].isRunning.Load() || d.log.hasReleases.Load():
		return max(minDebt, debt)
	default:
		return 0
	}
}

// runFlush is the job of WorkFlush.
func (j *job) runFlush() error {
	if err := j.adoptReleasedSegments(); err != nil {
		return err
	}
	d := j.database
	if !d.isFlushRequested() && !d.IsBufferFull() {
		return nil
	}
	f := flush{job: j, sealed: d.buffer.sealSegment()}
	if err := j.endStep(Step{AwaitsLog: true}); err != nil {
		return err
	}
	if err := j.completeSealedSegment(); err != nil {
		return err
	}
	if err := f.writeSegment(); err != nil {
		return err
	}
	d.flushedID.Store(uint64(f.sealed.id))
	d.detachViews(f.sealed)
	return nil
}

// flush writes a segment of the write buffer: a run for each of some or all Kinds, and the bodies that the log does not have.
type flush struct {
	*job
	sealed *segment
	// logExtents are the segments in which the flush may find addresses.
	logExtents extentList
	// valueExtents are complete. openExtents and valueFiles, by addressSpace, are being written.
	valueExtents []extent
	openExtents  [spaceCount]extent
	valueFiles   [spaceCount]*fileWriter
	record       Record // Scratch space.
}

func (f *flush) writeSegment() (err error) {
	d := f.database
	current := d.buffer.acquireVersion()
	defer current.releaseReader()
	if f.logExtents, err = d.log.startGeneration(&d.files); err != nil {
		return err
	}
	d.flushProgress.resetCounts(len(f.sealed.changes) + f.sealed.lists.countBodies())
	defer d.flushProgress.resetCounts(0)
	runs := make([]*run, len(current.trees))
	if d.wasFlushBehind && d.options.RunParallel != nil {
		err = f.writeRunsInParallel(current, runs)
	} else {
		for index := 0; index < len(runs) && err == nil; index++ {
			runs[index], err = f.writeRun(current, index)
		}
	}
	if err = f.finishValueFiles(err); err != nil {
		return err
	}
	fillRatio := d.buffer.getFillRatio()
	d.wasFlushBehind = fillRatio >= startParallelFillRatio || d.wasFlushBehind && fillRatio >= stopParallelFillRatio
	return f.commitEdit(true, func(next *version) {
		for index, added := range runs {
			if added != nil {
				next.trees[index].runs = slices.Insert(next.trees[index].runs, 0, added)
			}
		}
		for _, added := range slices.Concat(f.logExtents, f.valueExtents) {
			if index := next.extents.findExtent(added.start); index >= 0 {
				added.garbageSince = next.extents[index].garbageSince
			}
			next.replaceExtents(added)
		}
	})
}

// writeRunsInParallel sets each of runs, within one step.
func (f *flush) writeRunsInParallel(current *version, runs []*run) error {
	parts, errs := make([]flush, len(runs)), make([]error, len(runs))
	f.database.options.RunParallel(len(runs), func(index int) {
		part := &parts[index]
		*part = flush{sealed: f.sealed, logExtents: f.logExtents}
		part.job = &job{database: f.database, yield: func(Step) bool { return true }, waitsForSpace: true}
		runs[index], errs[index] = part.writeRun(current, index)
		errs[index] = part.finishValueFiles(errs[index])
	})
	for index := range parts {
		f.unlistedFiles = append(f.unlistedFiles, parts[index].unlistedFiles...)
		f.valueExtents = append(f.valueExtents, parts[index].valueExtents...)
	}
	return errors.Join(errs...)
}

// finishValueFiles does nothing after writeErr, and returns the first error.
func (f *flush) finishValueFiles(writeErr error) error {
	for space := addressSpace(0); space < spaceCount && writeErr == nil; space++ {
		writeErr = f.finishValueFile(space)
	}
	return writeErr
}

// writeRun returns nil if the segment has no change of the Kind, or only deletions of absent keys.
func (f *flush) writeRun(current *version, kindIndex int) (*run, error) {
	kind, scratch := &f.database.options.Kinds[kindIndex], &f.database.flushScratches[kindIndex]
	scratch.sorter.job = f.job
	items := scratch.sorter.listFinalChanges(&f.sealed.ChangeList, kind)
	if f.err != nil {
		return nil, f.err
	}
	var deleted []KeyRange
	for _, deletion := range f.sealed.listRangeDeletions(kind.getRange().Start, len(f.sealed.changes)) {
		deleted = append(deleted, f.sealed.getRange(deletion))
	}
	if len(items) == 0 && len(deleted) == 0 {
		return nil, nil
	}
	writer, err := f.createTable(kind, current, current.trees[kindIndex].runs, int64(len(items)), &scratch.hashes)
	if err != nil {
		return nil, err
	}
	for group := range slices.Chunk(items, prefetchCount) {
		if err := f.writeChanges(writer, group); err != nil {
			return nil, err
		}
		f.database.flushProgress.writtenCount.Add(int64(len(group)))
	}
	written, err := writer.finishTable(RangeSet{}.AddRanges(deleted...))
	if err != nil || written.recordCount == 0 && len(written.deletions) == 0 {
		return nil, err
	}
	return &run{id: f.database.makeRunID(), tables: []*keyTable{written}}, nil
}

func (f *flush) writeChanges(writer *tableWriter, items []sortItem) (err error) {
	log := &f.sealed.changeLog
	var prefetchSum byte
	for _, item := range items {
		// The second byte is near the end of a buffered value's header.
		prefetchSum += byte(log.changes[item.position-1].end) + log.data[item.keyStart] + log.data[min(int(item.keyEnd)+2*bufferedPrefixSize, len(log.data)-1)]
	}
	runtime.KeepAlive(prefetchSum)
	for _, item := range items {
		key, record := log.getItemKey(item), log.getRecord(&log.changes[item.position-1])
		if record.isBuffered() {
			record, err = f.separateBody(writer.kind, key, record.decodeBuffered())
		} else if record.isBufferedList() {
			record, err = f.separateList(writer.kind, key, record)
		}
		if err != nil {
			return err
		}
		writer.addRecord(key, record)
		if err := f.addCost(recordCost + len(key) + len(record)); err != nil {
			return err
		}
	}
	return nil
}

// separateBody returns the record to store for value. It is valid until the next call.
func (f *flush) separateBody(kind *Kind, key []byte, value bufferedValue) (_ Record, err error) {
	body := reference{size: uint32(len(value.body)), checksum: value.checksum}
	if entry, found := f.findLoggedEntry(key, value.origin.Version); found {
		body.address = entry.address + address(value.origin.Offset)
	} else if body.address, err = f.writeBody(addressSpace(kind.Separation), value.body); err != nil {
		return nil, err
	}
	f.record = appendSeparated(f.record[:0], body, value.header)
	return f.record, nil
}

// findLoggedEntry searches the shard of key, in the segments whose addresses the flush may use.
func (f *flush) findLoggedEntry(key []byte, version base.Version) (entry entryAddress, found bool) {
	if version != 0 {
		entry = f.database.log.findEntry(getShard(key), version)
	}
	return entry, entry.address != 0 && f.logExtents.findExtent(entry.address) >= 0
}

func (f *flush) writeBody(space addressSpace, body []byte) (_ address, err error) {
	open := &f.openExtents[space]
	if open.valueSize+int64(len(body)) > int64(extentSpan) {
		err = f.finishValueFile(space)
	}
	if err == nil && f.valueFiles[space] == nil {
		open.start = f.database.allocateSpan(space)
		f.valueFiles[space], err = f.createFile(fileValues)
	}
	if err != nil {
		return 0, err
	}
	open.valueSize += int64(len(body))
	return open.start + address(f.valueFiles[space].AppendBytes(body)), f.addCost(len(body))
}

func (f *flush) finishValueFile(space addressSpace) error {
	writer, finished := f.valueFiles[space], f.openExtents[space]
	if writer == nil {
		return nil
	}
	err := writer.finishFile()
	finished.end, finished.info, finished.file = finished.start+extentSpan, writer.info, writer.file
	f.valueExtents, f.valueFiles[space], f.openExtents[space] = append(f.valueExtents, finished), nil, extent{}
	return err
}
