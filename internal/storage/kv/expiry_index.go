package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The expiry index has a schema.KindExpiry record for every key with a deadline, and may have outdated records. Each replica
// derives its own from the headers of its values. No result depends on it, and no image or checksum covers it.

// noDeadline is the earliest deadline of an empty index.
const noDeadline = math.MaxInt64

const deadlineSize = 8

// expirySummary describes the index of one shard. It is not stored, and the zero value is always valid.
type expirySummary struct {
	// earliestDeadline is at most that of the first record. Only the shard's goroutine writes it.
	earliestDeadline atomic.Int64
	addedCount       atomic.Int64
	// latestDeadline is the highest of all added records. With isLatestKnown, it bounds the values in the history too.
	latestDeadline atomic.Int64
	isLatestKnown  atomic.Bool
	// PollExpiry first saw observedClock at observedReading, and last saw a record at indexedReading. Only its caller uses them.
	observedClock                   expiryClock
	observedReading, indexedReading int64
}

func appendExpiryKey(buffer []byte, shard base.ShardID, keyspace schema.KeyspaceID, due command.DueKey) []byte {
	buffer = schema.AppendKeyspacePrefix(buffer, schema.KindExpiry, shard, keyspace)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(due.Deadline)), due.Key...)
}

// addExpiryRecord does nothing for a key without a deadline.
func (b *Batch) addExpiryRecord(handle *shardHandle, keyspace schema.KeyspaceID, due command.DueKey) {
	if due.Deadline == 0 {
		return
	}
	b.expiryKey = appendExpiryKey(b.expiryKey[:0], handle.Shard, keyspace, due)
	b.writes.Set(b.expiryKey, nil, nil)
	handle.expiry.addedCount.Add(1)
	handle.expiry.latestDeadline.Store(max(handle.expiry.latestDeadline.Load(), due.Deadline))
	if due.Deadline < handle.expiry.earliestDeadline.Load() {
		handle.expiry.earliestDeadline.Store(due.Deadline)
	}
}

func (b *Batch) deleteExpiryRecord(handle *shardHandle, due command.DueKey) {
	b.expiryKey = appendExpiryKey(b.expiryKey[:0], handle.Shard, handle.keyspace, due)
	b.writes.Delete(b.expiryKey)
}

// indexValue takes the engine key and the header of a schema.KindData record.
func (b *Batch) indexValue(handle *shardHandle, key, header []byte) {
	value, _ := schema.DecodeValue(key, header) // A malformed value has no deadline.
	b.addExpiryRecord(handle, schema.KeyspaceID(key[schema.ShardPrefixSize]), command.DueKey{Key: key[schema.KeyspacePrefixSize:], Deadline: value.Expiry.Deadline})
}

// restoreRecord is SetStoredRecord for a record of either keyspace of the shard. It maintains the expiry index.
func (b *Batch) restoreRecord(handle *shardHandle, key, value []byte) {
	SetStoredRecord(b.writes, key, value)
	handle.expiry.isLatestKnown.Store(false)
	if schema.Kind(key[0]) == schema.KindData {
		b.indexValue(handle, key, value)
	}
}

// rebuildExpiryIndex replaces the records that DiscardRange may have removed. It commits b, and reads every key.
func (b *Batch) rebuildExpiryIndex(handle *shardHandle) error {
	if !handle.clock.expiry.isStarted() {
		return nil
	}
	prefix := handle.appendDataKey(nil, nil)
	for next := prefix; ; {
		if err := b.Commit(); err != nil || next == nil {
			return err
		}
		start := next
		next = nil
		err := b.store.engine.ScanRecords(start, schema.MakePrefixEnd(prefix), func(cursor engine.Cursor) bool {
			if b.indexValue(handle, cursor.GetKey(), cursor.GetRecord().GetHead()); b.writes.GetSize() > maxSalvageBatchSize {
				next = engine.MakeSuccessor(cursor.GetKey())
			}
			return next == nil
		})
		if err != nil {
			return err
		}
	}
}

// ExpirySchedule tells a leader whether a shard needs an expiration command. Times are in milliseconds.
type ExpirySchedule struct {
	// Now is the expiry clock after an entry that the leader would stamp now, and the stamp of FindStartReading.
	Now int64
	// UncountedTime is the part of Now that no entry records. It is math.MaxInt64 while the clock is stopped, because no
	// entry of the leader's term has a stamp.
	UncountedTime int64
	// EarliestDeadline is a lower bound.
	EarliestDeadline int64
	// AddedCount is the number of deadlines that were set since the previous call.
	AddedCount int
	// HasRevertibleDeadline is set if a current, deleted or replaced value may have a deadline after the last stamp, and the
	// shard has applied an entry of the leader's term.
	HasRevertibleDeadline bool
	// EmptyIndexTime is the time since a key last may have had a deadline.
	EmptyIndexTime int64
	// HasLostRequests is set while the shard has lostRequests, which only expiration commands end.
	HasLostRequests bool
}

// MayNeedExpiry returns false if no shard has had a key with a deadline or a lost request ID, so that PollExpiry finds no work.
func (s *Store) MayNeedExpiry() bool { return s.mayNeedExpiry.Load() }

func (s *Store) observeExpiryClock(clock *deduplicationClock) {
	if (clock.expiry.isStarted() || clock.lost.ranges != "") && !s.mayNeedExpiry.Load() {
		s.mayNeedExpiry.Store(true)
	}
}

// PollExpiry returns false if no key of shard has a deadline. It also does so until the shard has applied an entry of
// term, which is zero for a follower. reading is the node's command.Stamp.Monotonic. It does no I/O.
// Calls must not overlap.
func (s *Store) PollExpiry(shard base.ShardID, term base.Term, reading int64) (schedule ExpirySchedule, hasDeadline bool) {
	handle := s.findHandle(shard)
	if handle == nil {
		return ExpirySchedule{}, false
	}
	record, summary := handle.getCommitted(), &handle.expiry
	clock := record.clock.expiry
	if clock != summary.observedClock {
		summary.observedClock, summary.observedReading = clock, reading
	}
	schedule = ExpirySchedule{
		UncountedTime: reading - clock.lastReading, EarliestDeadline: summary.earliestDeadline.Load(), AddedCount: int(summary.addedCount.Swap(0)),
	}
	if clock.lastTerm != term {
		schedule.UncountedTime, clock = math.MaxInt64, clock.advanceTo(term, summary.computeStartReading(reading))
	}
	schedule.Now = clock.advanceTo(term, reading).now
	if hasDeadline = schedule.EarliestDeadline != noDeadline; hasDeadline {
		summary.indexedReading = reading
	}
	schedule.HasLostRequests = record.Applied.Term == term && record.clock.lost.ranges != ""
	schedule.EmptyIndexTime = reading - summary.indexedReading
	schedule.HasRevertibleDeadline = record.Applied.Term == term && record.clock.expiry.isStarted() &&
		(!summary.isLatestKnown.Load() || summary.latestDeadline.Load() > record.clock.expiry.now)
	return schedule, record.Applied.Term == term && clock.isStarted() && hasDeadline
}

// computeStartReading allows for readings that are rounded down, in both terms.
func (s *expirySummary) computeStartReading(reading int64) int64 {
	return min(s.observedReading+1, reading)
}

// FindStartReading returns a reading, up to the current one, that follows every stamp of shard through appliedIndex. A leader
// may give it to its first stamp unless a later entry has one. It is zero if PollExpiry has not seen the last applied stamp.
// It must not overlap with PollExpiry.
func (s *Store) FindStartReading(shard base.ShardID, reading int64) (startReading int64, appliedIndex base.LogIndex) {
	handle := s.findHandle(shard)
	if handle == nil {
		return 0, 0
	}
	record := handle.getCommitted()
	if clock := record.clock.expiry; !clock.isStarted() || clock != handle.expiry.observedClock {
		return 0, 0
	}
	return handle.expiry.computeStartReading(reading), record.Applied.Index
}

// ListDueKeys returns up to limit records of the expiry index with a deadline of at most now, in key order, and whether the
// index has any record. No Batch may have uncommitted changes to the shard.
func (s *Store) ListDueKeys(shard base.ShardID, now int64, limit int) (keys []command.DueKey, hasDeadline bool, err error) {
	handle := s.getHandle(shard)
	if !handle.exists || handle.Fault != FaultNone {
		return nil, false, nil
	}
	start := appendExpiryKey(nil, shard, handle.keyspace, command.DueKey{Deadline: handle.expiry.earliestDeadline.Load()})
	earliest := int64(noDeadline)
	err = engine.ScanUntilError(s.engine, start, schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize]), func(cursor engine.Cursor) (bool, error) {
		suffix := cursor.GetKey()[schema.KeyspacePrefixSize:]
		if len(suffix) <= deadlineSize {
			return false, schema.MakeRecordError(cursor.GetKey())
		}
		deadline := int64(binary.BigEndian.Uint64(suffix))
		if earliest = min(earliest, deadline); deadline > now || len(keys) >= limit {
			return false, nil
		}
		keys = append(keys, command.DueKey{Key: bytes.Clone(suffix[deadlineSize:]), Deadline: deadline})
		return true, nil
	})
	if err != nil {
		return nil, false, s.damage.observeError(shard, err)
	}
	handle.expiry.earliestDeadline.Store(earliest)
	slices.SortFunc(keys, func(a, b command.DueKey) int { return bytes.Compare(a.Key, b.Key) })
	return keys, earliest != noDeadline, nil
}
