package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// Snapshot k has a transaction across shards if its commit epoch is below k. An entry of a later epoch may write its part, so the
// entries below k lack that write. A schema.KindLate record holds the late writes of one key in one epoch, and a snapshot applies
// those with commit epoch < k <= that epoch.
//
// Each such write had an intent at k. So a snapshot has either one put or delete of a key, or only additions, which commute.

// lateKind is the first byte of the body of a late record.
type lateKind byte

const (
	lateDelete lateKind = iota
	// latePut is followed by the value.
	latePut
	// lateAdditions is followed by a lateWrite for each commit epoch.
	lateAdditions
)

// lateWrite sums the late writes with one commit epoch. version is the highest of their prepares, so it satisfies no condition.
type lateWrite struct {
	commitEpoch base.Epoch
	version     base.Version
	delta       int64
}

// lateRecord is stored as a schema.Value whose Epoch is the lowest commit epoch.
type lateRecord struct {
	kind   lateKind
	writes []lateWrite
	// value and expiry are those of a latePut.
	value  []byte
	expiry schema.Expiry
}

func (r *lateRecord) encode() (header, body []byte) {
	stored := schema.Value{Version: r.writes[0].version, Epoch: r.writes[0].commitEpoch, Expiry: r.expiry}
	body = append([]byte{byte(r.kind)}, r.value...)
	for index := 0; r.kind == lateAdditions && index < len(r.writes); index++ {
		write := &r.writes[index]
		stored.Epoch = min(stored.Epoch, write.commitEpoch)
		body = codec.AppendUint64(codec.AppendUvarint(codec.AppendUvarint(body, write.commitEpoch), write.version), write.delta)
	}
	return schema.AppendValueHeader(nil, &stored), body
}

// decodeLateRecord returns a record that aliases data.
func decodeLateRecord(data []byte) (lateRecord, error) {
	stored, err := schema.DecodeValue(nil, data)
	reader := codec.MakeReader(stored.Body)
	record := lateRecord{kind: lateKind(reader.ReadBounded(uint64(lateAdditions))), expiry: stored.Expiry}
	if record.kind != lateAdditions {
		record.writes, record.value = []lateWrite{{commitEpoch: stored.Epoch, version: stored.Version}}, reader.ReadFixed(reader.GetRemaining())
	}
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		record.writes = append(record.writes, lateWrite{base.ReadEpoch(&reader), base.Version(reader.ReadUvarint()), int64(reader.ReadUint64())})
	}
	if err != nil || reader.Finish() != nil || len(record.writes) == 0 {
		return record, schema.MakeRecordError([]byte{byte(schema.KindLate)})
	}
	return record, nil
}

func (r *shardRecord) appendLateKey(buffer, userKey []byte, epoch base.Epoch) []byte {
	return schema.AppendEpochKey(schema.AppendKeyspacePrefix(buffer, schema.KindLate, r.Shard, r.keyspace), userKey, epoch)
}

// recordLateWrites follows the writes of commit, whose commit epoch precedes that of its entry.
func (b *Batch) recordLateWrites(handle *shardHandle, commit *transaction.Commit) error {
	for _, lock := range commit.Intent.Locks {
		if !lock.IsWritten {
			continue
		}
		record, err := b.makeLateRecord(handle, &lock, lateWrite{commit.CommitEpoch, commit.Intent.Version, lock.Delta})
		if errors.Is(err, ErrCorrupt) { // The keys are written, so the entry cannot fail any more.
			handle.dropSnapshotsThrough(b.epoch)
			return nil
		} else if err != nil {
			return err
		}
		header, body := record.encode()
		b.key = handle.appendLateKey(b.key[:0], lock.Key, b.epoch)
		b.writes.Set(b.key, header, body)
	}
	return nil
}

// makeLateRecord returns the record of lock.Key in the current epoch, after write.
func (b *Batch) makeLateRecord(handle *shardHandle, lock *transaction.Lock, write lateWrite) (lateRecord, error) {
	if !lock.IsShared {
		stored, err := b.readData(handle, lock.Key)
		if err != nil || len(stored) == 0 {
			return lateRecord{kind: lateDelete, writes: []lateWrite{write}}, err
		}
		value, err := schema.DecodeValue(b.key, stored)
		return lateRecord{kind: latePut, writes: []lateWrite{write}, value: value.Body, expiry: value.Expiry}, err
	}
	b.key = handle.appendLateKey(b.key[:0], lock.Key, b.epoch)
	stored, err := b.readValue(b.key)
	if err != nil || len(stored) == 0 {
		return lateRecord{kind: lateAdditions, writes: []lateWrite{write}}, err
	}
	record, err := decodeLateRecord(stored)
	index := slices.IndexFunc(record.writes, func(other lateWrite) bool { return other.commitEpoch == write.commitEpoch })
	if index < 0 {
		record.writes = append(record.writes, write)
	} else {
		record.writes[index].version = max(record.writes[index].version, write.version)
		record.writes[index].delta += write.delta
	}
	return record, err
}

// lateChange is what the late records change in one key of one snapshot.
type lateChange struct {
	kind    lateKind
	version base.Version
	delta   int64
	value   []byte
	expiry  schema.Expiry
}

// applyTo takes and returns version zero for an absent key.
func (c *lateChange) applyTo(record *shardRecord, item command.Item) command.Item {
	switch c.kind {
	case lateDelete:
		return command.Item{Key: item.Key}
	case latePut:
		return record.makeItem(item.Key, schema.Value{Version: c.version, Expiry: c.expiry, Body: c.value})
	default:
		counter, _ := command.ParseCounter(item.Value) // A prepare has checked it. An absent key counts as zero.
		item.Version, item.Value = c.version, strconv.AppendInt(nil, counter+c.delta, 10)
		return item
	}
}

// mayHaveLateWrites reports whether the snapshot can differ from the state that the entries below p.epoch produced.
func (p pastReader) mayHaveLateWrites() bool {
	return p.record.transactionSummary.IsUsed && !p.isCurrent()
}

// makeLateRange returns the late records of the user keys from start that have prefix. If last is not nil, it ends with that key.
func (p pastReader) makeLateRange(prefix, start, last []byte) engine.KeyRange {
	keyspacePrefix := slices.Clip(schema.AppendKeyspacePrefix(nil, schema.KindLate, p.record.Shard, p.record.keyspace))
	keys := engine.KeyRange{Start: schema.AppendEscaped(keyspacePrefix, start), End: schema.MakePrefixEnd(schema.AppendEscaped(keyspacePrefix, prefix))}
	if last != nil {
		keys.End = p.record.appendLateKey(nil, last, base.MaxEpoch)
	}
	return keys
}

// readLateChanges returns the change of each user key in keys that has one at p.epoch.
func (p pastReader) readLateChanges(keys engine.KeyRange) (map[string]lateChange, error) {
	if !p.mayHaveLateWrites() {
		return nil, nil
	}
	changes := map[string]lateChange{}
	err := p.scanLateRecords(keys, func(userKey []byte, record *lateRecord) {
		change := changes[string(userKey)]
		change.kind, change.value, change.expiry = record.kind, bytes.Clone(record.value), record.expiry
		for _, write := range record.writes {
			if write.commitEpoch < p.epoch {
				change.version, change.delta = max(change.version, write.version), change.delta+write.delta
			}
		}
		changes[string(userKey)] = change
	})
	return changes, err
}

// scanLateRecords visits the records in keys that apply at p.epoch. The arguments of visit are valid during the call.
func (p pastReader) scanLateRecords(keys engine.KeyRange, visit func(userKey []byte, record *lateRecord)) error {
	if !p.mayHaveLateWrites() {
		return nil
	}
	return engine.ScanUntilError(p.reader, keys.Start, keys.End, func(cursor engine.Cursor) (bool, error) {
		key := cursor.GetKey()
		userKey, epoch, err := schema.DecodeUndoKey(key[schema.KeyspacePrefixSize:])
		if err != nil {
			return false, err
		}
		cursor.SkipOtherEpochs(p.epoch)
		if epoch < p.epoch {
			cursor.SkipTo(binary.BigEndian.AppendUint64(slices.Clone(key[:len(key)-schema.EpochSize]), uint64(p.epoch)))
			return true, nil
		}
		if header, err := schema.DecodeHeader(key, cursor.GetRecord()); err != nil || header.Epoch >= p.epoch {
			return true, err
		}
		stored, err := cursor.ReadValue()
		if err != nil {
			return false, err
		}
		record, err := decodeLateRecord(stored)
		if err == nil {
			visit(userKey, &record)
		}
		return true, err
	})
}

// getItem returns userKey as the snapshot has it. An absent key has version zero.
func (p pastReader) getItem(userKey []byte) (command.Item, error) {
	value, err := p.getValue(userKey)
	item := p.record.makeItem(userKey, value)
	if err != nil || !p.mayHaveLateWrites() {
		return item, err
	}
	changes, err := p.readLateChanges(engine.KeyRange{
		Start: p.record.appendLateKey(nil, userKey, p.epoch), End: p.record.appendLateKey(nil, userKey, base.MaxEpoch),
	})
	if change, found := changes[string(userKey)]; found {
		item = change.applyTo(p.record, item)
	}
	return item, err
}

// scanSnapshot is scanEntryState with the late writes.
func (p pastReader) scanSnapshot(prefix, start, last []byte, limits command.PageLimits) (command.Page, error) {
	for {
		page, err := p.scanEntryState(prefix, start, last, limits)
		if err != nil || !p.mayHaveLateWrites() {
			return page, err
		}
		pageLast := last
		if page.HasMore {
			pageLast = page.Items[len(page.Items)-1].Key
		}
		changes, err := p.readLateChanges(p.makeLateRange(prefix, start, pageLast))
		if err != nil || len(changes) == 0 {
			return page, err
		}
		if page = p.applyLateChanges(page, changes, limits); len(page.Items) > 0 || !page.HasMore {
			return page, nil
		}
		start = engine.MakeSuccessor(pageLast) // An empty page has no key after which the caller could continue.
	}
}

func (p pastReader) applyLateChanges(page command.Page, changes map[string]lateChange, limits command.PageLimits) command.Page {
	itemsByKey := make(map[string]command.Item, len(page.Items)+len(changes))
	for _, item := range page.Items {
		itemsByKey[string(item.Key)] = item
	}
	for key, change := range changes {
		item := itemsByKey[key]
		item.Key = []byte(key)
		itemsByKey[key] = change.applyTo(p.record, item)
	}
	merged := pageBuilder{limits: limits, page: command.Page{HasMore: page.HasMore}}
	for _, key := range slices.Sorted(maps.Keys(itemsByKey)) {
		if item := itemsByKey[key]; item.Version != 0 {
			merged.addItem(item)
		}
	}
	return merged.page
}

// scanLateEpochs visits the key and the commit epoch of each late write that a snapshot from first on may have.
func (p pastReader) scanLateEpochs(first base.Epoch, visit func([]byte, base.Epoch)) error {
	if !p.record.transactionSummary.IsUsed {
		return nil
	}
	keys := p.makeLateRange(nil, nil, nil)
	return engine.ScanUntilError(p.reader, keys.Start, keys.End, func(cursor engine.Cursor) (bool, error) {
		userKey, epoch, err := schema.DecodeUndoKey(cursor.GetKey()[schema.KeyspacePrefixSize:])
		if err != nil || epoch < first {
			return true, err
		}
		stored, err := cursor.ReadValue()
		if err != nil {
			return false, err
		}
		record, err := decodeLateRecord(stored)
		for _, write := range record.writes {
			visit(userKey, write.commitEpoch)
		}
		return true, err
	})
}
