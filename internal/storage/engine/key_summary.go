package engine

import (
	"bytes"
	"slices"
	"sort"

	"github.com/puvela/twinkv/internal/core/codec"
)

// The limits of one keySummary.
const (
	maxSummaryPrefixCount = 64
	maxSummaryPrefixSize  = 32
)

// keySummary is a sorted list of a few prefixes. The part of each key of a table from Kind.SummaryOffset on, its
// suffix, starts with one of them. A scan of the same suffixes in many shards thus skips the tables that have none
// (journal/design/ordered-scans.md). It covers tombstones too, so a scan skips no table that hides one of its keys.
type keySummary [][]byte

// summaryBuilder keeps the distinct suffixes, truncated by as much as their number requires.
type summaryBuilder struct {
	prefixes keySummary
	// truncatedSize is by how much the prefixes are shorter than maxSummaryPrefixSize.
	truncatedSize int
	// lastIndex is that of the prefix of the previous suffix.
	lastIndex int
}

func (b *summaryBuilder) addSuffix(suffix []byte) {
	prefix := b.truncateSuffix(suffix)
	if b.lastIndex < len(b.prefixes) && bytes.Equal(b.prefixes[b.lastIndex], prefix) {
		return
	}
	var found bool
	if b.lastIndex, found = slices.BinarySearchFunc(b.prefixes, prefix, bytes.Compare); !found {
		b.prefixes = slices.Insert(b.prefixes, b.lastIndex, bytes.Clone(prefix))
	}
	for len(b.prefixes) > maxSummaryPrefixCount {
		b.truncatedSize++
		for index := range b.prefixes {
			b.prefixes[index] = b.truncateSuffix(b.prefixes[index])
		}
		b.prefixes = slices.CompactFunc(b.prefixes, bytes.Equal)
	}
}

func (b *summaryBuilder) truncateSuffix(suffix []byte) []byte {
	return suffix[:min(len(suffix), maxSummaryPrefixSize-b.truncatedSize)]
}

// mayOverlap returns false only if the table has no key within bounds. offset is Kind.SummaryOffset.
func (s keySummary) mayOverlap(bounds KeyRange, offset int) bool {
	if offset == 0 || len(bounds.Start) < offset || !bytes.HasPrefix(bounds.End, bounds.Start[:offset]) {
		return true
	}
	return s.mayHaveSuffix(bounds.Start[offset:], bounds.End[offset:])
}

// mayHaveSuffix returns false only if the table has no suffix from start up to but excluding end.
func (s keySummary) mayHaveSuffix(start, end []byte) bool {
	// The first prefix that a suffix from start on can have decides, because the prefixes are in order.
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index], start) > 0 })
	return index > 0 && bytes.HasPrefix(start, s[index-1]) || index < len(s) && bytes.Compare(s[index], end) < 0
}

func (s keySummary) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(s))
	for _, prefix := range s {
		buffer = codec.AppendBytes(buffer, prefix)
	}
	return buffer
}

func readKeySummary(reader *codec.Reader) keySummary {
	s := make(keySummary, reader.ReadCount())
	for index := range s {
		s[index] = bytes.Clone(reader.ReadBytes())
	}
	return s
}
