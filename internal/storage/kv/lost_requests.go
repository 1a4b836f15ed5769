package kv

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// maxLostRequestRangeCount bounds the size of a shardRecord. More ranges are replaced by one that covers them.
const maxLostRequestRangeCount = 32

// lostRequests are the request IDs whose records a salvage may have dropped. A command with such an ID and no record
// may be a retry, so it fails with command.StatusPartlyReverted until the deduplication window of the lost records has
// ended. A lost transaction.Receipt counts with the ID that a backup gives it. The zero value has no ID. Any other needs version.V4.
type lostRequests struct {
	// ranges is an encoded Loss whose bounds all have period zero.
	ranges string
	// remainingTime is in milliseconds, and counts from the expiryClock.now in countedUntil. No wall clock affects it.
	remainingTime, countedUntil int64
}

func (l lostRequests) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendBytes(buffer, l.ranges), l.remainingTime), l.countedUntil)
}

func readLostRequests(reader *codec.Reader) lostRequests {
	lost := lostRequests{string(reader.ReadBytes()), int64(reader.ReadUvarint()), int64(reader.ReadUvarint())}
	if _, err := recordloss.Decode([]byte(lost.ranges)); err != nil {
		reader.Fail()
	}
	return lost
}

func (l lostRequests) decodeRanges() recordloss.Loss {
	ranges, _ := recordloss.Decode([]byte(l.ranges)) // readLostRequests has validated them.
	return ranges
}

// containsSlot exempts the writes of a restore or a revert, which repair the shard and are idempotent.
func (l lostRequests) containsSlot(slotID []byte) bool {
	return l.ranges != "" && !command.IsRewindRequestID(slotID) && l.decodeRanges().ContainsRecord(recordloss.MakeRequestKey(0, slotID))
}

// advanceTo returns l after an expiration command. It counts at most one step, because the first two stamps after a salvage can
// include time from before it. computeRetryDuration allows for both.
func (l lostRequests) advanceTo(clock expiryClock, windowSeconds uint32) lostRequests {
	l.remainingTime -= min(clock.now-l.countedUntil, 1000*int64(computeStep(windowSeconds)))
	if l.countedUntil = clock.now; l.remainingTime <= 0 {
		return lostRequests{}
	}
	return l
}

// computeRetryDuration returns the time for which a retry can arrive, which is the window plus its delay, and two more steps.
func computeRetryDuration(windowSeconds uint32) time.Duration {
	return time.Duration(retentionFactor*windowSeconds) * time.Second
}

// GetLostRequestsDuration returns the rest of the deduplication window of the request IDs that a salvage has dropped, or zero.
func (s *Image) GetLostRequestsDuration() time.Duration {
	return time.Duration(s.record.clock.lost.remainingTime) * time.Millisecond
}

// computeLostRequests returns the lostRequests of the shard after p.
func (p *SalvagePatch) computeLostRequests(windowSeconds uint32) lostRequests {
	clock := p.result.clock
	isRecorded := map[string]bool{} // The requests with an unknown outcome have records that fail their retries.
	for _, record := range p.records {
		isRecorded[string(record.Key)] = true
	}
	var ranges recordloss.Loss
	addRanges := func(storedPrefix, movedPrefix []byte) {
		stored := recordloss.MakePrefixRange(storedPrefix)
		for _, lost := range p.Loss.Intersect(recordloss.Loss{stored}) {
			if recordloss.IsSingleKey(lost) && isRecorded[string(lost.Start)] {
				continue
			}
			moved := engine.KeyRange{Start: slices.Concat(movedPrefix, lost.Start[len(storedPrefix):]), End: schema.MakePrefixEnd(movedPrefix)}
			if !slices.Equal(lost.End, stored.End) {
				moved.End = slices.Concat(movedPrefix, lost.End[len(storedPrefix):])
			}
			ranges = append(ranges, moved)
		}
	}
	for distance := range uint32(periodCount) {
		period := clock.period - distance
		receipts := recordloss.MakeKey(schema.KindInternal, transaction.AppendReceiptPrefix([]byte{byte(schema.NamespaceTransaction)}, period))
		addRanges(recordloss.MakeRequestKey(period, nil), recordloss.MakeRequestKey(0, nil))
		addRanges(receipts, recordloss.MakeRequestKey(0, []byte(transaction.ReceiptIDPrefix)))
	}
	if len(ranges) == 0 {
		return clock.lost
	}
	if ranges = recordloss.Merge(ranges, clock.lost.decodeRanges()).FillSingleKeyGaps(); len(ranges) > maxLostRequestRangeCount {
		ranges = recordloss.Loss{{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}}
	}
	return lostRequests{string(ranges.Encode()), computeRetryDuration(windowSeconds).Milliseconds(), clock.expiry.now}
}
