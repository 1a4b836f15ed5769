package kv

import (
	"bytes"
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// IterateRequests yields the request IDs that the snapshot remembers. It stops after an error.
func (s *Snapshot) IterateRequests() iter.Seq2[command.RequestRecord, error] {
	return s.IterateRequestsAt(base.MaxEpoch)
}

// IterateRequestsAt is IterateRequests for the request IDs that an entry below epoch applied first.
func (s *Snapshot) IterateRequestsAt(epoch base.Epoch) iter.Seq2[command.RequestRecord, error] {
	return func(yield func(command.RequestRecord, error) bool) {
		prefix := appendKeyspacePrefix(nil, kindRequest, s.record.Shard, s.record.keyspace)
		err := scanRange(s.view, prefix, makePrefixEnd(prefix), func(key, value []byte) (bool, error) {
			record, err := decodeRequestRecord(value)
			if err != nil || len(key) <= keyspacePrefixSize+periodSize {
				return false, makeRecordError(key)
			}
			if record.epoch >= epoch || isReapplicationRecord(key[keyspacePrefixSize:]) {
				return true, nil
			}
			requestID := bytes.Clone(key[keyspacePrefixSize+periodSize:])
			return yield(command.RequestRecord{
				RequestID: requestID, Fingerprint: record.fingerprint, Result: record.result, Epoch: record.epoch,
			}, nil), nil
		})
		if err != nil {
			yield(command.RequestRecord{}, err)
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
