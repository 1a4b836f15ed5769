package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
)

func TestFrequentSnapshotsKeepWholeRetention(t *testing.T) {
	const countPerHour = base.Epoch(time.Hour / timing.MinSnapshotInterval)
	n := startNode(t)
	catalog := n.machine.GetCatalog()
	computeUnixMilli := func(epoch base.Epoch) int64 { return int64(epoch) * timing.MinSnapshotInterval.Milliseconds() }
	var records []record
	for epoch := range 3 * countPerHour {
		records = append(records, record{epoch + 1, computeUnixMilli(epoch + 1), 1})
	}
	for added := range slices.Chunk(records, 4000) {
		catalog.addRecords(n, added)
		newest := catalog.GetNewest()
		n.machine.ExpireSnapshots(catalog.FindOldestRetained(newest.GetTime(), time.Hour))
		if newest.Epoch%40_000 == 0 { // A restart.
			n.syncRecords()
			var loaded Catalog
			require.NoError(t, loaded.loadChunks(n))
			require.True(t, slices.Equal(catalog.records, loaded.records))
			*catalog = loaded
		}
		expectedEpoch := max(newest.Epoch, countPerHour) - countPerHour
		require.Equal(t, expectedEpoch, catalog.FindOldestRetained(newest.GetTime(), time.Hour))
		require.Equal(t, expectedEpoch+1, catalog.FindByTime(computeUnixMilli(expectedEpoch+1)).Epoch)
		require.LessOrEqual(t, len(catalog.records), int(countPerHour)+chunkLength)
	}
	n.syncRecords()
	require.Less(t, len(n.records), int(countPerHour)/chunkLength+100, "slots are reused")
}

func TestHeldSnapshotKeepsItsRecordAndAge(t *testing.T) {
	const heldEpoch = 1000
	n := startNode(t)
	catalog := n.machine.GetCatalog()
	var records []record
	for epoch := range base.Epoch(heldEpoch + 49*3600) {
		records = append(records, record{epoch: epoch + 1, unixMilli: 1_800_000_000_000 + int64(epoch+1)*1000})
	}
	catalog.addRecords(n, records)
	n.machine.ExpireSnapshots(heldEpoch)
	require.EqualValues(t, heldEpoch, catalog.FindByEpoch(heldEpoch).Epoch)
	now := catalog.GetNewest().GetTime()
	require.True(t, catalog.ExceedsAge(heldEpoch, now, 48*time.Hour))
	require.False(t, catalog.ExceedsAge(heldEpoch, now.Add(100*time.Hour), 49*time.Hour), "only the local clock is ahead")
}
