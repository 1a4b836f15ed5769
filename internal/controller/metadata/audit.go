package metadata

import (
	"cmp"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
)

// convertAudit runs once, on a decoded image.
func (s *State) convertAudit() {
	controlpb.ConvertEvents(s.Stored.Audit...)
	if s.Stored.AuditFacts == nil {
		s.Stored.AuditFacts = &controlpb.AuditFacts{}
		s.updateAuditFacts(s.Stored.Audit)
	}
}

func (s *State) updateAuditFacts(events []*twinkvv1.AuditEvent) {
	facts := s.Stored.AuditFacts
	importActions := []twinkvv1.AuditAction{
		twinkvv1.AuditAction_AUDIT_ACTION_APPLY, twinkvv1.AuditAction_AUDIT_ACTION_REWIND_START, twinkvv1.AuditAction_AUDIT_ACTION_REWIND_END,
	}
	for _, event := range events {
		switch {
		case event.Generation+1 == s.Stored.Generation && !event.Unconfirmed:
			facts.PreviousGenerationStateId = max(facts.PreviousGenerationStateId, event.StateId)
		case event.Generation != s.Stored.Generation:
		case event.Kind == controlpb.EventPromotion:
			facts.HasOnlyClientRequests = true
		case slices.Contains(importActions, event.Action):
			facts.HasOnlyClientRequests = false
		}
	}
}

// appendAudit keeps the log ordered by generation, because a rejoining site brings events of an earlier one.
func (s *State) appendAudit(events []*twinkvv1.AuditEvent) {
	if len(events) == 0 {
		return
	}
	controlpb.ConvertEvents(events...)
	s.updateAuditFacts(events)
	audit := append(s.Stored.Audit, events...)
	slices.SortStableFunc(audit, func(a, b *twinkvv1.AuditEvent) int { return cmp.Compare(a.Generation, b.Generation) })
	trimmedCount := max(0, len(audit)-MaxAuditCount)
	for _, event := range slices.Backward(audit[:trimmedCount]) { // GetLosses depends on the last loss event.
		if s.Stored.Losses == nil && controlpb.IsLossEvent(event) && !slices.ContainsFunc(audit[trimmedCount:], controlpb.IsLossEvent) {
			trimmedCount--
			audit[trimmedCount] = event
			break
		}
	}
	s.Stored.Audit, s.legacyLosses = audit[trimmedCount:], nil
}
