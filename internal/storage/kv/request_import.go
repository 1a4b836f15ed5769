package kv

import (
	"bytes"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// StoredRequest is a remembered request ID. Those of one Period expire together.
type StoredRequest struct {
	command.RequestRecord
	Period uint32
}

// GetRequestPeriods returns the range of the periods whose request IDs are remembered.
func (s *Image) GetRequestPeriods() (oldest, newest uint32) {
	return s.record.clock.period - (periodCount - 1), s.record.clock.period
}

// IterateRequests yields the remembered request IDs that were first applied in the epochs from first up to but
// excluding end. It reads no period that ended before first, and it stops after an error.
func (s *Image) IterateRequests(first, end base.Epoch) iter.Seq2[StoredRequest, error] {
	return func(yield func(StoredRequest, error) bool) {
		oldest, newest := s.GetRequestPeriods()
		// Epochs and periods both increase along the log, so no record of the unread periods exceeds highestEpoch.
		highestEpoch, proceed := s.record.GetLastCommandEpoch(), true
		for period := newest; period >= oldest && highestEpoch >= first && proceed; period-- {
			prefix := appendPeriodPrefix(nil, s.record.Shard, s.record.keyspace, period)
			err := scanRange(s.view, prefix, makePrefixEnd(prefix), func(key, value []byte) (bool, error) {
				record, err := decodeRequestRecord(value)
				if err != nil || len(key) == len(prefix) {
					return false, makeRecordError(key)
				}
				highestEpoch = min(highestEpoch, record.epoch)
				if record.epoch >= first && record.epoch < end {
					proceed = yield(StoredRequest{Period: period, RequestRecord: command.RequestRecord{
						RequestID: bytes.Clone(key[len(prefix):]), Fingerprint: record.fingerprint,
						Result: record.result, Epoch: record.epoch,
					}}, nil)
				}
				return proceed, nil
			})
			if err != nil && proceed {
				yield(StoredRequest{}, err)
				return
			}
		}
	}
}

// importRequests adds b.command.Imports to the current period, so each lasts a whole window from now. A request
// ID that the shard already remembers keeps its result, because a client may have received that.
func (b *Batch) importRequests(handle *shardHandle) error {
	for _, imported := range b.command.Imports {
		requestHash := xxhash.Sum64(imported.RequestID)
		_, found, err := b.findRequest(handle, imported.RequestID, requestHash)
		if err != nil {
			return err
		}
		if !found {
			b.recordRequest(handle, imported.RequestID, requestHash, requestRecord{imported.Fingerprint, imported.Result, b.epoch})
		}
	}
	return nil
}
