package backup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/time/rate"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// A batch ends with the item that reaches either limit.
const (
	maxBatchItemCount = adminpb.MaxImportedRequestCount
	maxBatchSize      = 256 << 10
)

// writeBatch collects one transaction for each tag, and for each key without a tag.
type writeBatch struct {
	options *Options
	target  *client.Client
	limiter *rate.Limiter
	// reportCommit and reportConflict are set if the writes have conditions. A write whose condition fails is dropped,
	// and the others are committed without it.
	reportCommit   func(*client.Transaction)
	reportConflict func(key []byte)

	transactions    map[string]*client.Transaction
	itemCount, size int
}

// addWrite takes either no condition for any write of b, or one for each.
func (b *writeBatch) addWrite(ctx context.Context, write client.Write, conditions ...client.Condition) error {
	if b.transactions == nil {
		b.transactions = map[string]*client.Transaction{}
	}
	routingKey := string(topology.GetRoutingKey(write.Key))
	transaction := b.transactions[routingKey]
	if transaction == nil {
		// Every retry has the same request ID, so a delayed attempt cannot overwrite a later write.
		transaction = &client.Transaction{RequestID: makeRequestID()}
		b.transactions[routingKey] = transaction
	}
	transaction.Writes = append(transaction.Writes, write)
	transaction.Conditions = append(transaction.Conditions, conditions...)
	b.itemCount, b.size = b.itemCount+1, b.size+len(write.Key)+len(write.Value)
	if b.itemCount < maxBatchItemCount && b.size < maxBatchSize {
		return nil
	}
	return b.commit(ctx)
}

func (b *writeBatch) commit(ctx context.Context) error {
	var pending []client.Operation
	for _, transaction := range b.transactions {
		pending = append(pending, client.Operation{Transaction: transaction})
	}
	err := b.limiter.WaitN(ctx, b.size)
	b.transactions, b.itemCount, b.size = nil, 0, 0
	for err == nil && len(pending) > 0 {
		err = b.options.retryAttempts(ctx, func() (isRetryable bool, err error) {
			pending, err = b.runOperations(ctx, pending)
			return retry.IsTransient(err), err
		})
	}
	return err
}

// runOperations returns the operations to run again. An error that is not transient takes precedence.
func (b *writeBatch) runOperations(ctx context.Context, operations []client.Operation) (pending []client.Operation, err error) {
	results, err := b.target.RunBatch(ctx, operations)
	if err != nil {
		return operations, err
	}
	for index, result := range results {
		transaction := operations[index].Transaction
		var failure *client.Error
		switch {
		case result.Err == nil:
			if b.reportCommit != nil {
				b.reportCommit(transaction)
			}
		case retry.IsTransient(result.Err):
			pending, err = append(pending, operations[index]), result.Err
		case errors.As(result.Err, &failure) && failure.Code == client.CodeConditionFailed:
			failedIndex := failure.FailedCondition
			b.reportConflict(transaction.Writes[failedIndex].Key)
			transaction.Writes = slices.Delete(transaction.Writes, failedIndex, failedIndex+1)
			transaction.Conditions = slices.Delete(transaction.Conditions, failedIndex, failedIndex+1)
			transaction.RequestID = makeRequestID()
			if len(transaction.Writes) > 0 {
				pending = append(pending, operations[index])
			}
		default:
			return nil, result.Err
		}
	}
	return pending, err
}
