package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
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
	for index := range entries {
		entry := &entries[index]
		if entry.Index != handle.Applied.Index+1 {
			return fmt.Errorf("shard=%d: entry index=%d does not follow applied index=%d", shard, entry.Index, handle.Applied.Index)
		}
		var result command.Result
		if entry.Kind == raft.EntryNormal && !handle.Applied.IsLogOnly {
			if result, err = b.applyCommand(handle, entry); err != nil {
				if errors.Is(err, ErrCorrupt) { // A command reads before it writes, so it has changed no key.
					handle.Fault = FaultApply
				}
				return fmt.Errorf("shard=%d: apply index=%d: %w", shard, entry.Index, err)
			}
			if result.Status != command.StatusApplied || result.Replayed {
				b.recordNoEffect(handle, entry.Index)
			}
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
	if b.command.Imports != nil { // An import leaves the clock unchanged, so a long restore expires nothing.
		return command.Result{Status: command.StatusApplied, Version: version}, b.importRequests(handle)
	}
	b.advanceClock(handle, entry)
	requestID := b.command.RequestID
	if len(requestID) == 0 {
		return b.executeCommand(handle, version)
	}
	requestHash, fingerprint := xxhash.Sum64(requestID), xxhash.Sum64(entry.Data)
	record, found, err := b.findRequest(handle, requestID, requestHash)
	switch {
	case err != nil:
		return command.Result{}, err
	case found && record.fingerprint != fingerprint:
		return command.Result{Status: command.StatusRequestIDReused}, nil
	case found:
		record.result.Replayed = true
		return record.result, nil
	}
	result, err := b.executeCommand(handle, version)
	if err == nil {
		b.recordRequest(handle, requestID, requestHash, requestRecord{fingerprint, result})
	}
	return result, err
}

// executeCommand checks the conditions of b.command and performs its writes.
func (b *Batch) executeCommand(handle *shardHandle, version base.Version) (command.Result, error) {
	b.key = appendSlotPrefix(b.key[:0], kindData, handle.Shard, handle.slot)
	for index, condition := range b.command.Conditions {
		b.key = append(b.key[:slotPrefixSize], condition.Key...)
		header, err := b.readHeader(b.key, versionSize)
		var current base.Version
		if err == nil && len(header) > 0 {
			current, _, err = splitValue(b.key, header)
		}
		if err != nil {
			return command.Result{}, err
		}
		if current != condition.Version {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: current}, nil
		}
	}
	b.value = codec.AppendUint64(b.value[:0], version)
	for _, write := range b.command.Writes {
		b.key = append(b.key[:slotPrefixSize], write.Key...)
		if write.Delete {
			b.writes.Delete(b.key)
			b.headers.Delete(b.key)
		} else {
			b.setReadable(b.key, b.value, write.Value)
		}
	}
	return command.Result{Status: command.StatusApplied, Version: version}, nil
}

// splitValue decodes the value of a kindData key.
func splitValue(key, stored []byte) (base.Version, []byte, error) {
	if len(stored) < versionSize {
		return 0, nil, makeRecordError(key)
	}
	return base.Version(binary.LittleEndian.Uint64(stored)), stored[versionSize:], nil
}

func (b *Batch) recordNoEffect(handle *shardHandle, index base.LogIndex) {
	b.key = appendIndexKey(b.key[:0], kindNoEffect, handle.Shard, index)
	b.writes.Set(b.key, nil, nil)
	handle.noEffectFirst, handle.noEffectLast = cmp.Or(handle.noEffectFirst, index), index
}

// HasEffect reports whether the applied normal entry at index performed its writes, as opposed to failing
// a condition or repeating a request ID. It may fail for an index that TrimArchive has passed, and fails
// for one that an installed snapshot covers.
func (s *Store) HasEffect(shard base.ShardID, index base.LogIndex) (bool, error) {
	record, err := s.findRecord(shard)
	if err != nil {
		return false, err
	}
	if index <= record.effectsKnownAfter || index > record.Applied.Index {
		return false, fmt.Errorf("%w: shard=%d, index=%d, expected above %d and at most %d",
			ErrEffectUnknown, shard, index, record.effectsKnownAfter, record.Applied.Index)
	}
	if index < record.noEffectFirst || index > record.noEffectLast {
		return true, nil
	}
	_, found, err := s.engine.Get(appendIndexKey(nil, kindNoEffect, shard, index), nil, 0)
	return !found, err
}
