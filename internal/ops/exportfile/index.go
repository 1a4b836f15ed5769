package exportfile

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// Index locates the transactions of each shard in validated exports. Its size depends on the numbers of shards and
// files, not on the number of transactions.
type Index struct {
	origin      Origin
	runsByShard [][]*sortedRun
}

// sortedRun is a part of a file whose transactions are of one shard, with ascending versions.
type sortedRun struct {
	name         string
	file         io.ReaderAt
	offset, size int64
}

// NewIndex returns an empty Index for exports of origin, and a cluster with shardCount shards.
func NewIndex(origin Origin, shardCount int) *Index {
	return &Index{origin: origin, runsByShard: make([][]*sortedRun, shardCount)}
}

// AddFile validates the whole file, which must stay open and unchanged. After an error the Index is unusable.
func (x *Index) AddFile(name string, file io.ReaderAt) error {
	r := newReader(io.NewSectionReader(file, 0, math.MaxInt64), x.origin, len(x.runsByShard))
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
			run = &sortedRun{name: name, file: file, offset: offset}
			x.runsByShard[next.Shard] = append(x.runsByShard[next.Shard], run)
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
	c.transaction, err = c.reader.readTransaction()
	if err == nil && c.transaction == nil && c.reader.size != c.run.size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%s: read the validated file again from offset=%d: %w", c.run.name, c.run.offset, err)
	}
	return nil
}

// IterateTransactions is a reconcile.TransactionSequence.
func (x *Index) IterateTransactions(yield func(*reconcile.Transaction, error) bool) {
	for _, runs := range x.runsByShard {
		var cursors []*runCursor
		for _, run := range runs {
			input := io.NewSectionReader(run.file, run.offset, run.size)
			cursor := &runCursor{run: run, reader: newReader(input, x.origin, len(x.runsByShard))}
			if err := cursor.readNext(); err != nil {
				yield(nil, err)
				return
			}
			cursors = append(cursors, cursor)
		}
		for len(cursors) > 0 {
			first := slices.MinFunc(cursors, func(a, b *runCursor) int {
				return cmp.Compare(a.transaction.Version, b.transaction.Version)
			})
			if !yield(first.transaction, nil) {
				return
			}
			if err := first.readNext(); err != nil {
				yield(nil, err)
				return
			}
			cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return cursor.transaction == nil })
		}
	}
}
