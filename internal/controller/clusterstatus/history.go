package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

const (
	maxHistoryCount = 16
	// modeUnknown is the ModeChange.Mode of a period in which the fenced site may have changed the mode. Its state ID is zero.
	modeUnknown = "unknown"
)

// listModeChanges returns the latest changes up to visibleID, oldest first. Each mode lasts until the next change.
func (in *Input) listModeChanges(visibleID base.StateID) (changes []*twinkvv1.ModeChange) {
	events := in.State.Stored.Audit
	var promotion *twinkvv1.AuditEvent // The next change, if that is a promotion.
	for index, event := range slices.Backward(events) {
		if event.Kind != controlpb.EventMode && event.Kind != controlpb.EventPromotion || event.StateId > uint64(visibleID) {
			continue
		}
		if promotion != nil && !in.isLastModeBefore(promotion, base.StateID(event.StateId)) {
			changes = append(changes, makeUnknownPeriod(events[index:]))
		}
		// The detail has the original verdict of a promotion, which an amendment may have disproved since.
		cause := cmp.Or(event.Headline, event.Detail)
		changes = append(changes, &twinkvv1.ModeChange{Time: event.Time, StateId: event.StateId, Mode: event.Mode, Cause: cause})
		if len(changes) >= maxHistoryCount {
			break
		}
		promotion = nil
		if event.Kind == controlpb.EventPromotion {
			promotion = event
		}
	}
	changes = changes[:min(len(changes), maxHistoryCount)]
	slices.Reverse(changes)
	return changes
}

// isLastModeBefore reports whether the mode of stateID is known to have lasted until promotion. The fenced site can have
// started async by itself, but cannot have left it. Only the promotion of the current generation has a record.
func (in *Input) isLastModeBefore(promotion *twinkvv1.AuditEvent, stateID base.StateID) bool {
	record, isAsync := in.State.GetPromotionRecord(), stateID.GetMode() == base.ModeAsync
	report := record.GetReport()
	switch {
	case report == nil || report.Generation != promotion.Generation:
		return isAsync
	case report.LastStateId > uint64(stateID): // The nodes have reached a state that the controllers' log lacks.
		return false
	default:
		isLater := func(id uint64) bool { return id > uint64(stateID) }
		return isAsync || !report.LaterStatesPossiblyMissing && !slices.ContainsFunc(verdict.ListMissingStateIDs(record), isLater)
	}
}

// makeUnknownPeriod starts at the last of events that was recorded in the state of the first.
func makeUnknownPeriod(events []*twinkvv1.AuditEvent) *twinkvv1.ModeChange {
	last := events[0]
	for _, event := range events {
		if event.Generation == last.Generation && event.StateId == last.StateId {
			last = event
		}
	}
	return &twinkvv1.ModeChange{Time: last.Time, Mode: modeUnknown, Cause: fmt.Sprintf(
		"the last record of state %d; the fenced site may have left that state at any time before the promotion", last.StateId)}
}
