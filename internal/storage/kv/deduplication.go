package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const (
	// periodCount is the number of periods whose request IDs are remembered, including the current one.
	periodCount = 3
	// firstPeriod is that of a new shard.
	firstPeriod = periodCount
	// rebuildStepCount is the number of records that one lookup adds to an incomplete filter.
	rebuildStepCount = 512
	// retentionFactor is the number of windows for which a request ID is remembered. A repetition may be sent until the
	// end of the first, and the second covers its delay (see inputage.MaxDelay).
	retentionFactor = 2
	stepsPerWindow  = 20
	// TimestampInterval is the minimum interval between the changes of Time in a term's entries without HasExactTime.
	TimestampInterval = retentionFactor * DefaultDeduplicationWindow / stepsPerWindow
)

// deduplicationClock measures a shard's time from its log, and divides it into periods. The records of a
// period expire together, two whole periods after it ends.
//
// Time advances only by the difference between two consecutive commands of one term, so the offset between
// two leaders' clocks has no effect. A negative difference counts as zero, and a positive one as at most
// one step, a twentieth of the window. Two periods last the window plus two steps. So a record lasts for
// the window despite one forward jump of any size, and each further jump costs it at most one step. On a
// shard with less than one command per step, records last longer.
//
// The clock is retentionFactor times slower than real time. It divides the time of an entry with HasExactTime. Replicas
// below version.V4 cannot, so there the leader changes its timestamp once per TimestampInterval, which counts as one step.
// The entries of an earlier release's leader count in full, as they do on its own replicas.
type deduplicationClock struct {
	lastTerm base.Term
	lastTime uint32
	period   uint32
	// age is the number of seconds since the period started.
	age uint32
	// recordCounts is indexed by the number of periods before the current one.
	recordCounts [periodCount]uint32
	// expiry is independent of the other fields. It is stored, copied and compared with them.
	expiry expiryClock
	lost   lostRequests
	// recoveryToken is the highest one of any command.ReplayOnly. It is independent too.
	recoveryToken recoverytoken.Token
}

// These bits are set in the encoded lastTime if the expiry clock (version.V3), the lostRequests (version.V4) or the
// recoveryToken (version.V5) follow it.
const (
	expiryClockBit   = 1 << 32
	lostRequestsBit  = 1 << 33
	recoveryTokenBit = 1 << 40
)

func computeStep(windowSeconds uint32) uint32 { return max(1, windowSeconds/stepsPerWindow) }

func computePeriodLength(windowSeconds uint32) uint32 {
	return (windowSeconds+1)/2 + computeStep(windowSeconds)
}

// makeClock staggers the periods of different shards, so that their expiries are spread over time.
func makeClock(shard base.ShardID, windowSeconds uint32) deduplicationClock {
	return deduplicationClock{period: firstPeriod, age: uint32(shard) % computePeriodLength(windowSeconds)}
}

// hasExpiredPeriod reports whether the shard may ever have forgotten a request ID.
func (c *deduplicationClock) hasExpiredPeriod() bool { return c.period >= 2*periodCount }

func (c *deduplicationClock) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, c.lastTerm)
	flaggedTime := uint64(c.lastTime)
	if c.lost.ranges != "" {
		flaggedTime |= lostRequestsBit
	}
	if c.recoveryToken != 0 {
		flaggedTime |= recoveryTokenBit
	}
	if c.expiry.isStarted() {
		buffer = c.expiry.appendTo(codec.AppendUvarint(buffer, flaggedTime|expiryClockBit))
	} else {
		buffer = codec.AppendUvarint(buffer, flaggedTime)
	}
	if c.lost.ranges != "" {
		buffer = c.lost.appendTo(buffer)
	}
	if c.recoveryToken != 0 {
		buffer = codec.AppendUvarint(buffer, c.recoveryToken)
	}
	for _, value := range [...]uint32{c.period, c.age, c.recordCounts[0], c.recordCounts[1], c.recordCounts[2]} {
		buffer = codec.AppendUvarint(buffer, value)
	}
	return buffer
}

func readClock(reader *codec.Reader) deduplicationClock {
	c := deduplicationClock{lastTerm: base.Term(reader.ReadUvarint())}
	flaggedTime := reader.ReadUvarint()
	if c.lastTime = uint32(flaggedTime); flaggedTime&expiryClockBit != 0 {
		c.expiry = readExpiryClock(reader)
	}
	if flaggedTime&lostRequestsBit != 0 {
		c.lost = readLostRequests(reader)
	}
	if flaggedTime&recoveryTokenBit != 0 {
		c.recoveryToken = recoverytoken.Token(reader.ReadUvarint())
	}
	for _, value := range [...]*uint32{&c.period, &c.age, &c.recordCounts[0], &c.recordCounts[1], &c.recordCounts[2]} {
		*value = uint32(reader.ReadUvarint())
	}
	return c
}

func (b *Batch) advanceClock(handle *shardHandle, entry *raft.Entry) {
	clock, window := &handle.clock, b.store.windowSeconds
	if entry.Term == clock.lastTerm && entry.Time > clock.lastTime {
		elapsed := entry.Time - clock.lastTime
		if entry.HasExactTime {
			elapsed = entry.Time/retentionFactor - clock.lastTime/retentionFactor
		}
		clock.age += min(elapsed, computeStep(window))
	}
	clock.lastTerm, clock.lastTime = entry.Term, entry.Time
	if clock.age < computePeriodLength(window) || handle.hasStagingRewind() {
		return
	}
	const oldest = periodCount - 1
	isPinned := handle.pinExpiringPeriod()
	if clock.recordCounts[oldest] > 0 && !isPinned {
		schema.DeletePrefix(b.writes, schema.AppendPeriodPrefix(nil, handle.Shard, handle.keyspace, clock.period-oldest))
	}
	b.expireAbortRecords(handle, clock.period-oldest)
	b.expireReceipts(handle, clock.period-oldest, isPinned)
	handle.filters[oldest].release(&b.store.filterBudget)
	copy(handle.filters[1:], handle.filters[:])
	copy(clock.recordCounts[1:], clock.recordCounts[:])
	handle.filters[0] = requestFilter{expectedCount: clock.recordCounts[1]}
	clock.period, clock.age, clock.recordCounts[0] = clock.period+1, 0, 0
}

// requestRecord is the first result of a request ID.
type requestRecord struct {
	// fingerprint is the hash of the encoded command.
	fingerprint uint64
	result      command.Result
	// epoch is that of the entry that produced result.
	epoch base.Epoch
	// annotation is the result of command.RequestRecord.EncodeAnnotation.
	annotation string
}

// requestEpochOffset is added to the epoch of a requestRecord, which is optional like the failed condition after it.
// It exceeds command.MaxOperationCount, so the value of a varint says which of the two it is. The offset alone
// precedes an annotation.
const requestEpochOffset = 1 << 16

func (r *requestRecord) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, r.fingerprint), r.result.Version)
	if r.annotation != "" {
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, requestEpochOffset), []byte(r.annotation))
	}
	if r.epoch != 0 {
		buffer = codec.AppendUvarint(buffer, r.epoch+requestEpochOffset)
	}
	if r.result.HasCounterOutcome() {
		return r.result.AppendCounterOutcome(codec.AppendUvarint(buffer, r.result.FailedCondition))
	}
	if r.result.Status == command.StatusConditionFailed {
		buffer = codec.AppendUvarint(buffer, r.result.FailedCondition)
	}
	return buffer
}

func decodeRequestRecord(data []byte) (requestRecord, error) {
	reader := codec.MakeReader(data)
	r := requestRecord{fingerprint: reader.ReadUint64()}
	r.result = command.Result{Status: command.StatusApplied, Version: base.Version(reader.ReadUvarint())}
	if rest := reader; rest.ReadUvarint() == requestEpochOffset {
		r.annotation = string(rest.ReadBytes())
		reader = rest
	}
	rest := reader
	if shifted := base.ReadEpoch(&rest); shifted > requestEpochOffset {
		r.epoch, reader = shifted-requestEpochOffset, rest
	}
	if reader.GetRemaining() > 0 {
		r.result.Status, r.result.FailedCondition = command.StatusConditionFailed, int(reader.ReadUvarint())
	}
	if reader.GetRemaining() > 0 {
		r.result.ReadCounterOutcome(&reader)
	}
	return r, reader.Finish()
}

// decodeRequestEpoch is the epoch of decodeRequestRecord, and validates only the fields up to it.
func decodeRequestEpoch(data []byte) (epoch base.Epoch, isValid bool) {
	reader := codec.MakeReader(data)
	reader.ReadUint64()
	reader.ReadUvarint()
	shifted := uint64(0)
	if reader.GetRemaining() > 0 {
		shifted = reader.ReadUvarint()
	}
	if shifted == requestEpochOffset {
		record, err := decodeRequestRecord(data)
		return record.epoch, err == nil
	}
	return base.Epoch(max(shifted, requestEpochOffset) - requestEpochOffset), reader.GetError() == nil
}

func (b *Batch) recordRequest(handle *shardHandle, requestID []byte, requestHash uint64, record requestRecord) {
	b.key = append(schema.AppendPeriodPrefix(b.key[:0], handle.Shard, handle.keyspace, handle.clock.period), requestID...)
	b.value = record.appendTo(b.value[:0])
	b.writes.Set(b.key, b.value, nil)
	handle.clock.recordCounts[0]++
	handle.filters[0].add(requestHash, &b.store.filterBudget)
}

func (b *Batch) findRequest(handle *shardHandle, requestID []byte, requestHash uint64) (requestRecord, bool, error) {
	for distance := range uint32(periodCount) {
		filter, period := &handle.filters[distance], handle.clock.period-distance
		if filter.state == filterIncomplete && !b.defersFilterExtension {
			if err := b.extendFilter(handle, filter, period); err != nil {
				return requestRecord{}, false, err
			}
		}
		if !filter.mayContain(requestHash) {
			continue
		}
		b.key = append(schema.AppendPeriodPrefix(b.key[:0], handle.Shard, handle.keyspace, period), requestID...)
		data, err := b.readValue(b.key)
		if err != nil {
			return requestRecord{}, false, err
		}
		if len(data) > 0 {
			record, err := decodeRequestRecord(data)
			if err != nil {
				return record, false, schema.MakeRecordError(b.key)
			}
			return record, true, nil
		}
	}
	return requestRecord{}, false, nil
}

// resetFilters follows a restart, or a replacement of the shard's contents. The filters are then rebuilt
// a step at a time by lookups, so neither startup nor any one command waits for all records. The table of
// transactions is loaded again too.
func (h *shardHandle) resetFilters(budget *filterBudget) {
	h.transactions = nil
	for distance, count := range h.clock.recordCounts {
		h.filters[distance].release(budget)
		h.filters[distance] = requestFilter{expectedCount: count}
		if count > 0 {
			h.filters[distance].state = filterIncomplete
		}
	}
}

// extendFilter adds the next committed records of period to filter. recordRequest adds the newer ones.
func (b *Batch) extendFilter(handle *shardHandle, filter *requestFilter, period uint32) error {
	prefix := schema.AppendPeriodPrefix(nil, handle.Shard, handle.keyspace, period)
	start, end := append(prefix, filter.nextRequestID...), schema.MakePrefixEnd(prefix)
	filter.state, filter.nextRequestID = filterComplete, ""
	remainingCount := rebuildStepCount
	err := b.reader.ScanRecords(start, end, func(cursor engine.Cursor) bool {
		key := cursor.GetKey()
		if remainingCount == 0 {
			filter.state, filter.nextRequestID = filterIncomplete, string(key[len(prefix):])
			return false
		}
		remainingCount--
		filter.add(xxhash.Sum64(key[len(prefix):]), &b.store.filterBudget)
		return filter.state != filterDisabled
	})
	if err != nil && filter.state != filterDisabled { // The next attempt at the command repeats this step.
		filter.state, filter.nextRequestID = filterIncomplete, string(start[len(prefix):])
	}
	return err
}
