package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// A Reapplication may run weeks after its promotion, and must know three events since then that leave no trace in the
// keys: a delete, a condition that held, and the rejection of a retry. The history and the request IDs cannot tell, as they
// expire. So after a promotion, a shard records a tombstone for each such event (journal/design/reconcile-deletes.md and
// journal/design/reconcile-whole-transactions.md).
//
// Tombstones are schema.KindRequest records of schema.ReapplicationPeriod, and so part of the replicated state:
//
//   - The header of a tombstoneSet exists if and only if each of its events has a tombstone. Its fingerprint counts
//     those events.
//   - The key of a tombstone is that of the header, followed by the XXH64 of the user's key or of the request ID. A
//     collision can only add a conflict.

// maxTombstoneCount bounds the space and the write cost: the next event discards its tombstoneSet. It must be the same
// on all replicas.
const maxTombstoneCount = 100_000

type tombstoneKind uint8

const (
	deletedKey tombstoneKind = iota
	rejectedRequest
	// conditionKey is a key on which an applied command had a condition, without writing it.
	conditionKey
	// possibleRetry has its own records; see reapply_retries.go.
	possibleRetry
)

var tombstoneKinds = [...]tombstoneKind{deletedKey, rejectedRequest, conditionKey, possibleRetry}

// tombstoneSet names the tombstones of one kind in the generation that follows promotionCount promotions.
type tombstoneSet struct {
	kind           tombstoneKind
	promotionCount uint32
}

// getCurrentTombstones takes the generation from the clock, so it must follow advanceClock.
func (h *shardHandle) getCurrentTombstones(kind tombstoneKind) tombstoneSet {
	return tombstoneSet{kind, countPromotions(h.clock.lastTerm)}
}

// appendTombstonePrefix starts the ID with a zero byte, which no record of a reapplication does.
func appendTombstonePrefix(buffer []byte, handle *shardHandle) []byte {
	return append(schema.AppendPeriodPrefix(buffer, handle.Shard, handle.keyspace, schema.ReapplicationPeriod), 0)
}

func (s tombstoneSet) appendHeaderKey(buffer []byte, handle *shardHandle) []byte {
	return binary.BigEndian.AppendUint32(appendTombstonePrefix(buffer, handle), uint32(s.kind)<<24|s.promotionCount)
}

func (s tombstoneSet) appendKey(buffer []byte, handle *shardHandle, subject []byte) []byte {
	return binary.BigEndian.AppendUint64(s.appendHeaderKey(buffer, handle), xxhash.Sum64(subject))
}

// isTombstoneFrom reports whether a schema.KindRequest key belongs to a tombstoneSet of generation or of a later one.
func isTombstoneFrom(key []byte, generation base.Generation) bool {
	header, isTombstone := bytes.CutPrefix(key[schema.KeyspacePrefixSize:], recordloss.AllTombstones[0].Start[1:])
	return isTombstone && len(header) >= 4 && binary.BigEndian.Uint32(header)&(1<<24-1) >= uint32(generation-1)
}

// applyPromotionMarker starts the sets of the generation of term. It keeps those of the previous generation, whose
// promotion may still have an export to apply.
func (b *Batch) applyPromotionMarker(handle *shardHandle, term base.Term) {
	promotionCount := countPromotions(term)
	_, hasRunningJob := handle.jobs.FindRunningJob() // Its validation must find what it would have found at its commit.
	if b.command.StartsProgress {
		handle.reapplyState = handle.copyReapplyState()
		handle.reapplyState.StartProgress(base.Generation(promotionCount), handle.clock.period+periodCount)
	}
	if b.command.PinnedRequestLimit > 0 {
		b.startPin(handle, base.Generation(promotionCount), b.command.PinnedRequestLimit)
	}
	for _, kind := range tombstoneKinds {
		if promotionCount > 2 && !hasRunningJob {
			oldest, previous := tombstoneSet{kind, 0}, tombstoneSet{kind, promotionCount - 1}
			b.writes.DeleteRange(oldest.appendHeaderKey(nil, handle), previous.appendHeaderKey(nil, handle))
		}
		if (kind != conditionKey || b.command.TracksConditions) && (kind != possibleRetry || b.command.StartsProgress) {
			b.storeTombstoneHeader(handle, tombstoneSet{kind, promotionCount}, 0)
		}
	}
}

// startTombstones serves a promotion below version.V3, which appends no marker. If entry is the first client command
// since such a promotion, it starts the set of deleted keys. It must precede advanceClock.
func (b *Batch) startTombstones(handle *shardHandle, entry *raft.Entry) error {
	promotionCount := countPromotions(entry.Term)
	if promotionCount == countPromotions(handle.clock.lastTerm) {
		return nil
	}
	_, hasMarker, err := b.loadTombstoneHeader(handle, tombstoneSet{rejectedRequest, promotionCount})
	if err != nil || hasMarker {
		return err
	}
	if promotionCount > 1 {
		schema.DeletePrefix(b.writes, appendTombstonePrefix(nil, handle))
	}
	// An entry without an epoch may be from the first release, which another replica has applied without tombstones.
	if entry.Epoch != 0 {
		b.storeTombstoneHeader(handle, tombstoneSet{deletedKey, promotionCount}, 0)
	}
	return nil
}

func (b *Batch) loadTombstoneHeader(handle *shardHandle, set tombstoneSet) (eventCount uint64, isComplete bool, err error) {
	b.key = set.appendHeaderKey(b.key[:0], handle)
	if _, err := b.cacheRecord(); err != nil { // Each reapplied transaction reads several headers.
		return 0, false, err
	}
	header, isComplete, err := b.loadRequestRecord(b.key)
	return header.fingerprint, isComplete, err
}

func (b *Batch) storeTombstoneHeader(handle *shardHandle, set tombstoneSet, eventCount uint64) {
	b.key = set.appendHeaderKey(b.key[:0], handle)
	b.storeTombstoneRecord(eventCount)
}

func (b *Batch) storeTombstone(handle *shardHandle, set tombstoneSet, subject []byte) {
	b.key = set.appendKey(b.key[:0], handle, subject)
	b.storeTombstoneRecord(0)
}

// storeTombstoneRecord writes the record with the key b.key.
func (b *Batch) storeTombstoneRecord(eventCount uint64) {
	record := requestRecord{fingerprint: eventCount}
	b.value = record.appendTo(b.value[:0])
	b.writes.Set(b.key, b.value, nil)
}

// reserveTombstones adds count events to the header of set, and reports whether the caller must store their tombstones.
func (b *Batch) reserveTombstones(handle *shardHandle, set tombstoneSet, count uint64) (bool, error) {
	if set.promotionCount == 0 || count == 0 {
		return false, nil
	}
	eventCount, isComplete, err := b.loadTombstoneHeader(handle, set)
	if err != nil || !isComplete {
		return false, err
	}
	if eventCount+count > maxTombstoneCount {
		schema.DeletePrefix(b.writes, set.appendHeaderKey(nil, handle))
		return false, nil
	}
	b.storeTombstoneHeader(handle, set, eventCount+count)
	return true, nil
}

// recordTombstones records the deletes among writes in set, including those of absent keys. It reads, so it
// must precede those writes.
func (b *Batch) recordTombstones(handle *shardHandle, set tombstoneSet, writes []command.Write) error {
	var deleteCount uint64
	for index := range writes {
		if writes[index].Delete {
			deleteCount++
		}
	}
	isReserved, err := b.reserveTombstones(handle, set, deleteCount)
	for index := 0; isReserved && index < len(writes); index++ {
		if writes[index].Delete {
			b.storeTombstone(handle, set, writes[index].Key)
		}
	}
	return err
}

// recordCommandTombstones records the deletes of b.command, and the keys of conditions that have no tombstone yet, in the
// sets with promotionCount. It reads before it changes anything.
func (b *Batch) recordCommandTombstones(handle *shardHandle, promotionCount uint32, conditions []command.Condition) error {
	set, deletes := tombstoneSet{conditionKey, promotionCount}, tombstoneSet{deletedKey, promotionCount}
	keys, err := b.listNewConditionKeys(handle, set, conditions)
	if err == nil {
		err = b.recordTombstones(handle, deletes, b.command.Writes)
	}
	if err != nil {
		return err
	}
	isReserved, err := b.reserveTombstones(handle, set, uint64(len(keys)))
	for index := 0; isReserved && index < len(keys); index++ {
		b.storeTombstone(handle, set, keys[index])
	}
	// Without this set, the expiry of a key that a Reapplication required must be a conflict, like a delete.
	if hasOverflowed := err == nil && len(keys) > 0 && !isReserved; hasOverflowed && handle.clock.expiry.isStarted() {
		schema.DeletePrefix(b.writes, deletes.appendHeaderKey(nil, handle))
	}
	return err
}

func (b *Batch) listNewConditionKeys(handle *shardHandle, set tombstoneSet, conditions []command.Condition) (keys [][]byte, _ error) {
	if set.promotionCount == 0 || len(conditions) == 0 {
		return nil, nil
	}
	if _, isComplete, err := b.loadTombstoneHeader(handle, set); !isComplete {
		return nil, err
	}
	for _, condition := range conditions {
		if _, isFound, err := b.loadRequestRecord(set.appendKey(nil, handle, condition.Key)); err != nil {
			return nil, err
		} else if !isFound {
			keys = append(keys, condition.Key)
		}
	}
	return keys, nil
}

// recordRejection records that b.command, which has a request ID, wrote nothing. A successful retry needs no tombstone
// here, because it changes the keys of the exported transaction.
func (b *Batch) recordRejection(handle *shardHandle) error {
	set := handle.getCurrentTombstones(rejectedRequest)
	isReserved, err := b.reserveTombstones(handle, set, uint64(max(len(b.command.Writes), 1)))
	if !isReserved {
		return err
	}
	b.storeTombstone(handle, set, b.command.RequestID)
	for index := range b.command.Writes {
		b.storeTombstone(handle, set, makeRejectedKeySubject(b.command.Writes[index].Key))
	}
	return nil
}

// makeRejectedKeySubject separates the keys of rejected commands from their request IDs, which clients often derive
// from a key.
func makeRejectedKeySubject(key []byte) []byte { return append([]byte{0}, key...) }

// findTombstone searches first and the later sets of its kind for a tombstone of subject. Unless isKnown is set, one of
// them is incomplete.
func (s *reapplyShard) findTombstone(first tombstoneSet, subject []byte) (isFound, isKnown bool, err error) {
	for set := first; set.promotionCount <= countPromotions(s.term); set.promotionCount++ {
		if eventCount, isComplete, err := s.batch.loadTombstoneHeader(s.handle, set); err != nil || !isComplete {
			return false, false, err
		} else if eventCount == 0 {
			continue
		}
		if _, isFound, err := s.batch.loadRequestRecord(set.appendKey(nil, s.handle, subject)); err != nil || isFound {
			return isFound, isFound, err
		}
	}
	return false, true, nil
}
