package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestClaimedRoundStaysKnownWithoutCatalogRecord(t *testing.T) {
	n := startNode(t)
	const roundCount = 10 * maxRecentRoundCount
	makeRecord := func(epoch base.Epoch) record {
		return record{epoch: epoch, unixMilli: 1_800_000_000_000 + int64(epoch)}
	}
	for epoch := base.Epoch(1); epoch <= roundCount; epoch++ {
		n.deliverMessages(t, message{kind: kindPoll},
			message{kind: kindBegin, epoch: epoch, id: uint64(makeRecord(epoch).unixMilli), count: 1e6},
			message{kind: kindRelease, epoch: epoch, id: uint64(n.incarnation)})
		if epoch%2 == 0 {
			n.machine.GetCatalog().addRecords(n, []record{makeRecord(epoch)})
		}
		n.syncRecords()
		n.restartNode(t)
	}
	lineage := n.machine.GetLineage()
	for epoch := base.Epoch(2); epoch <= roundCount; epoch++ {
		snapshot := n.machine.GetCatalog().makeSnapshot(makeRecord(epoch))
		require.True(t, lineage.HasSnapshot(snapshot), "epoch=%d", epoch)
		require.False(t, lineage.SkipsSnapshot(snapshot), "epoch=%d", epoch)
		snapshot.UnixMilli++
		require.False(t, lineage.HasSnapshot(snapshot), "epoch=%d", epoch)
		require.True(t, lineage.SkipsSnapshot(snapshot), "epoch=%d", epoch)
	}
}

func TestBackupSnapshotOutlastsCatalog(t *testing.T) {
	const countPerWeek = 7 * 24 * 3600
	n := startNode(t)
	var records []record
	for epoch := range base.Epoch(countPerWeek) {
		records = append(records, record{epoch: epoch + 1, unixMilli: int64(epoch+1) * 1000})
	}
	snapshot := n.machine.GetCatalog().makeSnapshot(records[0])
	n.machine.GetLineage().AddBackup(snapshot, nil)
	n.machine.GetCatalog().addRecords(n, records)
	n.machine.ExpireSnapshots(countPerWeek - 3600)
	n.syncRecords()
	lineage := n.restartNode(t).machine.GetLineage()
	require.False(t, lineage.HasSnapshot(snapshot))
	require.False(t, lineage.SkipsSnapshot(snapshot))
	require.True(t, lineage.HasBackup(snapshot))
}
