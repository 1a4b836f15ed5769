package client

import (
	"cmp"
	"context"
	"time"

	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/router"
)

// submitCall starts call. A negative timeout has already expired.
func (c *Client) submitCall(call *router.Call, timeout time.Duration) {
	if timeout < 0 {
		call.Cancel(context.DeadlineExceeded)
		return
	}
	call.Request.Timeout = cmp.Or(timeout, c.timeout)
	c.router.Submit(call)
}

// runCalls submits calls and returns once done is signaled, which their Handlers must do after the last
// of them has finished.
func (c *Client) runCalls(ctx context.Context, done <-chan struct{}, calls ...*router.Call) {
	if ctx.Err() == nil {
		deadline, hasDeadline := ctx.Deadline()
		for _, call := range calls {
			var timeout time.Duration
			if hasDeadline { // The process can be paused between two calls.
				timeout = cmp.Or(time.Until(deadline), -1)
			}
			if call.Request.Generation != 0 {
				call.InputAge = inputage.GetAge(ctx)
			}
			c.submitCall(call, timeout)
		}
	}
	select {
	case <-done:
	case <-ctx.Done():
		for _, call := range calls {
			call.Cancel(ctx.Err())
		}
		<-done
	}
}

// waiter turns a callback into a return value.
type waiter[T any] struct {
	value T
	err   error
	done  chan struct{}
}

func newWaiter[T any]() *waiter[T] { return &waiter[T]{done: make(chan struct{})} }

func (w *waiter[T]) setResult(value T, err error) {
	w.value, w.err = value, err
	close(w.done)
}
