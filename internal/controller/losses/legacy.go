package losses

import (
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// LegacyHistory is what the controllers stored about recoveries below cluster version 5.
type LegacyHistory struct {
	Generation uint32
	// Promotions and Recoveries are the audit events of the promotions and of the other recoveries, the oldest first.
	Promotions, Recoveries []*twinkvv1.AuditEvent
	// TrimmedStateID is the highest state whose events may have been trimmed, or zero.
	TrimmedStateID uint64
}

// ConvertHistory returns the first ledger of a cluster with history. Nothing recorded whether an export was complete or
// applied, so every entry starts in StateUnknown.
func ConvertHistory(history LegacyHistory) Ledger {
	l := Ledger{unrecordedStateID: history.TrimmedStateID}.addUnknownPromotions(history.Generation)
	for _, event := range history.Promotions {
		l = l.AddPromotion(event)
	}
	for _, event := range history.Recoveries { // The last one of a generation covers the stores of the earlier ones.
		l = l.putEntry(&lossespb.Entry{
			Generation: event.Generation, Serial: 1, Time: event.Time, Revision: uint32(event.StateId),
			StateId: event.StateId, CurrentStores: slices.Clone(event.CurrentStores),
		})
	}
	for _, entry := range l.entries { // No other Ledger has them yet.
		entry.PredatesLedger = true
	}
	return l
}
