package kv

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A dropped transaction can return weeks after a retained entry or a client's retry has executed its request. So from a promotion
// of version.V6 until its release, the periods of request IDs and receipts that expire stay stored. Only package reapply and an
// undo read them (journal/design/request-pins.md).

const (
	// minPinnedPeriodCount covers the live periods at the marker, and the following ones in which a timely retry can arrive.
	minPinnedPeriodCount = 2*periodCount - 1
	// maxPinnedPeriodCount bounds the reads for one transaction. With the default window, it lasts for 31 days or more.
	maxPinnedPeriodCount = 4096
	// maxPinCount bounds the pins of a shard. A further promotion releases and forgets the oldest.
	maxPinCount = 4
)

// requestPin keeps the periods from first up to but excluding end, which have all expired.
type requestPin struct {
	// generation is the one that the promotion has ended.
	generation base.Generation
	first, end uint32
	// remainingCount is the number of request IDs that the pin can still add. Its first periods may exceed that.
	remainingCount uint64
	// isClosed is set once the pin adds no period. isDamaged is set if a salvage may have dropped a record of first or later.
	isClosed, isDamaged bool
}

// requestPins are sorted by generation. Copies of a shardRecord share them, so a change replaces the slice.
type requestPins []requestPin

func (p requestPins) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(p))
	for _, pin := range p {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, pin.generation), pin.first), pin.end)
		buffer = codec.AppendBool(codec.AppendBool(codec.AppendUvarint(buffer, pin.remainingCount), pin.isClosed), pin.isDamaged)
	}
	return buffer
}

func readRequestPins(reader *codec.Reader) (pins requestPins) {
	readUint32 := func() uint32 { return uint32(reader.ReadBounded(math.MaxUint32)) }
	for range reader.ReadBounded(maxPinCount) {
		pins = append(pins, requestPin{base.Generation(readUint32()), readUint32(), readUint32(), reader.ReadUvarint(), reader.ReadBool(), reader.ReadBool()})
	}
	return pins
}

// findPin returns -1 if the marker that ended generation has started no pin, or the shard has forgotten that.
func (p requestPins) findPin(generation base.Generation) (index int) {
	return slices.IndexFunc(p, func(pin requestPin) bool { return pin.generation == generation })
}

func (p requestPins) containsPeriod(period uint32) bool {
	return slices.ContainsFunc(p, func(pin requestPin) bool { return pin.first <= period && period < pin.end })
}

func (c *deduplicationClock) getOldestLivePeriod() uint32 { return c.period - (periodCount - 1) }

// getOldestStoredPeriod returns a period before which the shard has no request ID and no receipt.
func (r *shardRecord) getOldestStoredPeriod() uint32 {
	oldest := r.clock.getOldestLivePeriod()
	for _, pin := range r.pins {
		if pin.first < pin.end {
			oldest = min(oldest, pin.first)
		}
	}
	return oldest
}

// listStoredPeriods returns the pinned and the live periods, in ascending order.
func (r *shardRecord) listStoredPeriods() (periods []uint32) {
	for _, pin := range r.pins {
		for period := pin.first; period < pin.end; period++ {
			if len(periods) == 0 || period > periods[len(periods)-1] {
				periods = append(periods, period)
			}
		}
	}
	for period := r.clock.getOldestLivePeriod(); period <= r.clock.period; period++ {
		periods = append(periods, period)
	}
	return periods
}

// startPin follows the marker that ends generation. limit is its command.Command.PinnedRequestLimit.
func (b *Batch) startPin(handle *shardHandle, generation base.Generation, limit uint64) {
	if handle.pins.findPin(generation) >= 0 {
		return
	}
	if len(handle.pins) == maxPinCount {
		b.releasePin(handle, handle.pins[0].generation)
		handle.pins = handle.pins[1:]
	}
	first := handle.clock.getOldestLivePeriod()
	handle.pins = append(slices.Clip(handle.pins), requestPin{generation: generation, first: first, end: first, remainingCount: limit})
}

// pinExpiringPeriod offers the oldest live period to each pin, and reports whether its records must stay.
func (h *shardHandle) pinExpiringPeriod() (isPinned bool) {
	recordCount := uint64(h.clock.recordCounts[periodCount-1])
	h.pins = slices.Clone(h.pins)
	for index := range h.pins {
		pin := &h.pins[index]
		pinnedCount := pin.end - pin.first
		isFull := pinnedCount >= maxPinnedPeriodCount || pinnedCount >= minPinnedPeriodCount && recordCount > pin.remainingCount
		if pin.isClosed = pin.isClosed || isFull; !pin.isClosed {
			pin.end, pin.remainingCount, isPinned = pin.end+1, pin.remainingCount-min(recordCount, pin.remainingCount), true
		}
	}
	return isPinned
}

// releasePin deletes the periods that only the pin of generation keeps. The pin remains, to tell from which period on they are missing.
func (b *Batch) releasePin(handle *shardHandle, generation base.Generation) {
	index := handle.pins.findPin(generation)
	if index < 0 {
		return
	}
	released := handle.pins[index]
	handle.pins = slices.Clone(handle.pins)
	handle.pins[index].end, handle.pins[index].isClosed = released.first, true
	for start := released.first; start < released.end; start++ {
		end := start
		for end < released.end && !handle.pins.containsPeriod(end) {
			end++
		}
		if end > start {
			b.deletePeriods(handle, start, end)
		}
		start = end
	}
}

func (b *Batch) deletePeriods(handle *shardHandle, first, end uint32) {
	makeRequestPrefix := func(period uint32) []byte {
		return schema.AppendPeriodPrefix(nil, handle.Shard, handle.keyspace, period)
	}
	b.writes.DeleteRange(makeRequestPrefix(first), makeRequestPrefix(end))
	if handle.transactionSummary.IsUsed {
		b.writes.DeleteRange(handle.makeReceiptPrefix(first), handle.makeReceiptPrefix(end))
	}
}

func (r *shardRecord) makeReceiptPrefix(period uint32) []byte {
	return r.appendTransactionKey(nil, transaction.AppendReceiptPrefix(nil, period))
}

// markDamagedPins takes the loss of a salvage.
func (r *shardRecord) markDamagedPins(loss recordloss.Loss) {
	r.pins = slices.Clone(r.pins)
	for index := range r.pins {
		pin, end := &r.pins[index], r.clock.period+1
		evidence := recordloss.Merge(recordloss.Loss{
			{Start: recordloss.MakeRequestKey(pin.first, nil), End: recordloss.MakeRequestKey(end, nil)},
			{Start: recordloss.FindKey(r.makeReceiptPrefix(pin.first)), End: recordloss.FindKey(r.makeReceiptPrefix(end))},
		})
		pin.isDamaged = pin.isDamaged || len(loss.Intersect(evidence)) > 0
	}
}

// ListPinningGenerations returns each generation whose promotion has started a pin in shard that keeps or can add a period. It
// reads the committed state from memory, and is safe on any goroutine.
func (s *Store) ListPinningGenerations(shard base.ShardID) (generations []base.Generation) {
	for _, pin := range s.getCommitted(shard).pins {
		if !pin.isClosed || pin.first < pin.end {
			generations = append(generations, pin.generation+1)
		}
	}
	return generations
}
