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
	for _, call := range calls {
		c.startCall(ctx, call, 0)
	}
	awaitCalls(ctx, done, calls)
}

// startCall submits call unless ctx has ended. elapsed is the part of the client's timeout that its operation has used.
func (c *Client) startCall(ctx context.Context, call *router.Call, elapsed time.Duration) {
	if ctx.Err() != nil {
		return
	}
	timeout := c.router.GetMaxTimeout() - elapsed
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // The process can be paused between two calls.
		timeout = min(timeout, time.Until(deadline))
	} else if c.timeout > 0 {
		timeout = min(timeout, c.timeout-elapsed)
	}
	if call.Request.Command != nil && !call.HasGeneratedID {
		call.InputAge = inputage.GetAge(ctx)
	}
	c.submitCall(call, cmp.Or(timeout, -1))
}

// awaitCalls cancels calls if ctx ends before done is signaled.
func awaitCalls(ctx context.Context, done <-chan struct{}, calls []*router.Call) {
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
