package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// The limits of a scan with ScanScope.Shards or ScanScope.MaxSize. Together they keep its Page below MaxRequestSize.
const (
	MaxScanShardCount    = 1 << 15
	MaxNodePageItemCount = 1 << 14
	MaxNodePageSize      = 2 * MaxPageSize
)

// ComputePageSize returns the size limit of a merged page: MaxPageSize for every MaxPageItemCount of itemLimit.
func ComputePageSize(itemLimit int) int { return max(itemLimit/MaxPageItemCount, 1) * MaxPageSize }

// ScanScope has the optional parts of a QueryScan.
type ScanScope struct {
	// First and Last, unless empty, are inclusive bounds of the keys. Last has the prefix of the scan.
	First, Last []byte
	// Shards, unless empty, replace Request.Shard. The stream server scans each and merges their pages.
	Shards []base.ShardID

	// Only a node of cluster version 6 or later accepts the remaining fields.

	// MaxSize, unless zero, replaces the default size at which the page ends. Query.Limit may then be MaxNodePageItemCount.
	MaxSize int
	// AllowsPlaceholders lets the page have a placeholder for a key with an unfinished transaction, instead of waiting for
	// that, and for an item above MaxSize. The page is then not one read.
	AllowsPlaceholders bool
}

// MakePlaceholder returns an item that stands for key, which may exist or not, and needs a QueryGet. In the limits of a
// page it counts as if its value had valueSize bytes.
func MakePlaceholder(key []byte, valueSize int) Item {
	return Item{Key: bytes.Clone(key), Value: binary.AppendUvarint(nil, uint64(valueSize))}
}

// IsPlaceholder reports whether i is from MakePlaceholder.
func (i *Item) IsPlaceholder() bool { return i.Version == 0 }

// GetSize returns the bytes that i adds to the size of a page.
func (i *Item) GetSize() int {
	if i.IsPlaceholder() {
		valueSize, _ := binary.Uvarint(i.Value)
		return len(i.Key) + int(min(valueSize, MaxValueSize))
	}
	return len(i.Key) + len(i.Value)
}

// PageLimits end a page with the item that reaches ItemCount items or Size bytes.
type PageLimits struct{ ItemCount, Size int }

// GetPageLimits returns those of a QueryScan of one shard. A Limit that is not positive means the maximum.
func (q *Query) GetPageLimits() PageLimits {
	limits := PageLimits{MaxPageItemCount, MaxPageSize}
	if size := q.GetScope().MaxSize; size > 0 {
		limits = PageLimits{MaxNodePageItemCount, size}
	}
	if q.Limit > 0 {
		limits.ItemCount = min(limits.ItemCount, q.Limit)
	}
	return limits
}

// Truncate removes the items of p after the one that reaches limits.
func (p *Page) Truncate(limits PageLimits) {
	size := 0
	for index := range p.Items {
		if index == limits.ItemCount || size >= limits.Size {
			p.Items, p.HasMore = p.Items[:index], true
			return
		}
		size += p.Items[index].GetSize()
	}
}

// GetKeyBounds returns the inclusive bounds of the keys of a QueryScan, which also have its prefix. last is nil if there is no such bound.
func (q *Query) GetKeyBounds() (first, last []byte) {
	first, scope := q.Key, q.GetScope()
	if len(q.After) > 0 && bytes.Compare(q.After, first) >= 0 {
		first = slices.Concat(q.After, []byte{0})
	}
	if bytes.Compare(scope.First, first) > 0 {
		first = scope.First
	}
	if len(scope.Last) > 0 && bytes.HasPrefix(scope.Last, q.Key) {
		last = scope.Last
	}
	return first, last
}

// GetScope returns the zero value if q has no Scope.
func (q *Query) GetScope() ScanScope {
	if q.Scope == nil {
		return ScanScope{}
	}
	return *q.Scope
}

// IsNodeScan reports whether q reads a list of shards at one node.
func (q *Query) IsNodeScan() bool { return q.Scope != nil && len(q.Scope.Shards) > 0 }

func validateScan(query *Query) error {
	if query.Limit < 1 {
		return fmt.Errorf("%w: scan limit=%d, expected at least 1", ErrInvalid, query.Limit)
	}
	scope, maxLimit := query.GetScope(), MaxPageItemCount
	if query.IsNodeScan() || scope.MaxSize > 0 {
		maxLimit = MaxNodePageItemCount
	}
	return errors.Join(
		CheckLimit("prefix size", len(query.Key), MaxKeySize),
		CheckLimit("cursor key size", len(query.After), MaxKeySize),
		CheckLimit("start key size", len(scope.First), MaxKeySize),
		CheckLimit("last key size", len(scope.Last), MaxKeySize),
		CheckLimit("scanned shard count", len(scope.Shards), MaxScanShardCount),
		CheckLimit("scan page size", scope.MaxSize, MaxNodePageSize),
		CheckLimit("scan limit", query.Limit, maxLimit))
}

func checkScannedShards(query *Query, shardCount int) error {
	if !query.IsNodeScan() {
		return nil
	}
	if highest := slices.Max(query.Scope.Shards); int(highest) >= shardCount {
		return fmt.Errorf("%w: scanned shard=%d, expected below shardCount=%d", ErrInvalid, highest, shardCount)
	}
	return nil
}
