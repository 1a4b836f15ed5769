package client

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/scanmerge"
)

// A merged page promises only that the read of each key is linearizable. So a shard does not wait for its unfinished transactions,
// and returns a placeholder for each of their keys. The page then waits once, for the gets of the placeholders that it contains.

// The number of unfinished gets grows from maxScanWindow to maxPlaceholderWindow.
const maxPlaceholderWindow = 512

// The Source of a keyRead is the key.
type (
	keyRead   = scanmerge.Read[[]byte]
	keyResult = scanmerge.Result[[]byte]
)

// resolvePlaceholders reads the keys of the placeholders in items, which it modifies. The page has HasMore if it may omit the last ones.
func (s *orderedScan) resolvePlaceholders(ctx context.Context, items []command.Item, limits command.PageLimits) (command.Page, error) {
	var reads []keyRead
	finalItems, after := items[:0], s.query.After
	for _, item := range items {
		if item.IsPlaceholder() {
			reads = append(reads, keyRead{Source: item.Key, After: after, Limit: 1})
		} else {
			finalItems = append(finalItems, item)
		}
		after = item.Key
	}
	if len(reads) == 0 {
		return command.Page{Items: items}, nil
	}
	return s.finishMerge(scanmerge.ReadPage(ctx, reads, scanmerge.Options[[]byte]{
		Limit: limits.ItemCount, MaxSize: limits.Size, Items: finalItems, SoftDeadline: time.Now().Add(time.Until(s.deadline) / 2),
		InitialWindow: maxScanWindow, MaxWindow: maxPlaceholderWindow, StartReads: s.startGets,
	}))
}

func (s *orderedScan) startGets(reads []keyRead, _ []byte, results chan<- keyResult) {
	for _, read := range reads {
		call := &placeholderCall{deferred: s.deferred, read: read, results: results}
		call.Handler = call
		query := command.Query{Kind: command.QueryGet, Key: read.Source, Snapshot: s.query.Snapshot}
		s.submitQuery(&call.Call, base.ShardID(s.client.ComputeShard(query.Key)), query)
	}
}

type placeholderCall struct {
	router.Call
	deferred *deferredWait
	read     keyRead
	results  chan<- keyResult
}

// Finish implements router.Handler.
func (c *placeholderCall) Finish(outcome router.Outcome) {
	result := keyResult{Read: c.read}
	if failure := convertFailure(outcome); failure != nil {
		result.Err = failure
	} else {
		c.deferred.addResponse(outcome.Response)
		for _, item := range outcome.Response.Page.Items {
			item.Key = c.read.Source
			result.Items = append(result.Items, item)
		}
	}
	c.results <- result
}
