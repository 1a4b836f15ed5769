package bank

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxVisitedCount bounds the time of a search to a few seconds. A search that reaches it fails.
const maxVisitedCount = 200_000

// operation is a Call that takes effect at one instant from its Start to its End. One with an unknown outcome may never do so.
type operation struct {
	Call
	// earlierReads lack a receipt of the transaction.
	earlierReads []*operation
	isDone       bool
}

func (o *operation) changesKeys() bool {
	return o.Transaction != nil && (o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown)
}

// search is a depth-first search for a serial order that respects real time.
type search struct {
	segment    *Segment
	operations []*operation
	visited    map[string]bool
	order      []*operation
	// longestOrder and longestState describe the best failure.
	longestOrder []*operation
	longestState state
}

// findSerialOrder returns ErrNotSerializable, with the calls at which the longest order ends, unless calls have an order.
func (s *Segment) findSerialOrder(calls []Call) error {
	current := &search{segment: s, visited: map[string]bool{}}
	for _, call := range calls {
		current.operations = append(current.operations, &operation{Call: call})
	}
	slices.SortStableFunc(current.operations, func(a, b *operation) int { return cmp.Compare(a.End, b.End) })
	for _, write := range current.operations {
		for _, read := range current.operations {
			lacksKey := func(key string) bool { return read.readsKey(key) && read.Values[key] == "" }
			if write.changesKeys() && read.Transaction == nil && slices.ContainsFunc(write.Transaction.ListReceiptKeys(), lacksKey) {
				write.earlierReads = append(write.earlierReads, read)
			}
		}
	}
	if current.extendOrder(state{values: s.Values, applied: s.ledger.FindApplied(s.Values)}) {
		return nil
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

// listEnabled returns the remaining operations that no other remaining one precedes in real time.
func (s *search) listEnabled() (enabled []*operation) {
	for _, o := range s.operations {
		if !o.isDone && (len(enabled) == 0 || o.Start <= enabled[0].End) {
			enabled = append(enabled, o)
		}
	}
	return enabled
}

func (s *search) pushOperation(o *operation) { o.isDone, s.order = true, append(s.order, o) }

func (s *search) truncateOrder(length int) {
	for _, o := range s.order[length:] {
		o.isDone = false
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
	for _, o := range s.listEnabled() {
		if !o.changesKeys() || slices.ContainsFunc(o.earlierReads, func(read *operation) bool { return !read.isDone }) {
			continue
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
