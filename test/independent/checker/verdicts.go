package checker

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// checkBasis checks that the report distinguishes the cluster's own records from an operator's statement.
func (c *checker) checkBasis(report *promotion) {
	c.result.Figures["bases/"+report.Basis]++
	if report.ExpectedBasis != "" && c.fails(PromiseReport, report.Basis == report.ExpectedBasis) {
		c.addExample(PromiseReport, "generation=%d has basis=%q, expected %s", report.Generation, report.Basis, report.ExpectedBasis)
	}
}

// applyAmendments requires that a report is amended if its evidence was false. Only then does the final
// report replace it, so that the later checks judge the amendment.
func (c *checker) applyAmendments(report *promotion) {
	report.reportedAt = report.End
	final := c.findEvent(record.EventFinalReport, func(event *record.Event) bool {
		return event.Promotion.Generation == report.Generation && len(event.Promotion.Amendments) > 0
	})
	// The verdict follows the last persisted state, which can be above the highest one that any client received. The
	// later checks then still judge the original report, so the amendment excuses no loss.
	if final != nil && report.MayHaveUnusedState && final.Promotion.HighestAckedStateID > report.HighestAckedStateID {
		c.result.Figures["amendments_by_unused_states"]++
		c.checkAddedStates(report.Promotion, final.Promotion)
		return
	}
	if c.fails(PromiseAmendments, (final != nil) == report.HasFalseEvidence) {
		c.addExample(PromiseAmendments, "generation=%d has has_false_evidence=%t, but is_amended=%t",
			report.Generation, report.HasFalseEvidence, final != nil)
	} else if final != nil {
		c.result.Figures["amended_reports"]++
		amended := *final.Promotion
		amended.FencedAt, amended.ExpectedVerdict = report.FencedAt, record.VerdictPossibleDataLoss
		report.Promotion, report.reportedAt = &amended, final.End
	}
}

// checkAddedStates requires that amended adds exactly the states after the last one that original accounts for.
func (c *checker) checkAddedStates(original, amended *record.Promotion) {
	expected := slices.Clone(original.PossiblyMissingStateIDs)
	for id := cmp.Or(original.HighestFencedSiteStateID, original.HighestAckedStateID); id < amended.HighestAckedStateID; id++ {
		expected = append(expected, id+1)
	}
	slices.Sort(expected)
	expected = slices.Compact(expected)
	if c.fails(PromiseAmendments, amended.HighestAckedStateID < original.StateID && slices.Equal(expected, amended.PossiblyMissingStateIDs)) {
		c.addExample(PromiseAmendments, "generation=%d is amended to possibly_missing_state_ids=%v, expected %v and all below state_id=%d",
			original.Generation, amended.PossiblyMissingStateIDs, expected, original.StateID)
	}
}

// checkReportExceptions allows the two fields that weaken a report only in their documented circumstances.
func (c *checker) checkReportExceptions(report *promotion) {
	mayHaveOldDisks := len(report.RestartedNodes)+len(report.RolledBackNodes) > 0
	if c.fails(PromiseReport, !report.LaterStatesPossiblyMissing || mayHaveOldDisks) {
		c.addExample(PromiseReport, "generation=%d has later_states_possibly_missing, but all disks are current", report.Generation)
	}
	switchover := c.findEvent(record.EventSwitchover, func(event *record.Event) bool {
		return event.Overlaps(record.Interval{Start: report.FencedAt, End: report.End})
	})
	if c.fails(PromiseReport, report.HighestFencedSiteStateID == 0 || switchover != nil) {
		c.addExample(PromiseReport, "generation=%d has highest_fenced_site_state_id=%d without a switchover",
			report.Generation, report.HighestFencedSiteStateID)
	}
}

// checkConsistentPromotions checks that a report with "consistent" retains no write that was sent after a dropped one
// had been acknowledged or read.
func (c *checker) checkConsistentPromotions() {
	for _, report := range c.promotions {
		if report.MustBeConsistent && c.fails(PromiseConsistency, report.Consistent) {
			c.addExample(PromiseConsistency, "generation=%d has consistent=false: %s", report.Generation, report.Consistency)
		}
	}
	firstDropped := map[*promotion]*effect{}
	for _, write := range c.writesByID {
		for _, effect := range write.effects {
			first := firstDropped[effect.droppedBy]
			if effect.droppedBy != nil && effect.droppedBy.Consistent && (first == nil || effect.getExposureTime() < first.getExposureTime()) {
				firstDropped[effect.droppedBy] = effect
			}
		}
	}
	for _, write := range c.writesByID {
		for _, effect := range write.effects {
			first := firstDropped[c.findEndingPromotion(effect.version)]
			if first != nil && effect.droppedBy == nil && c.fails(PromiseConsistency, write.start <= first.getExposureTime()) {
				c.addExample(PromiseConsistency, "generation=%d retained write=%d, but dropped the earlier write=%d",
					first.droppedBy.Generation, write.ID, first.write.ID)
			}
		}
	}
}
