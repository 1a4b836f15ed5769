package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// transactionShard implements intents.Shard. Its methods may replace batch.command.
type transactionShard struct {
	batch       *Batch
	handle      *shardHandle
	preparedJob *staging.Job
}

// openTransactionShard returns a value that is valid until the next call.
func (b *Batch) openTransactionShard(handle *shardHandle) *transactionShard {
	b.transactionShard = transactionShard{batch: b, handle: handle, preparedJob: handle.jobs.FindPreparedJob()}
	return &b.transactionShard
}

func (s *transactionShard) ReadVersion(key []byte) (base.Version, error) {
	return s.batch.readVersion(s.handle, key)
}

func (s *transactionShard) ReadCounter(key []byte) (counter int64, isInteger bool, err error) {
	if version, err := s.ReadVersion(key); err != nil || version == 0 { // That call caches the record.
		return 0, true, err
	}
	value, err := s.batch.readCounter(s.handle, key)
	counter, isInteger = command.ParseCounter(value.Body)
	return counter, isInteger, err
}

func (s *transactionShard) IsReserved(key []byte) bool {
	return s.preparedJob != nil && bytes.HasPrefix(key, []byte(s.preparedJob.Prefix))
}

func (s *transactionShard) FindResult(request *intents.Request) (result command.Result, found bool, err error) {
	b, lost := s.batch, s.handle.clock.lost
	if _, found, err = b.findRequest(s.handle, request.ID, xxhash.Sum64(request.ID)); err != nil || !found {
		return command.Result{Status: command.StatusPartlyReverted}, err == nil && lost.containsSlot(request.ID), err
	}
	records, _, err := b.listSlots(s.handle, request.ID)
	if err != nil {
		return result, false, err
	}
	rewindRecords, _, err := b.listSlots(s.handle, nil)
	if err != nil {
		return result, false, err
	}
	rewinds := command.CollectRewinds(rewindRecords)
	if result, found = rewinds.DecideRetry(records, request.Fingerprint, listPossibleWrites(request.Writes, rewindRecords)); found {
		return result, true, nil
	}
	return command.Result{Status: command.StatusPartlyReverted}, lost.containsSlot(request.ID) || lost.containsSlot(makeSlotID(request.ID, 1)), nil
}

// listPossibleWrites adds keys that stand for the writes of the other shards: one outside every prefix, and one within that
// of each restore or revert. A transaction is then executed again only if none of those had a prefix.
func listPossibleWrites(homeWrites []command.Write, rewinds []command.RequestRecord) []command.Write {
	writes := slices.Clip(homeWrites)
	if len(writes) == 0 {
		writes = append(writes, command.Write{})
	}
	for _, record := range rewinds {
		if rewind := record.Rewind; rewind != nil && len(rewind.Prefix) > 0 && len(rewind.Bounds) == 0 {
			writes = append(writes, command.Write{}, command.Write{Key: rewind.Prefix})
		}
	}
	return writes
}

func (s *transactionShard) StoreResult(request *intents.Request, result command.Result, epoch base.Epoch) error {
	b := s.batch
	earlier, err := b.appendPeriodSlots(nil, s.handle, request.ID, 0)
	if err != nil {
		return err
	}
	if result.Status != command.StatusApplied {
		b.command.RequestID, b.command.Writes = request.ID, b.command.Writes[:0]
		if err := b.recordRejection(s.handle); err != nil {
			return err
		}
	}
	slotID := makeSlotID(request.ID, uint32(len(earlier)))
	b.recordRequest(s.handle, slotID, xxhash.Sum64(slotID), requestRecord{fingerprint: request.Fingerprint, result: result, epoch: epoch})
	return nil
}

func (s *transactionShard) makeAbortKey(period uint32, requestID []byte) []byte {
	s.batch.key = transaction.AppendAbortKey(s.handle.appendTransactionKey(s.batch.key[:0], nil), period, requestID)
	return s.batch.key
}

func (s *transactionShard) MarkAborted(requestID []byte) {
	s.handle.transactionSummary.LastAbortPeriod = s.handle.clock.period
	s.batch.writes.Set(s.makeAbortKey(s.handle.clock.period, requestID), transaction.AppendAbort(nil, s.batch.epoch), nil)
}

func (s *transactionShard) HasAbortedAttempt(requestID []byte) (bool, error) {
	for period := s.handle.clock.period + 1 - periodCount; period <= s.handle.transactionSummary.LastAbortPeriod; period++ {
		if record, err := s.batch.readRecord(s.makeAbortKey(period, requestID)); err != nil || record.Exists() {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *transactionShard) LoadPart(intent *transaction.Intent) error {
	b, handle := s.batch, s.handle
	if len(intent.RequestID) > 0 {
		if _, err := b.appendPeriodSlots(nil, handle, intent.RequestID, 0); err != nil {
			return err
		}
	}
	for index := range intent.Writes {
		if write := &intent.Writes[index]; write.Add != nil {
			if _, _, err := s.ReadCounter(write.Key); err != nil {
				return err
			}
		}
	}
	if err := s.loadTombstones(intent.Conditions); err != nil {
		return err
	}
	return b.loadReplacedRecords(handle, intent.Writes)
}

func (s *transactionShard) loadTombstones(conditions []command.Condition) error {
	for _, kind := range tombstoneKinds {
		if set := s.handle.getCurrentTombstones(kind); set.promotionCount > 0 {
			if _, _, err := s.batch.loadTombstoneHeader(s.handle, set); err != nil {
				return err
			}
		}
	}
	_, err := s.batch.listNewConditionKeys(s.handle, s.handle.getCurrentTombstones(conditionKey), conditions)
	return err
}

func (s *transactionShard) WritePart(commit *transaction.Commit) (isWritten bool, err error) {
	b, handle, intent := s.batch, s.handle, commit.Intent
	b.command.RequestID, b.command.Stamp = intent.RequestID, intent.Stamp
	b.command.Conditions, b.command.Writes = append(b.command.Conditions[:0], intent.Conditions...), append(b.command.Writes[:0], intent.Writes...)
	now := handle.clock.expiry.now
	handle.clock.expiry.now = intent.ExpiryTime // The clock may be behind at an entry without a stamp, but it was exact at the prepare.
	result, err := b.evaluateAdditions(handle, commit.Version)
	if handle.clock.expiry.now = now; err != nil || result.Status != command.StatusApplied {
		return false, err
	}
	conditions := b.command.ListUnwrittenConditions()
	if err := b.recordCommandTombstones(handle, conditions); err != nil {
		return false, err
	}
	for index := range b.command.Writes {
		header := schema.Value{Version: commit.Version, Expiry: b.expiries[index], SumOrigin: b.sumOrigins[index]}
		if err := b.writeKeyWithHeader(handle, &b.command.Writes[index], header); err != nil {
			return false, err
		}
	}
	for _, condition := range conditions {
		b.recordCondition(handle, condition.Key)
	}
	handle.transactionSummary.LastCommitEpoch = max(handle.transactionSummary.LastCommitEpoch, commit.CommitEpoch)
	return true, nil
}

func (s *transactionShard) StoreRecord(key, header, body []byte) {
	b := s.batch
	b.key = s.handle.appendTransactionKey(b.key[:0], key)
	const maxSeparatedHeaderSize = 255 // See engine.Writer.Set.
	if len(header) > maxSeparatedHeaderSize {
		b.writes.Set(b.key, nil, slices.Concat(header, body))
	} else {
		b.writes.SetLogged(b.key, header, body, b.findOrigin(body))
	}
}

func (s *transactionShard) DeleteRecord(key []byte, _ transaction.Record) {
	s.batch.key = s.handle.appendTransactionKey(s.batch.key[:0], key)
	s.batch.writes.Delete(s.batch.key)
}
