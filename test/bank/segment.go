package bank

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The violations.
var (
	ErrNotSerializable = errors.New("no serial order explains the answers")
	ErrOutcomeChanged  = errors.New("a request ID has two outcomes")
	ErrPartial         = errors.New("a transaction is applied in part")
	ErrRepeated        = errors.New("a transaction is applied more than once")
	ErrSplitAnswer     = errors.New("an answer misreports whether its transaction is applied in part")
	ErrNotConserved    = errors.New("the total is not zero")
	ErrOutOfBounds     = errors.New("a counter is outside its bounds")
	ErrLost            = errors.New("a protected transaction is absent")
	ErrNotApplied      = errors.New("a transaction is present, although no call can have applied it")
	ErrOrder           = errors.New("a transaction is present without an earlier one")
)

// Recovery is a command that may have taken transactions back, and the read of all keys after it.
type Recovery struct {
	// No call was answered from the new state before Start, or with a state ID below FirstStateID.
	Start        time.Duration `json:"start"`
	FirstStateID uint64        `json:"first_state_id"`
	// All keys had Values at one instant from ReadStart to ReadEnd.
	ReadStart time.Duration `json:"read_start"`
	ReadEnd   time.Duration `json:"read_end"`
	Values    Values        `json:"values"`
}

// Segment is the history from one Recovery to the next.
type Segment struct {
	Recovery
	ledger *Ledger
	index  int
}

// GetSegment returns the last one.
func (l *Ledger) GetSegment() *Segment { return l.Segments[len(l.Segments)-1] }

// StartSegment continues the history from recovery.Values.
func (l *Ledger) StartSegment(recovery Recovery) {
	l.Segments = append(l.Segments, &Segment{Recovery: recovery, ledger: l, index: len(l.Segments)})
}

// CheckRecovery starts a Segment, and verifies that recovery has kept a Cut of the previous one. It sets the keys and times of cut.
func (l *Ledger) CheckRecovery(recovery Recovery, cut Cut) error {
	previous := l.GetSegment()
	l.StartSegment(recovery)
	cut.Values, cut.RecoveryStart, cut.End = recovery.Values, recovery.Start, recovery.ReadEnd
	return previous.CheckCut(cut)
}

// CheckCalls checks each Segment up to the first that starts with a broken transaction, which only Cut.MayBePartial permits.
func (l *Ledger) CheckCalls() error {
	for _, s := range l.Segments {
		if len(l.ListBroken(s.Values)) > 0 {
			break
		}
		if err := s.checkCalls(); err != nil {
			return fmt.Errorf("segment index=%d: %w", s.index, err)
		}
	}
	return nil
}

// IsBroken reports whether a Recovery has split or repeated a transaction. Only CheckSplitRetries checks later calls.
func (l *Ledger) IsBroken() bool {
	return slices.ContainsFunc(l.Segments, func(s *Segment) bool { return len(l.ListBroken(s.Values)) > 0 })
}

// CheckSplitRetries verifies that no retry has repeated a part of a transaction that the Recovery of s has split, and that
// OutcomePartlyApplied is the answer to exactly those transactions.
func (s *Segment) CheckSplitRetries() error {
	broken := s.ledger.ListBroken(s.Values)
	for _, t := range s.ledger.Transactions {
		for _, key := range t.ListReceiptKeys() {
			if parseCounter(s.Values[key]) > 1 {
				return fmt.Errorf("%w: key=%s has value=%q: %s", ErrRepeated, key, s.Values[key], t)
			}
		}
		isSplit := slices.Contains(broken, t)
		for _, call := range s.collectRequest(t).answers {
			if isSplit != (call.Outcome == OutcomePartlyApplied) {
				return fmt.Errorf("%w: isSplit=%t: %s", ErrSplitAnswer, isSplit, call)
			}
		}
	}
	return nil
}

// FindSegment returns the last Segment that starts at or before at.
func (l *Ledger) FindSegment(at time.Duration) *Segment {
	return l.Segments[l.findSegmentIndex(&Call{Answer: Answer{End: at}})]
}

// ListLost returns the acknowledged transactions that the last Recovery has taken back.
func (l *Ledger) ListLost() (lost []*Transaction) {
	last := l.GetSegment()
	kept := l.FindApplied(last.Values)
	for _, call := range l.Calls {
		if t := call.Transaction; call.IsAcknowledged() && l.findSegmentIndex(call) == last.index-1 && !kept.Contains(t) && !slices.Contains(lost, t) {
			lost = append(lost, t)
		}
	}
	return lost
}

// PermitReapplication lets each transaction that may have been executed before start take effect from then on, unless it is present.
func (l *Ledger) PermitReapplication(start time.Duration) {
	for _, t := range l.Transactions {
		hasOutcome := func(outcome Outcome) bool {
			return slices.ContainsFunc(l.Calls, func(call *Call) bool { return call.Transaction == t && call.Start < start && call.Outcome == outcome })
		}
		if hasOutcome(OutcomeOK) { // A first call with an unknown outcome already permits that.
			l.StartCall(t, "", start).IsReapplication = true
		}
	}
}

// findSegmentIndex returns the index of the Segment that has answered call, or -1.
func (l *Ledger) findSegmentIndex(call *Call) int {
	for index, s := range slices.Backward(l.Segments) {
		if s.Start <= call.End && (call.StateID == 0 || s.FirstStateID <= call.StateID) {
			return index
		}
	}
	return -1
}

// request is the calls of one transaction, as they concern one Segment.
type request struct {
	// start is that of the first call that the Segment may have executed, or Never.
	start time.Duration
	// answers are those of the Segment, with the earliest first.
	answers []*Call
	// mayBeReplayed is set if an answer may be a result from before the Segment's Values.
	mayBeReplayed bool
}

func (s *Segment) collectRequest(t *Transaction) request {
	r, rejectedToken := request{start: Never}, s.findRejectedToken(t)
	for _, call := range s.ledger.Calls {
		if call.Transaction != t || call.Outcome == OutcomeRefused || call.Outcome == OutcomeTokenChanged {
			continue
		}
		r.mayBeReplayed = r.mayBeReplayed || call.Start < s.ReadEnd
		index := s.ledger.findSegmentIndex(call)
		if (!call.IsAnswered() || index >= s.index) && call.mayExecute(rejectedToken) {
			r.start = min(r.start, call.Start)
		}
		if call.IsAnswered() && index == s.index {
			if r.answers = append(r.answers, call); call.End < r.answers[0].End {
				r.answers[0], r.answers[len(r.answers)-1] = call, r.answers[0]
			}
		}
	}
	return r
}

// checkCalls verifies that the calls of s are strictly serializable. Calls in progress have an unknown outcome.
func (s *Segment) checkCalls() error {
	calls := []Call{{Start: s.ReadStart, Answer: Answer{End: s.ReadEnd, Outcome: OutcomeOK, Values: s.Values}}}
	for _, call := range s.ledger.Calls {
		if call.Transaction == nil && call.IsAnswered() && call.Start >= s.ReadEnd && s.ledger.findSegmentIndex(call) == s.index {
			calls = append(calls, *call)
		}
	}
	initial := s.ledger.FindApplied(s.Values)
	for _, t := range s.ledger.Transactions {
		r := s.collectRequest(t)
		if err := errors.Join(r.checkAnswers(initial.Contains(t)), s.checkTokenRejections(t, r, initial.Contains(t))); err != nil {
			return err
		}
		if call, exists := r.mergeCalls(t); exists && !initial.Contains(t) {
			calls = append(calls, call)
		}
	}
	return errors.Join(s.findSerialOrder(calls), s.checkQuotas())
}

func (r request) checkAnswers(isApplied bool) error {
	for _, call := range r.answers {
		first := r.answers[0]
		if isApplied && call.Outcome != OutcomeOK {
			return fmt.Errorf("%w: the recovery has kept the transaction of %s", ErrOutcomeChanged, call)
		}
		if call.Outcome != first.Outcome || call.FailedIndex != first.FailedIndex || !slices.Equal(call.Counters, first.Counters) {
			return fmt.Errorf("%w: %s, and %s", ErrOutcomeChanged, first, call)
		}
	}
	return nil
}

// mergeCalls returns one Call for all attempts of t, unless they neither change nor constrain the state.
func (r request) mergeCalls(t *Transaction) (merged Call, exists bool) {
	merged = Call{Transaction: t, Start: r.start, Answer: Answer{End: Never}}
	if len(r.answers) == 0 {
		return merged, r.start != Never
	}
	if merged.Answer = r.answers[0].Answer; r.mayBeReplayed {
		merged.Counters = nil
	}
	return merged, !r.mayBeReplayed || merged.Outcome == OutcomeOK
}
