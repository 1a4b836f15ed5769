package exportfile

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// maxPrefetchedSize is about what a run sends at once, so the next transactions are ready when their results arrive.
const maxPrefetchedSize = 32 << 20

// prefetchTransactions is source(yield), with source on a goroutine of its own that ends before the call does. source must
// not access a transaction after it has yielded that, except to read it.
func prefetchTransactions(source reconcile.TransactionSequence, yield func(*reconcile.Transaction, error) bool) {
	ctx, cancel := context.WithCancel(context.Background())
	budget, batches := semaphore.NewWeighted(maxPrefetchedSize), make(chan transactionBatch, maxPrefetchedSize/batchSize+1)
	var producer sync.WaitGroup
	defer producer.Wait()
	defer cancel()
	producer.Go(func() {
		defer close(batches)
		var batch transactionBatch
		sendBatch := func() bool { // The budget keeps the channel from filling up.
			if budget.Acquire(ctx, min(batch.size, maxPrefetchedSize)) != nil {
				return false
			}
			batches <- batch
			batch = transactionBatch{}
			return true
		}
		for next, err := range source {
			if batch.err = err; err != nil {
				break
			}
			batch.transactions, batch.size = append(batch.transactions, next), batch.size+int64(next.EstimateResidentSize()+lineOverhead)
			if batch.size >= batchSize && !sendBatch() {
				return
			}
		}
		sendBatch()
	})
	for batch := range batches {
		budget.Release(min(batch.size, maxPrefetchedSize))
		for _, next := range batch.transactions {
			if !yield(next, nil) {
				return
			}
		}
		if batch.err != nil {
			yield(nil, batch.err)
			return
		}
	}
}

// transactionBatch ends with err, unless that is nil.
type transactionBatch struct {
	transactions []*reconcile.Transaction
	size         int64
	err          error
}
