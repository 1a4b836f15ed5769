package feed

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The pages of a Window also have the parts and the deltas that the log has written among its own, although their commit epoch is outside
// it. They are no Records. But a counter in log order includes their deltas, which the sum at Window.To must correct for.

// ShardReader assembles the pages of one shard in one Window. The zero value is at the start. Its results alias the pages.
type ShardReader struct {
	// Next is the Position of the next request.
	Next       Position
	IsComplete bool
	// Records are in log order. The last one may lack writes until IsComplete is set. The caller may remove the others.
	Records []Record
	// LastWriteIndex is the number of writes in the last page before the last one that it has added to Records, or -1.
	LastWriteIndex int
	// CounterSize approximates the memory of the sums.
	CounterSize int

	// placement is that of the transaction of the last item.
	placement    placement
	counters     []counterState
	indexesByKey map[string]int
}

type placement uint8

const (
	placementUnknown placement = iota
	placementBefore
	placementInside
	placementAfter
)

// counterOverhead is the memory of a counter in a ShardReader, without its key.
const counterOverhead = 128

type counterState struct {
	key []byte
	// sum and expiresAt are those at Window.To, if isChanged is set. laterAmount sums the deltas with placementAfter so far.
	sum, expiresAt, laterAmount int64
	isChanged                   bool
}

// AddPage takes the result for r.Next, which must have StatusOK, and the Response.StateID of its Page.
func (r *ShardReader) AddPage(window Window, page *ShardPage, stateID base.StateID) error {
	var item Item
	var writeCount int
	r.LastWriteIndex = -1
	for reader := codec.MakeReader(page.Items); reader.GetRemaining() > 0; {
		if item.readFrom(&reader); reader.GetError() != nil || !item.HasHeader && r.placement == placementUnknown {
			return fmt.Errorf("%w: item of the change feed after position=%+v", codec.ErrMalformed, r.Next)
		}
		if item.HasHeader {
			r.addHeader(window, &item.Header, stateID)
		}
		if len(item.Write.Key) > 0 {
			if r.addWrite(&item); r.placement == placementInside {
				r.LastWriteIndex = writeCount
			}
			writeCount++
		}
	}
	r.Next, r.IsComplete = page.Next, page.Next == Position{}
	return nil
}

// FindValue takes the result for l.Position, which must have StatusOK. If that ends before the value, it advances l. The
// returned write aliases page.
func (l *ValueLocation) FindValue(page *ShardPage) (_ Write, isFound bool, _ error) {
	var item Item
	for reader := codec.MakeReader(page.Items); reader.GetRemaining() > 0; {
		switch item.readFrom(&reader); {
		case reader.GetError() != nil:
			return Write{}, false, fmt.Errorf("%w: item of the change feed after position=%+v", codec.ErrMalformed, l.Position)
		case len(item.Write.Key) == 0:
		case l.SkipCount == 0:
			return item.Write, true, nil
		default:
			l.SkipCount--
		}
	}
	if page.Next == (Position{}) {
		return Write{}, false, fmt.Errorf("%w: the window ends before a write that follows position=%+v", codec.ErrMalformed, l.Position)
	}
	l.Position = page.Next
	return Write{}, false, nil
}

func (r *ShardReader) addHeader(window Window, header *Header, stateID base.StateID) {
	switch {
	case header.CommitEpoch < window.From.Epoch:
		r.placement = placementBefore
	case header.CommitEpoch >= window.To.Epoch:
		r.placement = placementAfter
	default:
		r.placement = placementInside
		if count := len(r.Records); count == 0 || !r.Records[count-1].isContinuedBy(header) {
			r.Records = append(r.Records, Record{Header: *header, StateID: stateID})
		}
	}
}

// isContinuedBy reports whether next starts a further entry of the job of h.
func (h *Header) isContinuedBy(next *Header) bool {
	return h.Index == next.Index && h.Kind == next.Kind && !h.IsPart() && !next.IsPart()
}

func (r *ShardReader) addWrite(item *Item) {
	write := &item.Write
	if r.placement == placementInside {
		record := &r.Records[len(r.Records)-1]
		record.Writes = append(record.Writes, *write)
	}
	index, isKnown := r.indexesByKey[string(write.Key)]
	if write.Operation != OperationDelta {
		if isKnown && r.placement != placementAfter { // It has waited for all earlier deltas, and its value includes them.
			r.counters[index] = counterState{key: r.counters[index].key}
		}
		return
	}
	if !isKnown {
		if r.indexesByKey == nil {
			r.indexesByKey = map[string]int{}
		}
		index, r.counters = len(r.counters), append(r.counters, counterState{key: bytes.Clone(write.Key)})
		r.indexesByKey[string(write.Key)] = index
		r.CounterSize += 2*len(write.Key) + counterOverhead
	}
	counter := &r.counters[index]
	if r.placement == placementAfter {
		counter.laterAmount += write.Amount
		return
	}
	counter.sum, counter.expiresAt = item.Counter-counter.laterAmount, write.ExpiresAt
	counter.isChanged = counter.isChanged || r.placement == placementInside
}

// ListSums returns a put, without a version, for each key whose last write in Records is an OperationDelta. It has the value
// at Window.To. It requires IsComplete.
func (r *ShardReader) ListSums() (sums []Write) {
	for _, counter := range r.counters {
		if counter.isChanged {
			sums = append(sums, Write{Key: counter.key, Value: strconv.AppendInt(nil, counter.sum, 10), ExpiresAt: counter.expiresAt})
		}
	}
	return sums
}
