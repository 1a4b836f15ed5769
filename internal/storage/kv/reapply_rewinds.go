package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
)

// listSupersededRanges returns the stored results of command.MakeSupersededRange for generation, and the key of the next.
func (b *Batch) listSupersededRanges(handle *shardHandle, generation uint32) (ranges []command.RequestRecord, freeKey []byte, _ error) {
	for {
		key := appendReapplicationID(appendPeriodPrefix(nil, handle.Shard, handle.keyspace, reapplicationPeriod), generation, nil)
		key = codec.AppendUvarint(append(key, 1), len(ranges))
		stored, isFound, err := b.loadRequestRecord(key)
		if !isFound {
			return ranges, key, err
		}
		record := command.RequestRecord{Result: stored.result}
		if record.DecodeAnnotation([]byte(stored.annotation)) != nil || len(record.Scope) != 1 {
			return nil, nil, makeRecordError(key)
		}
		ranges = append(ranges, record)
	}
}

func (b *Batch) storeSupersededRange(handle *shardHandle, record *command.RequestRecord) error {
	ranges, freeKey, err := b.listSupersededRanges(handle, uint32(record.Fingerprint))
	isDuplicate := func(other command.RequestRecord) bool {
		return other.Result == record.Result && other.Scope.IsEqual(record.Scope)
	}
	if err == nil && !slices.ContainsFunc(ranges, isDuplicate) {
		stored := requestRecord{result: record.Result, epoch: b.epoch, annotation: string(record.EncodeAnnotation())}
		b.writes.Set(freeKey, stored.appendTo(nil), nil)
	}
	return err
}

// checkSupersededWrites finds a write whose outcome a restore or a revert since the promotion has decided, although it
// did not have to change the key.
func (r reapplier) checkSupersededWrites() (command.Result, error) {
	ranges, _, err := r.batch.listSupersededRanges(r.handle, r.promotionCount)
	for _, superseded := range ranges {
		for index := range r.Writes {
			if superseded.SupersedesWrite(&r.Writes[index], r.Epoch) {
				return command.Result{Status: command.StatusSuperseded, FailedCondition: index}, nil
			}
		}
	}
	return command.Result{Status: command.StatusApplicable}, err
}

// listRevertRewinds returns the rewinds that the shard needs if r has writes or the end of a dropped revert, and the slot
// for the first. The export does not say which writes that revert removed, so those before its own become inexact.
func (r reapplier) listRevertRewinds(isLaterPart bool) (rewinds []command.Rewind, freeSlot uint32, _ error) {
	var lastWrite base.Version
	var ends []command.RequestRecord
	for _, request := range r.Requests {
		if request.IsRevertEnd() {
			ends = append(ends, request)
		} else if command.IsRewindRequestID(request.RequestID) {
			lastWrite = max(lastWrite, request.Result.Version)
		}
	}
	if !r.HasVersion4 || lastWrite == 0 && len(ends) == 0 {
		return nil, 0, nil
	}
	if lastWrite != 0 {
		rewinds = []command.Rewind{{End: r.batch.epoch + 1, EndVersion: lastWrite, IsFinished: true, IsInexact: true}}
		if !isLaterPart {
			rewinds[0].Prefix = r.computeCommonPrefix()
		}
	}
	firstCommand, err := r.loadSuffixedRecord(recordedPartsSuffix)
	if err != nil {
		return nil, 0, err
	}
	records, freeSlot, err := r.batch.listSlots(r.handle, nil)
	for _, end := range ends {
		rewind := end.DecodeRevertEnd()
		isStart := func(record command.RequestRecord) bool {
			start := record.Rewind
			return !start.IsFinished && start.First == rewind.First && start.End == rewind.End && bytes.HasPrefix(start.Prefix, rewind.Prefix)
		}
		if index := slices.IndexFunc(records, isStart); index >= 0 {
			rewind = *records[index].Rewind
		} else { // A reverted write may have had no net effect. The epochs of reapplied ones follow another site's clock.
			rewind.First, rewind.End = max(min(rewind.First, firstCommand.epoch), 1), r.batch.epoch+1
			rewind.EndVersion, rewind.IsInexact = end.Result.Version, true
		}
		rewind.IsFinished = true
		rewinds = append(rewinds, rewind)
	}
	return rewinds, freeSlot, err
}

// computeCommonPrefix returns the longest prefix of all written keys.
func (r reapplier) computeCommonPrefix() (prefix []byte) {
	for _, write := range r.Writes {
		if prefix == nil && !write.IsCondition {
			prefix = write.Key
		}
		for !write.IsCondition && !bytes.HasPrefix(write.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return prefix
}

func (r reapplier) storeRewinds(rewinds []command.Rewind, freeSlot uint32) {
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(r.term, r.batch.entry.Index)}
	for index := range rewinds {
		r.batch.storeSlot(r.handle, freeSlot+uint32(index), &command.RequestRecord{Result: result, Rewind: &rewinds[index]})
	}
}
