package workload

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/client"
)

// callWorkers runs blocking calls on at most maxCount goroutines, which it reuses. Further calls wait in tasks, where
// they cost no CPU time. A goroutine for each would slow the generator just when it is behind.
type callWorkers struct {
	tasks    chan func()
	maxCount int64
	// pendingCount counts the waiting and the running calls.
	workerCount, pendingCount atomic.Int64
}

func (w *callWorkers) startCall(timeout time.Duration, call func(context.Context)) {
	deadline := time.Now().Add(cmp.Or(timeout, defaultCallTimeout))
	requiredCount := min(w.pendingCount.Add(1), w.maxCount)
	for count := w.workerCount.Load(); count < requiredCount; count = w.workerCount.Load() {
		if w.workerCount.CompareAndSwap(count, count+1) {
			go w.runTasks()
		}
	}
	w.tasks <- func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		call(ctx)
	}
}

func (w *callWorkers) runTasks() {
	for task := range w.tasks {
		task()
		w.pendingCount.Add(-1)
	}
}

func (w *callWorkers) stopWorkers() { close(w.tasks) }

// callClient implements Client with the blocking calls of a caller.
type callClient struct {
	// Client is a Go client, which provides the shard count and the generation.
	Client
	workers *callWorkers
	caller  caller
}

func (c *callClient) SubmitGet(key []byte, timeout time.Duration, done func(client.Item, error)) {
	key = bytes.Clone(key)
	c.workers.startCall(timeout, func(ctx context.Context) {
		item, err := c.caller.getItem(ctx, key)
		done(item, classifyCallError(err, client.OutcomeNotApplied))
	})
}

func (c *callClient) SubmitTransaction(transaction *client.Transaction, timeout time.Duration, done func(client.WriteResult, error)) {
	transaction = cloneTransaction(transaction)
	c.workers.startCall(timeout, func(ctx context.Context) {
		result, err := c.caller.commitTransaction(ctx, transaction)
		done(result, classifyCallError(err, client.OutcomeUnknown))
	})
}

// classifyCallError gives outcome to a failure that the server did not report.
func classifyCallError(err error, outcome client.Outcome) error {
	if err == nil || client.GetCode(err) != "" {
		return err
	}
	return &client.Error{Code: client.CodeUnavailable, Outcome: outcome, Message: err.Error()}
}

// cloneTransaction copies the buffers of original, which the generator reuses.
func cloneTransaction(original *client.Transaction) *client.Transaction {
	clone := *original
	clone.RequestID = bytes.Clone(clone.RequestID)
	clone.Conditions, clone.Writes = slices.Clone(clone.Conditions), slices.Clone(clone.Writes)
	for index := range clone.Conditions {
		clone.Conditions[index].Key = bytes.Clone(clone.Conditions[index].Key)
	}
	for index := range clone.Writes {
		write := &clone.Writes[index]
		write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
		if write.Add != nil {
			write.Add = new(*write.Add)
		}
	}
	return &clone
}
