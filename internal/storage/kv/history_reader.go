package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/membudget"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// OpenView is OpenImage without the size estimate. It is safe on any goroutine.
func (s *Store) OpenView(shard base.ShardID) (*Image, error) {
	view := s.engine.OpenView(shard)
	record, err := loadShardRecord(view, shard)
	if err != nil {
		return nil, errors.Join(s.damage.observeError(shard, err), view.Close())
	}
	return &Image{view: view, record: record, windowSeconds: s.windowSeconds, damage: &s.damage}, nil
}

func loadShardRecord(reader engine.Reader, shard base.ShardID) (shardRecord, error) {
	key := schema.AppendShardPrefix(nil, schema.KindShard, shard)
	data, found, err := reader.Get(key, nil)
	if err != nil {
		return shardRecord{}, err
	}
	if !found {
		return shardRecord{}, fmt.Errorf("%w: shard=%d", ErrShardNotFound, shard)
	}
	record, err := decodeShardRecord(shard, data)
	if err != nil {
		return shardRecord{}, schema.MakeRecordError(key)
	}
	return record, nil
}

// GetState returns the state of the shard when s was opened.
func (s *Image) GetState() ShardState { return s.record.ShardState }

// QueryAt reads the state that the applied entries below epoch produced, with its late writes. That is the shard's part of a cluster-wide
// snapshot only if the replica has applied all such entries, which the caller must know.
func (s *Image) QueryAt(epoch base.Epoch, query *command.Query) (command.Page, error) {
	page, err := pastReader{s.view, &s.record, epoch}.runQuery(query)
	return page, s.damage.observeError(s.record.Shard, err)
}

// IterateDifferences yields, in order, each key with prefix that an entry between the epochs origin and target
// changed, as it is at target. An absent key has version zero. Either epoch may be the earlier one, and
// base.MaxEpoch stands for the current state. It reads no other key, and it stops after an error.
func (s *Image) IterateDifferences(origin, target base.Epoch, prefix []byte) iter.Seq2[command.Item, error] {
	return func(yield func(command.Item, error) bool) {
		record := s.record.includePreUndoHistory(min(origin, target), max(origin, target))
		err := pastReader{s.view, record, target}.visitDifferences(origin, prefix, s.memory, &s.progress, func(item command.Item) bool { return yield(item, nil) })
		if err != nil {
			yield(command.Item{}, s.damage.observeError(s.record.Shard, err))
		}
	}
}

// pastReader reads the state that the entries below epoch produced.
type pastReader struct {
	reader engine.Reader
	record *shardRecord
	epoch  base.Epoch
}

// checkReadable fails unless the replica has its data, and the history back to epoch.
func (r *shardRecord) checkReadable(epoch base.Epoch) error {
	if r.Applied.IsLogOnly {
		return fmt.Errorf("%w: shard=%d has a log-only replica here", ErrShardNotFound, r.Shard)
	}
	if epoch < r.HistoryStart {
		return fmt.Errorf("%w: shard=%d, epoch=%d, expected at least %d", ErrHistoryExpired, r.Shard, epoch, r.HistoryStart)
	}
	return r.checkFault()
}

// includePreUndoHistory returns r, or a copy that can compare the snapshots first and last if the last undo lies between them.
// The undo has restored each key that it removed a write of, so the remaining changes are the whole difference.
func (r *shardRecord) includePreUndoHistory(first, last base.Epoch) *shardRecord {
	if r.preUndoStart == 0 || first > r.undoneTo || last < r.HistoryStart {
		return r
	}
	extended := *r
	extended.HistoryStart, extended.undoEpoch = r.preUndoStart, r.HistoryStart-1
	return &extended
}

// isCurrent reports whether no key has changed since p.epoch.
func (p pastReader) isCurrent() bool { return p.record.lastChangeEpoch < p.epoch }

// getValue omits late writes, and returns version zero for an absent key. The caller owns the body.
func (p pastReader) getValue(userKey []byte) (value schema.Value, err error) {
	key := make([]byte, 0, schema.KeyspacePrefixSize+len(userKey))
	key = append(schema.AppendKeyspacePrefix(key, schema.KindData, p.record.Shard, p.record.keyspace), userKey...)
	stored, found, err := p.reader.Get(key, nil)
	if err == nil && found {
		value, err = schema.DecodeValue(key, stored)
	}
	if err != nil || p.isCurrent() || found && value.Epoch < p.epoch {
		return value, err
	}
	// Only the first value that was replaced in p.epoch or later can be old enough.
	start := schema.AppendUndoKey(nil, p.record.Shard, p.record.keyspace, userKey, p.epoch)
	end := schema.AppendUndoKey(nil, p.record.Shard, p.record.keyspace, userKey, base.MaxEpoch)
	value = schema.Value{}
	err = engine.ScanValues(p.reader, start, end, func(key, stored []byte) (bool, error) {
		replaced, err := schema.DecodeValue(key, bytes.Clone(stored))
		if replaced.Epoch < p.epoch {
			value = replaced
		}
		return false, err
	})
	return value, err
}

// scanReplacedValues returns the first page of the items that exist at p.epoch and have been replaced since, among
// the user keys from start that have prefix. If last is not nil, it ends with that key.
func (p pastReader) scanReplacedValues(prefix, start, last []byte, limits command.PageLimits) (command.Page, error) {
	keyspacePrefix := schema.AppendKeyspacePrefix(nil, schema.KindUndo, p.record.Shard, p.record.keyspace)
	end := schema.MakePrefixEnd(schema.AppendEscaped(slices.Clone(keyspacePrefix), prefix))
	if last != nil {
		end = schema.AppendUndoKey(nil, p.record.Shard, p.record.keyspace, last, base.MaxEpoch)
	}
	if len(start) == 0 { // The lowest user key follows the results of schema.AppendIntermediateKey.
		start = []byte{0}
	}
	builder := pageBuilder{limits: limits}
	var target []byte
	// Of the records of a key, only the first one from p.epoch on can be old enough. The scan skips the others.
	err := engine.ScanUntilError(p.reader, schema.AppendEscaped(keyspacePrefix, start), end, func(cursor engine.Cursor) (bool, error) {
		key := cursor.GetKey()
		userKey, replacedEpoch, err := schema.DecodeUndoKey(key[schema.KeyspacePrefixSize:])
		if err != nil {
			return false, err
		}
		nextEpoch := base.MaxEpoch
		if replacedEpoch < p.epoch {
			nextEpoch = p.epoch
		}
		target = binary.BigEndian.AppendUint64(append(target[:0], key[:len(key)-schema.EpochSize]...), uint64(nextEpoch))
		cursor.SkipTo(target)
		cursor.SkipOtherEpochs(p.epoch)
		if header, err := schema.DecodeHeader(key, cursor.GetRecord()); err != nil || replacedEpoch < p.epoch || header.Epoch >= p.epoch {
			return true, err
		}
		return builder.addStoredItem(p.record, userKey, cursor)
	})
	return builder.page, err
}

// visitDifferences implements Image.IterateDifferences with the target p.epoch. visit owns its argument.
func (p pastReader) visitDifferences(origin base.Epoch, prefix []byte, memory *membudget.Share, progress *scanProgress, visit func(command.Item) bool) error {
	return visitSortedChanges(memory, func(add func([]byte, base.Epoch)) error {
		return p.scanChangedKeys(min(origin, p.epoch), max(origin, p.epoch), prefix, progress, func(key []byte) { add(key, 0) })
	}, func(changed keyEpoch) (bool, error) {
		progress.countChange()
		item, err := p.getItem([]byte(changed.key))
		return err == nil && visit(item), err
	})
}

// scanChangedKeys visits each key with prefix that may differ between the snapshots first and end, at least once.
func (p pastReader) scanChangedKeys(first, end base.Epoch, prefix []byte, progress *scanProgress, visit func([]byte)) error {
	err := p.scanChanges(first, end, func(c change) {
		if progress.countChange(); bytes.HasPrefix(c.key, prefix) {
			visit(c.key)
		}
	})
	if err != nil {
		return err
	}
	return pastReader{p.reader, p.record, end}.scanLateRecords(p.makeLateRange(prefix, prefix, nil), func(key []byte, _ *lateRecord) { visit(key) })
}

// scanChanges visits the changes of the epochs from first up to but excluding end, in epoch order.
func (p pastReader) scanChanges(first, end base.Epoch, visit func(change)) error {
	if err := cmp.Or(p.record.checkReadable(first), p.record.checkUnlocked(end)); err != nil {
		return err
	}
	if p.record.lastChangeEpoch < first {
		return nil
	}
	var listedVersion, highestVersion base.Version
	for changes := makeChangeScanner(p.reader, p.record, first); ; {
		next, found, err := changes.readNext()
		if !found || next.epoch >= end {
			return err
		}
		if p.record.undoneTo <= next.epoch && next.epoch < p.record.undoEpoch {
			continue
		}
		if len(next.key) == 0 {
			listedVersion, highestVersion = next.version, max(highestVersion, next.version)
		} else {
			next.isReapplied = listedVersion < highestVersion
			visit(next)
		}
	}
}
