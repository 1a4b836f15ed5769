package bank

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// state is the sequential specification of a Ledger.
type state struct {
	values  Values
	applied Set
}

// holdsCondition compares writers instead of versions, which the result of a transaction across tags does not have.
func (s *Segment) holdsCondition(current state, condition Condition) bool {
	if current.values[condition.Key] != condition.Value {
		return false
	}
	return condition.Version == 0 || s.isOutdated(condition) || current.applied&s.ledger.findWriters(condition.Key) == condition.Writers
}

// isOutdated reports whether a recovery may have given the same value another version, or the same version other writers.
func (s *Segment) isOutdated(condition Condition) bool {
	return condition.Version != 0 && condition.ReadAt < s.ReadEnd
}

// executeWrites ignores the bounds. It returns the new values of the written keys, and the sum of each Addition.
func (t *Transaction) executeWrites(values Values) (changes Values, sums map[int]int64) {
	changes, sums = Values{}, map[int]int64{}
	for index, write := range t.Writes {
		previous, isChanged := changes[write.Key]
		if !isChanged {
			previous = values[write.Key]
		}
		if changes[write.Key] = write.Value; write.Add != nil {
			sums[index] = parseCounter(previous) + write.Add.Amount
			changes[write.Key] = strconv.FormatInt(sums[index], 10)
		}
	}
	return changes, sums
}

func (a *Addition) allowsSum(sum int64) bool { return a.Min <= sum && sum <= a.Max }

// applyTransaction reports whether the transaction of call succeeds in current, with the counters of call.
func (s *Segment) applyTransaction(current state, call *Call) (next state, isApplied bool) {
	t := call.Transaction
	if slices.ContainsFunc(t.Conditions, func(condition Condition) bool { return !s.holdsCondition(current, condition) }) {
		return current, false
	}
	changes, sums := t.executeWrites(current.values)
	var counters []int64
	for index, write := range t.Writes {
		if write.Add == nil {
			continue
		}
		if counters = append(counters, sums[index]); !write.Add.allowsSum(sums[index]) {
			return current, false
		}
	}
	if len(call.Counters) > 0 && !slices.Equal(call.Counters, counters) {
		return current, false
	}
	next = state{values: Values{}, applied: current.applied | t.getBit()}
	maps.Copy(next.values, current.values)
	maps.Copy(next.values, changes)
	maps.DeleteFunc(next.values, func(_, value string) bool { return value == "" })
	return next, true
}

// allowsObservation reports whether call, which changes nothing, gets its answer in current. A rejection may name any one failure.
func (s *Segment) allowsObservation(current state, call *Call) bool {
	t, index := call.Transaction, call.FailedIndex
	switch {
	case t == nil:
		return matchesRead(current.values, call)
	case call.Outcome == OutcomeConditionFailed:
		return index < len(t.Conditions) && (s.isOutdated(t.Conditions[index]) || !s.holdsCondition(current, t.Conditions[index]))
	case call.Outcome != OutcomeOutOfBounds || index >= len(t.Writes) || t.Writes[index].Add == nil:
		return false
	}
	_, sums := t.executeWrites(current.values)
	addition := t.Writes[index].Add
	return !addition.allowsSum(sums[index]) && (len(call.Counters) == 0 || call.Counters[0] == sums[index]-addition.Amount)
}

// readsKey takes a read. One with an empty Key reads all accounts.
func (c *Call) readsKey(key string) bool {
	return key == c.Key || (c.Key == "" || c.IsScan()) && strings.HasPrefix(key, c.Key)
}

func matchesRead(values Values, read *Call) bool {
	count := 0
	for key, value := range values {
		if !read.readsKey(key) {
			continue
		}
		if count++; read.Values[key] != value {
			return false
		}
	}
	return count == len(read.Values)
}
