package losses

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// makeTime returns nil for zero.
func makeTime(unixSeconds int64) *timestamppb.Timestamp {
	if unixSeconds == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(unixSeconds, 0))
}

func promoteWithRemoval(firstSecond, lastSecond int64) transition {
	return promoteTo(2, Verdict{
		Revision: 1, MayHaveDroppedWrites: true, RemovalPath: "removed.jsonl", RemovedWriteCount: 5, FirstRemovedAt: makeTime(firstSecond), LastRemovedAt: makeTime(lastSecond),
	})
}

func applyWithOutcomes(fromDisksCount, removedCount uint64) transition {
	return func(l Ledger) (Ledger, error) {
		return l.AddApply(&twinkvv1.RecordApplyRequest{
			Generation: 2, Checksums: []uint64{exportChecksum},
			Dropped: &twinkvv1.AppliedExport{DroppedWriteCount: &fromDisksCount}, Removed: &twinkvv1.AppliedExport{WriteCount: 5, DroppedWriteCount: &removedCount},
		}, applyState)
	}
}

func TestCountsCoverOutcomesOfBothExports(t *testing.T) {
	transitions := []transition{promoteWithRemoval(0, 0), exportAll, applyWithOutcomes(3, 5), applyWithOutcomes(3, 4)}
	for index, expected := range []struct {
		exportedCount uint64
		writes        *twinkvv1.WriteCounts
	}{
		{5, nil},
		{15, &twinkvv1.WriteCounts{Dropped: 15, Open: 15, Provisional: true}},
		{15, &twinkvv1.WriteCounts{Dropped: 8, Restored: 8}},
		{15, &twinkvv1.WriteCounts{Dropped: 7, Restored: 7}},
	} {
		missing := runTransitions(t, transitions[:index+1]...).ListMissingWrites()[0]
		require.Equal(t, expected.exportedCount, missing.GetExportedWriteCount())
		require.True(t, proto.Equal(expected.writes, missing.Writes), "index=%d, writes=%v", index, missing.Writes)
	}
}

func TestPeriodCoversBothExports(t *testing.T) {
	exportPeriod := func(firstSecond, lastSecond int64) transition {
		return exportWith(func(r *twinkvv1.RecordExportRequest) {
			r.FirstDroppedAt, r.LastDroppedAt = makeTime(firstSecond), makeTime(lastSecond)
		})
	}
	for name, test := range map[string]struct {
		// Zero stands for an absent bound.
		expectedUnixMillis [2]int64
		transitions        []transition
	}{
		"old disks":             {[2]int64{20_000, 30_999}, []transition{promoteWithLoss, exportPeriod(20, 30)}},
		"later removed writes":  {[2]int64{10_000, 40_999}, []transition{promoteWithRemoval(10, 40), exportPeriod(20, 30)}},
		"later exported writes": {[2]int64{10_000, 30_999}, []transition{promoteWithRemoval(10, 15), exportPeriod(20, 30)}},
		"no export":             {[2]int64{}, []transition{promoteWithRemoval(10, 40)}},
		"untimed removal":       {[2]int64{}, []transition{promoteWithRemoval(0, 0), exportPeriod(20, 30)}},
		"merged writes":         {[2]int64{0, 30_999}, []transition{promoteWithLoss, exportPeriod(0, 30)}},
		"merged after removal":  {[2]int64{10_000, 30_999}, []transition{promoteWithRemoval(10, 15), exportPeriod(0, 30)}},
		"retained export":       {[2]int64{10_000, 15_999}, []transition{promoteWithRemoval(10, 15), exportPeriod(20, 30), applyWithOutcomes(0, 5)}},
		"no dropped write":      {[2]int64{}, []transition{promoteWithRemoval(10, 15), exportPeriod(20, 30), applyWithOutcomes(0, 0)}},
	} {
		missing := runTransitions(t, test.transitions...).ListMissingWrites()[0]
		require.Equal(t, test.expectedUnixMillis, [2]int64{missing.FirstDroppedAt.AsTime().UnixMilli(), missing.LastDroppedAt.AsTime().UnixMilli()}, name)
	}
}

func TestPartialCountOfRemovedWritesIsNotReported(t *testing.T) {
	setPartialVerdict := func(l Ledger) (Ledger, error) {
		return l.SetVerdict(2, Verdict{
			Revision: 1, MayHaveDroppedWrites: true, RemovalPath: "removed.jsonl", RemovedWriteCount: 5, IsRemovedWriteCountPartial: true,
		}), nil
	}
	setSize := func(l Ledger) (Ledger, error) { return l.SetRemovalSize(2, &twinkvv1.RemovalSize{KeyCount: 1000}) }
	for name, test := range map[string]struct {
		expectedCount *uint64
		transitions   []transition
	}{
		"no export":             {nil, []transition{promoteWithLoss, setPartialVerdict, exportAll}},
		"earlier release":       {nil, []transition{promoteWithRemoval(0, 0), setPartialVerdict, exportAll}},
		"complete export":       {new(uint64(1010)), []transition{promoteWithLoss, setPartialVerdict, exportAll, setSize, setPartialVerdict}},
		"export before verdict": {new(uint64(1010)), []transition{promoteWithLoss, setSize, setPartialVerdict, exportAll}},
		"apply":                 {new(uint64(15)), []transition{promoteWithLoss, setPartialVerdict, exportAll, applyWithOutcomes(10, 5)}},
	} {
		missing := runTransitions(t, test.transitions...).ListMissingWrites()[0]
		require.Equal(t, test.expectedCount, missing.ExportedWriteCount, name)
		require.Equal(t, test.expectedCount == nil, missing.Writes == nil, name)
		require.Equal(t, missing.GetExportedWriteCount(), missing.Writes.GetDropped(), name)
	}
}
