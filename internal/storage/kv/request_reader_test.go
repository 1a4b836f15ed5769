package kv

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// recordCountingView counts the records that its scans visit.
type recordCountingView struct {
	engine.ShardView
	recordCount int
	isScanning  bool
}

func (v *recordCountingView) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	v.isScanning = true
	defer func() { v.isScanning = false }()
	return v.ShardView.ScanRecords(start, end, func(cursor engine.Cursor) bool {
		v.recordCount++
		return visit(cursor)
	})
}

func TestIterateRequestsYieldsOutsideScans(t *testing.T) {
	const commandCount = 2500
	var log []raft.Entry
	for index := 1; index <= commandCount; index++ {
		log = append(log, makePut(base.LogIndex(index), 1, strconv.Itoa(index), "key", nil))
	}
	image, err := buildStore(t, newTestEngine(), Options{}, 0, log).OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	view := &recordCountingView{ShardView: image.view}
	image.view = view
	requestIDs := map[string]bool{}
	for request, err := range image.IterateRequests(0, base.MaxEpoch) {
		require.NoError(t, err)
		require.False(t, view.isScanning, "a blocked reader would retain the files of a revoked image")
		require.False(t, requestIDs[string(request.RequestID)], "request ID=%s is repeated", request.RequestID)
		requestIDs[string(request.RequestID)] = true
	}
	require.Len(t, requestIDs, commandCount)
}

func TestIterateRequestsSkipsEarlierPeriods(t *testing.T) {
	const commandCount, commandsPerPeriod = 90, 33
	var log []raft.Entry
	for index := 1; index <= commandCount; index++ {
		entry := makePut(base.LogIndex(index), uint32(10*index), strconv.Itoa(index), "key", nil)
		entry.Epoch = base.Epoch(index)
		log = append(log, entry)
	}
	image, err := buildStore(t, newTestEngine(), Options{}, 0, log).OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	view := &recordCountingView{ShardView: image.view}
	image.view = view
	for first := base.Epoch(1); first <= commandCount+1; first++ {
		var expected, actual []base.Epoch
		for epoch := first; epoch < commandCount; epoch++ {
			expected = append(expected, epoch)
		}
		view.recordCount = 0
		for request, err := range image.IterateRequests(first, commandCount) {
			require.NoError(t, err)
			actual = append(actual, request.Epoch)
		}
		require.ElementsMatch(t, expected, actual)
		require.LessOrEqual(t, view.recordCount, len(expected)+1+commandsPerPeriod)
	}
	require.Zero(t, view.recordCount, "the shard has no command in the last interval")
}
