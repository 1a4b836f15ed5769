package checker

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// promotion is a report, with its circumstances.
type promotion struct {
	record.Interval
	*record.Promotion
	affectedShards map[uint32]*record.AffectedShard
	// lastSyncStateID is the highest state that a status poll showed as sync in the old generation.
	lastSyncStateID uint64
	// lastSyncStatusStart is the start of the last such poll. Whatever was answered before it is in both sites.
	lastSyncStatusStart int64
	// reportedAt is the time by which the verdict was final: the end of the promotion, or of its amendment.
	reportedAt int64
	// restoration is the "dr reconcile apply" that put the dropped writes back, or nil.
	restoration *record.Event
}

// mayHideDropped reports whether the dropped writes can be absent at some instant of interval.
func (p *promotion) mayHideDropped(interval record.Interval) bool {
	return interval.End >= p.Start && (p.restoration == nil || interval.Start <= p.restoration.End)
}

// mustHideDropped reports whether the dropped writes are absent throughout interval.
func (p *promotion) mustHideDropped(interval record.Interval) bool {
	return interval.Start > p.FencedAt && !p.mayBeRestoredAt(interval.End)
}

func (p *promotion) mayBeRestoredAt(instant int64) bool {
	return p.restoration != nil && instant >= p.restoration.Start
}

// checkPromotionReports checks that each report is consistent in itself, and indexes it.
func (c *checker) checkPromotionReports() {
	for _, event := range c.eventsByKind[record.EventPromotion] {
		report := &promotion{Interval: event.Interval, Promotion: event.Promotion, affectedShards: map[uint32]*record.AffectedShard{}}
		report.restoration = c.findEvent(record.EventRestoration, func(event *record.Event) bool {
			return event.Generation+1 == report.Generation
		})
		c.checkBasis(report)
		c.applyAmendments(report)
		c.checkReportExceptions(report)
		c.promotions = append(c.promotions, report)
		c.result.Figures["verdicts/"+report.Verdict]++
		isConsistent := report.LastMode == getMode(report.LastStateID) && report.StateID > report.LastStateID
		for index := range report.Shards {
			shard := &report.Shards[index]
			report.affectedShards[shard.Shard] = shard
			for _, stateID := range shard.PossiblyMissingStateIDs {
				isConsistent = isConsistent && slices.Contains(report.PossiblyMissingStateIDs, stateID) && stateID < report.StateID &&
					(!isSync(stateID) || len(shard.MissingMembers) > 0)
			}
		}
		if report.Verdict == record.VerdictNoDataLoss {
			isConsistent = isConsistent && isSync(cmp.Or(report.HighestFencedSiteStateID, report.LastStateID)) &&
				len(report.Shards) == 0 && len(report.PossiblyMissingStateIDs) == 0 && !report.LaterStatesPossiblyMissing
		}
		if c.fails(PromiseReport, isConsistent && (report.ExpectedVerdict == "" || report.ExpectedVerdict == report.Verdict)) {
			c.addExample(PromiseReport, "generation=%d: verdict=%s (expected %q), last_state_id=%d, possibly_missing_state_ids=%v, %d shards, evidence: %s",
				report.Generation, report.Verdict, report.ExpectedVerdict, report.LastStateID, report.PossiblyMissingStateIDs, len(report.Shards), report.Evidence)
		}
		for _, status := range c.listCurrentStatuses() {
			if status.Generation+1 == report.Generation && isSync(status.StateID) {
				report.lastSyncStateID = max(report.lastSyncStateID, status.StateID)
				report.lastSyncStatusStart = status.Start
			}
		}
		if c.fails(PromiseSyncStatus, report.LastStateID >= report.lastSyncStateID) {
			c.addExample(PromiseSyncStatus, "status showed sync with state_id=%d, but the promotion found only %d", report.lastSyncStateID, report.LastStateID)
		}
	}
}

// findEndingPromotion returns the promotion that ended the generation of version, or nil.
func (c *checker) findEndingPromotion(version uint64) *promotion {
	for _, promotion := range c.promotions {
		if promotion.Generation == getGeneration(version)+1 {
			return promotion
		}
	}
	return nil
}

// applyReport marks effect if a report claims that it was dropped. The later checks require that every other
// effect is present, and that a dropped one is not.
func (c *checker) applyReport(effect *effect, shardIndex uint32) {
	promotion := c.findEndingPromotion(effect.version)
	if promotion == nil {
		return
	}
	if shard := promotion.affectedShards[shardIndex]; shard != nil && !shard.RetainsVersion(effect.version) {
		effect.droppedBy = promotion
	}
}

// checkSurvival checks that the report does not call effect dropped if its acknowledgment has promised otherwise.
func (c *checker) checkSurvival(effect *effect, attempt record.Attempt) {
	promotion := c.findEndingPromotion(effect.version)
	if promotion == nil || promotion.mayBeRestoredAt(attempt.End) {
		return
	}
	shard := promotion.affectedShards[attempt.Shard]
	hasAllMembers := shard == nil || len(shard.MissingMembers) == 0
	isLaterState := promotion.LaterStatesPossiblyMissing && attempt.StateID > promotion.HighestAckedStateID
	for _, protection := range []struct {
		promise string
		applies bool
	}{
		{PromiseBothSites, hasAllMembers && attempt.BothSites},
		{PromiseSyncStatus, hasAllMembers && attempt.StateID < promotion.lastSyncStateID},
		{PromiseReport, shard == nil || !isLaterState && !slices.Contains(shard.PossiblyMissingStateIDs, attempt.StateID)},
	} {
		if protection.applies && c.fails(protection.promise, effect.droppedBy == nil) {
			c.addExample(protection.promise, "generation=%d dropped write=%d with the acknowledgment %+v; the report has %+v", promotion.Generation, effect.write.ID, attempt, *shard)
		}
	}
}

// checkExports checks that "dr reconcile" listed every acknowledged write that a promotion dropped.
func (c *checker) checkExports() {
	exported := map[record.ExportedWrite]bool{}
	for _, event := range c.eventsByKind[record.EventExport] {
		for _, entry := range event.ExportedWrites {
			exported[entry] = true
		}
	}
	for _, write := range c.writesByID {
		for _, effect := range write.effects {
			if effect.droppedBy == nil || !effect.isAcknowledged {
				continue
			}
			c.result.Figures["dropped_acknowledged_writes"]++
			if c.findEvent(record.EventExport, func(event *record.Event) bool { return event.Generation == getGeneration(effect.version) }) == nil {
				continue
			}
			// The promotion's own export merges the writes that it removed. The reads after a restoration, if any, check that one.
			if effect.droppedBy.affectedShards[write.Shard].RemovesVersion(effect.version) {
				c.result.Figures["removed_acknowledged_writes"]++
				continue
			}
			for _, mutation := range write.Mutations {
				if c.fails(PromiseExport, exported[record.ExportedWrite{Key: mutation.Key, Version: effect.version, RequestID: write.RequestID}]) {
					c.addExample(PromiseExport, "the export lacks write=%d, key=%.80q, version=%d, shard=%d", write.ID, mutation.Key, effect.version, write.Shard)
				}
			}
		}
	}
}
