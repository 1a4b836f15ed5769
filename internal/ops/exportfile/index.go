package exportfile

import (
	"cmp"
	"fmt"
	"io"
	"math"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// Index locates the transactions of each shard in validated exports. Its size depends on the numbers of shards, epochs and
// files, not on the number of transactions.
type Index struct {
	// origin is the generation that the last promotion ended, and generation that of all lines, or zero before the first.
	origin      Origin
	generation  base.Generation
	runsByShard [][]*sortedRun
	// transactionCount omits rejections.
	transactionCount int
	sizesByEpoch     map[base.Epoch]int64
	// lateEpochs has, for each commit epoch, the last epoch that has written a part of it.
	lateEpochs map[base.Epoch]base.Epoch
	// EpochBatchSize, unless it is zero, replaces epochBatchSize and shardBatchSize.
	EpochBatchSize int64
}

// sortedRun is a part of a file whose transactions are of one shard, with ascending versions.
type sortedRun struct {
	name         string
	file         io.ReaderAt
	offset, size int64
	// firstVersion and lastVersion are those of the transactions that are no parts, or zero.
	firstVersion, lastVersion base.Version
	hasParts, needsOutline    bool
	// outlines have the first part and the first other transaction, without their contents.
	outlines []*reconcile.Transaction
}

// NewIndex returns an empty Index for exports of origin or of the generation before, and a cluster with shardCount shards.
func NewIndex(origin Origin, shardCount int) *Index {
	return &Index{origin: origin, runsByShard: make([][]*sortedRun, shardCount), sizesByEpoch: map[base.Epoch]int64{}, lateEpochs: map[base.Epoch]base.Epoch{}}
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
		if previous == nil || next.Shard != previous.Shard || next.Version < previous.Version || next.IsRemoved != previous.IsRemoved {
			run = &sortedRun{name: name, file: file, offset: offset}
			x.runsByShard[next.Shard] = append(x.runsByShard[next.Shard], run)
		}
		x.addTransaction(run, next, r.size-offset)
		previous = next
	}
}

// addTransaction takes one that has size bytes.
func (x *Index) addTransaction(run *sortedRun, t *reconcile.Transaction, size int64) {
	run.size, x.sizesByEpoch[t.Epoch] = run.size+size, x.sizesByEpoch[t.Epoch]+size
	if !t.IsRejection && (!t.Part.IsSet() || t.Part.IsHome()) {
		x.transactionCount++
	}
	if t.Part.IsSet() && !run.hasParts || !t.Part.IsSet() && run.firstVersion == 0 {
		run.outlines = append(run.outlines, t.MakeOutline())
	}
	switch {
	case !t.Part.IsSet():
		run.firstVersion, run.lastVersion, run.needsOutline = cmp.Or(run.firstVersion, t.Version), t.Version, run.needsOutline || t.NeedsOutline()
	case !t.Part.IsWritten():
		run.hasParts, x.lateEpochs[t.Epoch] = true, base.MaxEpoch
	default:
		run.hasParts, x.lateEpochs[t.Part.CommitEpoch] = true, max(x.lateEpochs[t.Part.CommitEpoch], t.Epoch)
	}
}

// CountTransactions counts one that is in several files repeatedly.
func (x *Index) CountTransactions() int { return x.transactionCount }

// ListShards returns the shards that have a transaction.
func (x *Index) ListShards() (shards []int) {
	for shard, runs := range x.runsByShard {
		if len(runs) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}
