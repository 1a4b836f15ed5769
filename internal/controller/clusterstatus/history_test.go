package clusterstatus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
)

func TestHistoryMarksUnknownModeBeforePromotion(t *testing.T) {
	const promotedID = 11
	const known, unknown = "sync@0 async@2", "sync@0 unknown@1 async@2"
	for name, test := range map[string]struct {
		lastID   base.StateID
		record   *controlpb.PromotionRecord
		expected string
	}{
		"proof of sync":            {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1}), known},
		"lost secondary disks":     {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1, PossiblyMissingStateIds: []uint64{1}}), known},
		"possible async":           {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1, PossiblyMissingStateIds: []uint64{2}}), unknown},
		"possibly old disks":       {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1, LaterStatesPossiblyMissing: true}), unknown},
		"outage that has no event": {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 4}), unknown},
		"amendment":                {1, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1}, &twinkvv1.Amendment{StateIds: []uint64{2}}), unknown},
		"no record":                {1, nil, unknown},
		"recorded async":           {2, makeRecord(&twinkvv1.PromotionReport{LastStateId: 1, PossiblyMissingStateIds: []uint64{2, 3}}), "async@0 async@2"},
	} {
		input := makeHealthyInput(t)
		makeEvent := func(kind string, generation uint32, id base.StateID, seconds int64) *twinkvv1.AuditEvent {
			return &twinkvv1.AuditEvent{
				Kind: kind, Generation: generation, StateId: uint64(id), Mode: id.GetMode().String(), Time: &timestamppb.Timestamp{Seconds: seconds},
			}
		}
		input.State.Stored.Promotion = &controlpb.PromotionState{Record: test.record}
		input.State.Stored.Audit = []*twinkvv1.AuditEvent{
			makeEvent(controlpb.EventMode, 1, test.lastID, 0), makeEvent(controlpb.EventOperator, 1, test.lastID, 1),
			makeEvent(controlpb.EventPromotion, 2, promotedID, 2), makeEvent(controlpb.EventOperator, 2, promotedID, 3),
		}
		var periods []string
		for _, change := range input.listModeChanges(promotedID) {
			periods = append(periods, fmt.Sprint(change.Mode, "@", change.Time.Seconds))
		}
		require.Equal(t, test.expected, strings.Join(periods, " "), name)
	}
}

func makeRecord(report *twinkvv1.PromotionReport, amendments ...*twinkvv1.Amendment) *controlpb.PromotionRecord {
	report.Generation = 2
	return &controlpb.PromotionRecord{Report: report, Amendments: amendments}
}
