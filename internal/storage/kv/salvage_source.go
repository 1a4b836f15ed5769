package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file has what a salvage reads from each replica.

// maxExcerptSize ends an Excerpt, with the record that reaches it.
const maxExcerptSize = 4 << 20

// ComputeRangeLoss returns the records of shard that DiscardRange(keys) would remove. It does no I/O.
func (s *Store) ComputeRangeLoss(shard base.ShardID, keys engine.KeyRange) recordloss.Loss {
	record := s.getCommitted(shard)
	return record.computeRangeLoss(record.keyspace, keys)
}

// FindUnreadableRecords reads the whole shard, except for damagedRanges, which are those of Damage. It is safe on any
// goroutine.
func (s *Store) FindUnreadableRecords(shard base.ShardID, damagedRanges []engine.KeyRange) (recordloss.Loss, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return nil, err
	}
	loss := slices.Clone(record.discarded)
	for _, damaged := range damagedRanges {
		loss = append(loss, record.computeRangeLoss(record.keyspace, damaged)...)
	}
	for _, kind := range recordloss.Kinds {
		prefix := schema.AppendKeyspacePrefix(nil, kind, shard, record.keyspace)
		for _, part := range (recordloss.Loss{recordloss.MakePrefixRange(prefix)}).Subtract(damagedRanges) {
			keys, err := engine.FindUnreadableValues(s.engine, part)
			if err != nil {
				return nil, fmt.Errorf("shard=%d has damage whose keys are not located yet: %w", shard, err)
			}
			for _, key := range keys {
				loss = append(loss, recordloss.MakeSingleKeyRange(recordloss.MakeKey(kind, key[schema.KeyspacePrefixSize:])))
			}
		}
	}
	return recordloss.Merge(loss), nil
}

// FindReadableRecords returns the records of shard within damagedRanges that can still be read one by one. An unreadable
// block holds only a few of the keys in its range. It is safe on any goroutine.
func (s *Store) FindReadableRecords(shard base.ShardID, damagedRanges []engine.KeyRange) (readable recordloss.Loss, err error) {
	// Like ReadExcerpt it uses a view, because the engine itself may still have an unreadable record in memory.
	record, view := s.getCommitted(shard), s.engine.OpenView(shard)
	defer view.Close()
	var value []byte
	for _, damaged := range damagedRanges {
		for _, lost := range record.computeRangeLoss(record.keyspace, damaged) {
			keys, err := s.engine.ListIntactKeys(record.makeEngineRange(lost))
			if err != nil {
				return nil, fmt.Errorf("shard=%d has damage whose keys are not located yet: %w", shard, err)
			}
			for _, key := range keys {
				if value, _, err = view.Get(key, value[:0]); err == nil {
					readable = append(readable, recordloss.MakeSingleKeyRange(recordloss.FindKey(key)))
				} else if !errors.Is(err, ErrCorrupt) {
					return nil, err
				}
			}
		}
	}
	return recordloss.Merge(readable).Subtract(recordloss.Merge(record.discarded)), nil
}

// FindExpiringKeys returns the keys within searched that may have a deadline, according to the expiry index of shard. It
// is safe on any goroutine.
func (s *Store) FindExpiringKeys(shard base.ShardID, searched recordloss.Loss) (expiring recordloss.Loss) {
	record, searched := s.getCommitted(shard), searched.Intersect(recordloss.AllUserKeys)
	if !record.clock.expiry.isStarted() || len(searched) == 0 {
		return nil
	}
	prefix := schema.AppendKeyspacePrefix(nil, schema.KindExpiry, shard, record.keyspace)
	err := s.engine.ScanRecords(prefix, schema.MakePrefixEnd(prefix), func(cursor engine.Cursor) bool {
		key := cursor.GetKey()
		if key = recordloss.MakeKey(schema.KindData, key[min(len(prefix)+deadlineSize, len(key)):]); searched.ContainsRecord(key) {
			expiring = append(expiring, recordloss.MakeSingleKeyRange(key))
		}
		return true
	})
	if err != nil || record.Fault == FaultDiscarded { // The index may be incomplete.
		return searched
	}
	return recordloss.Merge(expiring)
}

// Survey describes one replica of a shard.
type Survey struct {
	Unreadable recordloss.Loss
	// DamagedRanges is the part of Unreadable that DiscardRange has yet to remove.
	DamagedRanges recordloss.Loss
	// Readable is the result of FindReadableRecords, a part of DamagedRanges.
	Readable recordloss.Loss
	// Expiring is the result of FindExpiringKeys for Unreadable.
	Expiring recordloss.Loss
	// SharingShards are the other shards of the node that still need their records in an unreadable range of this replica.
	SharingShards []base.ShardID
	// IsStopped is set if the replica applies no entries.
	IsStopped bool
	// Entries are the log after the applied entry, committed or not.
	Entries       []raft.Entry
	record        shardRecord
	windowSeconds uint32
}

// MakeSurvey returns a Survey of shard, whose owner has passed the entries through applied to a Batch. The owner fills
// in the exported fields. It does no I/O.
func (s *Store) MakeSurvey(shard base.ShardID, applied raft.ImageMeta) *Survey {
	survey := &Survey{record: s.getCommitted(shard), windowSeconds: s.windowSeconds}
	survey.record.Applied = applied
	return survey
}

// GetApplied returns the entry that precedes s.Entries.
func (s *Survey) GetApplied() raft.EntryID { return s.record.Applied.EntryID }

// HasEntry reports whether id is the applied entry or one of s.Entries.
func (s *Survey) HasEntry(id raft.EntryID) bool {
	return s.GetApplied() == id || slices.ContainsFunc(s.Entries, func(entry raft.Entry) bool { return entry.GetID() == id })
}

// FindDescendantTerm returns the last term of the log if the applied state is known to descend from earlier, which another
// replica has applied, and otherwise zero. Only ListChangedKeys can tell that once a forced recovery lies between the two.
func (s *Survey) FindDescendantTerm(earlier raft.EntryID) base.Term {
	applied := s.GetApplied()
	switch {
	case earlier.Index > applied.Index || earlier.Term.GetRecoveryNumber() != applied.Term.GetRecoveryNumber():
		return 0
	case len(s.Entries) > 0:
		return s.Entries[len(s.Entries)-1].Term
	default:
		return applied.Term
	}
}

// Encode returns the input of DecodeSurvey.
func (s *Survey) Encode() []byte {
	buffer := codec.AppendUvarint(codec.AppendBytes(nil, s.record.appendTo(nil)), s.windowSeconds)
	buffer = s.Unreadable.AppendTerminated(codec.AppendBool(buffer, s.IsStopped))
	buffer = raft.AppendEntries(s.Readable.AppendTerminated(s.DamagedRanges.AppendTerminated(buffer)), s.Entries)
	if len(s.SharingShards) == 0 {
		return s.Expiring.AppendTo(buffer)
	}
	buffer = s.Expiring.AppendTerminated(buffer)
	for _, shard := range s.SharingShards {
		buffer = codec.AppendUvarint(buffer, shard)
	}
	return buffer
}

// DecodeSurvey returns a Survey that aliases data.
func DecodeSurvey(data []byte) (*Survey, error) {
	reader := codec.MakeReader(data)
	record, err := decodeShardRecord(0, reader.ReadBytes())
	survey := &Survey{record: record, windowSeconds: uint32(reader.ReadUvarint()), IsStopped: reader.ReadBool()}
	survey.Unreadable, survey.DamagedRanges, survey.Readable = recordloss.Read(&reader), recordloss.Read(&reader), recordloss.Read(&reader)
	survey.Entries, survey.Expiring = raft.ReadEntries(&reader, nil), recordloss.Read(&reader)
	for reader.GetRemaining() > 0 {
		survey.SharingShards = append(survey.SharingShards, base.ShardID(reader.ReadUvarint()))
	}
	return survey, errors.Join(err, reader.Finish())
}

// Excerpt holds the first records that a replica has in some ranges.
type Excerpt struct {
	Applied raft.EntryID
	// The keys of records are like the bounds of a Loss.
	records []storedItem
	hasMore bool
}

// Encode returns the input of DecodeExcerpt.
func (e *Excerpt) Encode() []byte {
	return appendLossRecords(codec.AppendBool(raft.AppendEntryID(nil, e.Applied), e.hasMore), e.records)
}

// DecodeExcerpt returns an Excerpt that aliases data.
func DecodeExcerpt(data []byte) (*Excerpt, error) {
	reader := codec.MakeReader(data)
	excerpt := &Excerpt{Applied: raft.ReadEntryID(&reader), hasMore: reader.ReadBool(), records: readLossRecords(&reader)}
	return excerpt, reader.Finish()
}

func appendLossRecords(buffer []byte, records []storedItem) []byte {
	for _, record := range records {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, record.Key), record.Value)
	}
	return buffer
}

// readLossRecords reads the rest of reader.
func readLossRecords(reader *codec.Reader) (records []storedItem) {
	for reader.GetRemaining() > 0 {
		record := storedItem{Key: reader.ReadBytes(), Value: reader.ReadBytes()}
		if len(record.Key) == 0 || !slices.Contains(recordloss.Kinds[:], schema.Kind(record.Key[0])) {
			reader.Fail()
		}
		records = append(records, record)
	}
	return records
}

// ReadExcerpt reads the records in ranges, even if the shard has a Fault. It returns ErrCorrupt if one is unreadable.
func (s *Image) ReadExcerpt(ranges recordloss.Loss) (*Excerpt, error) {
	if len(ranges.Intersect(recordloss.Merge(s.record.discarded))) > 0 {
		return nil, s.record.checkFault()
	}
	excerpt, size := &Excerpt{Applied: s.record.Applied.EntryID}, 0
	addRecord := func(key, value []byte) bool {
		excerpt.records = append(excerpt.records, storedItem{Key: recordloss.FindKey(key), Value: bytes.Clone(value)})
		size += len(key) + len(value)
		excerpt.hasMore = size >= maxExcerptSize
		return !excerpt.hasMore
	}
	for ; len(ranges) > 0 && !excerpt.hasMore; ranges = ranges[1:] {
		if err := visitRange(s.view, s.record.makeEngineRange(ranges[0]), addRecord); err != nil {
			return nil, err
		}
	}
	return excerpt, nil
}

// visitRange is engine.ScanValues, except that it uses Get for a range that single keys have formed.
func visitRange(reader engine.Reader, keys engine.KeyRange, visit func(key, value []byte) bool) error {
	if suffix, hasPrefix := bytes.CutPrefix(keys.End, keys.Start); !hasPrefix || len(bytes.Trim(suffix, "\x00")) > 0 {
		return engine.ScanValues(reader, keys.Start, keys.End, func(key, value []byte) (bool, error) { return visit(key, value), nil })
	}
	for key := keys.Start; len(key) < len(keys.End); key = engine.MakeSuccessor(key) {
		if value, found, err := reader.Get(key, nil); err != nil || found && !visit(key, value) {
			return err
		}
	}
	return nil
}
