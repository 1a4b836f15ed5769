package replicamerge

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

var errUnknownRecord = fmt.Errorf("%w: no replica has supplied the record", engine.ErrCorrupt)

// PartialState is an engine.Engine in memory with the known records of shard 0 in keyspace 0. The read of any other record
// fails with engine.ErrCorrupt, and a write makes a record known. A kv.Batch on it therefore gives a command its true outcome, or
// refuses it.
type PartialState struct {
	engine.Engine
	// unknown and written are valid after foldChanges.
	unknown, written recordloss.Loss
	// isKnownByKey has the later changes of single records. Inserting each into a Loss would take quadratic time.
	isKnownByKey map[string]bool
	// isDiverged makes every read fail, although the records still count as known.
	isDiverged bool
	// Tombstones decide only the outcome of a command.Reapplication, so only that fails if they are unknown.
	lacksTombstones, needsTombstones bool
	// ignoresHold lets a client's command execute although it is unknown whether the shard refuses it with command.StatusWritesHeld.
	ignoresHold bool
	// isJobCommand makes a prefetch omit every key, so that an unknown one does not count as absent. An expiration may treat
	// it so, because that leaves it unknown.
	isJobCommand bool
}

// NewPartialState returns a state in which all records are known. empty must be an engine without files.
func NewPartialState(empty engine.Engine) *PartialState {
	return &PartialState{Engine: empty, isKnownByKey: map[string]bool{}}
}

// MarkPossibleKeys implements engine.Engine.
func (s *PartialState) MarkPossibleKeys(keys [][]byte, isPossible []bool) {
	s.Engine.MarkPossibleKeys(keys, isPossible)
	for index := range keys {
		isPossible[index] = isPossible[index] || s.isJobCommand
	}
}

// CollectRecords implements engine.Engine.
func (s *PartialState) CollectRecords(keys [][]byte, records *engine.ChangeList) {
	if !s.isJobCommand {
		s.Engine.CollectRecords(keys, records)
	}
}

// Get implements engine.Reader.
func (s *PartialState) Get(key, buffer []byte) ([]byte, bool, error) {
	record, err := s.GetRecord(key, nil)
	if !record.Exists() {
		return buffer, false, err
	}
	return append(buffer, record.GetHead()...), true, nil // An engine without files separates no body.
}

// GetRecord implements engine.Reader.
func (s *PartialState) GetRecord(key, buffer []byte) (engine.Record, error) {
	lossKey := recordloss.FindKey(key)
	isKnown, isChanged := s.isKnownByKey[string(lossKey)]
	isUnknown := s.isDiverged || !isKnown && (isChanged || s.unknown.ContainsRecord(lossKey))
	if recordloss.AllTombstones.ContainsRecord(lossKey) && (isUnknown || s.lacksTombstones) {
		if !s.needsTombstones {
			s.lacksTombstones = true
			return nil, nil
		}
		isUnknown = true
	}
	if isUnknown && s.ignoresHold && bytes.HasPrefix(lossKey, recordloss.MakeRequestKey(schema.ReapplicationPeriod, nil)) {
		return nil, nil
	}
	if lossKey != nil && isUnknown {
		return nil, errUnknownRecord
	}
	return s.Engine.GetRecord(key, buffer)
}

// ScanRecords implements engine.Reader.
func (s *PartialState) ScanRecords(start, end []byte, visit func(engine.Cursor) bool) error {
	s.foldChanges()
	if s.isDiverged || len(computeScratchLoss(start, end).Intersect(s.unknown)) > 0 {
		return errUnknownRecord
	}
	return s.Engine.ScanRecords(start, end, visit)
}

func computeScratchLoss(start, end []byte) recordloss.Loss {
	return recordloss.ComputeRangeLoss(0, 0, engine.KeyRange{Start: start, End: end})
}

// NewWriteBatch implements engine.Engine.
func (s *PartialState) NewWriteBatch() engine.WriteBatch {
	return partialBatch{s.Engine.NewWriteBatch(), s}
}

// markWritten records that a command has written changed, or with !isKnown, that it may have.
func (s *PartialState) markWritten(changed recordloss.Loss, isKnown bool) {
	var ranges recordloss.Loss
	for _, keys := range changed {
		if recordloss.IsSingleKey(keys) {
			s.isKnownByKey[string(keys.Start)] = isKnown
		} else {
			ranges = append(ranges, keys)
		}
	}
	if len(ranges) > 0 {
		s.foldChanges()
		s.foldRanges(recordloss.Merge(ranges), isKnown)
	}
}

func (s *PartialState) foldChanges() {
	rangesByKnown := map[bool]recordloss.Loss{}
	for _, key := range slices.Sorted(maps.Keys(s.isKnownByKey)) {
		isKnown := s.isKnownByKey[key]
		rangesByKnown[isKnown] = append(rangesByKnown[isKnown], recordloss.MakeSingleKeyRange([]byte(key)))
	}
	clear(s.isKnownByKey)
	for _, isKnown := range []bool{false, true} {
		s.foldRanges(recordloss.Merge(rangesByKnown[isKnown]), isKnown)
	}
}

func (s *PartialState) foldRanges(changed recordloss.Loss, isKnown bool) {
	s.written = recordloss.Merge(s.written, changed)
	if isKnown {
		s.unknown = s.unknown.Subtract(changed)
	} else {
		s.unknown = recordloss.Merge(s.unknown, changed)
	}
}

// loadRecords makes ranges known, with records as their contents. It must follow foldChanges.
func (s *PartialState) loadRecords(ranges recordloss.Loss, records []recordloss.Record) error {
	outdated, err := s.listRecords(ranges)
	if err != nil {
		return err
	}
	writes := s.Engine.NewWriteBatch()
	for _, record := range outdated {
		writes.Delete(recordloss.MakeEngineKey(0, 0, record.Key))
	}
	for _, record := range records {
		writes.Set(recordloss.MakeEngineKey(0, 0, record.Key), record.Value, nil)
	}
	s.unknown = s.unknown.Subtract(ranges)
	return writes.Commit()
}

// listRecords includes the outdated values of unknown records.
func (s *PartialState) listRecords(ranges recordloss.Loss) (records []recordloss.Record, err error) {
	for ; len(ranges) > 0 && err == nil; ranges = ranges[1:] {
		err = engine.VisitRange(s.Engine, recordloss.MakeEngineRange(0, 0, ranges[0]), func(key, value []byte) bool {
			records = append(records, recordloss.Record{Key: recordloss.FindKey(key), Value: bytes.Clone(value)})
			return true
		})
	}
	return records, err
}

// partialBatch tells its PartialState about each change.
type partialBatch struct {
	engine.WriteBatch
	state *PartialState
}

func (b partialBatch) markKnown(key []byte) {
	if lossKey := recordloss.FindKey(key); lossKey != nil {
		b.state.isKnownByKey[string(lossKey)] = true
	}
}

func (b partialBatch) Set(key, header, body []byte) {
	b.SetLogged(key, header, body, engine.Origin{})
}

func (b partialBatch) SetLogged(key, header, body []byte, origin engine.Origin) {
	b.markKnown(key)
	b.WriteBatch.SetLogged(key, header, body, origin)
}

func (b partialBatch) Delete(key []byte) { b.SetRecord(key, nil) }

func (b partialBatch) SetRecord(key []byte, record engine.Record) {
	b.markKnown(key)
	b.WriteBatch.SetRecord(key, record)
}

func (b partialBatch) DeleteRange(start, end []byte) {
	b.state.markWritten(computeScratchLoss(start, end), true)
	b.WriteBatch.DeleteRange(start, end)
}
