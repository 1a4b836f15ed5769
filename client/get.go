package client

import (
	"bytes"
	"context"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
)

// Item is a key with its value. Version increases with every write of the key and is never reused by its cluster.
type Item struct {
	Key     []byte
	Value   []byte
	Version uint64
	// ExpiresAt is the end of the key's [Write.TTL], or zero if it has none. The key stays readable until it is removed.
	ExpiresAt time.Time
	// TTL is at least the rest of the key's lifetime, whatever any wall clock shows. It is zero if ExpiresAt is.
	TTL time.Duration
	// RecoveryToken is as in [WriteResult]. Only a get of the current state sets it.
	RecoveryToken uint64
}

// Get reads key. It fails with [CodeNotFound] if key is absent.
func (c *Client) Get(ctx context.Context, key []byte) (Item, error) {
	result := newWaiter[Item]()
	if call := c.newGetCall(key, result.setResult); call != nil {
		c.runCalls(ctx, result.done, call)
	}
	return result.value, result.err
}

// SubmitGet is the asynchronous form of [Client.Get], with the rules of [Client.SubmitTransaction].
func (c *Client) SubmitGet(key []byte, timeout time.Duration, callback func(Item, error)) {
	if call := c.newGetCall(key, callback); call != nil {
		c.submitCall(call, timeout)
	}
}

type getCall struct {
	router.Call
	callback func(Item, error)
}

// newGetCall copies key. If that is invalid, it runs callback and returns nil.
func (c *Client) newGetCall(key []byte, callback func(Item, error)) *router.Call {
	if err := command.ValidateQuery(&command.Query{Kind: command.QueryGet, Key: key}); err != nil {
		callback(Item{}, wrapError(err))
		return nil
	}
	call := &getCall{callback: callback}
	call.Handler, call.Request.RequireBothSites = call, c.requireBothSites
	call.Request.Shard = base.ShardID(c.ComputeShard(key))
	call.Request.Query = command.Query{Kind: command.QueryGet, Key: bytes.Clone(key), Snapshot: c.snapshot}
	return &call.Call
}

// Finish implements router.Handler.
func (c *getCall) Finish(outcome router.Outcome) {
	failure := convertFailure(outcome)
	if failure == nil {
		var token uint64
		if c.Request.Query.Snapshot == nil {
			token = uint64(outcome.Response.RecoveryToken)
		}
		if items := outcome.Response.Page.Items; len(items) > 0 {
			item := convertItem(items[0])
			item.Key, item.RecoveryToken = c.Request.Query.Key, token
			c.callback(item, nil)
			return
		}
		failure = newError(CodeNotFound, "the key is absent")
		failure.StateID, failure.RecoveryToken = uint64(outcome.Response.StateID), token
	}
	c.callback(Item{}, failure)
}
