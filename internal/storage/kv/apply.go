package kv

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// readVersion caches records of up to maxCachedSize bytes, until the cache of the Batch has maxConditionCacheSize bytes.
const (
	maxCachedSize         = 8 << 10
	maxConditionCacheSize = 1 << 20
)

// Apply applies committed entries of any kind, which must follow the shard's applied index. If results
// is not nil, results[i] receives the result of entries[i], which is zero unless that is a normal entry.
// After ErrCorrupt the Batch stays usable, and the shard has a Fault and has applied only the earlier entries.
func (b *Batch) Apply(shard base.ShardID, entries []raft.Entry, results []command.Result) error {
	handle, err := b.findHandle(shard)
	if err != nil || len(entries) == 0 {
		return err
	}
	if err := handle.checkFault(); err != nil {
		return err
	}
	b.markChanged(handle)
	b.needsResults = len(results) > 0
	for index := range entries {
		entry := &entries[index]
		if entry.Index != handle.Applied.Index+1 {
			return fmt.Errorf("shard=%d: entry index=%d does not follow applied index=%d", shard, entry.Index, handle.Applied.Index)
		}
		if entry.Kind == raft.EntrySalvage && !handle.Applied.IsLogOnly {
			if err := b.completeRemovalBeforeSalvage(handle); err != nil {
				return err
			}
			handle.Fault = FaultApply
			return handle.checkFault()
		}
		if IsHeldUndo(*entry) {
			resolved, _ := ResolveHeldUndo(entries[index:])
			entry = &resolved
		}
		b.epoch = max(handle.Applied.Epoch, entry.Epoch)
		if entry.Kind == raft.EntryConfig && entry.Term.GetRecoveryNumber() != handle.Applied.Term.GetRecoveryNumber() {
			handle.RecoveredEpoch = b.epoch                                       // Only raft.Group.ForceConfig starts a term with a configuration.
			if entry.Term.GetRecoveryNumber()%base.RecoveriesPerGeneration != 0 { // After a promotion, the settings tell which cursors continue.
				b.markFeedRecovery(handle, entry)
			}
			if undo, isUndo := FindRemovalStart(entry); isUndo && !handle.Applied.IsLogOnly {
				handle.removals.StartRemoval(undo)
			}
		}
		handle.PinnedEpoch = max(handle.PinnedEpoch, ComputePinnedEpoch(entry, handle.lastChangeEpoch))
		var result command.Result
		if entry.Kind == raft.EntryNormal && !handle.Applied.IsLogOnly {
			if result, err = b.applyCommand(handle, entry); err != nil {
				if errors.Is(err, ErrCorrupt) { // A command reads before it writes, so it has changed no key.
					handle.Fault = FaultApply
				}
				return fmt.Errorf("shard=%d: apply index=%d: %w", shard, entry.Index, err)
			}
			if result.Status != command.StatusApplied || result.Replayed || result.Counters != "" {
				b.recordEffect(handle, entry.Index, &result)
			}
			b.sealChanges(handle, entry.Index)
		}
		handle.Applied.Advance(entry)
		if results != nil {
			results[index] = result
		}
	}
	return nil
}

func (b *Batch) applyCommand(handle *shardHandle, entry *raft.Entry) (command.Result, error) {
	if err := command.DecodeCommand(entry.Data, &b.command); err != nil {
		return command.Result{}, err
	}
	version := base.ComputeVersion(entry.Term, entry.Index)
	if b.entry = *entry; b.store.isFeedEnabled.Load() {
		b.beginFeedEntry(handle, entry.Index)
		defer b.feed.EndEntry()
	}
	if handle.jobs != nil && mayInvalidateJobs(handle.jobs, &b.command) {
		handle.jobs = handle.jobs.ObserveChange()
	}
	if result, isHandled, err := b.applyRemovalCommand(handle, version); isHandled {
		return result, err
	}
	isLocked := handle.jobs.IsLockedAt(base.MaxEpoch)
	if !isLocked { // The history of a locked shard stays in the epoch of the job's commit.
		b.recordEpochStart(handle, version)
	}
	if b.command.Stamp.Monotonic != 0 {
		if !handle.clock.expiry.isStarted() {
			handle.expiry.isLatestKnown.Store(true)
			b.startExpiryTracking(handle, version)
		}
		handle.clock.expiry = handle.clock.expiry.advanceTo(entry.Term, b.command.Stamp.Monotonic)
	}
	if hasIntent, err := b.isBulkCommandLocked(handle); hasIntent || err != nil {
		return command.Result{Status: command.StatusShardLocked}, err
	}
	if b.command.Job != nil {
		return b.applyJobCommand(handle, b.command.Job)
	}
	if prepared := handle.jobs.FindPreparedJob(); prepared != nil && prepared.OverlapsCommand(&b.command) {
		isLocked = true
	}
	if isLocked && b.command.UndoTo == 0 && !b.command.IsPromotionMarker {
		return command.Result{Status: command.StatusShardLocked}, nil
	}
	if len(b.command.Steps) > 0 {
		return b.applySteps(handle, version)
	}
	if b.command.IsExpiration {
		return command.Result{Status: command.StatusApplied, Version: version}, b.applyExpiration(handle, version)
	}
	if b.command.Reapplication != nil {
		return b.applyReapplication(handle, b.command.Reapplication)
	}
	if b.command.Imports != nil { // An import leaves the clock unchanged, so a long restore expires nothing.
		return b.importRequests(handle, version)
	}
	if b.command.UndoTo != 0 {
		return command.Result{Status: command.StatusApplied, Version: version}, b.applyUndoEntry(handle, b.command.UndoTo)
	}
	if b.command.IsPromotionMarker {
		b.applyPromotionMarker(handle, entry.Term)
		return command.Result{Status: command.StatusApplied, Version: version}, nil
	}
	return b.applyClientCommand(handle, entry, version)
}

func (b *Batch) applyClientCommand(handle *shardHandle, entry *raft.Entry, version base.Version) (command.Result, error) {
	if isHeld, err := b.startClientCommand(handle, entry); isHeld || err != nil {
		return command.Result{Status: command.StatusWritesHeld}, err
	}
	data, err := b.unwrapReplayOnly(handle, entry.Data)
	if err != nil {
		return command.Result{}, err
	}
	if hasIntent, err := b.isCommandLocked(handle); hasIntent || err != nil {
		return command.Result{Status: command.StatusKeyLocked}, err
	}
	if len(b.command.RequestID) == 0 {
		return b.executeCommand(handle, version)
	}
	fingerprint := command.ComputeFingerprint(data)
	result, err := b.executeRequest(handle, fingerprint, version)
	if err == nil && b.command.ReplayOnly != nil && b.command.IsMultiTag() {
		result, err = intents.CompleteResult(b.openTransactionShard(handle), b.command.RequestID, result)
	}
	if err == nil && result.Status == command.StatusPartlyReverted {
		if isExempt, err := b.isCommandExempt(handle); isExempt || err != nil {
			return result, err
		}
	}
	if err == nil && result.Status != command.StatusApplied {
		err = b.recordRejection(handle)
	}
	if err == nil && handle.reapplyState != nil {
		b.recordPossibleRetry(handle, fingerprint, &result)
	}
	return result, err
}

// startClientCommand precedes the command of a client, and the commit of a restore or a revert.
func (b *Batch) startClientCommand(handle *shardHandle, entry *raft.Entry) (isHeld bool, _ error) {
	if isHeld, err := b.checkPartialTransaction(handle, entry.Term); isHeld || err != nil {
		return isHeld, err
	}
	if err := b.startTombstones(handle, entry); err != nil {
		return false, err
	}
	if ended := computeEndedGeneration(entry.Term); ended != computeEndedGeneration(handle.clock.lastTerm) {
		handle.updateReapplyState(func(state *reapply.State) { state.MarkFirstWrite(ended, entry.Time) })
	}
	b.advanceClock(handle, entry)
	return false, nil
}

// executeRequest executes b.command, unless its request ID already has a result.
func (b *Batch) executeRequest(handle *shardHandle, fingerprint uint64, version base.Version) (command.Result, error) {
	requestID, requestHash := b.command.RequestID, xxhash.Sum64(b.command.RequestID)
	if _, found, err := b.findRequest(handle, requestID, requestHash); err != nil {
		return command.Result{}, err
	} else if found {
		return b.repeatRequest(handle, fingerprint, version)
	}
	if handle.clock.lost.containsSlot(requestID) {
		return command.Result{Status: command.StatusPartlyReverted}, nil
	}
	result, err := b.executeCommand(handle, version)
	if err == nil && b.command.ReplayOnly == nil {
		b.recordRequest(handle, requestID, requestHash, requestRecord{fingerprint: fingerprint, result: result, epoch: b.epoch})
		b.recordRewindRequest(handle, &command.RequestRecord{RequestID: requestID, Fingerprint: fingerprint, Result: result})
	}
	return result, err
}

// executeCommand checks the conditions of b.command and performs its writes.
func (b *Batch) executeCommand(handle *shardHandle, version base.Version) (command.Result, error) {
	if b.command.ReplayOnly != nil {
		return command.Result{Status: command.StatusRecoveryTokenChanged}, nil
	}
	for index, condition := range b.command.Conditions {
		current, err := b.readVersion(handle, condition.Key)
		if err != nil {
			return command.Result{}, err
		}
		if current != condition.Version {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: current}, nil
		}
	}
	singleWrite, transaction := b.classifySingleWrite(), b.describeCommand(handle, version)
	isPlain := singleWrite == 0 && b.isPlainCommand(handle)
	result, err := b.evaluateAdditions(handle, version)
	if err != nil || result.Status != command.StatusApplied {
		return result, err
	}
	if err := b.loadReplacedRecords(handle, b.command.Writes); err != nil {
		return command.Result{}, err
	}
	conditions := b.command.ListUnwrittenConditions()
	if err := b.recordCommandTombstones(handle, countPromotions(handle.clock.lastTerm), conditions); err != nil {
		return command.Result{}, err
	}
	result.Version = version
	b.completeCommand(handle, transaction, result)
	b.singleWrite = singleWrite
	performWrites := func() error { return b.performWrites(handle, version, conditions) }
	if isPlain {
		err = b.recordPlainCommand(handle, result, performWrites)
	} else {
		err = b.recordTransaction(handle, transaction, performWrites)
	}
	if b.singleWrite = 0; err != nil {
		return command.Result{}, err
	}
	return result, nil
}

// performWrites follows evaluateAdditions. conditions are those of b.command on the keys that it does not write.
func (b *Batch) performWrites(handle *shardHandle, version base.Version, conditions []command.Condition) error {
	for index := range b.command.Writes {
		header := schema.Value{Version: version, Expiry: b.expiries[index], SumOrigin: b.sumOrigins[index]}
		b.feed.addition = b.additions[index]
		if err := b.writeKeyWithHeader(handle, &b.command.Writes[index], header); err != nil {
			return err
		}
	}
	for _, condition := range conditions {
		b.recordCondition(handle, condition.Key)
	}
	return nil
}

// readVersion returns zero for an absent key.
func (b *Batch) readVersion(handle *shardHandle, key []byte) (base.Version, error) {
	header, err := b.readHeader(handle, key)
	return header.Version, err
}

// readHeader returns the zero value for an absent key.
func (b *Batch) readHeader(handle *shardHandle, key []byte) (schema.Value, error) {
	header, _, err := b.readHeaderAndSize(handle, key)
	return header, err
}

// readCachedRecord is readRecord for a key of the user. It caches the record, because a write of the key usually follows, and
// leaves the engine key in b.key.
func (b *Batch) readCachedRecord(handle *shardHandle, key []byte) (engine.Record, error) {
	b.key = handle.appendDataKey(b.key[:0], key)
	return b.cacheRecord()
}

// cacheRecord is readRecord for b.key, whose later reads in the Batch then need no lookup.
func (b *Batch) cacheRecord() (_ engine.Record, err error) {
	if record, isKnown := b.findKnownRecord(b.key); isKnown {
		return record, nil
	}
	b.record, err = b.reader.GetRecord(b.key, b.record)
	if err == nil && len(b.record) <= maxCachedSize && b.knownRecords.GetSize() < maxConditionCacheSize {
		b.knownRecords.SetRecord(b.key, b.record)
	}
	return b.record, err
}

// readData is readValue for a key of the user. It leaves the engine key in b.key.
func (b *Batch) readData(handle *shardHandle, key []byte) ([]byte, error) {
	b.key = handle.appendDataKey(b.key[:0], key)
	return b.readValue(b.key)
}

// noRejectionRecord is, from version.V6 on, the effect of an entry that wrote nothing and gave no client a final failure.
const noRejectionRecord = "\x00"

// recordEffect stores what the entry at index does not tell by itself: its sums or, without any, that it wrote nothing.
// An addition may inherit an expiry. So if any write has one, those of all writes follow, and then appendSumCount.
func (b *Batch) recordEffect(handle *shardHandle, index base.LogIndex, result *command.Result) {
	b.key, b.value = schema.AppendIndexKey(b.key[:0], schema.KindNoEffect, handle.Shard, index), b.value[:0]
	switch result.Status {
	case command.StatusApplied, command.StatusKeyLocked, command.StatusShardLocked, command.StatusWritesHeld:
		if result.Status == command.StatusApplied && !result.Replayed {
			b.value = b.appendSums(b.value, result.Counters)
		} else if b.store.hasVersion6.Load() {
			b.value = append(b.value, noRejectionRecord...)
		}
	default:
	}
	b.writes.Set(b.key, b.value, nil)
	handle.noEffectFirst, handle.noEffectLast = cmp.Or(handle.noEffectFirst, index), index
}

func (b *Batch) appendSums(buffer []byte, sums command.Counters) []byte {
	if buffer = append(buffer, sums...); !b.hasStoredExpiry() {
		return buffer
	}
	for _, expiry := range b.expiries {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, expiry.Deadline), expiry.ExpiresAt)
	}
	return appendSumCount(buffer, len(sums)/wordSize)
}

// Effect is the outcome of an applied normal entry.
type Effect struct {
	// HasWritten is unset if the command failed, or repeated a request ID.
	HasWritten bool
	// MayBeRejection is set if the command failed with a final result. Below version.V6 it is set whenever HasWritten is not.
	MayBeRejection bool
	Sums           command.Counters
	// Expiries, unless it is nil, is parallel to the command's writes and replaces their own.
	Expiries []command.Expiry
	// Installed is set if the entry has installed a part of a job. Only the last one also has HasWritten.
	Installed *InstalledPart
}

// ReadEffect returns the Effect of the entry at index. It may fail for an index that TrimArchive has passed, and fails for
// one that an installed image covers.
func (s *Store) ReadEffect(shard base.ShardID, index base.LogIndex) (Effect, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return Effect{}, err
	}
	if index <= record.effectsKnownAfter || index > record.Applied.Index {
		return Effect{}, fmt.Errorf("%w: shard=%d, index=%d, expected above %d and at most %d",
			ErrEffectUnknown, shard, index, record.effectsKnownAfter, record.Applied.Index)
	}
	if index < record.noEffectFirst || index > record.noEffectLast {
		return Effect{HasWritten: true}, nil
	}
	value, found, err := s.engine.Get(schema.AppendIndexKey(nil, schema.KindNoEffect, shard, index), nil)
	mayBeRejection := found && len(value) == 0
	if string(value) == noRejectionRecord {
		value = nil
	}
	effect := Effect{HasWritten: !found || len(value) > 0, MayBeRejection: mayBeRejection, Sums: command.Counters(value)}
	if err == nil {
		effect.Installed, err = s.readInstalledPart(&record, index)
	}
	if err != nil || len(value)%wordSize == 0 {
		return effect, err
	}
	value, sumCount := cutSumCount(value)
	reader := codec.MakeReader(value)
	effect.Sums = command.Counters(reader.ReadFixed(sumCount * wordSize))
	for range reader.GetRemaining() / (2 * wordSize) {
		expiry := schema.Expiry{Deadline: int64(reader.ReadUint64()), ExpiresAt: int64(reader.ReadUint64())}
		effect.Expiries = append(effect.Expiries, record.clock.expiry.describeExpiry(expiry))
	}
	return effect, reader.Finish()
}
