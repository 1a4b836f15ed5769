package bank

import (
	"fmt"
	"slices"
	"time"
)

// Cut is all keys of a Ledger in a snapshot or a backup, or after a recovery.
type Cut struct {
	Values Values
	// IsProtected selects the acknowledgments whose transaction must be whole in Values.
	IsProtected func(*Call) bool
	// End is a time after which no transaction of Values was first sent.
	End time.Duration
	// RecoveryStart is the Start of the Recovery that produced Values, or zero. Values may also reflect the calls since then.
	RecoveryStart time.Duration
	// IsOrdered requires each transaction that was acknowledged or read before one of Values was sent.
	IsOrdered bool
	// MayBePartial is set if the operator has confirmed a loss that can split transactions. Only the protected ones are then checked.
	MayBePartial bool
}

// ListBroken returns the transactions that have a receipt in values, and lack another or have one twice.
func (l *Ledger) ListBroken(values Values) (broken []*Transaction) {
	applied := l.FindApplied(values)
	for _, t := range l.Transactions {
		if applied.Contains(t) && t.checkReceipts(values) != nil {
			broken = append(broken, t)
		}
	}
	return broken
}

func (t *Transaction) checkReceipts(values Values) error {
	for _, key := range t.ListReceiptKeys() {
		if values[key] == "" {
			return fmt.Errorf("%w: key=%s is absent: %s", ErrPartial, key, t)
		}
		if values[key] != "1" {
			return fmt.Errorf("%w: key=%s has value=%q: %s", ErrRepeated, key, values[key], t)
		}
	}
	return nil
}

// CheckValues verifies what holds in every state of l, whatever the calls.
func (l *Ledger) CheckValues(values Values) error {
	if broken := l.ListBroken(values); len(broken) > 0 {
		return broken[0].checkReceipts(values)
	}
	var total int64
	for _, account := range l.Accounts {
		for _, key := range []string{account + balanceSuffix, account + reserveSuffix} {
			counter := parseCounter(values[key])
			if total += counter; counter < -BalanceLimit || counter > BalanceLimit {
				return fmt.Errorf("%w: key=%s has value=%d, expected at most %d from zero", ErrOutOfBounds, key, counter, BalanceLimit)
			}
		}
	}
	if total != 0 {
		return fmt.Errorf("%w: total=%d in values=%v", ErrNotConserved, total, values)
	}
	return nil
}

// CheckCut verifies that cut is a state that the calls of s can have produced.
func (s *Segment) CheckCut(cut Cut) error {
	if err := s.checkProtected(cut); err != nil || cut.MayBePartial {
		return err
	}
	if err := s.ledger.CheckValues(cut.Values); err != nil {
		return err
	}
	present, initial := s.ledger.FindApplied(cut.Values), s.ledger.FindApplied(s.Values)
	calls := []Call{{Start: Never, Answer: Answer{End: Never, Outcome: OutcomeOK, Values: cut.Values}}}
	for _, t := range s.ledger.Transactions {
		if !present.Contains(t) || initial.Contains(t) {
			continue
		}
		call, err := s.findExecution(t, cut)
		if err != nil {
			return err
		}
		calls = append(calls, call)
	}
	return s.findSerialOrder(calls)
}

func (s *Segment) checkProtected(cut Cut) error {
	present := s.ledger.FindApplied(cut.Values)
	for _, call := range s.ledger.Calls {
		t := call.Transaction
		if !call.IsAcknowledged() || s.ledger.findSegmentIndex(call) != s.index || !cut.IsProtected(call) {
			continue
		}
		if !present.Contains(t) {
			return fmt.Errorf("%w: %s", ErrLost, call)
		}
		if err := t.checkReceipts(cut.Values); err != nil {
			return fmt.Errorf("%w; it is protected by %s", err, call)
		}
	}
	return nil
}

// findExecution returns the interval in which t, which cut has, took effect.
func (s *Segment) findExecution(t *Transaction, cut Cut) (Call, error) {
	r := s.collectRequest(t)
	execution := Call{Transaction: t, Start: r.start, Answer: Answer{End: Never, Outcome: OutcomeOK}}
	if r.start == Never || r.start > cut.End {
		return execution, fmt.Errorf("%w: none started by %s: %s", ErrNotApplied, cut.End, t)
	}
	if cut.RecoveryStart != 0 && slices.ContainsFunc(s.ledger.Calls, func(call *Call) bool {
		return call.Transaction == t && call.Outcome != OutcomeRefused && call.End >= cut.RecoveryStart
	}) {
		for _, call := range s.ledger.Calls {
			if call.Transaction == t && call.Outcome == OutcomeOK && s.ledger.findSegmentIndex(call) == s.index+1 {
				execution.End = min(execution.End, call.End)
			}
		}
		return execution, nil
	}
	for _, call := range r.answers {
		if call.Outcome == OutcomeOK {
			execution.End = min(execution.End, call.End)
		} else if !call.MayBeRevived || cut.RecoveryStart == 0 {
			return execution, fmt.Errorf("%w: it was rejected: %s", ErrNotApplied, call)
		}
	}
	return execution, s.checkPredecessors(&execution, cut)
}

func (s *Segment) checkPredecessors(execution *Call, cut Cut) error {
	present := s.ledger.FindApplied(cut.Values)
	for _, call := range s.ledger.Calls {
		if !cut.IsOrdered || call.Outcome != OutcomeOK || call.End >= execution.Start || s.ledger.findSegmentIndex(call) != s.index {
			continue
		}
		exposed := s.ledger.FindApplied(call.Values)
		if call.Transaction != nil {
			exposed = call.Transaction.getBit()
		}
		if exposed&^present != 0 {
			return fmt.Errorf("%w: %s follows %s", ErrOrder, execution, call)
		}
	}
	return nil
}
