package checker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/test/bank"
	"github.com/puvela/twinkv/test/independent/record"
)

// checkTransfers checks the transactions across tags, if the record has any.
func (c *checker) checkTransfers() {
	for _, history := range c.Ledgers.Histories {
		c.countLedgerCalls(history)
		c.discardAmbiguousAnswers(history)
		history.Segments[0].FirstStateID = c.findFirstStateID(history)
		for _, state := range history.States {
			if state.Source == record.LedgerSourcePromotion {
				c.checkPromotedLedger(history, state)
			}
		}
		for _, state := range history.States {
			if state.Source != record.LedgerSourcePromotion {
				c.checkLedgerSnapshot(history, state)
			}
		}
		c.reportLedgerError(PromiseSerializable, history, history.CheckCalls())
		for _, segment := range history.Segments {
			c.reportLedgerError(PromisePartlyApplied, history, segment.CheckSplitRetries())
		}
		if final := findReadBack(history); !history.IsBroken() {
			c.reportLedgerError(PromiseWholeTransfers, history, checkReadBack(history, final))
		} else {
			c.checkSplitReceipts(history, final.Values)
		}
	}
	if len(c.Ledgers.Histories) > 0 && c.fails(PromiseOperations, c.result.Figures["transfers/transactions/ok"] > 0) {
		c.addExample(PromiseOperations, "no transaction of a ledger was acknowledged")
	}
}

func (c *checker) reportLedgerError(promise string, history *record.LedgerHistory, err error) {
	if c.fails(promise, err == nil) {
		c.addExample(promise, "ledger=%s: %v", history.Prefix, err)
	}
}

func (c *checker) countLedgerCalls(history *record.LedgerHistory) {
	c.result.Figures["transfers/ledgers"]++
	for _, call := range history.Calls {
		kind, outcome := "transactions", string(call.Outcome)
		if call.Transaction == nil {
			kind = "reads"
		}
		if call.Outcome == bank.OutcomeUnknown {
			outcome = "unknown"
		}
		c.result.Figures["transfers/"+kind+"/"+outcome]++
	}
}

// discardAmbiguousAnswers makes an outcome unknown if it has no state ID, and either generation of a promotion can have sent it.
func (c *checker) discardAmbiguousAnswers(history *record.LedgerHistory) {
	for _, call := range history.Calls {
		spansPromotion := func(p *promotion) bool { return int64(call.Start) <= p.FencedAt && int64(call.End) >= p.Start }
		if call.IsAnswered() && call.StateID == 0 && slices.ContainsFunc(c.promotions, spansPromotion) {
			call.Answer = bank.Answer{End: bank.Never}
		}
	}
}

// findFirstStateID returns that of the last promotion before the first call, or zero.
func (c *checker) findFirstStateID(history *record.LedgerHistory) (stateID uint64) {
	for _, p := range c.promotions {
		if !slices.ContainsFunc(history.Calls, func(call *bank.Call) bool { return int64(call.Start) <= p.FencedAt }) {
			stateID = p.StateID
		}
	}
	return stateID
}

// checkPromotedLedger requires each transaction that the report does not cover or that both sites held, and whole transactions
// unless the operator has confirmed a loss.
func (c *checker) checkPromotedLedger(history *record.LedgerHistory, state *record.LedgerState) {
	var p *promotion
	for _, earlier := range c.promotions {
		if earlier.End <= state.Start {
			p = earlier
		}
	}
	hasLostDisk := len(p.RolledBackNodes)+len(p.RestartedNodes) > 0 ||
		slices.ContainsFunc(p.Shards, func(shard record.AffectedShard) bool { return len(shard.MissingMembers) > 0 })
	cut := bank.Cut{IsOrdered: p.Consistent, MayBePartial: p.HasConfirmedLoss, IsProtected: func(call *bank.Call) bool {
		isListed := slices.Contains(p.PossiblyMissingStateIDs, call.StateID) || p.LaterStatesPossiblyMissing && call.StateID > p.HighestAckedStateID
		return !isListed || call.IsInBothSites && !hasLostDisk
	}}
	c.reportLedgerError(PromiseWholeTransfers, history, history.CheckRecovery(bank.Recovery{
		Start: time.Duration(p.Start), FirstStateID: p.StateID, ReadStart: time.Duration(state.Start), ReadEnd: time.Duration(state.End), Values: state.Values,
	}, cut))
	c.result.Figures["transfers/broken_by_confirmed_loss"] += int64(len(history.ListBroken(state.Values)))
	lost := history.ListLost()
	c.result.Figures["transfers/dropped_acknowledged"] += int64(len(lost))
	if p.restoration == nil || history.IsBroken() {
		return
	}
	history.PermitReapplication(time.Duration(p.restoration.Start))
	final := history.FindApplied(findReadBack(history).Values)
	for _, t := range lost {
		if c.fails(PromiseExport, final.Contains(t)) {
			c.addExample(PromiseExport, "the apply at %s did not put back %s", formatInterval(p.restoration.Interval), t)
		}
	}
}

// checkLedgerSnapshot skips a snapshot from between a promotion's fence and the read of its result.
func (c *checker) checkLedgerSnapshot(history *record.LedgerHistory, state *record.LedgerState) {
	start, end := time.Duration(state.Start), time.Duration(state.End)
	if history.IsBroken() || slices.ContainsFunc(history.Segments, func(s *bank.Segment) bool { return start <= s.ReadEnd && end >= s.Start }) {
		return
	}
	c.result.Figures["transfers/states/"+state.Source]++
	cut := bank.Cut{Values: state.Values, End: end, IsOrdered: true, IsProtected: func(call *bank.Call) bool { return call.End < start }}
	if err := history.FindSegment(start).CheckCut(cut); c.fails(PromiseWholeTransfers, err == nil) {
		c.addExample(PromiseWholeTransfers, "ledger=%s in the %s at %s: %v", history.Prefix, state.Source, formatInterval(state.Interval), err)
	}
}

// checkSplitReceipts requires that each split transaction has the same parts in final as after its promotion.
func (c *checker) checkSplitReceipts(history *record.LedgerHistory, final bank.Values) {
	promoted := history.GetSegment().Values
	for _, t := range history.ListBroken(promoted) {
		if c.fails(PromisePartlyApplied, !slices.ContainsFunc(t.ListReceiptKeys(), func(key string) bool { return final[key] != promoted[key] })) {
			c.addExample(PromisePartlyApplied, "ledger=%s has other parts of %.600s in the read-back than after the promotion", history.Prefix, t)
		}
	}
}

// findReadBack returns an unanswered Call if the history has no read of all keys.
func findReadBack(history *record.LedgerHistory) *bank.Call {
	if index := slices.IndexFunc(history.Calls, func(call *bank.Call) bool { return call.Transaction == nil && call.Key == "" }); index >= 0 {
		return history.Calls[index]
	}
	return &bank.Call{}
}

func checkReadBack(history *record.LedgerHistory, final *bank.Call) error {
	if !final.IsAnswered() {
		return errors.New("the record lacks the final read-back")
	}
	if err := history.CheckValues(final.Values); err != nil {
		return fmt.Errorf("in the final read-back: %w", err)
	}
	return nil
}
