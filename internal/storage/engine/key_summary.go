package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puvela/twinkv/internal/core/codec"
)

// A key that starts with SummarizedKind has a header of SummarizedHeaderSize bytes, and then its body. Each table
// stores a summary: a few prefixes, with one of which each such body starts. A scan within one header skips the tables
// that have none of its bodies under any header (journal/ordered-scans.md).
//
// These constants define a stored format. A change needs a new summaryName.
const (
	SummarizedKind       = 'd'
	SummarizedHeaderSize = 6
	summaryName          = "twinkv.KeySummary1"
)

// The limits of one summary.
const (
	maxSummaryPrefixCount = 64
	maxSummaryPrefixSize  = 32
)

func isSummarized(key []byte) bool {
	return len(key) >= SummarizedHeaderSize && key[0] == SummarizedKind
}

// summaryCollector builds the summary of one table. Blocks have none.
type summaryCollector struct {
	// prefixes are the distinct bodies, truncated to prefixSize bytes, in order.
	prefixes   [][]byte
	prefixSize int
}

func newSummaryCollector() pebble.BlockPropertyCollector {
	return &summaryCollector{prefixSize: maxSummaryPrefixSize}
}

// AddPointKey also receives deletions, so a scan skips no table that hides one of its keys.
func (c *summaryCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if !isSummarized(key.UserKey) {
		return nil
	}
	prefix := c.truncateBody(key.UserKey[SummarizedHeaderSize:])
	if index, found := slices.BinarySearchFunc(c.prefixes, prefix, bytes.Compare); !found {
		c.prefixes = slices.Insert(c.prefixes, index, bytes.Clone(prefix))
	}
	for len(c.prefixes) > maxSummaryPrefixCount {
		c.prefixSize--
		for index := range c.prefixes {
			c.prefixes[index] = c.truncateBody(c.prefixes[index])
		}
		c.prefixes = slices.CompactFunc(c.prefixes, bytes.Equal)
	}
	return nil
}

func (c *summaryCollector) truncateBody(body []byte) []byte {
	return body[:min(len(body), c.prefixSize)]
}

func (c *summaryCollector) FinishTable(buffer []byte) ([]byte, error) {
	buffer = codec.AppendUvarint(buffer, len(c.prefixes))
	for _, prefix := range c.prefixes {
		buffer = codec.AppendBytes(buffer, prefix)
	}
	return buffer, nil
}

func (*summaryCollector) Name() string                                   { return summaryName }
func (*summaryCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*summaryCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (*summaryCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*summaryCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*summaryCollector) SupportsSuffixReplacement() bool                { return false }

func (*summaryCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// summaryFilter rejects the tables without a body from start up to but excluding end. Pebble still applies their range
// deletions. The zero value stands for no filter.
type summaryFilter struct{ start, end string }

// findBodyRange returns nil twice unless all keys within bounds are summarized, and have one header.
func findBodyRange(bounds KeyRange) (start, end []byte) {
	if !isSummarized(bounds.Start) || !bytes.HasPrefix(bounds.End, bounds.Start[:SummarizedHeaderSize]) {
		return nil, nil
	}
	return bounds.Start[SummarizedHeaderSize:], bounds.End[SummarizedHeaderSize:]
}

// setBounds reports whether f has changed.
func (f *summaryFilter) setBounds(bounds KeyRange) bool {
	start, end := findBodyRange(bounds)
	if f.start == string(start) && f.end == string(end) {
		return false
	}
	*f = summaryFilter{string(start), string(end)}
	return true
}

func (f summaryFilter) makeIteratorOptions(bounds KeyRange) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}
	if f != (summaryFilter{}) {
		options.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), f) // Pebble appends one.
	}
	return options
}

func (summaryFilter) Name() string { return summaryName }

func (f summaryFilter) Intersects(summary []byte) (bool, error) {
	if len(summary) == 0 { // It is that of a block.
		return true, nil
	}
	reader := codec.MakeReader(summary)
	for range reader.ReadCount() {
		// The first prefix that a body from f.start on can have decides, because the prefixes are in order.
		if prefix := reader.ReadBytes(); string(prefix) >= f.start[:min(len(f.start), len(prefix))] {
			return string(prefix) < f.end, nil
		}
	}
	return false, reader.Finish()
}

func (summaryFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
