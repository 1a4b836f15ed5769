package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/scanmerge"
)

// The limits of a merged page of [Client.ScanPages]. Each merged page visits every shard, so a large one costs less
// per key.
const (
	maxMergedItemCount = 128 * MaxScanLimit
	maxMergedGrowth    = 8
	maxMergedSize      = 32 << 20
)

// A node runs three merged pages at a time, so more than maxConcurrentMergeCount of one Client would only take each
// other's positions in its queue. Further ones wait up to maxMergeWait.
const (
	maxConcurrentMergeCount = 6
	maxMergeWait            = 2 * time.Second
)

const (
	// estimateLastKey reads one in sampleDivisor shards.
	sampleDivisor = 128
	// targetFillPercent leaves room in a page for the error of that estimate.
	targetFillPercent = 85
)

type (
	groupRead   = scanmerge.Read[router.ShardGroup]
	groupResult = scanmerge.Result[router.ShardGroup]
)

// pageLimits end a merged page with the item that reaches itemCount items or size bytes.
type pageLimits struct{ itemCount, size int }

// orderedScan reads one page of all shards in key order. It asks each node for the shards that it presumably serves.
// Shards that a node refuses go to the next candidate, and finally to the router one by one.
type orderedScan struct {
	client   *Client
	query    command.Query
	deadline time.Time
	deferred *deferredWait
	// lastKey, unless nil, is the inclusive end of the page.
	lastKey []byte
	// calls are the requests of this page so far.
	calls []*groupCall
}

// acquireMergeSlot leaves at least half of the time until deadline for the page.
func (c *Client) acquireMergeSlot(ctx context.Context, deadline time.Time) error {
	select {
	case c.mergedPageSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return wrapError(ctx.Err())
	case <-time.After(max(min(maxMergeWait, time.Until(deadline)/2), time.Millisecond)):
		return newError(CodeOverloaded, fmt.Sprintf("the client is running %d other ordered scans without a {tag}", maxConcurrentMergeCount))
	}
}

// readMergedPage reads one page of all shards. It sizes the next one to take a third of the timeout. A fixed duration
// could be below that of visiting the shards of a busy cluster, and the pages would then never grow.
func (c *Client) readMergedPage(ctx context.Context, scan *scanState, deadline time.Time) (err error) {
	maxDuration := time.Until(deadline) / 3
	if err := c.acquireMergeSlot(ctx, deadline); err != nil {
		return err
	}
	defer func() { <-c.mergedPageSlots }()
	start := time.Now()
	limits := pageLimits{scan.mergedLimit, min(command.ComputePageSize(scan.mergedLimit), maxMergedSize)}
	shards := make([]base.ShardID, c.GetShardCount())
	for index := range shards {
		shards[index] = base.ShardID(index)
	}
	ordered := &orderedScan{client: c, query: scan.query, deadline: deadline, deferred: scan.deferred}
	if limits.size > command.MaxPageSize {
		if ordered.lastKey, err = ordered.estimateLastKey(ctx, shards, limits); err != nil {
			return err
		}
	}
	page, err := ordered.mergeShards(ctx, shards, limits)
	if err != nil {
		return err
	}
	hasReachedEnd := scan.truncateAtEndKey(&page)
	scan.items = make([]Item, len(page.Items))
	for index, item := range page.Items {
		scan.items[index], scan.query.After = convertItem(item), item.Key
	}
	switch {
	case page.HasMore:
	case ordered.lastKey != nil && !hasReachedEnd:
		scan.query.After = ordered.lastKey
	default:
		scan.shard = scan.endShard
	}
	growth := min(maxDuration.Seconds()/time.Since(start).Seconds(), maxMergedGrowth)
	scan.mergedLimit = min(max(int(growth*float64(limits.itemCount)), scan.query.Limit), maxMergedItemCount)
	return nil
}

// estimateLastKey returns a key up to which shards hold about targetFillPercent of limits, or nil if all their keys may
// fit. With that bound, a shard reads no key that the merge then drops. Keys are hashed, so a sample of the shards
// reaches its share of limits at about the same key. A bad estimate costs only time.
func (s *orderedScan) estimateLastKey(ctx context.Context, shards []base.ShardID, limits pageLimits) ([]byte, error) {
	sampleCount := max(len(shards)/sampleDivisor, 1)
	scaleLimit := func(limit int) int { return max(limit/100*targetFillPercent*sampleCount/len(shards), 1) }
	// The sample moves with the cursor, so that a shard with one large {tag} does not shorten every page.
	first := int(xxhash.Sum64(s.query.After) % uint64(len(shards)-sampleCount+1))
	sampleLimits := pageLimits{scaleLimit(limits.itemCount), scaleLimit(limits.size)}
	page, err := s.mergeShards(ctx, shards[first:first+sampleCount], sampleLimits)
	if err != nil || !page.HasMore {
		return nil, err
	}
	return page.Items[len(page.Items)-1].Key, nil
}

func (s *orderedScan) mergeShards(ctx context.Context, shards []base.ShardID, limits pageLimits) (command.Page, error) {
	// The share of each chunk fits into one response. A second request would visit its shards again.
	chunkSize := max(len(shards)*command.MaxPageSize/limits.size, 1)
	var reads []groupRead
	for _, read := range s.planReads(groupRead{After: s.query.After}, shards) {
		for read.Source.Shards = range slices.Chunk(read.Source.Shards, chunkSize) {
			reads = append(reads, read)
		}
	}
	for index := range reads {
		// Any one node can fill a page of Scan, which therefore needs no second request.
		share := limits.itemCount * len(reads[index].Source.Shards) / len(shards)
		reads[index].Limit = min(share+MaxScanLimit, limits.itemCount)
	}
	page, err := scanmerge.ReadPage(ctx, reads, scanmerge.Options[router.ShardGroup]{
		Limit: limits.itemCount, MaxSize: limits.size,
		InitialWindow: maxScanWindow, MaxWindow: maxScanWindow, StartReads: s.startReads,
	})
	if err == nil {
		return page, nil
	}
	for _, call := range s.calls { // The other nodes would still read their shards, at the expense of other scans.
		call.Cancel(context.Canceled)
	}
	if GetCode(err) == "" {
		return page, wrapError(err)
	}
	return page, err
}

// planReads returns the reads that replace failed for shards.
func (s *orderedScan) planReads(failed groupRead, shards []base.ShardID) (reads []groupRead) {
	for _, group := range s.client.router.GroupShards(shards, s.query.Snapshot != nil, failed.Source.TriedNodes) {
		reads = append(reads, groupRead{Source: group, After: failed.After, Limit: failed.Limit})
	}
	return reads
}

func (s *orderedScan) startReads(reads []groupRead, lastKey []byte, results chan<- groupResult) {
	if lastKey == nil {
		lastKey = s.lastKey
	}
	for _, read := range reads {
		query, scope := s.query, command.ScanScope{First: s.query.GetScope().First, Last: lastKey}
		query.Scope, query.After, query.Limit = &scope, read.After, min(read.Limit, command.MaxPageItemCount)
		if read.Source.Node != 0 {
			scope.Shards, query.Limit = read.Source.Shards, min(read.Limit, command.MaxNodePageItemCount)
		}
		call := &groupCall{scan: s, read: read, results: results}
		call.Handler, call.Node = call, read.Source.Node
		call.Request = s.client.makeScanRequest(read.Source.Shards[0], query)
		s.calls = append(s.calls, call)
		s.client.submitCall(&call.Call, cmp.Or(time.Until(s.deadline), -1))
	}
}

type groupCall struct {
	router.Call
	scan    *orderedScan
	read    groupRead
	results chan<- groupResult
}

// Finish implements router.Handler.
func (c *groupCall) Finish(outcome router.Outcome) {
	result := groupResult{Read: c.read}
	if errors.Is(outcome.Err, router.ErrNodeRefused) {
		result.Retries = c.scan.planReads(c.read, c.read.Source.Shards)
	} else if failure := convertFailure(outcome); failure != nil {
		result.Err = failure
	} else {
		c.scan.deferred.addResponse(outcome.Response)
		page := &outcome.Response.Page
		result.Items, result.HasMore = slices.Clone(page.Items), page.HasMore
		result.Retries = c.scan.planReads(c.read, page.RefusedShards)
		result.Source.Shards = subtractShards(c.read.Source.Shards, page.RefusedShards)
		result.HasMore = result.HasMore && len(result.Source.Shards) > 0 // Otherwise the retries cover every shard.
	}
	c.results <- result
}

// subtractShards sorts removed, and does not modify shards.
func subtractShards(shards, removed []base.ShardID) []base.ShardID {
	slices.Sort(removed)
	return slices.DeleteFunc(slices.Clone(shards), func(shard base.ShardID) bool {
		_, isRemoved := slices.BinarySearch(removed, shard)
		return isRemoved
	})
}
