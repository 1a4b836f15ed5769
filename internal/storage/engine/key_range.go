package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/core/base"
)

// ShardPrefixSize is the size of the Kind and the big-endian shard that start a key.
const ShardPrefixSize = 5

// getShard returns zero for a key that is too short to have a shard.
func getShard(key []byte) base.ShardID {
	if len(key) < ShardPrefixSize {
		return 0
	}
	return base.ShardID(binary.BigEndian.Uint32(key[1:]))
}

// MakeSuccessor returns the lowest key above key.
func MakeSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// KeyRange holds the keys from Start up to but excluding End.
type KeyRange struct{ Start, End []byte }

// Contains reports whether key is in r.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether a key is in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

func (r KeyRange) isEmpty() bool { return bytes.Compare(r.Start, r.End) >= 0 }

func (r KeyRange) intersectRange(other KeyRange) KeyRange {
	if bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return KeyRange{selectHigherKey(r.Start, other.Start), r.End}
}

func selectHigherKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// RangeSet is a sorted list of ranges that neither overlap nor touch. It is never changed in place.
type RangeSet []KeyRange

// AddRanges returns the union of s and ranges, which may be in any order.
func (s RangeSet) AddRanges(ranges ...KeyRange) RangeSet {
	if len(ranges) == 0 {
		return s
	}
	sorted := slices.Concat(s, ranges)
	slices.SortFunc(sorted, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	union := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &union[len(union)-1]; bytes.Compare(next.Start, last.End) <= 0 {
			last.End = selectHigherKey(last.End, next.End)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// dropBelow returns the ranges that end above key.
func (s RangeSet) dropBelow(key []byte) RangeSet {
	if len(s) == 0 || bytes.Compare(key, s[0].End) < 0 {
		return s
	}
	return s[sort.Search(len(s), func(index int) bool { return bytes.Compare(key, s[index].End) < 0 }):]
}

// selectOverlapping returns the ranges that overlap bounds.
func (s RangeSet) selectOverlapping(bounds KeyRange) RangeSet {
	s = s.dropBelow(bounds.Start)
	return s[:sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, bounds.End) >= 0 })]
}

// ContainsKey reports whether key is in a range of s.
func (s RangeSet) ContainsKey(key []byte) bool {
	s = s.dropBelow(key)
	return len(s) > 0 && bytes.Compare(s[0].Start, key) <= 0
}

// SubtractRanges returns the keys of s that are not in removed.
func (s RangeSet) SubtractRanges(removed RangeSet) (rest RangeSet) {
	for _, part := range s {
		rest = append(rest, removed.listGaps(part)...)
	}
	return rest
}

// listGaps returns the parts of bounds that s does not contain.
func (s RangeSet) listGaps(bounds KeyRange) (gaps []KeyRange) {
	for _, covered := range s.selectOverlapping(bounds) {
		gaps = append(gaps, KeyRange{bounds.Start, covered.Start})
		bounds.Start = covered.End
	}
	return slices.DeleteFunc(append(gaps, bounds), KeyRange.isEmpty)
}
