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
// Any reason may list one that its client may have retried since an earlier run listed it, and one that a restored backup has brought back.
func (s *scenario) checkListedTransfers(applied map[*bank.Ledger]bank.Set) {
	if len(s.attemptConflicts) == 0 {
		return
	}
	s.visitListedTransfers(func(id string, reason reconcile.Reason, t lostTransfer, isDependent bool) {
		isUncertain := reason == reconcile.ReasonPossiblyApplied || reason == reconcile.ReasonProgressLost
		isWhole := applied[t.ledger].Contains(t.Transaction) && !slices.Contains(t.ledger.ListBroken(s.Bank.ReadLedger(t.ledger)), t.Transaction)
		mayBeErased := reason == reconcile.ReasonEarlierConflict && isDependent
		isRestored := s.promotion.restoredTransfers[t.ledger].Contains(t.Transaction)
		if isExempt := isUncertain || isRestored || s.hasRetry(t) && (mayBeErased || s.wasListed[id]); isWhole && !isExempt {
			s.Failf("I14: dr reconcile apply lists %s as %s, although it is present", t, reason)
		}
		s.wasListed[id] = true
	})
}

// hasRetry reports whether two calls of the client of t can have executed it, and one of them without the knowledge of the old site:
// after the earliest promotion that is still open, or in an entry without an answer.
func (s *scenario) hasRetry(t lostTransfer) bool {
	promotedAt := s.promotion.promotedAt
	for _, p := range s.unacceptedPromotions {
		promotedAt = min(promotedAt, p.promotedAt)
	}
	executions := slices.DeleteFunc(slices.Clone(t.ledger.Calls), func(call *bank.Call) bool {
		mayHaveExecuted := call.Outcome == bank.OutcomeUnknown || call.IsAcknowledged() && !call.IsReplayed
		return call.Transaction != t.Transaction || call.IsReapplication || call.IsResolution || !mayHaveExecuted
	})
	return len(executions) > 1 && slices.ContainsFunc(executions, func(call *bank.Call) bool {
		return call.Outcome == bank.OutcomeUnknown || call.End > promotedAt
	})
}

// listedWrite is a write or a condition in the output of `dr conflicts list`.
type listedWrite struct {
	Key         string
	IsCondition bool `json:"condition"`
	Add         *int64
}

// visitListedTransfers visits each open conflict of a transaction across tags. isDependent is set if an earlier one of any kind writes
// one of its keys, unless both only add to that.
func (s *scenario) visitListedTransfers(visit func(id string, reason reconcile.Reason, t lostTransfer, isDependent bool)) {
	var output struct {
		Conflicts []struct {
			ID        string
			Reason    reconcile.Reason
			RequestID string `json:"request_id"`
			Writes    []listedWrite
		}
	}
	s.requireSuccess(s.runCommand("dr", "conflicts", "list"), &output)
	isWritten, isReplaced := map[string]bool{}, map[string]bool{}
	for _, listed := range output.Conflicts {
		for _, ledger := range s.Bank.ListCheckedLedgers() {
			index := slices.IndexFunc(ledger.Transactions, func(t *bank.Transaction) bool { // Only the part of the home has the request ID.
				return t.RequestID == listed.RequestID || slices.ContainsFunc(listed.Writes, func(write listedWrite) bool {
					return slices.Contains(t.ListReceiptKeys(), write.Key)
				})
			})
			if index < 0 || !strings.Contains(listed.ID, ".") {
				continue
			}
			t := ledger.Transactions[index]
			visit(listed.ID, listed.Reason, lostTransfer{t, ledger}, slices.ContainsFunc(listed.Writes, func(write listedWrite) bool {
				hasCondition := slices.ContainsFunc(t.Conditions, func(condition bank.Condition) bool { return condition.Key == write.Key })
				return isReplaced[write.Key] || isWritten[write.Key] && (write.Add == nil || hasCondition)
			}))
		}
		for _, write := range listed.Writes {
			if !write.IsCondition {
				isWritten[write.Key], isReplaced[write.Key] = true, isReplaced[write.Key] || write.Add == nil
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
