package kv

import (
	"bytes"
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/storage/engine"
)

// The methods in this file require and return a Loss whose ranges are sorted, and neither overlap nor touch.

// MergeLosses returns the union of losses, whose ranges may have any order.
func MergeLosses(losses ...Loss) Loss { return mergeRanges(slices.Concat(losses...)) }

// skipTo returns the ranges of l that end above key.
func (l Loss) skipTo(key []byte) Loss {
	return l[sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].End, key) > 0 }):]
}

// Covers reports whether every record of other is in l.
func (l Loss) Covers(other Loss) bool { return len(other.subtractLoss(l)) == 0 }

func (l Loss) containsRecord(lossKey []byte) bool {
	rest := l.skipTo(lossKey)
	return len(rest) > 0 && rest[0].Contains(lossKey)
}

func (l Loss) subtractLoss(removed Loss) (parts Loss) {
	addPart := func(start, end []byte) {
		if bytes.Compare(start, end) < 0 {
			parts = append(parts, engine.KeyRange{Start: start, End: end})
		}
	}
	for _, keys := range l {
		start := keys.Start
		for rest := removed.skipTo(start); len(rest) > 0 && rest[0].Overlaps(keys); rest = rest[1:] {
			addPart(start, rest[0].Start)
			start = rest[0].End
		}
		addPart(start, keys.End)
	}
	return parts
}

func (l Loss) intersectLoss(other Loss) Loss { return l.subtractLoss(l.subtractLoss(other)) }
