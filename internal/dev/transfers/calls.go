package transfers

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
)

// Client is the part of client.Client that opens and audits accounts.
type Client interface {
	SubmitGet(key []byte, timeout time.Duration, done func(client.Item, error))
	SubmitTransaction(transaction *client.Transaction, timeout time.Duration, done func(client.WriteResult, error))
}

const maxConcurrency = 2048

// runCalls starts the calls from 0 to count-1, and stops at the first failure. It repeats those that were refused as
// overloaded, each time with fewer in flight.
func runCalls(ctx context.Context, count int, startCall func(index int, done func(error))) error {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for concurrency := maxConcurrency; len(indexes) > 0 && ctx.Err() == nil; concurrency /= 4 {
		var refused []int
		var mutex sync.Mutex // Guards refused.
		window := make(chan struct{}, concurrency)
		for _, index := range indexes {
			if ctx.Err() != nil {
				break
			}
			window <- struct{}{}
			startCall(index, func(err error) {
				if client.GetCode(err) == client.CodeOverloaded && concurrency >= 4 {
					mutex.Lock()
					refused = append(refused, index)
					mutex.Unlock()
				} else if err != nil {
					cancel(err)
				}
				<-window
			})
		}
		for range concurrency {
			window <- struct{}{}
		}
		indexes = refused
	}
	return context.Cause(ctx)
}

// readKeys calls visit concurrently for different indexes. The item of an absent key has the version zero.
func readKeys(ctx context.Context, reader Client, count int, makeKey func(index int) []byte, visit func(index int, item client.Item)) error {
	return runCalls(ctx, count, func(index int, done func(error)) {
		key := makeKey(index)
		reader.SubmitGet(key, 0, func(item client.Item, err error) {
			if err != nil && client.GetCode(err) != client.CodeNotFound {
				done(fmt.Errorf("get key=%q: %w", key, err))
				return
			}
			visit(index, item)
			done(nil)
		})
	})
}

// OpenAccounts creates every balance, and must precede the first payment.
func (p *Plan) OpenAccounts(ctx context.Context, writer Client) error {
	value := strconv.AppendInt(nil, openingBalance, 10)
	err := runCalls(ctx, len(p.balanceKeys), func(account int, done func(error)) {
		writer.SubmitTransaction(client.NewPut(p.balanceKeys[account], value), 0, func(_ client.WriteResult, err error) { done(err) })
	})
	if err != nil {
		return fmt.Errorf("open the accounts: %w", err)
	}
	return nil
}

// GetOpeningTotal returns the sum of the balances that OpenAccounts creates.
func (p *Plan) GetOpeningTotal() int64 { return int64(len(p.balanceKeys)) * openingBalance }
