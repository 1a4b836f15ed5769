package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/net/feedreader"
)

// FeedHeartbeatInterval is the longest time between two pages of [Client.ReadFeedPages].
const FeedHeartbeatInterval = 3 * time.Second

// FeedOptions select a part of the change feed. It starts after Cursor, after Snapshot, or else with the cursor of a new snapshot.
type FeedOptions struct {
	// Prefix omits the writes of other keys, and the changes without any other write.
	Prefix []byte
	// Cursor is that of a [FeedEvent], from any interface.
	Cursor string
	// Snapshot is for a consumer that has read that snapshot, as an export does.
	Snapshot Snapshot
	// Until, unless it is zero, ends the feed with the cursor of this snapshot. It needs Cursor or Snapshot.
	Until Snapshot
	// IncludeSingleSite also delivers the changes that a promotion can drop, and then a [FeedRollback]. Otherwise the feed pauses
	// while the secondary site is unreachable or behind.
	IncludeSingleSite bool
	// RetryTimeout, unless it is zero, ends the feed with [CodeUnavailable] once no replica of some shard has answered for that long.
	RetryTimeout time.Duration
	// BufferSize is in bytes. The feed uses a small multiple of it. The default is 64 MiB.
	BufferSize int
}

// ParseFeedSnapshots returns options with the Snapshot and the Until of two tokens. Either may be empty.
func ParseFeedSnapshots(snapshotToken, untilToken string) (options FeedOptions, err error) {
	if snapshotToken != "" {
		if options.Snapshot, err = ParseSnapshot(snapshotToken); err != nil {
			return options, err
		}
	}
	if untilToken != "" {
		options.Until, err = ParseSnapshot(untilToken)
	}
	return options, err
}

// ReadFeed iterates over every change, and follows node failures, moves, switchovers and promotions. Each transaction is one
// [Change], and the changes of a key are in order. A consumer that stores each [FeedCursor] atomically with the effects of the
// changes before it, and continues from the last one, processes each change once.
//
// It stops after an error, which invalidates the changes after the last cursor. The cursor stays valid unless the code is
// [CodeSnapshotExpired] or [CodeChangesLost]. A retained key or value keeps up to 1 MiB of other changes in memory.
func (c *Client) ReadFeed(ctx context.Context, options FeedOptions) iter.Seq2[FeedEvent, error] {
	return func(yield func(FeedEvent, error) bool) {
		for events, err := range c.ReadFeedPages(ctx, options) {
			if err != nil {
				yield(FeedEvent{}, err)
			}
			for _, event := range events {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

// ReadFeedPages is [Client.ReadFeed] in pages of up to 256 KiB, or of one larger change. While the feed waits, it yields an
// empty page after each [FeedHeartbeatInterval].
func (c *Client) ReadFeedPages(ctx context.Context, options FeedOptions) iter.Seq2[[]FeedEvent, error] {
	return func(yield func([]FeedEvent, error) bool) {
		wakeups := make(chan struct{}, 1)
		memory := membudget.GetBudget(ctx).OpenShare()
		defer memory.Close()
		reader, err := c.newFeedReader(options, memory, func() { sendSignal(wakeups) })
		if err != nil {
			yield(nil, err)
			return
		}
		// The next changes are read and joined while the caller processes these.
		queue := newFeedQueue(cmp.Or(options.BufferSize, feedreader.DefaultBufferSize), memory)
		pollContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer close(queue.pages)
			defer reader.Close()
			err = queue.fillQueue(pollContext, reader, wakeups, options.IncludeSingleSite)
		}()
		for page, isOpen := queue.takePage(); isOpen; page, isOpen = queue.takePage() {
			if ctx.Err() != nil {
				yield(nil, wrapError(ctx.Err()))
				return
			}
			if !yield(page, nil) {
				return
			}
		}
		if !errors.Is(err, feedreader.ErrFinished) {
			yield(nil, wrapError(err))
		}
	}
}

func (c *Client) newFeedReader(options FeedOptions, memory *membudget.Share, wake func()) (*feedreader.Reader, error) {
	start := feedreader.Cursor{Snapshot: options.Snapshot.id}
	var err error
	switch {
	case options.RetryTimeout < 0 || options.BufferSize < 0:
		return nil, newError(CodeInvalid, fmt.Sprintf("RetryTimeout=%s and BufferSize=%d must not be negative", options.RetryTimeout, options.BufferSize))
	case options.Cursor != "" && !start.Snapshot.IsZero():
		return nil, newError(CodeInvalid, "both a cursor and a snapshot are set, expected at most one")
	case options.Cursor != "":
		if start, err = feedreader.ParseCursor(options.Cursor); err != nil {
			return nil, wrapError(err)
		}
	}
	return feedreader.New(c.router, feedreader.Options{
		Start: start, Until: options.Until.id, Prefix: slices.Clone(options.Prefix), IncludesSingleSite: options.IncludeSingleSite,
		BufferSize: options.BufferSize, Memory: memory, RetryTimeout: options.RetryTimeout, Wake: wake,
	}), nil
}
