package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// StoredRequest is a remembered request ID. Those of one Period expire together.
type StoredRequest struct {
	command.RequestRecord
	Period uint32
	// IsInLaterSlot is set if Period has an earlier record of the same non-empty request ID, unless a Reapplication stored this one.
	IsInLaterSlot bool
}

// GetRequestPeriods returns the range of the periods whose request IDs are remembered.
func (s *Image) GetRequestPeriods() (oldest, newest uint32) {
	return s.record.clock.period - (periodCount - 1), s.record.clock.period
}

// IterateRequests yields the remembered request IDs that were first applied in the epochs from first up to but
// excluding end. It reads no period that ended before first, and it stops after an error.
func (s *Image) IterateRequests(first, end base.Epoch) iter.Seq2[StoredRequest, error] {
	return func(yield func(StoredRequest, error) bool) {
		s.IterateRequestsAndRewinds(first, end)(func(record StoredRequest, err error) bool {
			return record.Rewind != nil || yield(record, err)
		})
	}
}

// IterateRequestsAndRewinds is IterateRequests with the records that hold a command.Rewind.
func (s *Image) IterateRequestsAndRewinds(first, end base.Epoch) iter.Seq2[StoredRequest, error] {
	return func(yield func(StoredRequest, error) bool) {
		oldest, newest := s.GetRequestPeriods()
		// Epochs and periods both increase along the log, so no record of the unread periods exceeds highestEpoch.
		highestEpoch := s.record.GetLastCommandEpoch()
		for period := newest; period >= oldest && highestEpoch >= first; period-- {
			for start := appendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period); start != nil; {
				page, next, err := s.readRequestPage(period, start)
				for _, record := range page {
					highestEpoch = min(highestEpoch, record.Epoch)
					if record.Epoch >= first && record.Epoch < end && !yield(record, nil) {
						return
					}
				}
				if start = next; err != nil {
					yield(StoredRequest{}, err)
					return
				}
			}
		}
	}
}

// requestPageLength bounds the records of one scan. A scan retains the files of a revoked Image, so none waits for a reader.
const requestPageLength = 1024

// readRequestPage returns the records of period from the key start on, and the key that follows them, or nil at the end.
// With an error, it returns the records before that.
func (s *Image) readRequestPage(period uint32, start []byte) (page []StoredRequest, next []byte, err error) {
	prefix := appendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period)
	err = engine.ScanValues(s.view, start, makePrefixEnd(prefix), func(key, value []byte) (bool, error) {
		if len(page) == requestPageLength {
			next = slices.Clone(key)
			return false, nil
		}
		record, err := decodeSlot(key[len(prefix):], value)
		if err != nil || len(key) == len(prefix) {
			return false, makeRecordError(key)
		}
		isInLaterSlot := len(record.RequestID) > 0 && len(key)-len(prefix) == paddedSlotIDSize && !hasReappliedAnnotation(value)
		page = append(page, StoredRequest{Period: period, RequestRecord: record, IsInLaterSlot: isInLaterSlot})
		return true, nil
	})
	return page, next, err
}

// FindOldestRequestEpoch returns the lowest epoch of a remembered request ID or command.Rewind, or base.MaxEpoch.
func (s *Image) FindOldestRequestEpoch() (base.Epoch, error) {
	oldest := base.MaxEpoch
	for record, err := range s.IterateRequestsAndRewinds(0, base.MaxEpoch) {
		if err != nil {
			return 0, s.damage.observeError(s.record.Shard, err)
		}
		oldest = min(oldest, record.Epoch)
	}
	return oldest, nil
}

// importRequests adds b.command.Imports to the current period, so each lasts a whole window from now. It omits those
// that the shard has, which makes the command idempotent. It stops with StatusConditionFailed at a request that a client
// has sent again since the start of the restore, because that write is now present twice, or was rejected although present.
func (b *Batch) importRequests(handle *shardHandle, version base.Version) (command.Result, error) {
	if b.command.IsSupersededRange() {
		var exemptHashes []uint64
		for _, keyList := range b.command.Imports[1:] {
			exemptHashes = keyList.Rewind.KeptHashes
		}
		err := b.storeSupersededRange(handle, &b.command.Imports[0], exemptHashes, b.command.RestoreEpoch)
		return command.Result{Status: command.StatusApplied, Version: version}, err
	}
	if b.command.IsLaterRewind() {
		return command.Result{Status: command.StatusApplied, Version: version}, b.storeLaterRewind(handle, &b.command.Imports[1], b.command.RestoreEpoch)
	}
	rewindRecords, _, err := b.listSlots(handle, nil)
	if err != nil {
		return command.Result{}, err
	}
	rewinds, startVersion := command.CollectRewinds(rewindRecords), version
	if len(rewindRecords) > 0 {
		startVersion = rewindRecords[len(rewindRecords)-1].Result.Version // It exceeds every version in the backup.
	}
	restoreEpoch := b.command.RestoreEpoch
	isRetry := func(other *command.RequestRecord) bool {
		if restoreEpoch == 0 { // Below version.V4 no record has IsImported.
			return other.Result.Status == command.StatusApplied && other.Result.Version > startVersion
		}
		return other.Epoch >= restoreEpoch && !other.IsImported && other.Rewind == nil
	}
	if restoreEpoch != 0 {
		handle.clock.age = 0 // A restore repeats this within each period, so the shard forgets no retry before it ends.
	}
	remembersStart := restoreEpoch == 0 || slices.ContainsFunc(rewinds, func(r *command.Rewind) bool { return r.End == restoreEpoch })
	for index, imported := range b.command.Imports {
		if imported.Rewind == nil && !remembersStart {
			return command.Result{Status: command.StatusOutOfOrder}, nil
		}
		existing, freeSlot, err := b.listSlots(handle, imported.RequestID)
		if err != nil {
			return command.Result{}, err
		}
		if slices.ContainsFunc(existing, func(other command.RequestRecord) bool {
			return other.Fingerprint == imported.Fingerprint && isRetry(&other)
		}) {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index}, nil
		}
		if imported.Rewind != nil && imported.Rewind.IsKeyList() {
			// A key list starts no restore. It must outlast the imported IDs, which an earlier copy may not.
			imported.Result.Version, existing = startVersion, nil
		} else if imported.Rewind != nil {
			imported.Result.Version = version
		}
		isDuplicate := func(other command.RequestRecord) bool {
			switch {
			case !b.command.IsRestoration: // Cluster version 2 has one record for each request ID.
				return true
			case imported.Rewind != nil:
				return bytes.Equal(other.EncodeAnnotation(), imported.EncodeAnnotation())
			case slices.ContainsFunc(rewinds, func(r *command.Rewind) bool { return !r.IsFinished && r.CoversEpoch(other.Epoch) }):
				return false // The end of the restore turns PresenceUnknown into PresenceRemoved for other, but not for imported.
			default:
				return other.Fingerprint == imported.Fingerprint && other.Result == imported.Result &&
					slices.Equal(other.Origins, imported.Origins) && rewinds.ComputeScope(&other, nil).IsEqual(imported.Scope)
			}
		}
		if !slices.ContainsFunc(existing, isDuplicate) {
			b.storeSlot(handle, freeSlot, &imported)
			if imported.IsRewindEnd() {
				b.recordRewindRequest(handle, new(command.MakeRewindEnd(imported.Rewind, version)))
			}
		}
	}
	return command.Result{Status: command.StatusApplied, Version: version}, nil
}
