package base

import "iter"

// StateIDRange includes both of its ends.
type StateIDRange struct{ First, Last StateID }

// StateIDGaps are the ascending ranges that promotions of old disks, or in a switchover, have skipped. Only the fenced site
// of such a promotion can have used those IDs. In a report, a gap is possibly missing as a whole if an ID next to it is listed.
type StateIDGaps []StateIDRange

const (
	// maxStateIDGapSize covers 333,333 forgotten outages. Every size is a multiple of 3, so a gap keeps the mode.
	maxStateIDGapSize = 999_999
	// stateIDLimit is above the state IDs whose first epoch is below MaxEpoch.
	stateIDLimit = 3 * StateID(MaxEpoch>>epochCounterBits)
	// A gap takes at most 1/stateIDGapDivisor of the remaining IDs, so the gaps shrink after about 100, and never use up the IDs.
	stateIDGapDivisor = 100
)

// SkipStateIDs returns the gaps with one that starts at first, and the ID that follows it. That gap has multiple times the usual
// size. It does not modify g.
func (g StateIDGaps) SkipStateIDs(first StateID, multiple int) (StateIDGaps, StateID) {
	remainingCount := stateIDLimit - min(first, stateIDLimit)
	size := min(maxStateIDGapSize, remainingCount/stateIDGapDivisor/3*3) * StateID(multiple)
	if size == 0 {
		return g, first
	}
	return append(g[:len(g):len(g)], StateIDRange{first, first + size - 1}), first + size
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
