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
	"github.com/puvela/twinkv/internal/storage/replicamerge"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// This file has what a salvage reads from each replica.

// maxExcerptSize ends an replicamerge.Excerpt, with the record that reaches it.
const maxExcerptSize = 4 << 20

// ComputeRangeLoss returns the records of shard that DiscardRange(keys) would remove. It does no I/O.
func (s *Store) ComputeRangeLoss(shard base.ShardID, keys engine.KeyRange) recordloss.Loss {
	record := s.getCommitted(shard)
	return recordloss.ComputeRangeLoss(record.Shard, record.keyspace, keys)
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
		loss = append(loss, recordloss.ComputeRangeLoss(record.Shard, record.keyspace, damaged)...)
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
		for _, lost := range recordloss.ComputeRangeLoss(record.Shard, record.keyspace, damaged) {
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

// surveyedRecord implements replicamerge.ShardRecord.
type surveyedRecord struct {
	shardRecord
	windowSeconds uint32
}

// getSurveyedRecord requires a result of MakeSurvey or DecodeSurvey.
func getSurveyedRecord(record replicamerge.ShardRecord) *surveyedRecord {
	return record.(*surveyedRecord)
}

func (r *surveyedRecord) GetApplied() raft.EntryID { return r.Applied.EntryID }

func (r *surveyedRecord) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendBytes(buffer, r.appendTo(nil)), r.windowSeconds)
}

// DecodeSurvey returns a replicamerge.Survey that aliases data.
func DecodeSurvey(data []byte) (*replicamerge.Survey, error) {
	reader := codec.MakeReader(data)
	record, err := decodeShardRecord(0, reader.ReadBytes())
	survey := replicamerge.ReadSurvey(&reader, &surveyedRecord{record, uint32(reader.ReadUvarint())})
	return survey, errors.Join(err, reader.Finish())
}

// MakeSurvey returns a replicamerge.Survey of shard, whose owner has passed the entries through applied to a Batch. The owner fills
// in the other fields. It does no I/O.
func (s *Store) MakeSurvey(shard base.ShardID, applied raft.ImageMeta) *replicamerge.Survey {
	record := &surveyedRecord{s.getCommitted(shard), s.windowSeconds}
	record.Applied = applied
	return &replicamerge.Survey{Record: record}
}

// ReadExcerpt reads the records in ranges, even if the shard has a Fault. It returns ErrCorrupt if one is unreadable.
func (s *Image) ReadExcerpt(ranges recordloss.Loss) (*replicamerge.Excerpt, error) {
	if len(ranges.Intersect(recordloss.Merge(s.record.discarded))) > 0 {
		return nil, s.record.checkFault()
	}
	excerpt, size := &replicamerge.Excerpt{Applied: s.record.Applied.EntryID}, 0
	addRecord := func(key, value []byte) bool {
		excerpt.Records = append(excerpt.Records, recordloss.Record{Key: recordloss.FindKey(key), Value: bytes.Clone(value)})
		size += len(key) + len(value)
		excerpt.HasMore = size >= maxExcerptSize
		return !excerpt.HasMore
	}
	for ; len(ranges) > 0 && !excerpt.HasMore; ranges = ranges[1:] {
		if err := engine.VisitRange(s.view, s.record.makeEngineRange(ranges[0]), addRecord); err != nil {
			return nil, err
		}
	}
	return excerpt, nil
}
