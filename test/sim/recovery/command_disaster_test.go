package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/sim"
)

// destroyDuringCommand destroys the primary site at a random time during a command, or just after it. No client writes meanwhile.
func (o *outage) destroyDuringCommand(arguments ...string) commandResult {
	hasExited := false
	maxDelay := sim.DrawItem(o.Cluster, []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second})
	if o.DrawChance(0.5) {
		o.Schedule(o.DrawDuration(0, maxDelay), func() {
			if !hasExited {
				o.blockNodes(o.GetSite(0), o.GetSite(1))
			}
		})
	}
	o.Schedule(o.DrawDuration(0, maxDelay), func() {
		if !hasExited {
			o.DestroySite(o.primarySite)
			o.bridge.ready = append(o.bridge.ready, o.bridge.interruptCommand)
			o.counts["command ended by a disaster"]++
		}
	})
	result := o.runCommand(arguments...)
	hasExited = true
	return result
}

// runRewindWithDisaster loses the primary site during or after a restore or a revert of the selected accounts, whose clients have
// stopped. It then follows the manual, and returns the result of the repeated command.
func (s *scenario) runRewindWithDisaster(selected []*account, arguments []string) commandResult {
	historyStartedAt, accounts := s.historyStartedAt, s.accounts
	s.promotion = nil
	s.waitForReplicas()
	s.accounts = slices.DeleteFunc(slices.Clone(accounts), func(a *account) bool { return slices.Contains(selected, a) })
	o := s.startOutage()
	sim.DrawItem(s.Cluster, []func(){func() {}, o.enterAsync, o.replicateUnevenly})()
	o.stopTraffic()
	s.waitForCalls()
	startedAt := s.GetTime()
	s.isRewinding = s.usesLedgers
	o.destroyDuringCommand(arguments...)
	s.promoteAfterOutage(o)
	s.counts["disaster during a restore or a revert"]++
	s.accounts, s.promotion.mayDropRewind, s.promotion.rewoundShards = accounts, true, map[base.ShardID]bool{}
	maySplitRewind := !s.promotion.report.Consistent && len(s.promotion.report.Shards) > 0
	states, hasChangedKey := s.readAccounts(), false
	for _, a := range selected { // watchRewind verifies that each shard has the keys from before the command or after it.
		partial, previous := states[a], a.getState()
		partial.deadlines, partial.hasLostKey, partial.isPartlyRewound = previous.deadlines, previous.hasLostKey, true
		partial.partlyReverted = previous.partlyReverted
		if !maps.Equal(partial.values, previous.values) {
			hasChangedKey, s.promotion.rewoundShards[s.computeShard(a)] = true, maySplitRewind
		}
		s.requireCut("an interrupted command", a, partial, cut{0, len(a.history) - 1})
		a.history = append(a.history, revision{state: partial, startedAt: startedAt, endedAt: s.GetTime()})
	}
	if s.DrawChance(0.7) {
		s.applyDroppedRewind(maySplitRewind)
	}
	if s.areWritesHeld {
		s.resumeWrites()
	}
	result := s.runCommand(arguments...)
	switch {
	case hasChangedKey:
		s.requireSuccess(result, nil)
	case s.lacksLaterSnapshot(arguments):
		s.checkRefusal("revert to a time after the last replicated snapshot", result, backup.ErrUnreplicatedTime.Error())
	case result.exitCode != 0: // The promoted site had all writes up to the command's time, so the promotion is no cause.
		s.historyStartedAt = historyStartedAt
	}
	return result
}

// applyDroppedRewind is applyExports for one restore or revert. Unless the promotion may have split that, no shard may take it back
// while another refuses it.
func (s *scenario) applyDroppedRewind(mayBeSplit bool) {
	const returned, refused = "reapplied write of a revert", "conflict restore_dropped"
	returnedCount, refusedCount := s.counts[returned], s.counts[refused]
	if s.applyExports(); !mayBeSplit && s.counts[returned] > returnedCount && s.counts[refused] > refusedCount {
		s.Failf("I16: dr reconcile apply has put a revert back in only some shards")
	}
}

// drawRewindRunner returns a function that runs a restore or a revert, with faults that a repetition overcomes.
func (s *scenario) drawRewindRunner(selected []*account) func(arguments ...string) commandResult {
	if !s.hasBothSites() || s.DrawChance(0.7) {
		return s.runWithFaults
	}
	return func(arguments ...string) commandResult { return s.runRewindWithDisaster(selected, arguments) }
}

// interruptApply loses the promoted site during or after `dr reconcile apply`. Once the exports of both promotions are applied,
// each transaction must be whole, or listed as a conflict.
func (s *scenario) interruptApply() {
	first := s.promotion
	if !first.isRejoined {
		s.rejoinSite()
	}
	s.waitForReplicas()
	for _, u := range s.readExports(first.listExports()) { // Only the keys after a whole run tell whether it executes such a unit.
		if retry := first.findRetry(u); retry != nil && retry.sentAt > first.promotedAt+deduplicationWindow {
			s.applyExports()
			return
		}
	}
	o := &outage{scenario: s, primarySite: s.getPrimarySite(), healLink: func() {}}
	sim.DrawItem(s.Cluster, []func(){func() {}, o.enterAsync, o.replicateUnevenly})()
	paths, startedAt := first.listExports(), s.GetTime()
	units, conflicts := s.readExports(paths), s.runApply(append(paths, "--dry-run"))
	exitCode := o.destroyDuringCommand(append([]string{"dr", "reconcile", "apply"}, paths...)...).exitCode
	s.promotion = nil
	for id := range conflicts {
		first.blockKeys(units[id])
	}
	undecidedIDs := slices.DeleteFunc(listUnitIDs(units), func(id unitID) bool {
		_, isProcessed := first.hasConflict[id]
		return isProcessed || first.findRetry(units[id]) != nil
	})
	ids := slices.DeleteFunc(slices.Clone(undecidedIDs), func(id unitID) bool { return conflicts[id] != "" })
	for _, id := range ids {
		for _, a := range s.accounts {
			next := revision{state: a.getState().cloneState(), startedAt: startedAt, endedAt: s.GetTime()}
			for _, e := range units[id].executions {
				if e.account == a {
					next.reapplied = append(next.reapplied, &lostExecution{
						execution: e.execution, account: a, deadline: e.deadline, isAcknowledged: exitCode == 0 || exitCode == exitConflicts,
						reappliedAt: startedAt, reappliedWrites: first.reapplyExecution(units[id], e, next.state),
					})
				}
			}
			if len(next.reapplied) > 0 {
				a.history = append(a.history, next)
			}
		}
	}
	s.promoteAfterOutage(o)
	s.counts["disaster during an apply"]++
	for !s.promotion.isApplied {
		s.applyExports()
	}
	isSettled := losses.IsSettled(losses.FindPromotion(s.GetSummary(), s.GetSummary().GetGeneration()))
	lacksRejections := map[base.ShardID]bool{}
	for _, line := range s.readExportLines(s.promotion.listExports()) {
		lacksRejections[line.Shard] = lacksRejections[line.Shard] || line.Merged || line.LacksRejections
	}
	arguments := slices.Clone(paths)
	if slices.ContainsFunc(listUnitIDs(units), func(id unitID) bool { return units[id].needsHeldWrites }) { // The refusal without it says so.
		arguments = append(arguments, "--ignore-missing-conditions")
	}
	startedAt, reasons, expected := s.GetTime(), s.runApply(arguments), map[*account]state{}
	isOnWorkList := func(e *lostExecution) bool {
		return slices.ContainsFunc(s.promotion.lost, func(dropped *lostExecution) bool {
			return dropped.execution == e.execution && s.promotion.reasons[dropped.unit] != ""
		})
	}
	hasReturnedRetry := func(e *lostExecution) bool { // The later export has put back another execution of the same request.
		return slices.ContainsFunc(s.promotion.lost, func(dropped *lostExecution) bool {
			return dropped.transaction == e.transaction && dropped.execution != e.execution && e.account.getState().deadlines[dropped.execution] != 0
		})
	}
	ids = slices.DeleteFunc(undecidedIDs, func(id unitID) bool { // A dropped conflict is decided again, after later additions.
		return conflicts[id] != "" && (reasons[id] != "" || conflicts[id] != "out_of_bounds" && conflicts[id] != "earlier_conflict")
	})
	isAnsweredAgain := func(e *lostExecution) bool { return e.transaction.answeredAt > s.promotion.promotedAt } // As a delayed call.
	conflictKeys := map[string]bool{}
	for _, id := range ids {
		hasKeyIn := func(keys map[string]bool) bool {
			return slices.ContainsFunc(units[id].listKeys(), func(key string) bool { return keys[key] })
		}
		for _, e := range units[id].executions {
			switch {
			case e.account.getState().deadlines[e.execution] != 0:
			case reasons[id] == "" && (isOnWorkList(e) || hasReturnedRetry(e)):
			case reasons[id] == "":
				first.reapplyExecution(units[id], e, getExpectedState(expected, e.account))
			case (reasons[id] == "possibly_rejected" || reasons[id] == "possibly_deleted") && first.salvagedShards[id.Shard]: // As in predictConflicts.
			case reasons[id] == "possibly_applied" && s.mayLackPresence(first, e):
			case reasons[id] == "request_repeated" && len(e.transaction.executions) > 1: // As in predictConflicts.
			case reasons[id] == "request_repeated" && slices.ContainsFunc(units[id].executions, isAnsweredAgain):
			case reasons[id] == "possibly_rejected" && lacksRejections[id.Shard]:
			case reasons[id] == "possibly_rejected" && units[id].isMerged && hasKeyIn(s.promotion.rejectedKeys): // A delayed call.
			case len(units[id].ledgerKeys) > 0:
			case reasons[id] == "earlier_conflict" && hasKeyIn(conflictKeys):
			case reasons[id] != "later_promotion" || isSettled || s.promotion.report.findShard(id.Shard).LastRetainedVersion == 0:
				s.Failf("unpredicted conflict=%s after a second promotion: %v", reasons[id], units[id])
			}
		}
		for _, key := range units[id].keys {
			conflictKeys[key] = conflictKeys[key] || reasons[id] != ""
		}
	}
	s.checkAccounts("the apply of an earlier promotion's exports", startedAt, expected)
	for id, u := range units {
		if slices.Contains(ids, id) || first.findRetry(u) != nil || u.isOfLedger() {
			first.hasConflict[id] = reasons[id] != ""
		}
	}
	s.checkReappliedTransfers(first, s.readExportLines(paths))
}
