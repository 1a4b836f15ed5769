package metadata

import (
	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
)

// GetLosses returns the ledger of missing writes. Until one is stored, it is derived from the audit log.
func (s *State) GetLosses() losses.Ledger {
	if s.Stored.Losses != nil {
		return losses.Decode(s.Stored.Losses)
	}
	if s.legacyLosses == nil {
		s.legacyLosses = new(ConvertAudit(s.Stored.Generation, s.Stored.Audit))
	}
	return *s.legacyLosses
}

// ConvertAudit returns the ledger that follows from the audit log of a cluster below version 5.
func ConvertAudit(generation uint32, audit []*twinkvv1.AuditEvent) losses.Ledger {
	history := losses.LegacyHistory{Generation: generation}
	controlpb.ConvertEvents(audit...)
	if len(audit) >= MaxAuditCount {
		history.TrimmedStateID = audit[0].StateId
	}
	for _, event := range audit {
		if event.Kind == controlpb.EventPromotion {
			history.Promotions = append(history.Promotions, event)
		} else if controlpb.IsLossEvent(event) {
			history.Recoveries = append(history.Recoveries, event)
		}
	}
	return losses.ConvertHistory(history)
}
