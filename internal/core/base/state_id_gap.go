package base

import "iter"

// StateIDRange includes both of its ends.
type StateIDRange struct{ First, Last StateID }

// StateIDGaps are the ascending ranges that promotions of old disks have skipped. Only the fenced site of such a promotion
// can have used those IDs. In a report, a gap is possibly missing as a whole if an ID next to it is listed.
type StateIDGaps []StateIDRange

const (
	// stateIDGapSize covers 333,333 forgotten outages. It is a multiple of 3, so a gap keeps the mode.
	stateIDGapSize = 999_999
	// maxStateIDGapCount lets the gaps take half of the state IDs whose first epoch is below MaxEpoch.
	maxStateIDGapCount = 100
)

// SkipStateIDs returns the gaps with one that starts at first, and the ID that follows it. It does not modify g, and skips
// nothing after maxStateIDGapCount gaps.
func (g StateIDGaps) SkipStateIDs(first StateID) (StateIDGaps, StateID) {
	if len(g) >= maxStateIDGapCount {
		return g, first
	}
	return append(g[:len(g):len(g)], StateIDRange{first, first + stateIDGapSize - 1}), first + stateIDGapSize
}

// IterateStateIDs yields the IDs from first through last that are in no gap.
func (g StateIDGaps) IterateStateIDs(first, last StateID) iter.Seq[StateID] {
	return func(yield func(StateID) bool) {
		for id := g.findUnskippedID(first); id <= last; id = g.findUnskippedID(id + 1) {
			if !yield(id) {
				return
			}
		}
	}
}

// findUnskippedID returns the lowest ID from id on that is in no gap.
func (g StateIDGaps) findUnskippedID(id StateID) StateID {
	for _, gap := range g {
		if gap.First <= id && id <= gap.Last {
			id = gap.Last + 1
		}
	}
	return id
}
