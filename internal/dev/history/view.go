package history

import (
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// view is the part of a History that must be linearizable as a whole. Without permitted data loss, that
// is everything. With it, each generation has its own view, in which the earlier writes that may have
// been lost have an unknown outcome.
type view struct {
	generation       base.Generation // Zero selects every generation.
	possiblyMissing  []base.StateID
	firstGetsByWrite map[WriteID]*Record // For each put with an unknown outcome; nil if no get returned it.
}

func makeViews(history *History, possiblyMissing []base.StateID) []view {
	generations := map[base.Generation]bool{0: true}
	if len(possiblyMissing) > 0 {
		clear(generations)
		for record := range history.IterateRecords() {
			generations[record.Generation] = true
		}
	}
	var views []view
	for _, generation := range slices.Sorted(maps.Keys(generations)) {
		next := view{generation: generation, possiblyMissing: possiblyMissing, firstGetsByWrite: map[WriteID]*Record{}}
		next.findFirstGets(history)
		views = append(views, next)
	}
	return views
}

// getOutcome returns the outcome of a record in this view. OutcomeNotApplied excludes the record.
func (v *view) getOutcome(record *Record) Outcome {
	switch {
	case v.generation == 0 || record.Generation == v.generation:
		return record.Outcome
	case !record.Kind.IsWrite() || record.Outcome == OutcomeNotApplied:
		return OutcomeNotApplied
	case record.Generation > v.generation: // An earlier attempt may have been applied in this generation.
		return OutcomeUnknown
	case record.Outcome == OutcomeConditionFailed && record.BothSites:
		return OutcomeNotApplied
	case record.Outcome == OutcomeConditionFailed || slices.Contains(v.possiblyMissing, record.StateID):
		return OutcomeUnknown
	default:
		return record.Outcome
	}
}

func (v *view) findFirstGets(history *History) {
	for record := range history.IterateRecords() {
		if record.Kind == KindPut && v.getOutcome(record) == OutcomeUnknown {
			v.firstGetsByWrite[record.Write] = nil
		}
	}
	for record := range history.IterateRecords() {
		if record.Kind.IsWrite() || v.getOutcome(record) != OutcomeOK {
			continue
		}
		if first, isUnknown := v.firstGetsByWrite[record.Write]; isUnknown && (first == nil || record.Return < first.Return) {
			v.firstGetsByWrite[record.Write] = record
		}
	}
}

// projectRecords appends the records as this view sees them. A put with an unknown outcome counts as
// acknowledged from the moment that a get returned its value. That applies to all keys of a
// transaction, whichever was read, so a partly applied transaction is not linearizable.
func (v *view) projectRecords(output, records []Record) []Record {
	for _, record := range records {
		record.Outcome = v.getOutcome(&record)
		if record.Outcome == OutcomeUnknown && record.Kind == KindPut {
			if get := v.firstGetsByWrite[record.Write]; get != nil && get.Return >= record.Call {
				record.Outcome, record.Version, record.Return = OutcomeOK, get.Version, get.Return
			}
		}
		output = append(output, record)
	}
	return output
}
