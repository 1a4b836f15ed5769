package agent

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/wire"
)

// During a switchover either site can be promoted, so a false confirmation can start one generation in both. The processes
// of the two promotions drop each other's frames, and the nodes of the earlier one fence themselves.

// IsOtherSitePromotable reports whether the other site had a node set when the node last heard of it.
func (a *Agent) IsOtherSitePromotable() bool { return len(a.record.OtherSiteSet.GetNodes()) > 0 }

// IsPromotionSuperseded reports whether the node must fence itself, because the other site's promotion is the later one.
func (a *Agent) IsPromotionSuperseded() bool { return a.isPromotionSuperseded }

// IsRetiredByPromotion reports whether the node's promotion to the generation of header retired the sender's store.
// Only another promotion can have taken that store into this generation.
func (a *Agent) IsRetiredByPromotion(header *wire.Header) bool {
	if a.getPromotionUnixNs(header.Generation) == 0 {
		return false
	}
	sender := a.appliedPromotion.Topology.FindNode(header.From.GetNode())
	return sender != nil && sender.Site != a.options.Self.Site && header.From.GetStoreSerial() < sender.StoreSerial
}

// getPromotionUnixNs returns the controlpb.Envelope.PromotionUnixNs of generation.
func (a *Agent) getPromotionUnixNs(generation base.Generation) int64 {
	if a.appliedPromotion == nil || a.appliedPromotion.Topology.Generation != generation {
		return 0
	}
	return a.appliedPromotion.Time.UnixNano()
}

func (a *Agent) noteConflictingPromotion(promotionUnixNs int64) {
	if plannedAt := time.Unix(0, promotionUnixNs); plannedAt.After(a.appliedPromotion.Time) && !a.isPromotionSuperseded {
		a.isPromotionSuperseded = true
		a.options.Logger.Error("fenced: the other site was promoted to the same generation later, and lacks this site's writes since its promotion; "+
			"stop this site and read them with `twinkv inspect`", "generation", a.appliedPromotion.Topology.Generation, "planned_at", plannedAt)
	}
}
