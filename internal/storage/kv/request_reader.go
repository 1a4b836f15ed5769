package kv

import (
	"iter"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// StoredRequest is a remembered request ID. Those of one Period expire together.
type StoredRequest struct {
	command.RequestRecord
	Period uint32
	// IsInLaterSlot is set if Period has an earlier record of the same non-empty request ID, unless a Reapplication stored this one.
	IsInLaterSlot bool
}

// GetLastCommandTime returns the raft.Entry.Time of the last command of a client, or zero.
func (s *Image) GetLastCommandTime() uint32 { return s.record.clock.lastTime }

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
			for start := schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period); start != nil; {
				page, next, lowestEpoch, err := s.readRequestPage(period, start, first)
				if !s.record.transactionSummary.IsUsed { // Such a transaction has its commit epoch, which precedes that of its entry.
					highestEpoch = min(highestEpoch, lowestEpoch)
				}
				for _, record := range page {
					if record.Epoch < end && !yield(record, nil) {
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

// readRequestPage returns the records of period from the key start and the epoch first on, and the key that follows them, or nil at
// the end. lowestEpoch includes the other records that it has passed. With an error, it returns the records before that.
func (s *Image) readRequestPage(period uint32, start []byte, first base.Epoch) (page []StoredRequest, next []byte, lowestEpoch base.Epoch, err error) {
	prefix, lowestEpoch := schema.AppendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period), base.MaxEpoch
	err = s.scanRequests(start, schema.MakePrefixEnd(prefix), first, func(key, value []byte, epoch base.Epoch) (bool, error) {
		if len(page) == requestPageLength {
			next = slices.Clone(key)
			return false, nil
		}
		if lowestEpoch = min(lowestEpoch, epoch); epoch < first {
			return true, nil
		}
		record, err := decodeSlot(key[len(prefix):], value)
		if err != nil || len(key) == len(prefix) {
			return false, schema.MakeRecordError(key)
		}
		isInLaterSlot := len(record.RequestID) > 0 && len(key)-len(prefix) == paddedSlotIDSize && record.PastEpochs == "" && !hasReappliedAnnotation(value)
		page = append(page, StoredRequest{Period: period, RequestRecord: record, IsInLaterSlot: isInLaterSlot})
		return true, nil
	})
	return page, next, lowestEpoch, err
}

// scanRequests visits the schema.KindRequest records from start to end whose epoch is first or later. Of the earlier ones it
// visits only those in the same blocks, which may be deleted (see getRequestLifetime).
func (s *Image) scanRequests(start, end []byte, first base.Epoch, visit func(key, value []byte, epoch base.Epoch) (proceed bool, err error)) error {
	maySkip := first >= s.record.HistoryStart
	return engine.ScanUntilError(s.view, start, end, func(cursor engine.Cursor) (bool, error) {
		if maySkip {
			cursor.SkipOtherEpochs(first)
		}
		value, err := cursor.ReadValue()
		if err != nil {
			return false, err
		}
		epoch, isValid := decodeRequestEpoch(value)
		if !isValid {
			return false, schema.MakeRecordError(cursor.GetKey())
		}
		return visit(cursor.GetKey(), value, epoch)
	})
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
