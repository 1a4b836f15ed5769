package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// MaxBatchResultSize bounds the bytes of the values that one batch reads. Gets beyond it fail with
// [CodeLimitExceeded].
const MaxBatchResultSize = 32 << 20

// Operation is a write if Transaction is set, and otherwise a get of GetKey. [NewPut] and [NewDelete]
// build the Transaction of a single write.
type Operation struct {
	GetKey      []byte
	Transaction *Transaction
	// RequireBothSites has the effect of [Client.WithBothSites] on this operation.
	RequireBothSites bool
}

// OperationResult has the Item of a get, the result of a write, or an error.
type OperationResult struct {
	Item  Item
	Write WriteResult
	Err   error
}

// RunBatch runs independent operations concurrently, on any shards, and returns their results in the same
// order. It returns an error only if the batch exceeds [MaxOperationCount] or [MaxRequestSize], and then
// runs nothing.
func (c *Client) RunBatch(ctx context.Context, operations []Operation) ([]OperationResult, error) {
	if err := checkBatchLimits(operations); err != nil {
		return nil, wrapError(err)
	}
	results := make([]OperationResult, len(operations))
	unfinished := newCountdown(len(operations))
	var writes, gets []*router.Call
	finishedGets := make(chan struct{}, len(operations))
	var resultSize atomic.Int64
	valueHook := router.GetValueHook(ctx)
	for index, operation := range operations {
		var call *router.Call
		if operation.Transaction != nil {
			call = c.newWriteCall(operation.Transaction, func(result WriteResult, err error) {
				results[index] = OperationResult{Write: result, Err: err}
				unfinished.decrement()
			})
		} else {
			call = c.newGetCall(operation.GetKey, func(item Item, err error) {
				if limitError := checkResultSize(resultSize.Add(int64(len(item.Value)))); err == nil && limitError != nil {
					item, err = Item{}, wrapError(limitError)
				}
				if err == nil && valueHook != nil {
					if err = valueHook(item.Value); err != nil {
						item = Item{}
					}
				}
				results[index] = OperationResult{Item: item, Err: err}
				finishedGets <- struct{}{}
				unfinished.decrement()
			})
		}
		if call == nil {
			continue
		}
		call.Request.RequireBothSites = call.Request.RequireBothSites || operation.RequireBothSites
		if operation.Transaction != nil {
			writes = append(writes, call)
		} else {
			gets = append(gets, call)
		}
	}
	startedAt := time.Now()
	for _, call := range writes {
		c.startCall(ctx, call, 0)
	}
	startGets(ctx, gets, finishedGets, func(call *router.Call) {
		if err := checkResultSize(resultSize.Load()); err != nil {
			call.Cancel(err)
			return
		}
		c.startCall(ctx, call, time.Since(startedAt))
	})
	awaitCalls(ctx, unfinished.done, append(writes, gets...))
	return results, nil
}

func checkResultSize(size int64) error {
	return command.CheckLimit("batch result size", int(size), MaxBatchResultSize)
}

func checkBatchLimits(operations []Operation) error {
	if err := command.CheckLimit("operation count", len(operations), MaxOperationCount); err != nil {
		return err
	}
	size := 0
	for _, operation := range operations {
		size += len(operation.GetKey)
		if operation.Transaction != nil {
			for _, condition := range operation.Transaction.Conditions {
				size += len(condition.Key)
			}
			for _, write := range operation.Transaction.Writes {
				size += len(write.Key) + len(write.Value)
			}
		}
	}
	return command.CheckLimit("request size", size, MaxRequestSize)
}

// countdown closes done when count reaches zero.
type countdown struct {
	count atomic.Int64
	done  chan struct{}
}

func newCountdown(count int) *countdown {
	result := &countdown{done: make(chan struct{})}
	result.count.Store(int64(count) + 1)
	result.decrement()
	return result
}

func (c *countdown) decrement() {
	if c.count.Add(-1) == 0 {
		close(c.done)
	}
}
