package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// The limits of a scan with ScanScope.Shards. Together they keep its Page below MaxRequestSize.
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
	if query.IsNodeScan() {
		maxLimit = MaxNodePageItemCount
	}
	return errors.Join(
		CheckLimit("prefix size", len(query.Key), MaxKeySize),
		CheckLimit("cursor key size", len(query.After), MaxKeySize),
		CheckLimit("start key size", len(scope.First), MaxKeySize),
		CheckLimit("last key size", len(scope.Last), MaxKeySize),
		CheckLimit("scanned shard count", len(scope.Shards), MaxScanShardCount),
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
