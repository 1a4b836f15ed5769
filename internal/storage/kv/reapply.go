package kv

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/reapplyv5"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// isReapplicationRecord takes the part of a schema.KindRequest key that follows the keyspace.
func isReapplicationRecord(key []byte) bool {
	return binary.BigEndian.Uint32(key) == schema.ReapplicationPeriod
}

func countPromotions(term base.Term) uint32 { return term.CountPromotions() }

// computeEndedGeneration returns the generation that the last promotion before term ended, or zero.
func computeEndedGeneration(term base.Term) base.Generation {
	return base.Generation(countPromotions(term))
}

// copyReapplyState returns a value that the caller may change, and then assign to e.reapplyState.
func (e *extensions) copyReapplyState() *reapply.State {
	if e.reapplyState == nil {
		return &reapply.State{}
	}
	return new(*e.reapplyState)
}

// updateReapplyState does nothing in a shard without a reapply.State.
func (e *extensions) updateReapplyState(update func(*reapply.State)) {
	if e.reapplyState != nil {
		e.reapplyState = e.copyReapplyState()
		update(e.reapplyState)
	}
}

// applyReapplication executes exported as the command of b.entry.
func (b *Batch) applyReapplication(handle *shardHandle, exported *command.Reapplication) (result command.Result, err error) {
	if exported.Legacy != nil {
		return b.replayReapplication(handle, exported, b.entry.Term)
	}
	if exported.Action == command.ReapplyForce {
		if isHeld, err := b.startClientCommand(handle, &b.entry); isHeld || err != nil {
			return command.Result{Status: command.StatusWritesHeld}, err
		}
	}
	b.expiries = b.expiries[:0]                  // Only a resolution adds any to the effect of the entry.
	result.Status = command.StatusDeletesUnknown // A shard keeps no evidence for an earlier generation.
	err = (&reapplyShard{b, handle, b.entry.Term}).runTransaction(exported, b.entry.Index, func(transaction reapplyTransaction) (err error) {
		if exported.Action == command.ReapplyRelease {
			if err := b.releaseLegacyHold(handle, exported.Generation); err != nil {
				return err
			}
		}
		result, err = transaction.ExecuteCommand()
		return err
	})
	b.storeReappliedRewinds(handle)
	return result, err
}

// reapplyShard implements reapply.Shard.
type reapplyShard struct {
	batch  *Batch
	handle *shardHandle
	// term is that of the entry that decides the transaction. For a job that is the commit.
	term base.Term
}

// reapplyTransaction has the methods of a reapply.Transaction.
type reapplyTransaction interface {
	ExecuteCommand() (command.Result, error)
	CheckPart(part *command.Reapplication) (command.Result, error)
	PlanPartWrite(part *command.Reapplication) (func(), error)
	ResumeJob(verdict []byte, partIndex int) error
	ValidatePart(part *command.Reapplication, isLast bool) (result command.Result, isFinal bool, err error)
	GetResult() command.Result
	EncodeVerdict() []byte
	InstallPart(part *command.Reapplication, isLast bool) error
}

// openTransaction is reapply.OpenTransaction with the rules that the format of header selects.
func (s *reapplyShard) openTransaction(context reapply.Context, state *reapply.State, header *command.Reapplication) reapplyTransaction {
	if header.IsVersion5 {
		if transaction := reapplyv5.OpenTransaction(s, context, state, header); transaction != nil {
			return transaction
		}
	} else if transaction := reapply.OpenTransaction(s, context, state, header); transaction != nil {
		return transaction
	}
	return nil
}

// runTransaction calls run, unless the generation of header is not one of the last two that ended. It keeps the changes of
// the reapply.State only if run succeeds. The first call after an upgrade converts the progress of those generations.
// index is that of the entry with s.term.
func (s *reapplyShard) runTransaction(header *command.Reapplication, index base.LogIndex, run func(reapplyTransaction) error) error {
	context, state := s.describeContext(index), s.handle.copyReapplyState()
	if err := state.ConvertLegacyProgress(s, context.LastGeneration); err != nil {
		return err
	}
	transaction := s.openTransaction(context, state, header)
	if transaction == nil {
		return nil
	}
	if err := run(transaction); err != nil {
		return err
	}
	s.handle.reapplyState = state
	return nil
}

func (s *reapplyShard) makeRecordKey(id []byte) []byte {
	return append(schema.AppendPeriodPrefix(nil, s.handle.Shard, s.handle.keyspace, schema.ReapplicationPeriod), id...)
}

func (s *reapplyShard) LoadRecord(id []byte) (reapply.Record, bool, error) {
	stored, isFound, err := s.batch.loadRequestRecord(s.makeRecordKey(id))
	return stored.convertToReapplyRecord(), isFound, err
}

func (r *requestRecord) convertToReapplyRecord() reapply.Record {
	return reapply.Record{Transaction: r.result.Version, Payload: r.fingerprint, Epoch: r.epoch}
}

func (s *reapplyShard) StoreRecord(id []byte, record reapply.Record) {
	result := command.Result{Status: command.StatusApplied, Version: record.Transaction}
	stored := requestRecord{fingerprint: record.Payload, result: result}
	if !record.IsPermanent {
		stored.epoch = s.batch.epoch
	}
	s.batch.writes.Set(s.makeRecordKey(id), stored.appendTo(nil), nil)
}

func (s *reapplyShard) DeleteRecord(id []byte) { s.batch.writes.Delete(s.makeRecordKey(id)) }

func (s *reapplyShard) ReadVersion(key []byte) (base.Version, error) {
	return s.batch.readVersion(s.handle, key)
}

func (s *reapplyShard) ReadValue(key []byte) (schema.Value, error) {
	stored, err := s.batch.readData(s.handle, key)
	if err != nil || len(stored) == 0 {
		return schema.Value{}, err
	}
	return schema.DecodeValue(s.batch.key, stored)
}

func (s *reapplyShard) FindRequest(requestID []byte) (command.RequestRecord, bool, error) {
	record, isFound, err := s.batch.findRequest(s.handle, requestID, xxhash.Sum64(requestID))
	first := command.RequestRecord{Fingerprint: record.fingerprint, Result: record.result}
	if first.DecodeAnnotation([]byte(record.annotation)) != nil {
		return first, false, schema.MakeRecordError(s.batch.key)
	}
	return first, isFound, err
}

var tombstoneKindsByEvent = [...]tombstoneKind{
	reapply.KeyDeleted: deletedKey, reapply.KeyInCondition: conditionKey,
	reapply.RequestRejected: rejectedRequest, reapply.WriteRejected: rejectedRequest,
}

func (s *reapplyShard) FindEvent(generation base.Generation, event reapply.Event, subject []byte) (reapply.Evidence, error) {
	if event == reapply.WriteRejected {
		subject = makeRejectedKeySubject(subject)
	}
	switch isFound, isKnown, err := s.findTombstone(tombstoneSet{tombstoneKindsByEvent[event], uint32(generation)}, subject); {
	case isFound:
		return reapply.EventFound, err
	case !isKnown:
		return reapply.EventUnknown, err
	case event != reapply.KeyDeleted:
		return reapply.EventAbsent, nil
	}
	isIncomplete, err := s.mayLackExpiryTombstones(uint32(generation))
	if isIncomplete {
		return reapply.EventUnknown, err
	}
	return reapply.EventAbsent, err
}

func (s *reapplyShard) FindIssuingGeneration(version base.Version) base.Generation {
	return base.Generation(s.handle.countPromotionsBefore(version) + 1)
}

func (s *reapplyShard) InstallContents(part *command.Reapplication, installation reapply.Installation) error {
	for index := range part.Writes { // A job has validated the key in an earlier entry.
		if _, err := s.batch.readHeader(s.handle, part.Writes[index].Key); err != nil {
			return err
		}
	}
	bases, err := s.findMissingBases(part, installation)
	if err != nil {
		return err
	}
	part, err = s.omitStoredRequests(part)
	if err != nil {
		return err
	}
	requests, err := s.planRequests(part.Requests)
	if err != nil {
		return err
	}
	requests.entryVersion = installation.Version
	if requests.rewinds, requests.firstRewindSlot, err = s.listRevertRewinds(part, installation); err != nil {
		return err
	}
	if part.Action == command.ReapplyForce {
		if err := s.recordForcedDeletes(part); err != nil {
			return err
		}
	}
	recorded := s.batch.describeReapplication(part, installation)
	return s.batch.recordTransaction(s.handle, recorded, func() error {
		if err := s.storeContents(part, requests, bases); err != nil || recorded == nil || !part.NeedsStoredExpiries() {
			return err
		}
		command.SetStoredExpiries(recorded.Writes, s.batch.describeStoredExpiries(s.handle))
		return nil
	})
}

func (s *reapplyShard) recordForcedDeletes(part *command.Reapplication) error {
	var deletes []command.Write
	for index := range part.Writes {
		if part.Writes[index].Delete {
			deletes = append(deletes, part.Writes[index].Write)
		}
	}
	return s.batch.recordTombstones(s.handle, s.handle.getCurrentTombstones(deletedKey), deletes)
}

// storeContents cannot fail if the keys of part have just been read. bases is a result of findMissingBases.
func (s *reapplyShard) storeContents(part *command.Reapplication, requests reappliedRequests, bases map[int]*int64) error {
	if err := s.performWrites(part, bases); err != nil {
		return err
	}
	isVersion2 := part.Legacy != nil && part.Generation == 0
	hasOldVersion := slices.ContainsFunc(part.Writes, func(write command.ExportedWrite) bool {
		return !write.IsCondition && (write.Delta == nil || write.Version <= part.Version)
	})
	if !hasOldVersion && len(part.Requests) > 0 && !isVersion2 && s.batch.epoch != 0 {
		// The old version tells a unitBuilder that no restore has imported these request IDs.
		s.batch.recordVersion(s.handle, part.Version)
		s.handle.listed = listedCommand{version: part.Version}
	}
	for index := range part.Writes {
		if part.Writes[index].IsCondition {
			s.batch.recordCondition(s.handle, part.Writes[index].Key)
		}
	}
	s.storeRequests(part.Requests, requests)
	return nil
}

// performWrites fills Batch.expiries if the effect of the entry needs them.
func (s *reapplyShard) performWrites(part *command.Reapplication, bases map[int]*int64) error {
	needsExpiries := part.NeedsStoredExpiries()
	for index := range part.Writes {
		s.batch.feed.missingBase = bases[index]
		if err := s.performWrite(&part.Writes[index], part.Action); err != nil {
			return err
		}
		if needsExpiries {
			stored, err := s.batch.readHeader(s.handle, part.Writes[index].Key)
			if err != nil {
				return err
			}
			s.batch.expiries = append(s.batch.expiries, stored.Expiry)
		}
	}
	return nil
}

func (s *reapplyShard) performWrite(write *command.ExportedWrite, action command.ReapplyAction) error {
	if !write.IsCondition {
		s.batch.feed.addition = write.Delta
	}
	if write.Delta != nil && !write.Expiry.IsSet() && (write.IsCommutative || action == command.ReapplyForce) {
		current, err := s.batch.readHeader(s.handle, write.Key)
		if err != nil {
			return err
		}
		header := schema.Value{Version: write.Version, SumOrigin: current.ComputeSumOrigin(write.Version)}
		if action == command.ReapplyForce {
			header.Expiry = current.Expiry
		}
		return s.batch.writeKeyWithHeader(s.handle, &write.Write, header)
	}
	if write.SumOrigin.Version != 0 && !write.IsCondition && !write.Expiry.IsSet() {
		return s.batch.writeKeyWithHeader(s.handle, &write.Write, schema.Value{Version: write.Version, SumOrigin: write.SumOrigin})
	}
	if !write.IsCondition {
		return s.batch.writeKey(s.handle, &write.Write, write.Version)
	}
	if !write.IsAbsent {
		return nil
	}
	current, err := s.batch.readHeader(s.handle, write.Key)
	if err != nil || current.Expiry.Deadline == 0 {
		return err
	}
	return s.batch.writeKey(s.handle, &command.Write{Key: write.Key, Delete: true}, write.Version)
}

func (b *Batch) loadRequestRecord(recordKey []byte) (record requestRecord, found bool, err error) {
	data, err := b.readValue(recordKey)
	if err != nil || len(data) == 0 {
		return requestRecord{}, false, err
	}
	if record, err = decodeRequestRecord(data); err != nil {
		return requestRecord{}, false, schema.MakeRecordError(recordKey)
	}
	return record, true, nil
}
