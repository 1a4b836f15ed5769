package recordloss

import (
	"slices"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// The methods in this file require and return a Loss whose ranges are sorted, and neither overlap nor touch.

// Merge returns the union of losses, whose ranges may have any order.
func Merge(losses ...Loss) Loss {
	return Loss(engine.RangeSet(nil).AddRanges(slices.Concat(losses...)...))
}

// Covers reports whether every record of other is in l.
func (l Loss) Covers(other Loss) bool { return len(other.Subtract(l)) == 0 }

func (l Loss) ContainsRecord(lossKey []byte) bool { return engine.RangeSet(l).ContainsKey(lossKey) }

func (l Loss) Subtract(removed Loss) Loss {
	return Loss(engine.RangeSet(l).SubtractRanges(engine.RangeSet(removed)))
}

func (l Loss) Intersect(other Loss) Loss { return l.Subtract(l.Subtract(other)) }

// FillSingleKeyGaps joins the ranges that only one key separates.
func (l Loss) FillSingleKeyGaps() (joined Loss) {
	for _, next := range l {
		if last := len(joined) - 1; last >= 0 && IsSingleKey(engine.KeyRange{Start: joined[last].End, End: next.Start}) {
			joined[last].End = next.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
