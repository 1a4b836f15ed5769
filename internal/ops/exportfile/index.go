package exportfile

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// Index locates the transactions of each shard in validated exports. Its size depends on the numbers of shards and
// files, not on the number of transactions.
type Index struct {
	// origin is the generation that the last promotion ended, and generation that of all lines, or zero before the first.
	origin      Origin
	generation  base.Generation
	runsByShard [][]*sortedRun
	// transactionCount omits rejections.
	transactionCount int
}

// sortedRun is a part of a file whose transactions are of one shard, with ascending versions.
type sortedRun struct {
	name         string
	file         io.ReaderAt
	offset, size int64
	// outline has the first transaction without its contents, unless the run has one with NeedsOutline.
	outline *reconcile.Transaction
}

// NewIndex returns an empty Index for exports of origin or of the generation before, and a cluster with shardCount shards.
func NewIndex(origin Origin, shardCount int) *Index {
	return &Index{origin: origin, runsByShard: make([][]*sortedRun, shardCount)}
}

func (x *Index) checkOrigin(actual Origin) error {
	last := x.origin.Generation
	if actual.ClusterID != x.origin.ClusterID || actual.Generation > last || actual.Generation < max(last-1, 1) {
		return fmt.Errorf("cluster_id=%.32q and generation=%d, expected %q and %d, which the last promotion ended, or the one before",
			actual.ClusterID, actual.Generation, x.origin.ClusterID, last)
	}
	if x.generation == 0 { // Later passes run concurrently, and only read it.
		x.generation = actual.Generation
	}
	if actual.Generation != x.generation {
		return fmt.Errorf("generation=%d follows generation=%d; apply the exports of each promotion in a run of their own",
			actual.Generation, x.generation)
	}
	return nil
}

// AddFile validates the whole file, which must stay open and unchanged. After an error the Index is unusable.
func (x *Index) AddFile(name string, file io.ReaderAt) error {
	r := newReader(x, file, 0, math.MaxInt64)
	var previous *reconcile.Transaction
	var run *sortedRun
	for {
		offset := r.size
		next, err := r.readTransaction()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if next == nil {
			return nil
		}
		if previous == nil || next.Shard != previous.Shard || next.Version < previous.Version {
			run = &sortedRun{name: name, file: file, offset: offset, outline: next.MakeOutline()}
			x.runsByShard[next.Shard] = append(x.runsByShard[next.Shard], run)
		}
		if next.NeedsOutline() {
			run.outline = nil
		}
		if !next.IsRejection {
			x.transactionCount++
		}
		previous, run.size = next, r.size-run.offset
	}
}

// runCursor is at a transaction of a sortedRun, or at nil after the last.
type runCursor struct {
	run         *sortedRun
	reader      *reader
	transaction *reconcile.Transaction
}

func (c *runCursor) readNext() (err error) {
	followsUnproven := c.transaction != nil && c.transaction.IsUnproven
	c.transaction, err = c.reader.readTransaction()
	if c.transaction != nil && followsUnproven { // It may build on the writes that are not put back.
		c.transaction.IsUnproven = true
	}
	if err == nil && c.transaction == nil && c.reader.size != c.run.size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%s: read the validated file again from offset=%d: %w", c.run.name, c.run.offset, err)
	}
	return nil
}

// IterateTransactions is a reconcile.TransactionSequence. It reads ahead by up to maxPrefetchedSize bytes.
func (x *Index) IterateTransactions(yield func(*reconcile.Transaction, error) bool) {
	prefetchTransactions(func(yield func(*reconcile.Transaction, error) bool) {
		for _, runs := range x.runsByShard {
			if !x.mergeRuns(runs, yield) {
				return
			}
		}
	}, yield)
}

// IterateOutlines is a reconcile.ApplyOptions.Outlines.
func (x *Index) IterateOutlines(yield func(*reconcile.Transaction, error) bool) {
	for _, runs := range x.runsByShard {
		if len(runs) == 1 && runs[0].outline != nil {
			if !yield(runs[0].outline, nil) {
				return
			}
		} else if !x.mergeRuns(runs, yield) {
			return
		}
	}
}

// CountTransactions counts one that is in several files repeatedly.
func (x *Index) CountTransactions() int { return x.transactionCount }

// mergeRuns yields the transactions of one shard, and reports whether the iteration continues.
func (x *Index) mergeRuns(runs []*sortedRun, yield func(*reconcile.Transaction, error) bool) bool {
	var cursors []*runCursor
	for _, run := range runs {
		cursor := &runCursor{run: run, reader: newReader(x, run.file, run.offset, run.size)}
		if err := cursor.readNext(); err != nil {
			yield(nil, err)
			return false
		}
		cursors = append(cursors, cursor)
	}
	for len(cursors) > 0 {
		first := slices.MinFunc(cursors, func(a, b *runCursor) int {
			return cmp.Compare(a.transaction.Version, b.transaction.Version)
		})
		if !yield(first.transaction, nil) {
			return false
		}
		if err := first.readNext(); err != nil {
			yield(nil, err)
			return false
		}
		cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return cursor.transaction == nil })
	}
	return true
}

// ListShards returns the shards that have a transaction.
func (x *Index) ListShards() (shards []int) {
	for shard, runs := range x.runsByShard {
		if len(runs) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}
