package engine

import (
	"bytes"

	"github.com/puvela/twinkv/internal/core/base"
)

// sequentialBlockCount is the number of consecutive blocks after which a runCursor reads its file ahead.
const sequentialBlockCount = 4

// cursorOptions apply to all runs of an iterator, and may change during a scan.
type cursorOptions struct {
	mayWait WaitPolicy
	// epoch is the argument of Cursor.SkipOtherEpochs, or zero.
	epoch base.Epoch
}

// runCursor visits the records of a run within bounds. It loads no block that lies wholly outside them, or wholly in a
// hidden range, so damage there fails nothing.
type runCursor struct {
	run           *run
	bounds        KeyRange
	summaryOffset int
	options       *cursorOptions
	// reader has the block of table with blockIndex.
	reader     blockReader
	table      *keyTable
	blockIndex int
	// sequentialCount counts the moves to an adjacent block since the last longer one.
	sequentialCount int
	// mayExceedBounds is set if that block may have a key from bounds.End on.
	mayExceedBounds bool
}

func (c *runCursor) openRun(r *run, kind *Kind, bounds KeyRange, options *cursorOptions) {
	c.run, c.bounds, c.summaryOffset, c.options, c.sequentialCount = r, bounds, kind.SummaryOffset, options, 0
}

// seekCursor returns the first record from target on, or a nil key. It may omit records that owner hides.
func (c *runCursor) seekCursor(owner *source, target []byte) ([]byte, Record, error) {
	for target = selectHigherKey(target, c.run.start); ; {
		target, _ = owner.skipHiddenRange(target)
		tables := c.run.listTablesFrom(target)
		if len(tables) == 0 || bytes.Compare(target, c.bounds.End) >= 0 {
			return nil, nil, nil
		}
		switch index := &tables[0].index; {
		case !tables[0].summary.mayOverlap(c.bounds, c.summaryOffset):
			target = index.GetEnd()
		case bytes.Compare(target, index.GetBoundary(0)) < 0:
			target = index.GetBoundary(0)
		default:
			blockIndex := index.FindBlock(target)
			if neededIndex := tables[0].lifetimes.findBlock(blockIndex, c.options.epoch); neededIndex > blockIndex {
				target = index.GetBoundary(neededIndex)
				continue
			}
			if found, err := c.seekInBlock(tables[0], blockIndex, target); found || err != nil {
				return c.getCurrentRecord(err)
			}
			target = index.GetBoundary(c.blockIndex + 1)
		}
	}
}

func (c *runCursor) seekInBlock(t *keyTable, blockIndex int, target []byte) (found bool, err error) {
	switch {
	case t != c.table:
	case blockIndex == c.blockIndex+1:
		c.sequentialCount++
	case blockIndex != c.blockIndex:
		c.sequentialCount = 0
	}
	c.table, c.blockIndex = t, blockIndex
	c.mayExceedBounds = bytes.Compare(t.index.GetBoundary(c.blockIndex+1), c.bounds.End) > 0
	c.reader.file = fileReader{handle: t.file.handle, mayWait: c.options.mayWait}
	if c.sequentialCount >= sequentialBlockCount {
		c.reader.file = fileReader{handle: t.file.handle, prefetchSize: bulkPrefetchSize}
	}
	if err := c.reader.LoadBlock(&c.reader.file, &t.index, c.blockIndex); err != nil {
		return false, err
	}
	return c.reader.SeekKey(target)
}

// advanceCursor is seekCursor for the key after the current one.
func (c *runCursor) advanceCursor(owner *source) ([]byte, Record, error) {
	if found, err := c.reader.AdvanceRecord(); found || err != nil {
		return c.getCurrentRecord(err)
	}
	return c.seekCursor(owner, c.table.index.GetBoundary(c.blockIndex+1))
}

func (c *runCursor) getCurrentRecord(readErr error) ([]byte, Record, error) {
	if readErr != nil {
		return nil, nil, c.table.classifyBlockError(c.table.index.GetBoundary(c.blockIndex), readErr)
	}
	if c.mayExceedBounds && bytes.Compare(c.reader.Key, c.bounds.End) >= 0 {
		return nil, nil, nil
	}
	return c.reader.Key, c.reader.Value, nil
}
