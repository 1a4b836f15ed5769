package kv

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/feedlog"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The history of a shard has three parts (journal/design/history-layout.md):
//
//   - Each current value carries the epoch that wrote it.
//   - The first change of a key in an epoch keeps the replaced value in a schema.KindUndo record, which shares its body.
//     A value that was
//     written in epoch w and replaced in epoch r belongs to the snapshots k with w < k <= r, so at most one value
//     of a key belongs to a snapshot. A new key needs no undo record, and a deleted key no tombstone.
//   - A list of the written keys in log order, which finds the difference between two snapshots
//     and the keys of each command. Its end is in the shard's record, which each batch writes anyway.

// maxRecentChangesSize is the size at which shardRecord.recentChanges become a schema.KindChanges record.
const maxRecentChangesSize = 256

// ErrHistoryExpired reports a snapshot whose replaced values are no longer stored.
var ErrHistoryExpired = errors.New("the history of the snapshot has expired")

// HistoryBounds describe the history of one replica. Unlike its keys, they differ between replicas.
type HistoryBounds struct {
	// HistoryStart is the epoch of the oldest snapshot that can be read.
	HistoryStart base.Epoch
	// RecoveredEpoch is the epoch of the last forced recovery, which may have dropped entries of the snapshots
	// up to it. Only a caller that knows the shard to be complete at such a snapshot may read it.
	RecoveredEpoch base.Epoch
	// PinnedEpoch is the highest result of ComputePinnedEpoch for an applied entry.
	PinnedEpoch base.Epoch
	// All schema.KindChanges records have an epoch from expiredBefore to lastChangeEpoch, which is zero before the first change.
	expiredBefore, lastChangeEpoch base.Epoch
	// undoneTo is the target of the last undo command.
	undoneTo base.Epoch
	// The snapshots from preUndoStart, unless that is zero, to undoneTo keep their history below HistoryStart, which is then
	// the epoch after that undo. Only a comparison with a later snapshot reads them. It needs version.V4.
	preUndoStart base.Epoch
	// Feed has a retention of its own.
	Feed feedlog.Bounds
}

// preUndoStartTag is no valid epoch. Encoded HistoryBounds start with it and preUndoStart, unless that is zero.
const preUndoStartTag = 2*uint64(base.MaxEpoch) + 2

// getOldestEpoch returns the epoch of the oldest snapshot whose history is stored.
func (h *HistoryBounds) getOldestEpoch() base.Epoch { return cmp.Or(h.preUndoStart, h.HistoryStart) }

// dropSnapshotsThrough gives up the snapshots up to last, which must not precede the last undo command.
func (h *HistoryBounds) dropSnapshotsThrough(last base.Epoch) {
	h.HistoryStart, h.preUndoStart = max(h.HistoryStart, last+1), 0
}

// NeedsExpiry reports whether the replica may store history that no snapshot from epoch on needs.
func (h *HistoryBounds) NeedsExpiry(epoch base.Epoch) bool {
	return h.lastChangeEpoch != 0 && h.expiredBefore <= h.lastChangeEpoch && h.expiredBefore < epoch
}

// GetLastCommandEpoch returns the epoch of the last applied command, or zero.
func (h *HistoryBounds) GetLastCommandEpoch() base.Epoch { return h.lastChangeEpoch }

func (h *HistoryBounds) listFields() [6]*base.Epoch {
	return [...]*base.Epoch{&h.HistoryStart, &h.RecoveredEpoch, &h.expiredBefore, &h.lastChangeEpoch, &h.undoneTo, &h.PinnedEpoch}
}

func appendHistoryBounds(buffer []byte, bounds *HistoryBounds) []byte {
	if buffer = bounds.Feed.AppendTo(buffer); bounds.preUndoStart != 0 {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, preUndoStartTag), bounds.preUndoStart)
	}
	for _, epoch := range bounds.listFields() {
		buffer = codec.AppendUvarint(buffer, *epoch)
	}
	return buffer
}

func readHistoryBounds(reader *codec.Reader) (bounds HistoryBounds) {
	bounds.Feed = feedlog.ReadBounds(reader)
	if lookahead := *reader; lookahead.ReadUvarint() == preUndoStartTag {
		*reader = lookahead
		bounds.preUndoStart = base.ReadEpoch(reader)
	}
	for _, epoch := range bounds.listFields() {
		*epoch = base.ReadEpoch(reader)
	}
	return bounds
}

// changeKind shares a byte with the flag of an encoded change. Below cluster version 4 every change is a changeWrite.
type changeKind uint8

const (
	changeWrite changeKind = iota
	// changeExpiration is the delete of a key whose ttl has ended.
	changeExpiration
	// changeCondition changes nothing: the preceding command had a condition on the key. Only exports read it.
	changeCondition
	// changeRewind changes nothing: its key is an encoded request of a restore or a revert; see recordRewindRequest.
	changeRewind
	// changeTransaction changes nothing: its key is a command.Reapplication that describes the preceding changes with isRecorded.
	changeTransaction
	// changeParts is a changeTransaction whose key is the index of an entry with commit records.
	changeParts
	// changePlainCommand is a changeTransaction whose key is that of recordPlainCommand. It exists from version.V6 on.
	changePlainCommand
)

// These bits of the byte with a changeKind exist from version.V5 on.
const (
	listsRewindsBit = 1 << 6
	recordedBit     = 1 << 7
)

// singleWriteShift is the position of a singleWriteKind in that byte, from version.V6 on.
const singleWriteShift = 4

func (k changeKind) isOnlyExported() bool { return k >= changeCondition }

// change says that key was written or deleted in epoch. One without a key starts the epoch, or names the version
// of the next key; see listedCommand.
type change struct {
	epoch base.Epoch
	// hasUndo is set if a schema.KindUndo record holds the replaced value.
	hasUndo bool
	key     []byte
	kind    changeKind
	// isReapplied is set, only by scanChanges, if key got a lower version than an earlier command has.
	isReapplied bool
	// isRecorded is set if a changeTransaction follows that covers the change.
	isRecorded bool
	// singleWrite is zero unless the change is all that the command of a client has written.
	singleWrite singleWriteKind
	// The remaining fields are set only if key is empty.
	version base.Version
	// listsAllWrites is set from cluster version 3 on. An older binary lists only the first command of an epoch, and only
	// the first write of each key. It reads the longer list correctly, but it may continue an epoch that it did not start.
	listsAllWrites bool
	// listsRewinds is set from version.V5 on. A list of version.V4 also has each changeRewind, but does not say so.
	listsRewinds bool
}

// provesListedRewinds reports whether c is from version.V4 or later.
func (c *change) provesListedRewinds() bool { return c.listsRewinds || c.kind != changeWrite }

func appendChange(buffer []byte, c change) []byte {
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, c.epoch), c.hasUndo || c.listsAllWrites)
	buffer[len(buffer)-1] |= byte(c.kind)<<1 | byte(c.singleWrite)<<singleWriteShift
	if c.listsRewinds {
		buffer[len(buffer)-1] |= listsRewindsBit
	}
	if c.isRecorded {
		buffer[len(buffer)-1] |= recordedBit
	}
	buffer = codec.AppendBytes(buffer, c.key)
	if len(c.key) == 0 {
		buffer = codec.AppendUvarint(buffer, c.version)
	}
	return buffer
}

func readChange(reader *codec.Reader) change {
	epoch, flaggedKind, key := base.ReadEpoch(reader), reader.ReadUint8(), reader.ReadBytes()
	flag, kind, isRecorded := flaggedKind&1 != 0, changeKind(flaggedKind%(1<<singleWriteShift)>>1), flaggedKind&recordedBit != 0
	if kind > changePlainCommand {
		reader.Fail()
	}
	if len(key) == 0 {
		version := base.Version(reader.ReadUvarint())
		return change{epoch: epoch, version: version, listsAllWrites: flag, listsRewinds: flaggedKind&listsRewindsBit != 0, isRecorded: isRecorded}
	}
	singleWrite := singleWriteKind(flaggedKind % listsRewindsBit >> singleWriteShift)
	return change{epoch: epoch, hasUndo: flag, key: key, kind: kind, isRecorded: isRecorded, singleWrite: singleWrite}
}

// RaiseVersion passes on the cluster version. It is safe on any goroutine.
func (s *Store) RaiseVersion(clusterVersion version.Version) {
	if clusterVersion >= version.V3 {
		s.hasVersion3.Store(true)
	}
	if clusterVersion >= version.V4 {
		s.hasVersion4.Store(true)
	}
	if clusterVersion >= version.V5 {
		s.hasVersion5.Store(true)
	}
	if clusterVersion >= version.V6 {
		s.hasVersion6.Store(true)
	}
}

// visitChanges is visitAllChanges for the changes that have a key.
func visitChanges(data []byte, visit func(change)) error {
	return visitAllChanges(data, func(c change) {
		if len(c.key) > 0 {
			visit(c)
		}
	})
}

// visitAllChanges decodes a sequence of changes, whose keys alias data. It omits those that only exports read.
func visitAllChanges(data []byte, visit func(change)) error {
	for reader := codec.MakeReader(data); reader.GetRemaining() > 0; {
		next := readChange(&reader)
		if reader.GetError() != nil {
			return schema.MakeRecordError([]byte{byte(schema.KindChanges)})
		}
		if !next.kind.isOnlyExported() {
			visit(next)
		}
	}
	return nil
}

// loadReplacedRecords must precede the first change of a command with writes. It fails with disk.ErrReadFailed, so that
// the command is applied later: writeKey would drop the history for a record that may be intact.
func (b *Batch) loadReplacedRecords(handle *shardHandle, writes []command.Write) error {
	for index := 0; index < len(writes) && b.needsHistory(handle); index++ {
		if _, err := b.readHeader(handle, writes[index].Key); errors.Is(err, disk.ErrReadFailed) {
			return err
		}
	}
	return nil
}

// needsHistory is false if every readable snapshot contains the entry that is being applied.
func (b *Batch) needsHistory(handle *shardHandle) bool {
	return b.epoch >= max(handle.getOldestEpoch(), 1)
}

// writeKey performs one write of the entry that is being applied, and records its history.
func (b *Batch) writeKey(handle *shardHandle, write *command.Write, version base.Version) error {
	return b.writeKeyWithHeader(handle, write, schema.Value{Version: version, Expiry: handle.clock.expiry.computeDeadline(write.Expiry, b.command.Stamp)})
}

// writeKeyWithHeader is writeKey with the version, the expiry and the sum origin of header.
func (b *Batch) writeKeyWithHeader(handle *shardHandle, write *command.Write, header schema.Value) error {
	err := b.writeKeyWithoutFeed(handle, write, header)
	if err == nil {
		b.recordFeedWrite(handle, write, &header)
	}
	return err
}

// writeKeyWithoutFeed is writeKeyWithHeader for the sum of additions that the change feed has as deltas.
func (b *Batch) writeKeyWithoutFeed(handle *shardHandle, write *command.Write, header schema.Value) error {
	if err := b.recordHistory(handle, write, header.Version); errors.Is(err, ErrCorrupt) {
		// The write replaces the unreadable value, so only the snapshots that contain that value are lost.
		handle.dropSnapshotsThrough(b.epoch)
	} else if err != nil {
		return err
	}
	if write.Delete {
		header.Version = 0
		b.recordDeleteForRewinds(handle, write.Key)
	}
	header.Epoch, header.Body = b.epoch, write.Value
	b.storeValue(handle, write.Key, header)
	return nil
}

// storeValue makes value the current one of key. Version zero deletes key.
func (b *Batch) storeValue(handle *shardHandle, key []byte, value schema.Value) {
	b.key = handle.appendDataKey(b.key[:0], key)
	if value.Version == 0 {
		b.writes.Delete(b.key)
		return
	}
	b.addExpiryRecord(handle, handle.keyspace, command.DueKey{Key: key, Deadline: value.Expiry.Deadline})
	b.value = schema.AppendValueHeader(b.value[:0], &value)
	b.writes.SetLogged(b.key, b.value, value.Body, b.findOrigin(value.Body))
}

// findOrigin returns the zero value unless body is a part of the entry that is being applied, or of the prepare whose
// intent it writes.
func (b *Batch) findOrigin(body []byte) (origin engine.Origin) {
	if intent := b.writtenIntent; intent != nil && intent.PartOffset > 0 {
		if offset, isLogged := codec.FindOffset(intent.Part, body); isLogged {
			return engine.Origin{Version: intent.Version, Offset: uint32(intent.PartOffset + offset)}
		}
	}
	if offset, isLogged := codec.FindOffset(b.entry.Data, body); isLogged {
		origin = engine.Origin{Version: base.ComputeVersion(b.entry.Term, b.entry.Index), Offset: uint32(offset)}
	}
	return origin
}

func (b *Batch) recordHistory(handle *shardHandle, write *command.Write, version base.Version) error {
	if !b.needsHistory(handle) {
		return nil
	}
	stored, err := b.readReplacedRecord(handle, write.Key)
	if err != nil {
		return err
	}
	replaced, err := schema.DecodeHeader(b.key, stored)
	if err != nil {
		return err
	}
	if replaced.Expiry.Deadline > handle.clock.expiry.now { // An expiration command deletes a record that is due.
		b.deleteExpiryRecord(handle, command.DueKey{Key: write.Key, Deadline: replaced.Expiry.Deadline})
	}
	b.recordWriter(handle, version)
	// A value that is written and replaced within one epoch is in no snapshot.
	hasUndo := stored.Exists() && replaced.Epoch != b.epoch
	kind := changeWrite
	if b.command.IsExpiration && b.store.hasVersion4.Load() {
		kind = changeExpiration
	}
	handle.recordChange(change{epoch: b.epoch, hasUndo: hasUndo, key: write.Key, kind: kind, singleWrite: b.singleWrite})
	replacesOwnPut := !hasUndo && stored.Exists() && replaced.Version == version
	if !hasUndo && stored.Exists() {
		b.keepIntermediateValue(handle, write.Key, replaced.Version, stored)
		b.hasReplacedOwnPut = b.hasReplacedOwnPut || replacesOwnPut
	}
	if !handle.isRecordingTransaction || replacesOwnPut {
		handle.summary.lastUnrecordedVersion = max(handle.summary.lastUnrecordedVersion, version)
	}
	if !hasUndo {
		return nil
	}
	b.key = schema.AppendUndoKey(b.key[:0], handle.Shard, handle.keyspace, write.Key, b.epoch)
	b.writes.SetRecord(b.key, stored)
	return nil
}

// readReplacedRecord leaves the engine key in b.key. A record has its whole body until it is flushed, and a command of
// 100 KiB can replace the whole write buffer. So a large batch flushes that first, and then copies only addresses.
func (b *Batch) readReplacedRecord(handle *shardHandle, userKey []byte) (engine.Record, error) {
	const maxCopyingBatchSize = 8 << 20
	b.key = handle.appendDataKey(b.key[:0], userKey)
	record, err := b.readRecord(b.key)
	if err != nil || len(record) <= maxCachedSize || b.writes.GetSize() <= maxCopyingBatchSize {
		return record, err
	}
	if _, isChanged := b.writes.FindChange(b.key); isChanged {
		return record, nil
	}
	b.beforeWait.Call()
	if err := b.store.Flush(); err != nil {
		return nil, err
	}
	return b.readRecord(b.key)
}

// recordEpochStart notes the version of the first command of an epoch, at which a consistent promotion divides the
// retained versions from the removed ones.
func (b *Batch) recordEpochStart(handle *shardHandle, version base.Version) {
	if b.epoch > handle.lastChangeEpoch {
		b.recordVersion(handle, version)
		handle.listed, handle.summary = listedCommand{version: version}, epochSummary{epoch: b.epoch}
	}
}

// listedCommand is the last command in a list of changes. The list omits the version of most commands: a key that follows
// a command with one key starts the command with the next version. A command with more keys repeats its version before
// its second key.
type listedCommand struct {
	version  base.Version
	keyCount int
}

// recordWriter precedes the change of a key that is written with version.
func (b *Batch) recordWriter(handle *shardHandle, version base.Version) {
	listed := &handle.listed
	impliedVersion := listed.version
	if listed.keyCount == 1 {
		impliedVersion++
	}
	if version != impliedVersion {
		b.recordVersion(handle, version)
	}
	if version != listed.version {
		*listed = listedCommand{version: version}
	}
	listed.keyCount++
}

func (b *Batch) recordVersion(handle *shardHandle, version base.Version) {
	handle.recordChange(change{epoch: b.epoch, version: version, listsAllWrites: b.store.hasVersion3.Load(), listsRewinds: b.store.hasVersion5.Load()})
}

func (r *shardRecord) recordChange(c change) {
	if r.recentChanges == nil {
		r.recentChanges = make([]byte, 0, maxRecentChangesSize*5/4)
	}
	c.isRecorded = r.isRecordingTransaction
	r.recentChanges, r.lastChangeEpoch = appendChange(r.recentChanges, c), c.epoch
	r.expiredBefore = min(r.expiredBefore, c.epoch) // A lagging replica applies epochs that have already expired.
}

// sealChanges moves the recent changes to a record of their own if they are large enough. index is that of the
// entry that is being applied, which makes the key unique.
func (b *Batch) sealChanges(handle *shardHandle, index base.LogIndex) {
	if len(handle.recentChanges) <= maxRecentChangesSize {
		return
	}
	b.key = handle.appendRecentChangesKey(b.key[:0], index)
	b.writes.Set(b.key, handle.recentChanges, nil)
	handle.recentChanges = nil // The committed record may still refer to the array.
}

func (r *shardRecord) appendRecentChangesKey(buffer []byte, index base.LogIndex) []byte {
	return binary.BigEndian.AppendUint64(schema.AppendChangesPrefix(buffer, r.Shard, r.keyspace, r.lastChangeEpoch), uint64(index))
}
