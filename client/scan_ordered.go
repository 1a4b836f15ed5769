package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/scanmerge"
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
	// targetFillPercent leaves room in a page, and in a response, for the error of an estimate.
	targetFillPercent = 85
)

// The first read of a group of shards asks for twice its share of the page, and these margins. The responses of all
// nodes together are then a few pages, and a second request is rare.
const (
	shareMarginItemCount = 32
	shareMarginSize      = 16 << 10
)

type (
	groupRead   = scanmerge.Read[router.ShardGroup]
	groupResult = scanmerge.Result[router.ShardGroup]
)

// orderedScan reads one page of all shards in key order. It asks each node for the shards that it presumably serves.
// Shards that a node refuses go to the next candidate, and finally to the router one by one.
type orderedScan struct {
	client     *Client
	query      command.Query
	isExtended bool
	// allowsPlaceholders requires isExtended.
	allowsPlaceholders bool
	// From softDeadline on, a merge returns the part of the page that is complete.
	softDeadline, deadline time.Time
	deferred               *deferredWait
	// lastKey, unless nil, is the inclusive end of the page. The scan may have further keys.
	lastKey []byte
	// calls are the requests of the current merge.
	calls []*router.Call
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

// readMergedPage reads one page of all shards.
func (c *Client) readMergedPage(ctx context.Context, scan *scanState, deadline time.Time) error {
	if err := c.acquireMergeSlot(ctx, deadline); err != nil {
		return err
	}
	defer func() { <-c.mergedPageSlots }()
	ordered := &orderedScan{
		client: c, isExtended: scan.isExtended, allowsPlaceholders: scan.isExtended, deferred: scan.deferred,
		softDeadline: time.Now().Add(time.Until(deadline) / 2), deadline: deadline,
	}
	err := ordered.advanceScan(ctx, scan)
	// While transactions delete keys in order, the placeholders of absent keys would fill the following pages too.
	if err != nil || !ordered.allowsPlaceholders || len(scan.items) > 0 || scan.shard == scan.endShard || time.Now().After(ordered.softDeadline) {
		return err
	}
	ordered.allowsPlaceholders = false
	return ordered.advanceScan(ctx, scan)
}

// advanceScan reads the items after the cursor of scan, and moves it.
func (s *orderedScan) advanceScan(ctx context.Context, scan *scanState) error {
	s.query, s.lastKey = scan.query, nil
	page, err := s.readKeys(ctx, scan.sizer.limits)
	if err != nil {
		return err
	}
	hasReachedEnd, lastKey := scan.truncateAtEndKey(&page), s.lastKey
	if page.HasMore {
		lastKey = page.Items[len(page.Items)-1].Key
	} else if hasReachedEnd {
		lastKey = nil
	}
	if page, err = s.resolvePlaceholders(ctx, page.Items, scan.sizer.limits); err != nil {
		return err
	}
	if page.HasMore {
		lastKey = page.Items[len(page.Items)-1].Key
	}
	scan.items = make([]Item, len(page.Items))
	for index, item := range page.Items {
		scan.items[index] = convertItem(item)
	}
	if scan.query.After = lastKey; lastKey == nil {
		scan.shard = scan.endShard
	}
	return nil
}

// readKeys returns a page that may have placeholders. Without HasMore, it has all keys up to s.lastKey.
func (s *orderedScan) readKeys(ctx context.Context, limits command.PageLimits) (command.Page, error) {
	page, err := s.readCursorTag(ctx, limits)
	if err != nil || page.HasMore {
		return page, err
	}
	shards := make([]base.ShardID, s.client.GetShardCount())
	for index := range shards {
		shards[index] = base.ShardID(index)
	}
	if limits.ItemCount > MaxScanLimit || limits.Size > command.MaxPageSize {
		if s.lastKey, err = s.estimateLastKey(ctx, shards, limits); err != nil {
			return command.Page{}, err
		}
	}
	return s.mergeReads(ctx, s.planFirstReads(shards, limits), limits)
}

// readCursorTag reads the keys that follow the cursor and equal it up to the end of its {tag}. Those are in one shard, and no
// other key sorts between them. If they make a page by themselves, it has HasMore.
func (s *orderedScan) readCursorTag(ctx context.Context, limits command.PageLimits) (command.Page, error) {
	after := s.query.After
	tag, found := topology.FindTag(after)
	braceIndex := bytes.IndexByte(after, '{') + 1 + len(tag)
	if !found || braceIndex == len(after)-1 {
		return command.Page{}, nil
	}
	tagScan := *s
	tagScan.lastKey = slices.Concat(after[:braceIndex], []byte{'}' + 1})
	source := router.ShardGroup{Shards: []base.ShardID{base.ShardID(s.client.ComputeShard(after))}}
	page, err := tagScan.mergeReads(ctx, []groupRead{{Source: source, After: after, Limit: limits.ItemCount, MaxSize: limits.Size}}, limits)
	page.HasMore = page.HasMore || len(page.Items) >= s.query.Limit
	return page, err
}

// estimateLastKey returns a key up to which shards hold about targetFillPercent of limits, or nil if all their keys may
// fit. With that bound, a shard reads no key that the merge then drops. Keys are hashed, so a sample of the shards
// reaches its share of limits at about the same key. A bad estimate costs only time.
func (s *orderedScan) estimateLastKey(ctx context.Context, shards []base.ShardID, limits command.PageLimits) ([]byte, error) {
	sampleCount := max(len(shards)/sampleDivisor, 1)
	scaleLimit := func(limit int) int { return max(limit/100*targetFillPercent*sampleCount/len(shards), 1) }
	// The sample moves with the cursor, so that a shard with one large {tag} does not shorten every page.
	first := int(xxhash.Sum64(s.query.After) % uint64(len(shards)-sampleCount+1))
	sampleLimits := command.PageLimits{ItemCount: scaleLimit(limits.ItemCount), Size: scaleLimit(limits.Size)}
	page, err := s.mergeReads(ctx, s.planFirstReads(shards[first:first+sampleCount], sampleLimits), sampleLimits)
	if err != nil || !page.HasMore {
		return nil, err
	}
	return page.Items[len(page.Items)-1].Key, nil
}

// planFirstReads divides the shards of each node so that the share of each group fits into one response. A second request
// would visit its shards again.
func (s *orderedScan) planFirstReads(shards []base.ShardID, limits command.PageLimits) (reads []groupRead) {
	shardCount := len(shards) * targetFillPercent / 100
	chunkSize := min(shardCount*maxResponseLimits.Size/limits.Size, shardCount*maxResponseLimits.ItemCount/limits.ItemCount)
	for _, read := range s.planReads(groupRead{After: s.query.After}, shards) {
		for read.Source.Shards = range slices.Chunk(read.Source.Shards, max(chunkSize, 1)) {
			read.Limit = min(2*limits.ItemCount*len(read.Source.Shards)/len(shards)+shareMarginItemCount, limits.ItemCount)
			read.MaxSize = min(2*limits.Size*len(read.Source.Shards)/len(shards)+shareMarginSize, limits.Size)
			reads = append(reads, read)
		}
	}
	return reads
}

func (s *orderedScan) mergeReads(ctx context.Context, reads []groupRead, limits command.PageLimits) (command.Page, error) {
	return s.finishMerge(scanmerge.ReadPage(ctx, reads, scanmerge.Options[router.ShardGroup]{
		Limit: limits.ItemCount, MaxSize: limits.Size, SoftDeadline: s.softDeadline,
		InitialWindow: maxScanWindow, MaxWindow: maxScanWindow, StartReads: s.startReads,
	}))
}

// finishMerge takes the results of scanmerge.ReadPage.
func (s *orderedScan) finishMerge(page command.Page, err error) (command.Page, error) {
	for _, call := range s.calls { // A node would still read its shards, at the expense of other scans.
		call.Cancel(context.Canceled)
	}
	if s.calls = nil; err != nil && GetCode(err) == "" {
		return page, wrapError(err)
	}
	return page, err
}

// planReads returns the reads that replace failed for shards.
func (s *orderedScan) planReads(failed groupRead, shards []base.ShardID) (reads []groupRead) {
	for _, failed.Source = range s.client.router.GroupShards(shards, s.query.Snapshot != nil, failed.Source.TriedNodes) {
		reads = append(reads, failed)
	}
	return reads
}

func (s *orderedScan) startReads(reads []groupRead, lastKey []byte, results chan<- groupResult) {
	for _, read := range reads {
		query, scope := s.query, s.query.GetScope()
		if lastKey != nil {
			scope.Last = lastKey
		} else if s.lastKey != nil {
			scope.Last = s.lastKey
		}
		query.Scope, query.After, query.Limit = &scope, read.After, min(read.Limit, maxResponseLimits.ItemCount)
		if read.Source.Node != 0 {
			scope.Shards = read.Source.Shards
		}
		if s.isExtended {
			scope.MaxSize, scope.AllowsPlaceholders = min(read.MaxSize, maxResponseLimits.Size), s.allowsPlaceholders
		} else if read.Source.Node == 0 {
			query.Limit = min(query.Limit, command.MaxPageItemCount)
		}
		call := &groupCall{scan: s, read: read, results: results}
		call.Handler, call.Node = call, read.Source.Node
		s.submitQuery(&call.Call, read.Source.Shards[0], query)
	}
}

func (s *orderedScan) submitQuery(call *router.Call, shard base.ShardID, query command.Query) {
	call.Request, s.calls = s.client.makeScanRequest(shard, query), append(s.calls, call)
	s.client.submitCall(call, cmp.Or(time.Until(s.deadline), -1))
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
		if result.HasMore && len(result.Source.Shards) > 1 {
			result.Parts = c.scan.client.separateDominantShard(result.Source, result.Items)
		}
	}
	c.results <- result
}

// separateDominantShard divides group if most of items are in the shard of the last one, and otherwise returns nil. The other
// shards would be visited again for each response, and their keys dropped.
func (c *Client) separateDominantShard(group router.ShardGroup, items []command.Item) []router.ShardGroup {
	shard, itemCount := c.ComputeShard(items[len(items)-1].Key), 0
	for index := range items {
		if c.ComputeShard(items[index].Key) == shard {
			itemCount++
		}
	}
	if itemCount <= max(len(items)/2, 1) {
		return nil
	}
	dominant := []base.ShardID{base.ShardID(shard)}
	group.Shards = subtractShards(group.Shards, dominant)
	return []router.ShardGroup{{Shards: dominant}, group}
}

// subtractShards sorts removed, and does not modify shards.
func subtractShards(shards, removed []base.ShardID) []base.ShardID {
	slices.Sort(removed)
	return slices.DeleteFunc(slices.Clone(shards), func(shard base.ShardID) bool {
		_, isRemoved := slices.BinarySearch(removed, shard)
		return isRemoved
	})
}
