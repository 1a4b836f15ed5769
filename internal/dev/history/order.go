package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// unbounded is the return time of a write that may take effect at any time after its call.
const unbounded = time.Duration(math.MaxInt64)

// unknownWrites counts one key's writes of one kind that have an unknown outcome and that no get returned.
type unknownWrites struct {
	count     int
	firstCall time.Duration
}

func (u *unknownWrites) addWrite(call time.Duration) {
	if u.count == 0 || call < u.firstCall {
		u.firstCall = call
	}
	u.count++
}

// takeWrite returns an applied write that stands for one of the unknown ones.
func (u *unknownWrites) takeWrite(kind Kind, version base.Version) Record {
	u.count--
	return Record{Kind: kind, Version: version, Call: u.firstCall, Return: unbounded}
}

// deriveOrder returns the operations on one key in an order that is a valid linearization if any is.
// It leaves out the operations that have no effect and no answer.
func deriveOrder(records []Record) []Record {
	var puts, deletes unknownWrites
	var versioned, absences []Record
	for _, record := range records {
		switch {
		case record.Outcome == OutcomeUnknown && record.Kind == KindPut:
			puts.addWrite(record.Call)
		case record.Outcome == OutcomeUnknown && record.Kind == KindDelete:
			deletes.addWrite(record.Call)
		case record.Outcome == OutcomeUnknown || record.Outcome == OutcomeNotApplied:
		case record.Version == 0 && !record.IsAcknowledgedWrite():
			absences = append(absences, record)
		default:
			versioned = append(versioned, record)
		}
	}
	slices.SortFunc(versioned, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), compareWritesFirst(&a, &b))
	})
	return insertAbsences(insertUnknownWrites(versioned, &puts, &deletes), absences, &deletes)
}

func compareWritesFirst(a, b *Record) int {
	switch {
	case a.IsAcknowledgedWrite() == b.IsAcknowledgedWrite():
		return cmp.Compare(a.Call, b.Call)
	case a.IsAcknowledgedWrite():
		return -1
	default:
		return 1
	}
}

// insertUnknownWrites inserts an unknown write before each operation that saw a state which the
// preceding operations do not produce.
func insertUnknownWrites(versioned []Record, puts, deletes *unknownWrites) []Record {
	if puts.count+deletes.count == 0 {
		return versioned
	}
	order := make([]Record, 0, len(versioned))
	var state register
	for _, record := range versioned {
		required := record.Version
		if record.IsAcknowledgedWrite() {
			required = state.version
			if record.Conditional {
				required = record.Expected
			}
		}
		if required > state.lastVersion && puts.count > 0 {
			order = append(order, puts.takeWrite(KindPut, required))
			state, _ = state.applyRecord(&order[len(order)-1])
		} else if required == 0 && state.version != 0 && deletes.count > 0 {
			order = append(order, deletes.takeWrite(KindDelete, 0))
		}
		order = append(order, record)
		state, _ = state.applyRecord(&record)
	}
	return order
}

// insertAbsences inserts the operations that found the key absent, which carry no version. Gap g is the
// position before order[g]. Each operation goes into the last gap in which the key is absent and which
// it can reach before it returns, because that delays the fewest other operations.
func insertAbsences(order, absences []Record, deletes *unknownWrites) []Record {
	if len(absences) == 0 {
		return order
	}
	gaps := describeGaps(order)
	slices.SortFunc(absences, func(a, b Record) int { return cmp.Compare(a.Return, b.Return) })
	inserted := make(map[int][]Record)
	lastInsertedDelete := 0
	for _, absence := range absences {
		reachable := gaps[max(0, sort.Search(len(gaps), func(g int) bool { return gaps[g].earliest > absence.Return })-1)]
		index := max(reachable.lastAbsent, lastInsertedDelete)
		if absence.Call > gaps[index].latest && reachable.lastDeletable > index && deletes.count > 0 {
			index, lastInsertedDelete = reachable.lastDeletable, reachable.lastDeletable
			inserted[index] = append(inserted[index], deletes.takeWrite(KindDelete, 0))
		}
		inserted[index] = append(inserted[index], absence)
	}
	merged := make([]Record, 0, len(order)+len(absences))
	for index := range gaps {
		slices.SortFunc(inserted[index], func(a, b Record) int { return compareWritesFirst(&a, &b) })
		merged = append(merged, inserted[index]...)
		if index < len(order) {
			merged = append(merged, order[index])
		}
	}
	return merged
}

type gap struct {
	// earliest and latest bound the time of an operation in the gap.
	earliest, latest time.Duration
	// lastAbsent is the last gap up to this one in which the key is absent.
	lastAbsent int
	// lastDeletable is the last gap up to this one after which nothing depends on the key's value.
	lastDeletable int
}

func describeGaps(order []Record) []gap {
	gaps := make([]gap, len(order)+1)
	for index := 1; index < len(gaps); index++ {
		previous := &order[index-1]
		gaps[index] = gaps[index-1]
		gaps[index].earliest = max(gaps[index].earliest, previous.Call)
		if previous.IsAcknowledgedWrite() && previous.Kind == KindDelete {
			gaps[index].lastAbsent = index
		}
		if index == len(order) || order[index].IsAcknowledgedWrite() && order[index].Expected == 0 {
			gaps[index].lastDeletable = index
		}
	}
	gaps[len(order)].latest = unbounded
	for index := len(order) - 1; index >= 0; index-- {
		gaps[index].latest = min(gaps[index+1].latest, order[index].Return)
	}
	return gaps
}
