package recovery

import (
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/bank"
)

// resolveTransfers resolves some open conflicts of transactions across tags. `--apply` ignores conditions and earlier rejections,
// which the ledger's model cannot express, so those transactions are discarded.
func (s *scenario) resolveTransfers() {
	s.visitListedTransfers(func(id string, _ reconcile.Reason, t lostTransfer, _ bool) {
		if s.DrawChance(0.7) {
			s.resolveTransfer(id, t)
		}
	})
}

// checkListedTransfers follows an apply. Only the reason possibly_applied or progress_lost may list a transaction that is present,
// and earlier_conflict one that its client has retried, because the resolution of that conflict may erase it.
// A client can have retried a transaction since an earlier run listed it, so those are exempt.
func (s *scenario) checkListedTransfers(applied map[*bank.Ledger]bank.Set) {
	if len(s.attemptConflicts) == 0 {
		return
	}
	s.visitListedTransfers(func(id string, reason reconcile.Reason, t lostTransfer, followsOpenConflict bool) {
		isUncertain := reason == reconcile.ReasonPossiblyApplied || reason == reconcile.ReasonProgressLost
		isWhole := applied[t.ledger].Contains(t.Transaction) && !slices.Contains(t.ledger.ListBroken(s.Bank.ReadLedger(t.ledger)), t.Transaction)
		mayBeErased := reason == reconcile.ReasonEarlierConflict && followsOpenConflict && s.hasRetry(t)
		if isWhole && !isUncertain && !mayBeErased && !s.wasListed[id] {
			s.Failf("I14: dr reconcile apply lists %s as %s, although it is present", t, reason)
		}
		s.wasListed[id] = true
	})
}

// hasRetry reports whether the client of t has sent it again, and a call can have executed it without the knowledge of the old site:
// after the earliest promotion that is still open, or in an entry without an answer.
func (s *scenario) hasRetry(t lostTransfer) bool {
	promotedAt := s.promotion.promotedAt
	for _, p := range s.unacceptedPromotions {
		promotedAt = min(promotedAt, p.promotedAt)
	}
	calls := slices.DeleteFunc(slices.Clone(t.ledger.Calls), func(call *bank.Call) bool { return call.Transaction != t.Transaction || call.IsReapplication })
	return len(calls) > 1 && slices.ContainsFunc(calls, func(call *bank.Call) bool {
		return call.Outcome == bank.OutcomeUnknown || call.IsAcknowledged() && call.End > promotedAt
	})
}

// visitListedTransfers visits each open conflict of a transaction across tags. followsOpenConflict is set if an earlier one of any
// kind has one of its keys.
func (s *scenario) visitListedTransfers(visit func(id string, reason reconcile.Reason, t lostTransfer, followsOpenConflict bool)) {
	var output struct {
		Conflicts []struct {
			ID        string
			Reason    reconcile.Reason
			RequestID string `json:"request_id"`
			Writes    []struct{ Key string }
		}
	}
	s.requireSuccess(s.runCommand("dr", "conflicts", "list"), &output)
	earlierKeys := map[string]bool{}
	for _, listed := range output.Conflicts {
		followsOpenConflict := slices.ContainsFunc(listed.Writes, func(write struct{ Key string }) bool { return earlierKeys[write.Key] })
		for _, write := range listed.Writes {
			earlierKeys[write.Key] = true
		}
		for _, ledger := range s.Bank.ListCheckedLedgers() {
			index := slices.IndexFunc(ledger.Transactions, func(t *bank.Transaction) bool { // Only the part of the home has the request ID.
				return t.RequestID == listed.RequestID || slices.ContainsFunc(listed.Writes, func(write struct{ Key string }) bool {
					return slices.Contains(t.ListReceiptKeys(), write.Key)
				})
			})
			if index >= 0 && strings.Contains(listed.ID, ".") {
				visit(listed.ID, listed.Reason, lostTransfer{ledger.Transactions[index], ledger}, followsOpenConflict)
			}
		}
	}
}

func (s *scenario) resolveTransfer(id string, t lostTransfer) {
	isRejection := func(call *bank.Call) bool {
		return call.Transaction == t.Transaction && call.IsAnswered() && !call.IsAcknowledged()
	}
	action, call := "--discard", &bank.Call{}
	if len(t.Conditions) == 0 && !slices.ContainsFunc(t.ledger.Calls, isRejection) {
		action, call = "--apply", t.ledger.StartCall(t.Transaction, "", s.GetTime())
		call.IsResolution = true
	}
	result := s.runWithSignals("dr", "conflicts", "resolve", id, action, "--reason", "simulation")
	if result.exitCode != exitConflicts {
		s.requireSuccess(result, nil)
	}
	var output struct {
		Conflicts      []struct{ Outcome reconcile.Outcome }
		HighestStateID uint64 `json:"highest_state_id"`
	}
	s.decodeJSON(result.stdout, &output)
	outcome := output.Conflicts[0].Outcome
	if s.counts["resolution of a transfer: "+string(outcome)]++; outcome == reconcile.OutcomeApplied {
		call.Answer = bank.Answer{End: s.GetTime(), Outcome: bank.OutcomeOK, StateID: output.HighestStateID}
	}
	s.Bank.CheckLedger("dr conflicts resolve", t.ledger)
	for _, p := range append([]*promotion{s.promotion}, s.unacceptedPromotions...) {
		if result.exitCode == 0 {
			p.lostTransfers = slices.DeleteFunc(p.lostTransfers, func(lost lostTransfer) bool { return lost == t })
		}
	}
}
