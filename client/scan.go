package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/router"
)

const (
	// maxScanWindow bounds the shards that a scan reads concurrently.
	maxScanWindow = 128
	// maxScanDuration is the time after which a scan of many shards returns the page that it has.
	maxScanDuration = time.Second
	// mergedCursorShard replaces the shard in a cursor whose key is the position in all shards.
	mergedCursorShard = math.MaxUint32
)

// ScanOptions select one page of the keys with a prefix, in key order. If Prefix contains a complete {tag}, the keys
// are in one shard, and each page is a linearizable read. Otherwise the read of each key is linearizable. Only a scan of
// [Client.WithSnapshot] reads all shards and pages at one instant.
type ScanOptions struct {
	Prefix []byte
	// Start, unless empty, skips the keys below it. End, unless empty, skips itself and the keys above it.
	Start, End []byte
	// Cursor is that of the previous page, or empty. Prefix, Start, End and Unordered must be the same for every page.
	Cursor []byte
	// Limit bounds the items. Zero means [MaxScanLimit]. A page also ends once it holds 1 MiB.
	Limit int
	// Unordered returns the keys shard by shard, in order only within each. All pages together then visit each
	// shard once, whereas every ordered page without a {tag} visits all of them.
	Unordered bool
}

// ScanPage is one page of a scan.
type ScanPage struct {
	Items []Item
	// Cursor is nil after the last page. A page with a Cursor may have no Items.
	Cursor []byte
}

// ScanAll iterates over the items of [Client.ScanPages] for prefix, in key order. It stops after an error.
func (c *Client) ScanAll(ctx context.Context, prefix []byte) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for page, err := range c.ScanPages(ctx, ScanOptions{Prefix: prefix}) {
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// ScanPages iterates over the page that options select and all later ones. It stops after an error. Later pages of an
// ordered scan without a {tag} grow up to 32 MiB, which makes it much cheaper than repeated calls of [Client.Scan].
// With a {tag} and no Limit, they grow up to 2 MiB.
func (c *Client) ScanPages(ctx context.Context, options ScanOptions) iter.Seq2[ScanPage, error] {
	return func(yield func(ScanPage, error) bool) {
		scan, err := c.newScan(options)
		if err != nil {
			yield(ScanPage{}, err)
			return
		}
		for {
			page, err := c.readNextPage(ctx, scan)
			if !yield(page, err) || page.Cursor == nil {
				return
			}
		}
	}
}

// Scan reads one page.
func (c *Client) Scan(ctx context.Context, options ScanOptions) (ScanPage, error) {
	scan, err := c.newScan(options)
	if err != nil {
		return ScanPage{}, err
	}
	return c.readPage(ctx, scan)
}

// readNextPage advances scan by one page, and sizes the following one. A grown page that times out is empty, because its
// size may have been the cause. The next one has the initial size.
func (c *Client) readNextPage(ctx context.Context, scan *scanState) (ScanPage, error) {
	previous, start, timeout := *scan, time.Now(), c.getPageTimeout(ctx)
	page, err := c.readPage(ctx, scan)
	switch duration := time.Since(start); {
	case err == nil:
		scan.sizer.observePage(page.Items, duration, timeout)
	case duration >= timeout*9/10 && ctx.Err() == nil && scan.sizer.hasGrown():
		*scan = previous
		scan.items = nil
		scan.sizer.resetLimits()
		return scan.makePage(), nil
	}
	return page, err
}

func (c *Client) getPageTimeout(ctx context.Context) time.Duration {
	timeout := c.router.GetMaxTimeout()
	if deadline, found := ctx.Deadline(); found {
		return min(timeout, time.Until(deadline))
	}
	if c.timeout > 0 {
		return min(timeout, c.timeout)
	}
	return timeout
}

// readPage advances scan by one page.
func (c *Client) readPage(ctx context.Context, scan *scanState) (ScanPage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getPageTimeout(ctx))
	defer cancel()
	readItems := c.readShardPages
	if scan.isMerged {
		readItems = c.readMergedPage
	}
	scan.items, scan.size, scan.deferred = nil, 0, &deferredWait{}
	deadline, _ := ctx.Deadline()
	if err := readItems(ctx, scan, deadline); err != nil {
		return ScanPage{}, err
	}
	if err := c.awaitBothSites(ctx, scan); err != nil {
		return ScanPage{}, err
	}
	scan.query.After = bytes.Clone(scan.query.After) // The caller owns the items.
	return scan.makePage(), nil
}

// readShardPages reads consecutive shards until the page is full or its time is up.
func (c *Client) readShardPages(ctx context.Context, scan *scanState, deadline time.Time) error {
	start, maxDuration := time.Now(), min(maxScanDuration, time.Until(deadline)/2)
	memory := &membudget.Reservation{Budget: membudget.GetBudget(ctx)}
	defer memory.ReleaseAll()
	// The window doubles, so that a dense prefix wastes few reads and a sparse one needs few round trips.
	for window := 1; ; window = min(2*window, maxScanWindow) {
		for _, call := range c.readShards(ctx, scan, min(window, scan.endShard-scan.shard), memory) {
			if call.err != nil {
				return call.err
			}
			if !scan.addPage(call.page) {
				return nil
			}
		}
		if scan.shard == scan.endShard || time.Since(start) > maxDuration {
			return nil
		}
	}
}

// scanState accumulates one page. The next key is after query.After in shard.
type scanState struct {
	query           command.Query
	shard, endShard int
	endKey          []byte
	items           []Item
	size            int
	// isMerged is set if each page reads all shards. shard is then zero before the end.
	isMerged bool
	// isExtended is set if the nodes accept all fields of command.ScanScope.
	isExtended bool
	sizer      pageSizer
	deferred   *deferredWait
}

func (c *Client) newScan(options ScanOptions) (*scanState, error) {
	scan := &scanState{endShard: c.GetShardCount(), endKey: bytes.Clone(options.End)}
	scan.query = command.Query{Kind: command.QueryScan, Key: bytes.Clone(options.Prefix), Limit: cmp.Or(options.Limit, MaxScanLimit)}
	scan.query.Snapshot = c.snapshot
	if _, found := topology.FindTag(options.Prefix); found {
		scan.shard = int(c.ComputeShard(options.Prefix))
		scan.endShard = scan.shard + 1
	}
	scope := command.ScanScope{First: bytes.Clone(options.Start)}
	if len(scan.endKey) <= MaxKeySize && bytes.HasPrefix(scan.endKey, options.Prefix) {
		scope.Last = scan.endKey
	}
	if len(scope.First)+len(scope.Last) > 0 {
		scan.query.Scope = &scope
	}
	scan.isMerged = !options.Unordered && scan.endShard-scan.shard > 1
	scan.isExtended = c.router.GetTopology().ClusterVersion >= version.V6
	initialLimits := command.PageLimits{ItemCount: scan.query.Limit, Size: command.MaxPageSize}
	switch {
	case scan.isMerged:
		scan.sizer = makePageSizer(initialLimits, maxMergedLimits)
	case scan.isExtended && options.Limit == 0 && scan.endShard-scan.shard == 1:
		scan.sizer = makePageSizer(initialLimits, maxResponseLimits)
	default:
		scan.sizer = makePageSizer(initialLimits, initialLimits)
	}
	if len(options.Cursor) > 0 {
		reader := codec.MakeReader(options.Cursor)
		shard, after := reader.ReadUvarint(), reader.ReadBytes()
		var snapshot Snapshot
		if reader.GetRemaining() > 0 {
			snapshot.id = base.ReadSnapshot(&reader)
		}
		isExpectedShard := shard >= uint64(scan.shard) && shard < uint64(scan.endShard)
		if scan.isMerged {
			isExpectedShard, shard = shard == mergedCursorShard, 0
		}
		if reader.Finish() != nil || snapshot != c.GetSnapshot() || !isExpectedShard ||
			len(after) > 0 && !bytes.HasPrefix(after, options.Prefix) {
			return nil, newError(CodeInvalid, "the cursor does not belong to a scan of this prefix, order and snapshot")
		}
		scan.shard, scan.query.After = int(shard), bytes.Clone(after)
	}
	if err := command.ValidateQuery(&scan.query); err != nil {
		return nil, wrapError(err)
	}
	return scan, nil
}

// addPage consumes the page of the current shard, and reports whether that of the next one may follow.
func (s *scanState) addPage(page command.Page) bool {
	s.truncateAtEndKey(&page)
	s.items = slices.Grow(s.items, len(page.Items))
	for _, item := range page.Items {
		if s.isFull() {
			return false
		}
		s.items = append(s.items, convertItem(item))
		s.size += len(item.Key) + len(item.Value)
		s.query.After = item.Key
	}
	if page.HasMore {
		return false
	}
	s.shard, s.query.After = s.shard+1, nil
	return !s.isFull()
}

// truncateAtEndKey makes an ordered page the last one if it reaches endKey, and reports whether it does.
func (s *scanState) truncateAtEndKey(page *command.Page) bool {
	if len(s.endKey) == 0 {
		return false
	}
	index := slices.IndexFunc(page.Items, func(item command.Item) bool { return bytes.Compare(item.Key, s.endKey) >= 0 })
	if index >= 0 {
		page.Items, page.HasMore = page.Items[:index], false
	}
	return index >= 0
}

func convertItem(item command.Item) Item {
	return Item{
		Key: item.Key, Value: item.Value, Version: uint64(item.Version), ExpiresAt: item.Expiry.GetTime(), TTL: item.Expiry.GetTTL(),
	}
}

func (s *scanState) isFull() bool {
	return len(s.items) >= s.sizer.limits.ItemCount || s.size >= s.sizer.limits.Size
}

func (s *scanState) makePage() ScanPage {
	if s.shard == s.endShard {
		return ScanPage{Items: s.items}
	}
	shard := uint64(s.shard)
	if s.isMerged {
		shard = mergedCursorShard
	}
	cursor := codec.AppendBytes(codec.AppendUvarint(nil, shard), s.query.After)
	if s.query.Snapshot != nil {
		cursor = base.AppendSnapshot(cursor, *s.query.Snapshot)
	}
	return ScanPage{Items: s.items, Cursor: cursor}
}

type queryCall struct {
	router.Call
	unfinished *countdown
	deferred   *deferredWait
	// window is nil unless the call is one of readShards. It guards page and pageSize.
	window   *scanWindow
	page     command.Page
	pageSize int
	// isInBothSites is set if the response was sent in sync, or has waited for both sites.
	isInBothSites bool
	err           *Error
}

// readShards reads one page of each of the next count shards. It omits the shards after those that fill the page of scan.
func (c *Client) readShards(ctx context.Context, scan *scanState, count int, memory *membudget.Reservation) []*queryCall {
	unfinished, calls := newCountdown(count), make([]*router.Call, count)
	query := scan.query
	query.Limit = scan.sizer.limits.ItemCount - len(scan.items)
	if scan.sizer.hasGrown() {
		scope := query.GetScope()
		scope.MaxSize, query.Scope = scan.sizer.limits.Size, &scope
	}
	window := &scanWindow{memory: memory, limits: command.PageLimits{ItemCount: query.Limit, Size: scan.sizer.limits.Size - scan.size}}
	for offset := range count {
		call := &queryCall{unfinished: unfinished, deferred: scan.deferred, window: window}
		call.Handler, call.Request = call, c.makeScanRequest(base.ShardID(scan.shard+offset), query)
		window.calls, calls[offset], query.After = append(window.calls, call), &call.Call, nil
	}
	c.runCalls(ctx, unfinished.done, calls...)
	return window.calls
}

// Finish implements router.Handler.
func (c *queryCall) Finish(outcome router.Outcome) {
	defer c.unfinished.decrement()
	if c.err = convertFailure(outcome); c.err != nil {
		return
	}
	c.deferred.addResponse(outcome.Response)
	c.isInBothSites = outcome.Response.BothSites || outcome.Response.StateID.GetMode() == base.ModeSync
	page := command.Page{Items: slices.Clone(outcome.Response.Page.Items), HasMore: outcome.Response.Page.HasMore}
	if c.window == nil {
		c.page = page
	} else {
		c.err = c.window.addPage(c, page)
	}
}
