package controlpb

// HasConflictingPromotion reports whether the sender's generation, which must be the recipient's, was started by another
// promotion than the one with promotionUnixNs.
func (e *Envelope) HasConflictingPromotion(promotionUnixNs int64) bool {
	return e.PromotionUnixNs != 0 && promotionUnixNs != 0 && e.PromotionUnixNs != promotionUnixNs
}
