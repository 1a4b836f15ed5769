package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// scanCountingView counts the calls of Scan.
type scanCountingView struct {
	engine.ShardView
	scanCount int
}

func (v *scanCountingView) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	v.scanCount++
	return v.ShardView.ScanRecords(start, end, visit)
}

func TestUnchangedShardIsNotScanned(t *testing.T) {
	put := makePut(1, 1, "request", "key", []byte("value"))
	put.Epoch = 5
	image, err := buildStore(t, newTestEngine(), Options{}, 0, []raft.Entry{put}).OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	view := &scanCountingView{ShardView: image.view}
	image.view = view
	countItems := func(first base.Epoch) (itemCount int) {
		for _, err := range image.IterateRevisions(first, base.MaxEpoch) {
			require.NoError(t, err)
			itemCount++
		}
		for _, err := range image.IterateRequests(first, base.MaxEpoch) {
			require.NoError(t, err)
			itemCount++
		}
		return itemCount
	}
	require.Zero(t, countItems(put.Epoch+1))
	require.Zero(t, view.scanCount)
	require.Equal(t, 2, countItems(put.Epoch))
	require.Positive(t, view.scanCount)
}
