package server

import (
	"context"
	"iter"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/security"
)

// guardedClient is the only way from a gRPC or HTTP handler to keys. The embedded client has the node's certificate, so
// nothing after it checks the caller's.
type guardedClient struct {
	embedded *client.Client
	guard    *access.Guard
}

func guardClient(ctx context.Context, embedded *client.Client) guardedClient {
	return guardedClient{embedded, access.GetGuard(ctx)}
}

func (c guardedClient) GetSnapshot() client.Snapshot { return c.embedded.GetSnapshot() }

func (c guardedClient) CreateSnapshot(ctx context.Context) (client.Snapshot, error) {
	return c.embedded.CreateSnapshot(ctx)
}

func (c guardedClient) Get(ctx context.Context, key []byte) (client.Item, error) {
	if err := c.guard.CheckKey(access.OperationGet, key); err != nil {
		return client.Item{}, makeForbidden(err)
	}
	c.guard.AddTotals(1, 0)
	return c.embedded.Get(ctx, key)
}

func (c guardedClient) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	if err := c.checkTransaction(transaction); err != nil {
		return client.WriteResult{}, makeForbidden(err)
	}
	c.guard.AddTotals(0, 1)
	return c.getWriter().Commit(ctx, transaction)
}

// getWriter keeps a caller with prefixes from predicting the request IDs that are generated for other callers.
func (c guardedClient) getWriter() *client.Client {
	if c.guard.HasPrefixes() {
		return c.embedded.WithNewRequestIDs()
	}
	return c.embedded
}

func (c guardedClient) checkTransaction(transaction *client.Transaction) error {
	err := c.guard.CheckRole(access.OperationWrite, security.RoleWrite)
	if err == nil {
		err = c.guard.CheckRequestID(transaction.RequestID)
	}
	for index := 0; index < len(transaction.Writes) && err == nil; index++ {
		err = c.guard.CheckKey(access.OperationWrite, transaction.Writes[index].Key)
	}
	for index := 0; index < len(transaction.Conditions) && err == nil; index++ {
		err = c.guard.CheckKey(access.OperationWrite, transaction.Conditions[index].Key)
	}
	return err
}

// RunBatch refuses all operations if it refuses one.
func (c guardedClient) RunBatch(ctx context.Context, operations []client.Operation) (_ []client.OperationResult, err error) {
	writeCount := 0
	for index := range operations {
		if transaction := operations[index].Transaction; transaction != nil {
			writeCount, err = writeCount+1, c.checkTransaction(transaction)
		} else {
			err = c.guard.CheckKey(access.OperationGet, operations[index].GetKey)
		}
		if err != nil {
			return nil, newRefusal(client.CodeForbidden, "operations[%d]: %v", index, err)
		}
	}
	c.guard.AddTotals(len(operations)-writeCount, writeCount)
	return c.getWriter().RunBatch(ctx, operations)
}

func (c guardedClient) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	if err := c.guard.CheckPrefix(access.OperationScan, options.Prefix); err != nil {
		return client.ScanPage{}, makeForbidden(err)
	}
	page, err := c.embedded.Scan(ctx, options)
	counts := access.Counts{RequestCount: 1, KeyCount: int64(len(page.Items))}
	for _, item := range page.Items {
		counts.ByteCount += int64(len(item.Key) + len(item.Value))
	}
	c.guard.RecordScan(options.Prefix, c.GetSnapshot().String(), counts)
	return page, err
}

// ReadFeedPages checks the certificate again for each page, because a feed outlasts its revocation.
func (c guardedClient) ReadFeedPages(ctx context.Context, options client.FeedOptions) iter.Seq2[[]client.FeedEvent, error] {
	return func(yield func([]client.FeedEvent, error) bool) {
		if err := c.guard.CheckPrefix(access.OperationFeed, options.Prefix); err != nil {
			yield(nil, makeForbidden(err))
			return
		}
		c.guard.RecordFeed(options.Prefix, access.Counts{RequestCount: 1})
		for events, err := range c.embedded.ReadFeedPages(ctx, options) {
			if err == nil {
				err = c.admitFeedPage(options.Prefix, events)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(events, nil) {
				return
			}
		}
	}
}

// admitFeedPage removes the request IDs for a caller with prefixes, because an ID can name another key, or be a secret of its writer.
func (c guardedClient) admitFeedPage(prefix []byte, events []client.FeedEvent) error {
	if err := c.guard.CheckPrefix(access.OperationFeed, prefix); err != nil {
		return makeForbidden(err)
	}
	var counts access.Counts
	for index := range events {
		change := &events[index].Change
		if c.guard.HasPrefixes() {
			change.RequestID = nil
		}
		for _, write := range change.Writes {
			counts.KeyCount, counts.ByteCount = counts.KeyCount+1, counts.ByteCount+int64(len(write.Key)+len(write.Value))
		}
	}
	if counts.KeyCount > 0 {
		c.guard.RecordFeed(prefix, counts)
	}
	return nil
}
