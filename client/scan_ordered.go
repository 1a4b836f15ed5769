package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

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

type (
	groupRead   = scanmerge.Read[router.ShardGroup]
	groupResult = scanmerge.Result[router.ShardGroup]
)

// orderedScan reads one page of all shards in key order. It asks each node for the shards that it presumably serves.
// Shards that a node refuses go to the next candidate, and finally to the router one by one.
type orderedScan struct {
	client   *Client
	query    command.Query
	deadline time.Time
}

// readMergedPage reads one page of all shards. It sizes the next one to take at most maxDuration.
func (c *Client) readMergedPage(ctx context.Context, scan *scanState, maxDuration time.Duration) error {
	start, limit := time.Now(), scan.mergedLimit
	shards := make([]base.ShardID, c.GetShardCount())
	for index := range shards {
		shards[index] = base.ShardID(index)
	}
	ordered := &orderedScan{client: c, query: scan.query}
	ordered.deadline, _ = ctx.Deadline()
	reads := ordered.planReads(groupRead{After: scan.query.After}, shards)
	for index := range reads {
		// Any one node can fill a page of Scan, which therefore needs no second request.
		reads[index].Limit = min(limit/len(reads)+MaxScanLimit, limit)
	}
	page, err := scanmerge.ReadPage(ctx, reads, scanmerge.Options[router.ShardGroup]{
		Limit: limit, MaxSize: min(command.ComputePageSize(limit), maxMergedSize),
		InitialWindow: maxScanWindow, MaxWindow: maxScanWindow, StartReads: ordered.startReads,
	})
	if err != nil && GetCode(err) == "" {
		return wrapError(err)
	}
	if err != nil {
		return err
	}
	scan.items = make([]Item, len(page.Items))
	for index, item := range page.Items {
		scan.items[index], scan.query.After = convertItem(item), item.Key
	}
	if !page.HasMore {
		scan.shard = scan.endShard
	}
	growth := min(maxDuration.Seconds()/time.Since(start).Seconds(), maxMergedGrowth)
	scan.mergedLimit = min(max(int(growth*float64(limit)), scan.query.Limit), maxMergedItemCount)
	return nil
}

// planReads returns the reads that replace failed for shards.
func (s *orderedScan) planReads(failed groupRead, shards []base.ShardID) (reads []groupRead) {
	for _, group := range s.client.router.GroupShards(shards, s.query.Snapshot != nil, failed.Source.TriedNodes) {
		reads = append(reads, groupRead{Source: group, After: failed.After, Limit: failed.Limit})
	}
	return reads
}

func (s *orderedScan) startReads(reads []groupRead, lastKey []byte, results chan<- groupResult) {
	for _, read := range reads {
		query, scope := s.query, command.ScanScope{First: s.query.GetScope().First, Last: lastKey}
		query.Scope, query.After, query.Limit = &scope, read.After, min(read.Limit, command.MaxPageItemCount)
		if read.Source.Node != 0 {
			scope.Shards, query.Limit = read.Source.Shards, min(read.Limit, command.MaxNodePageItemCount)
		}
		call := &groupCall{scan: s, read: read, results: results}
		call.Handler, call.Node = call, read.Source.Node
		call.Request = command.Request{Shard: read.Source.Shards[0], Query: query, RequireBothSites: s.client.requireBothSites}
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
		page := &outcome.Response.Page
		result.Items, result.HasMore = slices.Clone(page.Items), page.HasMore
		result.Retries = c.scan.planReads(c.read, page.RefusedShards)
		result.Source.Shards = subtractShards(c.read.Source.Shards, page.RefusedShards)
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
