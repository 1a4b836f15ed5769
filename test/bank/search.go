package bank

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxVisitedCount bounds the time of a search to a few seconds. A search that reaches it fails.
const maxVisitedCount = 200_000

// operation is a Call that takes effect at one instant from its Start to its End. One with an unknown outcome may never do so.
type operation struct {
	Call
	// predecessors must take effect first. They only shorten the search.
	predecessors []*operation
	// isOptional is set if the outcome is unknown, and no read shows the transaction.
	isOptional bool
	// expectedAt is the time of the transaction's first acknowledgment in any Segment, or else of its first call.
	expectedAt time.Duration
	isDone     bool
}

func (o *operation) changesKeys() bool {
	return o.Transaction != nil && (o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown)
}

// search is a depth-first search for a serial order that respects real time.
type search struct {
	segment      *Segment
	operations   []*operation
	finalWriters []finalWriters
	visited      map[string]bool
	order        []*operation
	// spareCount is the number of optional operations that order may still take.
	spareCount int
	// windowSize is the number of other writes that are tried in each state.
	windowSize int
	// longestOrder and longestState describe the best failure.
	longestOrder []*operation
	longestState state
}

// findSerialOrder returns ErrNotSerializable, with the calls at which the longest order ends, unless calls have an order.
func (s *Segment) findSerialOrder(calls []Call) error {
	current := &search{segment: s}
	for _, call := range calls {
		current.operations = append(current.operations, &operation{Call: call, isOptional: !call.IsAnswered(), expectedAt: s.ledger.findExpectedTime(&call)})
	}
	slices.SortStableFunc(current.operations, func(a, b *operation) int {
		return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.expectedAt, b.expectedAt))
	})
	for _, observer := range current.operations {
		current.addDependencies(observer)
	}
	for _, o := range current.operations {
		if o.Outcome == OutcomeUnknown && !o.isOptional {
			current.addAbsenceDependencies(o)
		}
	}
	for _, windowSize := range []int{3, 6, 10, len(calls)} {
		if current.searchWindow(windowSize) {
			return nil
		}
	}
	for _, o := range current.longestOrder {
		o.isDone = true
	}
	var text strings.Builder
	for _, o := range current.listEnabled() {
		fmt.Fprint(&text, "\n  ", &o.Call)
	}
	return fmt.Errorf("%w: after %d of %d calls, with %d of at most %d states visited, values=%v allow none of:%s",
		ErrNotSerializable, len(current.longestOrder), len(calls), len(current.visited), maxVisitedCount, current.longestState.values, &text)
}

// searchWindow tries few optional operations first. Most valid orders have few, and are close to the expected one.
func (s *search) searchWindow(windowSize int) (isComplete bool) {
	initial := state{values: s.segment.Values, applied: s.segment.ledger.FindApplied(s.segment.Values)}
	for spareCount := range s.countOptional() + 1 {
		s.visited, s.spareCount, s.windowSize = map[string]bool{}, spareCount, windowSize
		if isComplete = s.extendOrder(initial); isComplete || len(s.visited) == maxVisitedCount {
			break
		}
	}
	return isComplete
}

func (l *Ledger) findExpectedTime(call *Call) time.Duration {
	if index := slices.IndexFunc(l.Calls, func(c *Call) bool { return c.Transaction == call.Transaction && c.IsAcknowledged() }); index >= 0 {
		return l.Calls[index].End
	}
	return call.Start
}

func (s *search) countOptional() (count int) {
	for _, o := range s.operations {
		if o.isOptional {
			count++
		}
	}
	return count
}

// addDependencies orders the writes around observer, as far as its answer shows which of them precede it.
func (s *search) addDependencies(observer *operation) {
	if observer.Outcome != OutcomeOK {
		return
	}
	ledger := s.segment.ledger
	observed := ledger.FindApplied(observer.Values)
	for _, write := range s.operations {
		if write.changesKeys() && write != observer {
			write.isOptional = write.isOptional && !observed.Contains(write.Transaction)
			if s.isUnobserved(write.Transaction, observer) {
				write.predecessors = append(write.predecessors, observer)
			}
		}
	}
	for _, account := range ledger.Accounts {
		if key := account + registerSuffix; observer.Transaction == nil && observer.readsKey(account) {
			s.addFinalWriters(key, observer.Values[key], observed)
		}
	}
	for _, condition := range cmp.Or(observer.Transaction, &Transaction{}).Conditions {
		if strings.HasSuffix(condition.Key, registerSuffix) && condition.Version != 0 && !s.segment.isOutdated(condition) {
			s.addFinalWriters(condition.Key, condition.Value, condition.Writers)
		}
	}
}

// addAbsenceDependencies takes a transaction without an answer that a read shows. It precedes each write of a counter that it requires
// to be absent, because no transaction deletes a counter.
func (s *search) addAbsenceDependencies(applied *operation) {
	for _, condition := range applied.Transaction.Conditions {
		if condition.Version != 0 || strings.HasSuffix(condition.Key, registerSuffix) {
			continue
		}
		for _, write := range s.operations {
			if write.changesKeys() && write != applied && s.segment.ledger.findWriters(condition.Key).Contains(write.Transaction) {
				write.predecessors = append(write.predecessors, applied)
			}
		}
	}
}

// finalWriters are transactions that write one register. One of candidates follows all others.
type finalWriters struct{ candidates, others Set }

func (s *search) addFinalWriters(key, value string, observed Set) {
	writers := observed & s.segment.ledger.findWriters(key)
	if candidates := writers & s.segment.ledger.findPuts(key, value); candidates != writers {
		s.finalWriters = append(s.finalWriters, finalWriters{candidates, writers &^ candidates})
	}
}

// isPremature reports whether an answer is certain to become invalid if o, which writes, follows current.
func (s *search) isPremature(o *operation, current state) bool {
	isLastCandidate := func(w finalWriters) bool {
		return w.candidates&^current.applied == o.Transaction.getBit() && w.others&^current.applied != 0
	}
	return slices.ContainsFunc(o.predecessors, func(earlier *operation) bool { return !earlier.isDone }) ||
		slices.ContainsFunc(s.finalWriters, isLastCandidate) ||
		slices.ContainsFunc(o.Transaction.Writes, func(write Write) bool { return write.Value != "" && s.mustStayAbsent(write.Key, o) })
}

// mustStayAbsent reports whether a remaining transaction other than writer requires that key is absent, and none can delete it.
func (s *search) mustStayAbsent(key string, writer *operation) bool {
	isDeletable, isRequired := false, false
	for _, o := range s.operations {
		if !o.isDone && o != writer && o.changesKeys() {
			isDeletable = isDeletable || slices.Contains(o.Transaction.Writes, Write{Key: key})
			isRequired = isRequired || !o.isOptional &&
				slices.ContainsFunc(o.Transaction.Conditions, func(condition Condition) bool { return condition.Key == key && condition.Version == 0 })
		}
	}
	return isRequired && !isDeletable
}

// isUnobserved reports whether observer has read a receipt of t as absent, or has a condition that t would have falsified.
func (s *search) isUnobserved(t *Transaction, observer *operation) bool {
	if observer.Transaction == nil {
		return slices.ContainsFunc(t.ListReceiptKeys(), func(key string) bool { return observer.readsKey(key) && observer.Values[key] == "" })
	}
	return slices.ContainsFunc(observer.Transaction.Conditions, func(condition Condition) bool {
		mayBeDeleted := condition.Version == 0 && strings.HasSuffix(condition.Key, registerSuffix)
		return !mayBeDeleted && (s.segment.ledger.findWriters(condition.Key) &^ condition.Writers).Contains(t)
	})
}

// listEnabled returns the remaining operations that no other remaining one precedes in real time.
func (s *search) listEnabled() (enabled []*operation) {
	for _, o := range s.operations {
		if !o.isDone && (len(enabled) == 0 || o.Start <= enabled[0].End) {
			enabled = append(enabled, o)
		}
	}
	return enabled
}

func (s *search) pushOperation(o *operation) {
	if o.isDone, s.order = true, append(s.order, o); o.isOptional {
		s.spareCount--
	}
}

func (s *search) truncateOrder(length int) {
	for _, o := range s.order[length:] {
		if o.isDone = false; o.isOptional {
			s.spareCount++
		}
	}
	s.order = s.order[:length]
}

// extendOrder takes each valid observation at once. That changes no state, so it excludes no order of the rest.
func (s *search) extendOrder(current state) (isComplete bool) {
	defer s.truncateOrder(len(s.order))
	for length := -1; length < len(s.order); {
		length = len(s.order)
		for _, o := range s.listEnabled() {
			if !o.changesKeys() && s.segment.allowsObservation(current, &o.Call) {
				s.pushOperation(o)
			}
		}
	}
	if !slices.ContainsFunc(s.operations, func(o *operation) bool { return !o.isDone && o.Outcome != OutcomeUnknown }) {
		return true
	}
	if len(s.order) >= len(s.longestOrder) {
		s.longestOrder, s.longestState = slices.Clone(s.order), current
	}
	if !s.visitState(current) {
		return false
	}
	triedCount := 0
	for _, o := range s.listEnabled() {
		if !o.changesKeys() || !o.isOptional && triedCount == s.windowSize || o.isOptional && s.spareCount == 0 || s.isPremature(o, current) {
			continue
		}
		if !o.isOptional {
			triedCount++
		}
		next, isApplied := s.segment.applyTransaction(current, &o.Call)
		if !isApplied {
			continue
		}
		if s.pushOperation(o); s.extendOrder(next) {
			return true
		}
		s.truncateOrder(len(s.order) - 1)
	}
	return false
}

// visitState reports whether current is new. Only the registers depend on the order of the finished operations.
func (s *search) visitState(current state) bool {
	var key []byte
	for _, o := range s.operations {
		if key = append(key, '0'); o.isDone {
			key[len(key)-1] = '1'
		}
	}
	for _, account := range s.segment.ledger.Accounts {
		key = append(append(key, ' '), current.values[account+registerSuffix]...)
	}
	if s.visited[string(key)] || len(s.visited) == maxVisitedCount {
		return false
	}
	s.visited[string(key)] = true
	return true
}
