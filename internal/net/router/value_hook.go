package router

import "context"

// ValueHook receives each value that a batch has read, on any goroutine. If it returns an error, the value
// is dropped and its get fails with that error. A server uses it to charge the values to its memory limit.
type ValueHook func(value []byte) error

type valueHookKey struct{}

// WithValueHook returns a context for client.Client.RunBatch.
func WithValueHook(ctx context.Context, hook ValueHook) context.Context {
	return context.WithValue(ctx, valueHookKey{}, hook)
}

// GetValueHook returns the hook of ctx, or nil.
func GetValueHook(ctx context.Context) ValueHook {
	hook, _ := ctx.Value(valueHookKey{}).(ValueHook)
	return hook
}
