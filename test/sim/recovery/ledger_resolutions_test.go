package recovery

import (
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/bank"
)

// resolveTransfers resolves some open conflicts of transactions across tags. `--apply` ignores conditions and earlier rejections,
// which the ledger's model cannot express, so those transactions are discarded.
func (s *scenario) resolveTransfers() {
	var output struct {
		Conflicts []struct {
			ID        string
			Reason    reconcile.Reason
			Shard     base.ShardID
			RequestID string `json:"request_id"`
		}
	}
	s.requireSuccess(s.runCommand("dr", "conflicts", "list"), &output)
	for _, listed := range output.Conflicts {
		for _, ledger := range s.Bank.ListCheckedLedgers() {
			index := slices.IndexFunc(ledger.Transactions, func(t *bank.Transaction) bool { return t.RequestID == listed.RequestID })
			if index >= 0 && strings.Contains(listed.ID, ".") && s.DrawChance(0.7) {
				mayLackRetry := listed.Reason == reconcile.ReasonPossiblyRejected && s.promotion != nil && s.promotion.salvagedShards[listed.Shard]
				s.resolveTransfer(listed.ID, mayLackRetry, lostTransfer{ledger.Transactions[index], ledger})
			}
		}
	}
}

func (s *scenario) resolveTransfer(id string, mayLackRetry bool, t lostTransfer) {
	isRejection := func(call *bank.Call) bool {
		return call.Transaction == t.Transaction && call.IsAnswered() && !call.IsAcknowledged()
	}
	action, call := "--discard", &bank.Call{}
	// A salvage can drop the record of a retry. The operator then looks the transaction up, as the manual says for that reason.
	isFound := mayLackRetry && t.ledger.FindApplied(s.Bank.ReadLedger(t.ledger)).Contains(t.Transaction)
	if len(t.Conditions) == 0 && !slices.ContainsFunc(t.ledger.Calls, isRejection) && !isFound {
		action, call = "--apply", t.ledger.StartCall(t.Transaction, "", s.GetTime())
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
