package kv

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// This file connects the intents of a shard to package reapply.

// decodeReappliedPart returns the exported part that intent executes again.
func decodeReappliedPart(intent *transaction.Intent) (*command.Reapplication, error) {
	part, err := command.DecodeReapplication(intent.Reapplication)
	if err == nil {
		marks := part.Writes
		part.Writes, part.Part.Fingerprint = intent.ListExportedWrites(part.Version), intent.Fingerprint
		command.SetTTLMarks(part.Writes, marks)
		command.SetOriginalPosition(part.Writes, part.OriginalPosition)
	}
	return part, err
}

func (s *transactionShard) openReapplyShard() *reapplyShard {
	return &reapplyShard{s.batch, s.handle, s.batch.entry.Term}
}

func (s *transactionShard) CheckReapplication(candidate *transaction.Intent) (result command.Result, _ error) {
	part, err := decodeReappliedPart(candidate)
	if err := cmp.Or(err, s.flushCounters(candidate)); err != nil {
		return result, err
	}
	result.Status = command.StatusDeletesUnknown // A shard keeps no evidence for an earlier generation.
	err = s.openReapplyShard().runTransaction(part, s.batch.entry.Index, func(transaction reapplyTransaction) (err error) {
		result, err = transaction.CheckPart(part)
		return err
	})
	if err != nil || result.Status != command.StatusApplicable || part.IsRepair { // A repair has compared the receipts with its keys.
		return result, err
	}
	isWritten, err := s.hasLaterReceipt(candidate, part.Generation)
	if !isWritten && err == nil && !part.IsVersion5 {
		isWritten, err = s.openReapplyShard().hasLaterPinnedReceipt(candidate, part.Generation)
	}
	if isWritten {
		result.Status = command.StatusPartsMissing
	}
	return result, err
}

// flushCounters lets package reapply read the keys of intent from the Batch.
func (s *transactionShard) flushCounters(intent *transaction.Intent) error {
	for index := range intent.Locks {
		if loaded := s.keys.findKey(intent.Locks[index].Key); loaded != nil && loaded.isChanged {
			if err := s.writeCounter(loaded); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordExportedPart precedes the writes of intent. It has an effect if that executes an exported transaction again, or if the
// last promotion has retained it. With onlyReads it changes nothing.
func (s *transactionShard) recordExportedPart(intent *transaction.Intent, onlyReads bool) (isClientWrite bool, err error) {
	index, isRetained := s.batch.entry.Index, countPromotions(intent.Attempt.Term) < countPromotions(s.batch.entry.Term) && s.handle.reapplyState != nil
	if !isRetained && len(intent.Reapplication) == 0 {
		s.trackRenumbering(intent, 0, onlyReads)
		return true, nil
	}
	if err := s.flushCounters(intent); err != nil {
		return false, err
	}
	runPlan := func(recordWrite func(), err error) error {
		if err == nil && !onlyReads {
			recordWrite()
		}
		return err
	}
	shard, generation := s.openReapplyShard(), base.Generation(0)
	if len(intent.Reapplication) > 0 {
		part, err := decodeReappliedPart(intent)
		if err != nil {
			return false, err
		}
		if isRetained { // The export of the last promotion confirms the writes.
			part.Writes = nil
		} else if !part.IsResolution() {
			generation = part.Generation
		}
		if err := shard.runTransaction(part, index, func(transaction reapplyTransaction) error { return runPlan(transaction.PlanPartWrite(part)) }); err != nil {
			return false, err
		}
	}
	if isClientWrite = generation == 0; isRetained {
		context, state := shard.describeContext(index), s.handle.copyReapplyState()
		fingerprint := intent.Fingerprint
		if intent.Attempt.Home == s.handle.Shard && len(intent.RequestID) == 0 { // Another request can have an equal command.
			fingerprint = 0
		}
		if err := runPlan(reapply.PlanRecovery(shard, context, state, command.Attempt(intent.Attempt), fingerprint, intent.ListExportedWrites(0))); err != nil {
			return false, err
		}
		s.handle.reapplyState, generation = state, context.LastGeneration
	}
	s.trackRenumbering(intent, generation, onlyReads)
	return isClientWrite, nil
}

// trackRenumbering takes the generation for which the keys of intent are renumbered, or zero. The steps of an entry share its
// version, so that cannot show that another part has followed.
func (s *transactionShard) trackRenumbering(intent *transaction.Intent, generation base.Generation, onlyReads bool) {
	if onlyReads || generation == 0 && s.renumberedKeys == nil {
		return
	}
	if s.renumberedKeys == nil {
		s.renumberedKeys = map[string]base.Generation{}
	}
	for index := range intent.Writes {
		key := intent.Writes[index].Key
		if previous := s.renumberedKeys[string(key)]; previous != 0 && previous != generation {
			reapply.ForgetRenumbering(s.openReapplyShard(), previous, key)
		}
		s.renumberedKeys[string(key)] = generation
	}
}

// describeReappliedRequest returns the record that the home stores for an intent with reapplication. requestID is nil if it has none.
func describeReappliedRequest(reapplication []byte, result command.Result, entryVersion base.Version) (requestID []byte, _ requestRecord, _ error) {
	header, err := command.DecodeReapplication(reapplication)
	if err != nil || len(header.Requests) == 0 {
		return nil, requestRecord{}, err
	}
	request := header.Requests[0]
	record := requestRecord{fingerprint: request.Fingerprint, result: result}
	if !header.IsResolution() { // The old version shows that this is no retry.
		record.result.Version = request.Result.Version
	}
	record.annotation = encodeReappliedAnnotation(request.PastEpochs, entryVersion)
	return request.RequestID, record, nil
}

// hasClientPrepare reports whether steps may have a command of a client or a resolution. The other steps belong to an
// export, or finish an attempt.
func hasClientPrepare(steps []byte) bool {
	decoded, err := transaction.DecodeSteps(steps, nil)
	return err != nil || slices.ContainsFunc(decoded, func(step transaction.Step) bool {
		if step.Kind != transaction.StepPrepare || len(step.Prepare.Reapplication) == 0 {
			return step.Kind == transaction.StepPrepare || step.Rejection != nil && len(step.Rejection.RequestID) > 0
		}
		header, err := command.DecodeReapplication(step.Prepare.Reapplication)
		return err != nil || header.IsResolution()
	})
}

// The table of a shard with intents is loaded before any Reapplication; see isBulkCommandLocked.

func (s *reapplyShard) HasIntent(attempt command.Attempt) bool {
	return s.handle.transactions != nil && s.handle.transactions.FindIntent(transaction.AttemptID(attempt)) != nil
}

func (s *reapplyShard) HasPendingExportedWrite(key []byte) bool {
	if s.handle.transactions == nil {
		return false
	}
	held := s.handle.transactions.FindLocks(key)
	return held != nil && held.IsWritten && slices.ContainsFunc(held.Holders, func(intent *transaction.Intent) bool { return len(intent.Reapplication) > 0 })
}

func (s *reapplyShard) IsReexecuting(id command.TransactionID) bool {
	return id.Sequence != 0 && s.handle.transactions != nil && slices.ContainsFunc(s.handle.transactions.ListIntents(), func(intent *transaction.Intent) bool {
		if len(intent.Reapplication) == 0 {
			return false
		}
		header, err := command.DecodeReapplication(intent.Reapplication)
		return err == nil && header.Part.IsHome() && intent.Attempt.Home == s.handle.Shard && header.GetID() == id
	})
}

// IsLocked admits the additions of part that the escrow rule decides.
func (s *reapplyShard) IsLocked(part *command.Reapplication) (bool, error) {
	table, err := s.batch.findLocks(s.handle)
	if table == nil || !isReapplicationLocked(table, part) {
		return false, err
	}
	if !part.IsCommand || part.IsVersion5 && part.LastDiverged != 0 || isReapplicationLocked(table, &command.Reapplication{Requests: part.Requests}) {
		return true, nil
	}
	for _, lock := range transaction.ListLocks(new(command.MakeCommand(part.Writes))) {
		held := table.FindLocks(lock.Key)
		if held == nil {
			continue
		}
		current, err := s.ReadValue(lock.Key)
		value, isInteger := command.ParseCounter(current.Body)
		if err != nil || !held.IsShared || !lock.IsShared || !isInteger || current.Expiry.Deadline != 0 {
			return true, err
		}
		if admission, _ := held.AdmitAddition(&lock, value); admission == transaction.AdmissionUncertain {
			return true, nil
		}
	}
	return false, nil
}

func (s *reapplyShard) ExpireKey(key []byte) error {
	s.batch.command.IsExpiration = true // For the history.
	defer func() { s.batch.command.IsExpiration = false }()
	return s.batch.writeKey(s.handle, &command.Write{Key: key, Delete: true}, base.ComputeVersion(s.term, s.batch.entry.Index))
}

// describeContext takes the index of the entry with s.term.
func (s *reapplyShard) describeContext(index base.LogIndex) reapply.Context {
	clock := &s.handle.clock
	context := reapply.Context{
		LastGeneration: computeEndedGeneration(s.term), Epoch: s.batch.epoch, Version: base.ComputeVersion(s.term, index),
		UnixMs:             int64(s.batch.entry.Time) * 1000,
		HasExpiredRequests: clock.hasExpiredPeriod(), HasExpiringKeys: clock.expiry.isStarted(),
	}
	if clock.lastTerm != 0 {
		context.ClientGeneration = computeEndedGeneration(clock.lastTerm) + 1
	}
	return context
}
