package engine

import "github.com/puvela/twinkv/internal/core/base"

// maxRepeatedReadCount is the number of bodies from which a scan waits for the disk whatever its WaitPolicy says,
// because repeating it would cost more than the wait.
const maxRepeatedReadCount = 16

// scanCursor implements Cursor.
type scanCursor struct {
	buffers *readBuffers
	// The scan reads bounds, which are within the Kind with kindIndex, from state.
	state     state
	kindIndex int
	bounds    KeyRange
	// The scan has visited separatedCount records with a separated body, and has read readCount bodies.
	separatedCount, readCount int
	prefetcher                prefetcher
	// target is empty unless the current visit has called SkipTo.
	target, value []byte
	listed        []reference // Scratch space.
}

// openCursor moves to the first record of bounds.
func (c *scanCursor) openCursor(buffers *readBuffers, source *state, kindIndex int, bounds KeyRange) {
	c.buffers, c.state, c.kindIndex, c.bounds = buffers, *source, kindIndex, bounds
	c.separatedCount, c.readCount, c.prefetcher.isOpen = 0, 0, false
	c.setWaitPolicy(buffers.mayWait)
	source.openIterator(&buffers.iterator, kindIndex, bounds)
	buffers.iterator.seekKey(bounds.Start)
}

func (c *scanCursor) setWaitPolicy(mayWait WaitPolicy) {
	c.buffers.iterator.options.mayWait, c.prefetcher.records.options.mayWait = mayWait, mayWait
	c.buffers.values.file.mayWait = mayWait
}

// forgetSources drops every reference to a segment or a file.
func (c *scanCursor) forgetSources() {
	c.state, c.bounds = state{}, KeyRange{}
	c.prefetcher.records.forgetSources()
}

func (c *scanCursor) GetKey() []byte    { return c.buffers.iterator.getKey() }
func (c *scanCursor) GetRecord() Record { return c.buffers.iterator.getRecord() }
func (c *scanCursor) SkipTo(key []byte) { c.target = append(c.target[:0], key...) }

func (c *scanCursor) SkipOtherEpochs(epoch base.Epoch) { c.buffers.iterator.options.epoch = epoch }

func (c *scanCursor) ReadValue() (value []byte, err error) {
	record, values := c.GetRecord(), &c.buffers.values
	if !record.isSeparated() {
		return record.GetHead(), nil
	}
	if base := c.state.database.base; base != nil {
		return base.ReadValue(c.GetKey(), record, nil)
	}
	if c.readCount++; c.readCount == maxRepeatedReadCount {
		c.setWaitPolicy(nil)
		c.prefetcher.isOpen = c.prefetcher.isOpen && c.prefetcher.records.err == nil
	}
	values.logPrefetchSize, values.filePrefetchSize, values.file.loadedSize = c.getLogPrefetchSize(), scanPrefetchSize, 0
	c.value, err = values.appendValue(c.value[:0], c.state.version.extents, getShard(c.GetKey()), record)
	c.prefetcher.leadCount = max(c.prefetcher.leadCount-1, 0)
	// A scan that skips keys, or that reads under half of the bodies, probably does not need the next ones.
	if depth := depthFactor * (2*c.readCount - c.separatedCount); values.file.loadedSize > 0 && depth > 0 && len(c.target) == 0 {
		c.prefetcher.prefetchBodies(c, min(depth, maxPrefetchDepth))
	}
	return c.value, err
}

// getLogPrefetchSize returns the unit in which the scan loads log segments. The neighbors of a body belong to other
// shards, so they are useful only if they stay in the page cache until those are read. Temporary bodies are read from all
// shards together, in the order of the log.
func (c *scanCursor) getLogPrefetchSize() int64 {
	if c.state.version.logSize <= residentLogSize || c.state.database.options.Kinds[c.kindIndex].Separation == SeparateTemporary {
		return bulkPrefetchSize
	}
	if c.state.version.logSize > maxReusedLogFactor*c.state.database.options.CacheSize {
		return 1
	}
	return scanPrefetchSize
}
