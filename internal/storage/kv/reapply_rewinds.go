package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// listRevertRewinds returns the rewinds that the shard needs if r has writes or the end of a dropped revert, and the slot
// for the first. The export does not say which writes that revert removed, so those before its own become inexact.
// position is the version of the last Reapplication.
func (r reapplier) listRevertRewinds(position base.Version) (rewinds []command.Rewind, freeSlot uint32, _ error) {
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
		if position != r.Version {
			rewinds[0].Prefix = r.computeCommonPrefix()
		}
	}
	firstCommand, err := r.loadSuffixedRecord(recordedPartsSuffix)
	if err != nil {
		return nil, 0, err
	}
	if position == 0 {
		firstCommand.epoch = r.batch.epoch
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
