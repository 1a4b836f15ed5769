package verdict

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

// The first release stored no highest_acked_state_id.
func TestAmendReportOfFirstRelease(t *testing.T) {
	for _, test := range []struct {
		last              uint64
		missing, expected []uint64
		seen              base.StateID
	}{
		{last: 4, seen: 4},
		{last: 4, seen: 5, expected: []uint64{5}},
		{last: 4, missing: []uint64{5}, seen: 5},
		{last: 3, missing: []uint64{2}, seen: 3, expected: []uint64{3}},
		{last: 4, seen: 1 << 60, expected: []uint64{5, 6, 7}},
	} {
		report := &twinkvv1.PromotionReport{LastStateId: test.last, PossiblyMissingStateIds: test.missing, StateId: 8}
		amendment := AmendForStateID(&controlpb.PromotionRecord{Report: report}, test.seen, "a disk", time.Time{})
		require.Equal(t, test.expected, amendment.GetStateIds(), "%+v", test)
	}
}

// Otherwise a node and the controllers would exchange their records forever.
func TestRecordsAgreeAfterOneExchange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawRecord := func() *controlpb.PromotionRecord {
		record := &controlpb.PromotionRecord{Report: &twinkvv1.PromotionReport{Generation: 2, StateId: 11}}
		for range random.IntN(4) {
			addition := &controlpb.PromotionRecord{Report: record.Report, ExportedStores: []uint32{random.Uint32N(5)}}
			first := base.StateID(1 + random.IntN(8))
			if amendment := NewAmendment(record, first, first+base.StateID(random.IntN(3)), "", time.Time{}); amendment != nil {
				addition.Amendments = append(addition.Amendments, amendment)
			}
			record, _ = MergePromotionRecords(record, addition)
		}
		return record
	}
	for range 1000 {
		node, controller := drawRecord(), drawRecord()
		expected := UniteSets(ListMissingStateIDs(node), ListMissingStateIDs(controller))
		controller, _ = MergePromotionRecords(controller, node)
		node, _ = MergePromotionRecords(node, controller)
		_, hasAdditions := MergePromotionRecords(controller, node)
		require.False(t, hasAdditions)
		require.Equal(t, expected, ListMissingStateIDs(node))
		require.Equal(t, expected, ListMissingStateIDs(controller))
		require.Equal(t, controller.ExportedStores, node.ExportedStores)
	}
}
