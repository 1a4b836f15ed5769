package command

import "encoding/binary"

// The stream server answers these queries, so they reach no shard. A node of cluster version 2 or earlier refuses them
// as invalid.
const (
	// QueryShardMap returns one item, whose value is an encoded twinkv.v1.ShardMap.
	QueryShardMap QueryKind = 0x7e
	// queryCancelScan ends a node scan of the same connection.
	queryCancelScan QueryKind = 0x7f
)

// MakeScanCancellation returns the query that ends the node scan with scanTag.
func MakeScanCancellation(scanTag uint64) Query {
	return Query{Kind: queryCancelScan, Key: binary.LittleEndian.AppendUint64(nil, scanTag)}
}

// GetCanceledTag returns the argument of MakeScanCancellation, if q is its result.
func (q *Query) GetCanceledTag() (scanTag uint64, isCancellation bool) {
	if q.Kind != queryCancelScan || len(q.Key) != binary.Size(scanTag) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(q.Key), true
}
