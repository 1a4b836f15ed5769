package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/puvela/twinkv/test/independent/record"
)

// write is a record.Write, with what the record shows about its result.
type write struct {
	*record.Write
	// start is that of the first attempt that did not end as not-applied, or math.MaxInt64.
	start   int64
	effects []*effect
}

// effect is one application of a write. A write has a second one only if a promotion dropped the first.
type effect struct {
	// write is nil if only a failed condition has shown the version.
	write   *write
	version uint64
	// end is the earliest time at which the effect was acknowledged, or math.MaxInt64.
	end            int64
	isAcknowledged bool
	// firstReadEnd is the earliest time at which a read returned the effect, or math.MaxInt64.
	firstReadEnd int64
	// droppedBy is the promotion that dropped the effect, or nil.
	droppedBy *promotion
}

// findMutation returns what w does to the key, or nil.
func (w *write) findMutation(keyName string) *record.Mutation {
	if index := slices.IndexFunc(w.Mutations, func(mutation record.Mutation) bool { return mutation.Key == keyName }); index >= 0 {
		return &w.Mutations[index]
	}
	return nil
}

// isInHistoryOf reports whether e precedes, in the same history, whatever has a later version.
func (e *effect) isInHistoryOf(version uint64) bool {
	return e.droppedBy == nil || e.droppedBy.restoration != nil || getGeneration(version) < e.droppedBy.Generation
}

// getExposureTime returns the earliest time at which e was acknowledged or read, or math.MaxInt64.
func (e *effect) getExposureTime() int64 { return min(e.end, e.firstReadEnd) }

// isSingleSite reports whether only one site held e until instant: a promotion dropped it, although it had every
// secondary member of shard.
func (e *effect) isSingleSite(shard uint32, instant int64) bool {
	return e.droppedBy != nil && !e.droppedBy.mayBeRestoredAt(instant) && len(e.droppedBy.affectedShards[shard].MissingMembers) == 0
}

// isRejection reports whether code is a result that the shard stores under the request ID.
func isRejection(code string) bool {
	return code == record.CodeConditionFailed || code == record.CodeOutOfBounds
}

// collectWrites creates the keys, and the effects that acknowledgments show.
func (c *checker) collectWrites() {
	for _, recorded := range c.Writes {
		entry := &write{Write: recorded, start: math.MaxInt64}
		c.writesByID[entry.ID] = entry
		for _, attempt := range entry.Attempts {
			if attempt.Outcome != record.OutcomeNotApplied {
				entry.start = min(entry.start, attempt.Start)
			}
			if attempt.Code == "" {
				effect := c.addEffect(entry, attempt.Version)
				effect.end, effect.isAcknowledged = min(effect.end, attempt.End), true
				c.checkSurvival(effect, attempt)
			}
		}
		for _, mutation := range entry.Mutations {
			key := c.addKey(mutation.Key, entry.Shard)
			key.firstWriteStart = min(key.firstWriteStart, entry.start)
			key.isCounter = key.isCounter || mutation.Add != nil
		}
		for _, condition := range entry.Conditions {
			c.addKey(condition.Key, entry.Shard)
		}
	}
	c.sortedKeys = slices.Sorted(maps.Keys(c.keys))
	c.result.Figures["writes"], c.result.Figures["keys"] = int64(len(c.Writes)), int64(len(c.keys))
}

// addEffect returns the effect of w with version, and creates it if it is new.
func (c *checker) addEffect(w *write, version uint64) *effect {
	for _, known := range w.effects {
		if known.version == version {
			return known
		}
	}
	created := &effect{write: w, version: version, end: math.MaxInt64, firstReadEnd: math.MaxInt64}
	c.applyReport(created, w.Shard)
	w.effects = append(w.effects, created)
	return created
}

// checkWrites checks that each write and each request ID is applied at most once, and enters the effects
// and the failed conditions into their keys.
func (c *checker) checkWrites() {
	effectsByRequestID := map[string][]*effect{}
	for _, recorded := range c.Writes {
		entry := c.writesByID[recorded.ID]
		if entry.start == math.MaxInt64 && c.fails(PromiseNotApplied, len(entry.effects) == 0) {
			c.addExample(PromiseNotApplied, "write=%d has version=%d after the attempts %+v", entry.ID, entry.effects[0].version, entry.Attempts)
			entry.start = entry.Attempts[0].Start
		}
		effectsByRequestID[entry.RequestID] = append(effectsByRequestID[entry.RequestID], entry.effects...)
		c.checkRepetitions(entry)
		mayHaveUnseenEffect := c.mayHaveUnseenEffect(entry)
		for _, mutation := range entry.Mutations {
			key := c.keys[mutation.Key]
			key.effects = append(key.effects, entry.effects...)
			if mayHaveUnseenEffect && mutation.Delete {
				key.unseenDeleteStarts = append(key.unseenDeleteStarts, entry.start)
			} else if mayHaveUnseenEffect {
				key.unseenPutStarts = append(key.unseenPutStarts, entry.start)
			}
		}
	}
	for requestID, effects := range effectsByRequestID {
		slices.SortFunc(effects, compareEffects)
		for index := 1; index < len(effects); index++ {
			if c.fails(PromiseDeduplication, !effects[index-1].isInHistoryOf(effects[index].version)) {
				c.addExample(PromiseDeduplication, "request_id=%s was applied with version=%d and again with %d", requestID, effects[index-1].version, effects[index].version)
			}
		}
	}
}

func compareEffects(a, b *effect) int { return cmp.Compare(a.version, b.version) }

// isInterruptedByLoss reports whether a promotion within interval may have dropped entries of shard.
func (c *checker) isInterruptedByLoss(interval record.Interval, shard uint32) bool {
	return slices.ContainsFunc(c.promotions, func(promotion *promotion) bool {
		return promotion.affectedShards[shard] != nil && interval.Start <= promotion.FencedAt && interval.End >= promotion.Start
	})
}

// computeLifetime returns the interval in which an attempt of w can reach a leader.
func (c *checker) computeLifetime(w *write) (lifetime record.Interval, hasUnknownOutcome bool) {
	lifetime.Start = w.start
	for _, attempt := range w.Attempts {
		lifetime.End = max(lifetime.End, attempt.End)
		// A node keeps retrying a forwarded write until its deadline, even if the caller has disconnected.
		if attempt.Outcome == record.OutcomeUnknown {
			lifetime.End, hasUnknownOutcome = max(lifetime.End, attempt.Start+int64(c.maxWriteStall)), true
		}
	}
	return lifetime, hasUnknownOutcome
}

// mayHaveUnseenEffect reports whether w may have been applied with a version that no response shows.
func (c *checker) mayHaveUnseenEffect(w *write) bool {
	lifetime, hasUnknownOutcome := c.computeLifetime(w)
	if len(w.effects) == 0 {
		return hasUnknownOutcome
	}
	// Even one call makes several attempts, which a promotion can separate.
	return c.isInterruptedByLoss(lifetime, w.Shard)
}

// checkRepetitions checks that every answer to a request ID equals the first, and records failed conditions as reads.
func (c *checker) checkRepetitions(w *write) {
	var first *record.Attempt
	for index := range w.Attempts {
		attempt := &w.Attempts[index]
		if attempt.Code != "" && !isRejection(attempt.Code) && attempt.Code != record.CodeRequestIDReused {
			continue
		}
		if attempt.Code == record.CodeConditionFailed {
			c.collectFailedCondition(w, attempt)
		}
		if attempt.Code != "" {
			c.checkRejectedWrite(w, attempt)
		}
		if first == nil || c.mayForgetResult(w, first, attempt.End) {
			first = attempt
			continue
		}
		c.result.Figures["repetitions"]++
		c.result.Figures["longest_repetition_delay_s"] = max(c.result.Figures["longest_repetition_delay_s"], (attempt.Start-first.End)/1e9)
		isEqual := attempt.Code == first.Code && attempt.Version == first.Version && attempt.FailedCondition == first.FailedCondition &&
			slices.Equal(attempt.Counters, first.Counters)
		// An HTTP batch does not mark a replay.
		if c.fails(PromiseDeduplication, isEqual && (attempt.Code != "" || attempt.Replayed || attempt.Transport == "http")) {
			c.addExample(PromiseDeduplication, "write=%d was answered with %+v and then with %+v", w.ID, *first, *attempt)
		}
	}
}

// findPromotionDropping returns the promotion that may have dropped the result of attempt, or nil.
func (c *checker) findPromotionDropping(w *write, attempt *record.Attempt) *promotion {
	if attempt.Code == "" {
		if dropping := c.addEffect(w, attempt.Version).droppedBy; dropping != nil && dropping.restoration == nil {
			return dropping
		}
		return nil
	}
	// A rejection has no version, so the report does not decide about it.
	for _, next := range c.promotions {
		shard := next.affectedShards[w.Shard]
		if attempt.Start > next.FencedAt || shard == nil {
			continue
		}
		isInBothSites := w.RequireBothSites || isSync(attempt.StateID) || attempt.End < next.lastSyncStatusStart
		if !isInBothSites || len(shard.MissingMembers) > 0 {
			return next
		}
	}
	return nil
}

// mayForgetResult reports whether the shard may have lost the result of attempt by deadline.
func (c *checker) mayForgetResult(w *write, attempt *record.Attempt, deadline int64) bool {
	dropping := c.findPromotionDropping(w, attempt)
	return dropping != nil && dropping.Start <= deadline
}

// checkRejectedWrite checks that w has an effect only in another history than rejection, and that no call up to a
// not-applied rejection has caused it.
func (c *checker) checkRejectedWrite(w *write, rejection *record.Attempt) {
	dropping := c.findPromotionDropping(w, rejection)
	for _, effect := range w.effects {
		var isExplained bool
		switch {
		case effect.droppedBy != nil && effect.droppedBy.Start <= rejection.End:
			// The promotion dropped the effect, and a repetition was evaluated again.
			isExplained = effect.droppedBy.restoration == nil
		case dropping == nil:
		case rejection.Outcome == record.OutcomeUnknown:
			isExplained = getGeneration(effect.version) >= dropping.Generation || effect.droppedBy == nil
		default:
			// The promotion dropped the rejection, and the client called again although it had seen that.
			isExplained = getGeneration(effect.version) >= dropping.Generation && slices.ContainsFunc(w.Attempts, func(later record.Attempt) bool {
				return later.Start >= rejection.End && later.End >= dropping.Start && later.Outcome != record.OutcomeNotApplied
			})
		}
		if c.fails(PromiseNotApplied, isExplained) {
			c.addExample(PromiseNotApplied, "write=%d has version=%d although it was rejected: %+v", w.ID, effect.version, w.Attempts)
		}
	}
}

func (c *checker) collectFailedCondition(w *write, attempt *record.Attempt) {
	isValid := attempt.FailedCondition < len(w.Conditions) && w.Conditions[attempt.FailedCondition].Version != attempt.Version
	if c.fails(PromiseConditions, isValid) {
		c.addExample(PromiseConditions, "write=%d with the conditions %+v failed with %+v", w.ID, w.Conditions, *attempt)
		return
	}
	key := c.keys[w.Conditions[attempt.FailedCondition].Key]
	// The answer can be a replay of the first attempt's.
	key.observations = append(key.observations, observation{Interval: record.Interval{Start: w.Attempts[0].Start, End: attempt.End}, version: attempt.Version})
}
