package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// maxQuickPartSize covers about 50 additions.
const maxQuickPartSize = 2 << 10

// transactionShard implements intents.Shard. Its methods may replace batch.command.
type transactionShard struct {
	batch       *Batch
	handle      *shardHandle
	preparedJob *staging.Job
	// version is that of the entry.
	version base.Version
	keys    stepKeys
	// hasWrittenPart describes the entry, and isClientWrite its last written part.
	hasWrittenPart, isClientWrite bool
	// renumberedKeys has the generation of the export for each key that the entry has renumbered.
	renumberedKeys map[string]base.Generation
}

// openTransactionShard returns a value that is valid until the next call.
func (b *Batch) openTransactionShard(handle *shardHandle) *transactionShard {
	s := &b.transactionShard
	s.batch, s.handle, s.preparedJob, s.version = b, handle, handle.jobs.FindPreparedJob(), base.ComputeVersion(b.entry.Term, b.entry.Index)
	s.hasWrittenPart, s.renumberedKeys = false, nil
	s.keys.resetKeys()
	return s
}

func (s *transactionShard) BeginChanges() { s.batch.defersFilterExtension = true }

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
	writes := request.Writes
	if request.RetryRule == transaction.RetryByHome {
		writes = listPossibleWrites(writes, rewindRecords)
	} else if len(writes) == 0 {
		writes = []command.Write{{}}
	}
	result, found = command.CollectRewinds(rewindRecords).DecideRetry(records, request.Fingerprint, writes)
	if request.RetryRule == transaction.RetryIfPresent && result.Status != command.StatusApplied {
		if epoch, hasSuccess := findLastCommitEpoch(records, request.Fingerprint); hasSuccess {
			return command.Result{Status: command.StatusPartlyReverted, CommitEpoch: epoch}, true, nil
		}
	}
	if found {
		return result, true, nil
	}
	return command.Result{Status: command.StatusPartlyReverted}, lost.containsSlot(request.ID) || lost.containsSlot(makeSlotID(request.ID, 1)), nil
}

// findLastCommitEpoch returns the highest epoch of the successes with fingerprint among records.
func findLastCommitEpoch(records []command.RequestRecord, fingerprint uint64) (epoch base.Epoch, hasSuccess bool) {
	for _, record := range records {
		if record.Fingerprint == fingerprint && record.Result.Status == command.StatusApplied {
			epoch, hasSuccess = max(epoch, record.Epoch), true
		}
	}
	return epoch, hasSuccess
}

// listPossibleWrites implements transaction.RetryByHome.
// It adds keys that stand for the writes of the other shards: one outside every prefix, and one within that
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
	b, record := s.batch, requestRecord{fingerprint: request.Fingerprint, result: result}
	if len(request.Reapplication) > 0 {
		requestID, reapplied, err := describeReappliedRequest(request.Reapplication, result, s.version)
		if requestID == nil {
			return err
		}
		request, record = &intents.Request{ID: requestID}, reapplied
	} else if s.handle.reapplyState != nil {
		b.storePossibleRetry(s.handle, &command.RequestRecord{RequestID: request.ID, Fingerprint: request.Fingerprint}, result.Status == command.StatusApplied)
	}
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
	record.epoch = epoch
	b.recordRequest(s.handle, slotID, xxhash.Sum64(slotID), record)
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

func (s *transactionShard) FindLastSuccess(requestID []byte) (success command.RequestRecord, _ error) {
	records, _, err := s.batch.listSlots(s.handle, requestID)
	for _, record := range records {
		if record.Result.Status == command.StatusApplied {
			success = record
		}
	}
	return success, err
}

func (s *transactionShard) GetSummary() *transaction.Summary { return &s.handle.transactionSummary }

func (s *transactionShard) LoadPart(intent *transaction.Intent) error {
	b, handle := s.batch, s.handle
	if len(intent.Part) > maxQuickPartSize { // The size of the entry does not show that it takes long.
		b.beforeWait.Call()
	}
	if len(intent.RequestID) > 0 {
		if _, err := b.appendPeriodSlots(nil, handle, intent.RequestID, 0); err != nil {
			return err
		}
	}
	for _, condition := range intent.Conditions {
		if condition.Version == 0 && len(intent.Reapplication) == 0 && b.knownRecords.GetSize() < maxConditionCacheSize { // The lock has kept the key absent.
			b.key = handle.appendDataKey(b.key[:0], condition.Key)
			b.knownRecords.Delete(b.key)
		}
	}
	for index := range intent.Writes {
		var err error
		if intent.Writes[index].Add != nil {
			_, err = s.loadCounter(intent.Writes[index].Key)
		} else {
			err = b.loadReplacedRecords(handle, intent.Writes[index:index+1])
		}
		if err != nil {
			return err
		}
	}
	if _, err := s.recordExportedPart(intent, true); err != nil {
		return err
	}
	return s.loadTombstones(intent)
}

// selectTombstoneSets returns the promotionCount of the sets for the deletes and conditions of intent. One that a promotion of
// version.V6 has retained belongs to the ended generation, so it is no client's command for the exports of that.
func (s *transactionShard) selectTombstoneSets(intent *transaction.Intent) uint32 {
	ended := computeEndedGeneration(s.batch.entry.Term)
	if computeEndedGeneration(intent.Attempt.Term) < ended && s.handle.pins.findPin(ended) >= 0 {
		return uint32(ended) - 1
	}
	return countPromotions(s.handle.clock.lastTerm)
}

func (s *transactionShard) loadTombstones(intent *transaction.Intent) error {
	promotionCount := s.selectTombstoneSets(intent)
	for _, count := range slices.Compact([]uint32{promotionCount, countPromotions(s.handle.clock.lastTerm)}) {
		for index := 0; count > 0 && index < len(tombstoneKinds); index++ {
			if _, _, err := s.batch.loadTombstoneHeader(s.handle, tombstoneSet{tombstoneKinds[index], count}); err != nil {
				return err
			}
		}
	}
	_, err := s.batch.listNewConditionKeys(s.handle, tombstoneSet{conditionKey, promotionCount}, intent.Conditions)
	return err
}

func (s *transactionShard) WritePart(commit *transaction.Commit) (isWritten bool, err error) {
	handle, intent := s.handle, commit.Intent
	s.batch.writtenIntent = intent
	defer func() { s.batch.writtenIntent = nil }()
	if s.isClientWrite, err = s.recordExportedPart(intent, false); err != nil {
		return false, err
	}
	s.openFeedPart(commit)
	if s.hasWrittenPart = true; intent.HasExclusiveAddition {
		isWritten, err = s.writeExclusively(intent)
	} else {
		isWritten, err = s.writeWithSharedCounters(intent)
	}
	if s.closeFeedPart(intent, isWritten && err == nil); !isWritten || err != nil {
		return false, err
	}
	handle.transactionSummary.LastCommitEpoch = max(handle.transactionSummary.LastCommitEpoch, commit.CommitEpoch)
	s.storeReceipt(commit)
	return true, s.batch.recordCommit(handle, commit)
}

// writeWithSharedCounters leaves the sums of intent in s.keys.
func (s *transactionShard) writeWithSharedCounters(intent *transaction.Intent) (isWritten bool, err error) {
	hasExclusiveLock := false
	for index := range intent.Locks {
		lock := &intent.Locks[index]
		if hasExclusiveLock = hasExclusiveLock || !lock.IsShared; !lock.IsShared {
			continue
		}
		if loaded, err := s.loadCounter(lock.Key); err != nil || !loaded.isInteger || loaded.counter < lock.Min || loaded.counter > lock.Max {
			return false, err
		}
	}
	for index := range intent.Locks {
		if lock := &intent.Locks[index]; lock.IsShared {
			loaded := s.keys.findKey(lock.Key)
			loaded.counter, loaded.isChanged = loaded.counter+lock.Delta, true
		}
	}
	if !hasExclusiveLock {
		return true, nil
	}
	return s.writeExclusively(intent)
}

// writeExclusively performs the puts and deletes of intent, and its additions if it HasExclusiveAddition.
func (s *transactionShard) writeExclusively(intent *transaction.Intent) (isWritten bool, err error) {
	b, handle := s.batch, s.handle
	b.command.Stamp, b.command.Conditions, b.command.Writes = intent.Stamp, append(b.command.Conditions[:0], intent.Conditions...), b.command.Writes[:0]
	for index := range intent.Writes {
		if write := &intent.Writes[index]; write.Add == nil || intent.HasExclusiveAddition {
			if err := s.releaseKey(write.Key); err != nil {
				return false, err
			}
			b.command.Writes = append(b.command.Writes, *write)
		}
	}
	now := handle.clock.expiry.now
	handle.clock.expiry.now = intent.ExpiryTime // The clock may be behind at an entry without a stamp, but it was exact at the prepare.
	result, err := b.evaluateAdditions(handle, s.version)
	if handle.clock.expiry.now = now; err != nil || result.Status != command.StatusApplied {
		return false, err
	}
	var conditions []command.Condition
	for index := range intent.Locks {
		if lock := &intent.Locks[index]; !lock.IsWritten {
			conditions = append(conditions, command.Condition{Key: lock.Key})
		}
	}
	if s.isClientWrite {
		if err := b.recordCommandTombstones(handle, s.selectTombstoneSets(intent), conditions); err != nil {
			return false, err
		}
	}
	return true, b.performWrites(handle, s.version, nil) // The commit record has the conditions.
}

func (s *transactionShard) StoreRecord(key, header, body []byte) {
	b := s.batch
	b.key = s.handle.appendTransactionKey(b.key[:0], key)
	b.storePartRecord(header, body)
}

// storePartRecord gives b.key the value header, followed by part. A large part stays in the log. A small one is stored in the
// index, so that a scan needs no further read.
func (b *Batch) storePartRecord(header, part []byte) {
	const maxSeparatedHeaderSize, maxInlinePartSize = 255, 160 // The first is a limit of engine.Writer.Set.
	switch {
	case len(header) > maxSeparatedHeaderSize:
		b.writes.Set(b.key, nil, slices.Concat(header, part))
	case len(part) <= maxInlinePartSize:
		b.part = append(append(b.part[:0], header...), part...)
		b.writes.Set(b.key, b.part, nil)
	default:
		b.writes.SetLogged(b.key, header, part, b.findOrigin(part))
	}
}

func (s *transactionShard) DeleteRecord(key []byte, record transaction.Record) {
	if decision, isDecision := record.(*transaction.Decision); isDecision {
		s.batch.recordForgottenDecision(s.handle, key, decision)
	}
	s.batch.key = s.handle.appendTransactionKey(s.batch.key[:0], key)
	s.batch.writes.Delete(s.batch.key)
}
