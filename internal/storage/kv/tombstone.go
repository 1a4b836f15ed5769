package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A Reapplication must tell a key that a client has deleted since the promotion from one that never reached this site.
// The history cannot decide that, because it expires, and differently on each replica. So after a promotion, a shard
// records a tombstone for each delete (journal/reconcile-deletes.md).
//
// Tombstones are kindRequest records of reapplicationPeriod, and so part of the replicated state:
//
//   - The header of a generation exists if and only if every delete in that generation has a tombstone. Its
//     fingerprint counts those deletes.
//   - The key of a tombstone is that of the header, followed by the XXH64 of the user's key. A collision can only add
//     a conflict.

// maxTombstoneCount bounds the space and the write cost: the next delete discards all tombstones of the shard. It must
// be the same on all replicas.
const maxTombstoneCount = 100_000

// appendTombstoneHeaderKey starts the ID with a zero byte, which no record of a reapplier does.
func appendTombstoneHeaderKey(buffer []byte, handle *shardHandle, term base.Term) []byte {
	buffer = append(appendPeriodPrefix(buffer, handle.Shard, handle.keyspace, reapplicationPeriod), 0)
	return binary.BigEndian.AppendUint32(buffer, countPromotions(term))
}

func appendTombstoneKey(buffer []byte, handle *shardHandle, userKey []byte) []byte {
	buffer = appendTombstoneHeaderKey(buffer, handle, handle.clock.lastTerm)
	return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(userKey))
}

// startTombstones writes the header if entry is the first client command since a promotion. It must precede
// advanceClock. The other functions follow that, and take the generation from the clock.
func (b *Batch) startTombstones(handle *shardHandle, entry *raft.Entry) {
	if countPromotions(entry.Term) == countPromotions(handle.clock.lastTerm) {
		return
	}
	b.discardTombstones(handle)
	// An entry without an epoch may be from the first release, which another replica has applied without tombstones.
	if entry.Epoch != 0 {
		b.key = appendTombstoneHeaderKey(b.key[:0], handle, entry.Term)
		b.storeTombstoneRecord(0)
	}
}

// discardTombstones makes the deletes of the current generation unknown.
func (b *Batch) discardTombstones(handle *shardHandle) {
	if countPromotions(handle.clock.lastTerm) > 0 {
		deletePrefix(b.writes, appendTombstoneHeaderKey(nil, handle, handle.clock.lastTerm))
	}
}

// storeTombstoneRecord writes the record with the key b.key.
func (b *Batch) storeTombstoneRecord(deleteCount uint64) {
	record := requestRecord{fingerprint: deleteCount}
	b.value = record.appendTo(b.value[:0])
	b.writes.Set(b.key, b.value, nil)
}

// recordTombstones records the deletes among the writes of a client, including those of absent keys. It reads, so it
// must precede those writes.
func (b *Batch) recordTombstones(handle *shardHandle, writes []command.Write) error {
	if countPromotions(handle.clock.lastTerm) == 0 {
		return nil
	}
	var deleteCount uint64
	for index := range writes {
		if writes[index].Delete {
			deleteCount++
		}
	}
	if deleteCount == 0 {
		return nil
	}
	b.key = appendTombstoneHeaderKey(b.key[:0], handle, handle.clock.lastTerm)
	header, isComplete, err := b.loadRequestRecord(b.key)
	if err != nil || !isComplete {
		return err
	}
	if header.fingerprint+deleteCount > maxTombstoneCount {
		b.discardTombstones(handle)
		return nil
	}
	b.storeTombstoneRecord(header.fingerprint + deleteCount)
	for index := range writes {
		if writes[index].Delete {
			b.key = appendTombstoneKey(b.key[:0], handle, writes[index].Key)
			b.storeTombstoneRecord(0)
		}
	}
	return nil
}

// checkTombstone returns StatusConditionFailed if a client has deleted userKey in the generation of its last command,
// StatusApplicable if none has, and StatusDeletesUnknown if the tombstones are incomplete.
func (b *Batch) checkTombstone(handle *shardHandle, userKey []byte) (command.Status, error) {
	_, isComplete, err := b.loadRequestRecord(appendTombstoneHeaderKey(nil, handle, handle.clock.lastTerm))
	if err != nil || !isComplete {
		return command.StatusDeletesUnknown, err
	}
	_, isDeleted, err := b.loadRequestRecord(appendTombstoneKey(nil, handle, userKey))
	if err != nil || isDeleted {
		return command.StatusConditionFailed, err
	}
	return command.StatusApplicable, nil
}
