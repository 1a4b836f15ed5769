package bank

import (
	"fmt"
	"slices"
)

// A call with an outdated recovery token only replays a result. Without one it gets OutcomeTokenChanged, and neither `apply` nor an
// earlier call of its transaction may then execute that.

// findRejectedToken returns the highest token for which s has finally rejected t, or zero.
func (s *Segment) findRejectedToken(t *Transaction) (token uint64) {
	for _, call := range s.ledger.Calls {
		if call.Transaction == t && call.Outcome == OutcomeTokenChanged && !call.MayBeRevived && s.ledger.findSegmentIndex(call) == s.index {
			token = max(token, call.Token)
		}
	}
	return token
}

// mayExecute takes the result of findRejectedToken. A transaction has a token in all its calls or in none.
func (c *Call) mayExecute(rejectedToken uint64) bool {
	isEarlier := c.Token != 0 && c.Token <= rejectedToken || c.IsReapplication && rejectedToken != 0
	return !c.HasOutdatedToken && !isEarlier
}

// checkTokenRejections requires that no OutcomeTokenChanged hides a result of t. isInitial is set if the Recovery has kept t.
func (s *Segment) checkTokenRejections(t *Transaction, r request, isInitial bool) error {
	if !isInitial && r.start == Never && slices.ContainsFunc(r.answers, (*Call).IsAcknowledged) {
		return fmt.Errorf("%w: each has an outdated token: %s", ErrNotApplied, r.answers[0])
	}
	for _, call := range s.ledger.Calls {
		if call.Transaction != t || call.Outcome != OutcomeTokenChanged || s.ledger.findSegmentIndex(call) != s.index {
			continue
		}
		if isInitial && call.Start >= s.ReadEnd || len(r.answers) > 0 && r.answers[0].End < call.Start {
			return fmt.Errorf("%w: the request ID had a result before %s", ErrOutcomeChanged, call)
		}
	}
	return nil
}
