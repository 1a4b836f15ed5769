package kv

import (
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// A dropped addition can return hours after a client's retry, whose request ID has then expired, and whose sum looks like any
// other. So for one deduplication window after a promotion, a shard keeps a possibleRetry tombstone for each request with
// an addition or with several tags. Its key continues with the command's fingerprint and outcome. The header of the set counts nothing.

func makeRetryKey(buffer []byte, handle *shardHandle, promotionCount uint32, request *command.RequestRecord, isSuccess bool) []byte {
	buffer = binary.BigEndian.AppendUint64(tombstoneSet{possibleRetry, promotionCount}.appendKey(buffer, handle, request.RequestID), request.Fingerprint)
	if isSuccess {
		return append(buffer, 1)
	}
	return buffer
}

// recordPossibleRetry follows the execution of b.command, which has a request ID and fingerprint.
func (b *Batch) recordPossibleRetry(handle *shardHandle, fingerprint uint64, result *command.Result) {
	isSuccess := result.Status == command.StatusApplied
	// A success has replaced its additions by their sums.
	if isSuccess && !result.Replayed && result.Counters != "" || !isSuccess && b.command.CountAdditions() > 0 {
		b.storePossibleRetry(handle, &command.RequestRecord{RequestID: b.command.RequestID, Fingerprint: fingerprint}, isSuccess)
	}
}

// storePossibleRetry does nothing after the window.
func (b *Batch) storePossibleRetry(handle *shardHandle, request *command.RequestRecord, isSuccess bool) {
	ended := computeEndedGeneration(b.entry.Term)
	if progress := handle.reapplyState.FindProgress(ended); progress != nil && handle.clock.period < progress.RetryPeriodEnd {
		b.key = makeRetryKey(b.key[:0], handle, uint32(ended), request, isSuccess)
		b.storeTombstoneRecord(0)
	}
}

func (s *reapplyShard) StoreRetry(generation base.Generation, request *command.RequestRecord) {
	s.batch.key = makeRetryKey(s.batch.key[:0], s.handle, uint32(generation-1), request, true)
	s.batch.storeTombstoneRecord(0)
}

func (s *reapplyShard) FindRetries(generation base.Generation, request *command.RequestRecord) (reapply.Retries, error) {
	retries := reapply.Retries{IsComplete: true}
	for count := uint32(generation); count <= countPromotions(s.term); count++ {
		_, isComplete, err := s.batch.loadTombstoneHeader(s.handle, tombstoneSet{possibleRetry, count})
		if err != nil {
			return retries, err
		}
		retries.IsComplete = retries.IsComplete && isComplete
		for _, isFound := range [...]*bool{&retries.HasSuccess, &retries.HasRejection} {
			_, hasRecord, err := s.batch.loadRequestRecord(makeRetryKey(nil, s.handle, count, request, isFound == &retries.HasSuccess))
			if err != nil {
				return retries, err
			}
			*isFound = *isFound || hasRecord
		}
	}
	return retries, nil
}
