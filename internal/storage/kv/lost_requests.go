package kv

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// maxLostRequestRangeCount bounds the size of a shardRecord. More ranges are replaced by one that covers them.
const maxLostRequestRangeCount = 32

// lostRequests are the request IDs whose records a salvage may have dropped. A command with such an ID and no record
// may be a retry, so it fails with command.StatusPartlyReverted until the deduplication window of the lost records has
// ended. The zero value has no ID. Any other needs version.V4.
type lostRequests struct {
	// ranges is an encoded Loss whose bounds all have period zero.
	ranges string
	// The ranges expire at the first command after endTime, or in endPeriod if the leader's clock is behind.
	endTime, endPeriod uint32
}

func (l lostRequests) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendBytes(buffer, l.ranges), l.endTime), l.endPeriod)
}

func readLostRequests(reader *codec.Reader) lostRequests {
	lost := lostRequests{string(reader.ReadBytes()), uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())}
	if _, err := DecodeLoss([]byte(lost.ranges)); err != nil {
		reader.Fail()
	}
	return lost
}

func (l lostRequests) decodeRanges() Loss {
	ranges, _ := DecodeLoss([]byte(l.ranges)) // readLostRequests has validated them.
	return ranges
}

// containsSlot exempts the writes of a restore or a revert, which repair the shard and are idempotent.
func (l lostRequests) containsSlot(slotID []byte) bool {
	return l.ranges != "" && !command.IsRewindRequestID(slotID) && l.decodeRanges().containsRecord(makeRequestLossKey(0, slotID))
}

// GetLostRequestsEnd returns the end of the deduplication window of the request IDs that a salvage has dropped. It is in the
// past if there are none.
func (s *Image) GetLostRequestsEnd() time.Time {
	return time.Unix(int64(s.record.clock.lost.endTime), 0)
}

// ComputeLostRequestsEnd returns the end of the deduplication window of the request IDs in loss that the replica has applied or
// logged. It is in the past if loss has none.
func (s *Survey) ComputeLostRequestsEnd(loss Loss) time.Time {
	patch := SalvagePatch{Loss: loss, result: s.record}
	var decoded command.Command
	for _, entry := range s.Entries {
		if entry.Kind == raft.EntryNormal && command.DecodeCommand(entry.Data, &decoded) == nil && len(decoded.RequestID) > 0 {
			patch.result.clock.lastTime = max(patch.result.clock.lastTime, entry.Time)
		}
	}
	return time.Unix(int64(patch.computeLostRequests(s.windowSeconds).endTime), 0)
}

// computeLostRequests returns the lostRequests of the shard after p.
func (p *SalvagePatch) computeLostRequests(windowSeconds uint32) lostRequests {
	clock := p.result.clock
	isRecorded := map[string]bool{} // merger.undecidedRequests have records that fail their retries.
	for _, record := range p.records {
		isRecorded[string(record.Key)] = true
	}
	var ranges Loss
	for distance := range uint32(periodCount) {
		period := makePrefixRange(makeRequestLossKey(clock.period-distance, nil))
		for _, lost := range p.Loss.intersectLoss(Loss{period}) {
			if isSingleKey(lost) && isRecorded[string(lost.Start)] {
				continue
			}
			moved := engine.KeyRange{Start: makeRequestLossKey(0, lost.Start[len(period.Start):]), End: makeRequestLossKey(1, nil)}
			if !slices.Equal(lost.End, period.End) {
				moved.End = makeRequestLossKey(0, lost.End[len(period.Start):])
			}
			ranges = append(ranges, moved)
		}
	}
	if len(ranges) == 0 {
		return clock.lost
	}
	if ranges = MergeLosses(ranges, clock.lost.decodeRanges()).fillSingleKeyGaps(); len(ranges) > maxLostRequestRangeCount {
		ranges = Loss{{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}}
	}
	return lostRequests{string(ranges.Encode()), clock.lastTime + 2*computePeriodLength(windowSeconds), clock.period + periodCount}
}
