package exportfile

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

const (
	// maxGroupSize bounds the lines of the shards that are parsed concurrently. A larger shard is parsed by itself.
	maxGroupSize = 8 << 20
	// A batch of epochs has about epochBatchSize bytes of lines, or shardBatchSize for each shard if that is more.
	epochBatchSize = 64 << 20
	shardBatchSize = 8 << 10
	// shardStride spreads consecutive transactions over all nodes, because adjacent shards tend to have the same voters. It is
	// prime, so that it shares no period with a layout.
	shardStride = 67
)

type yieldFunc = func(*reconcile.Transaction, error) bool

// runCursor is at a transaction of a sortedRun.
type runCursor struct {
	run *sortedRun
	// offset is that of transaction, and readerOffset that of the input of reader, from the start of the run.
	offset, readerOffset int64
	// reader and transaction are nil between two batches.
	reader      *reader
	transaction *reconcile.Transaction
	// followsUnproven is set after an unproven transaction, on which the later ones may build.
	followsUnproven bool
}

// readNext moves past c.transaction, unless that is nil.
func (c *runCursor) readNext(index *Index) (err error) {
	if c.reader == nil {
		c.reader = newReader(index, c.run.file, c.run.offset+c.offset, c.run.size-c.offset)
		c.readerOffset = c.offset
	} else {
		c.offset, c.followsUnproven = c.readerOffset+c.reader.size, c.transaction.IsUnproven
	}
	if c.transaction, err = c.reader.readTransaction(); c.transaction != nil && c.followsUnproven {
		c.transaction.IsUnproven = true
	}
	if err == nil && c.transaction == nil && c.offset != c.run.size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%s: read the validated file again from offset=%d: %w", c.run.name, c.run.offset, err)
	}
	return nil
}

// shardCursor merges the runs of one shard.
type shardCursor struct {
	runs []*runCursor
	// nextEpoch is that of the next transaction, if known.
	nextEpoch base.Epoch
}

func newShardCursor(runs []*sortedRun) *shardCursor {
	cursor := &shardCursor{}
	for _, run := range runs {
		cursor.runs = append(cursor.runs, &runCursor{run: run})
	}
	return cursor
}

// readThrough yields the transactions before the first one after lastEpoch, and reports whether the iteration continues.
func (s *shardCursor) readThrough(index *Index, lastEpoch base.Epoch, yield yieldFunc) bool {
	if s.nextEpoch > lastEpoch {
		return true
	}
	for advanced := s.runs; ; {
		for _, cursor := range advanced {
			if err := cursor.readNext(index); err != nil {
				yield(nil, err)
				return false
			}
		}
		if s.runs = slices.DeleteFunc(s.runs, func(cursor *runCursor) bool { return cursor.transaction == nil }); len(s.runs) == 0 {
			return true
		}
		first := slices.MinFunc(s.runs, func(a, b *runCursor) int { return cmp.Compare(a.transaction.Version, b.transaction.Version) })
		if s.nextEpoch, advanced = first.transaction.Epoch, []*runCursor{first}; s.nextEpoch > lastEpoch {
			break
		}
		if !yield(first.transaction, nil) {
			return false
		}
	}
	for _, cursor := range s.runs {
		cursor.reader, cursor.transaction = nil, nil
	}
	return true
}

// IterateTransactions is a reconcile.TransactionSequence. The shards with parts of multi-tag transactions come last, in batches
// of epochs. It reads ahead by up to maxPrefetchedSize bytes.
func (x *Index) IterateTransactions(yield func(*reconcile.Transaction, error) bool) {
	prefetchTransactions(func(yield yieldFunc) {
		var group, shardsWithParts []*shardCursor
		var groupSize int64
		for runs := range x.iterateShardsByStride {
			cursor, size, hasParts := newShardCursor(runs), int64(0), false
			for _, run := range runs {
				size, hasParts = size+run.size, hasParts || run.hasParts
			}
			if hasParts {
				shardsWithParts = append(shardsWithParts, cursor)
				continue
			}
			if groupSize += size; groupSize > maxGroupSize {
				if !x.readShards(group, base.MaxEpoch, yield) {
					return
				}
				group, groupSize = nil, size
			}
			group = append(group, cursor)
		}
		if x.readShards(group, base.MaxEpoch, yield) {
			x.readEpochBatches(shardsWithParts, yield)
		}
	}, yield)
}

// iterateShardsByStride yields each element of runsByShard once.
func (x *Index) iterateShardsByStride(yield func([]*sortedRun) bool) {
	for first := range shardStride {
		for shard := first; shard < len(x.runsByShard); shard += shardStride {
			if !yield(x.runsByShard[shard]) {
				return
			}
		}
	}
}

// readShards calls shardCursor.readThrough for each of shards. It has the transactions of several shards in memory.
func (x *Index) readShards(shards []*shardCursor, lastEpoch base.Epoch, yield yieldFunc) bool {
	if len(shards) == 1 {
		return shards[0].readThrough(x, lastEpoch, yield)
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	transactions := make([][]*reconcile.Transaction, len(shards))
	for index, shard := range shards {
		if len(shard.runs) == 0 || shard.nextEpoch > lastEpoch {
			continue
		}
		readers.Go(func() (failure error) {
			shard.readThrough(x, lastEpoch, func(next *reconcile.Transaction, err error) bool {
				transactions[index], failure = append(transactions[index], next), err
				return true
			})
			return failure
		})
	}
	if err := readers.Wait(); err != nil {
		yield(nil, err)
		return false
	}
	return !slices.ContainsFunc(slices.Concat(transactions...), func(next *reconcile.Transaction) bool { return !yield(next, nil) })
}

func (x *Index) readEpochBatches(shards []*shardCursor, yield yieldFunc) {
	maxSize := cmp.Or(x.EpochBatchSize, max(epochBatchSize, shardBatchSize*int64(len(shards))))
	var size int64
	for _, epoch := range slices.Sorted(maps.Keys(x.sizesByEpoch)) {
		if size += x.sizesByEpoch[epoch]; size < maxSize || len(shards) == 0 {
			continue
		}
		completeEpoch := epoch
		for commitEpoch, lastEpoch := range x.lateEpochs {
			if lastEpoch > epoch {
				completeEpoch = min(completeEpoch, max(commitEpoch, 1)-1)
			}
		}
		if size = 0; !x.readShards(shards, epoch, yield) || completeEpoch != 0 && !yield(&reconcile.Transaction{CompleteEpoch: completeEpoch}, nil) {
			return
		}
	}
	x.readShards(shards, base.MaxEpoch, yield)
}

// IterateOutlines is a reconcile.ApplyOptions.Outlines.
func (x *Index) IterateOutlines(yield func(*reconcile.Transaction, error) bool) {
	for _, runs := range x.runsByShard {
		runs = slices.SortedFunc(slices.Values(runs), func(a, b *sortedRun) int { return cmp.Compare(a.firstVersion, b.firstVersion) })
		for len(runs) > 0 {
			count := 1 // The transactions of overlapping runs are merged.
			for last := runs[0].lastVersion; count < len(runs) && runs[count].firstVersion <= last && last != 0; count++ {
				last = max(last, runs[count].lastVersion)
			}
			if count > 1 || runs[0].needsOutline {
				if !newShardCursor(runs[:count]).readThrough(x, base.MaxEpoch, yield) {
					return
				}
			} else if slices.ContainsFunc(runs[0].outlines, func(outline *reconcile.Transaction) bool { return !yield(outline, nil) }) {
				return
			}
			runs = runs[count:]
		}
	}
}
