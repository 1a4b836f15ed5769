package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// listRevertRewinds returns the rewinds for the ends of dropped reverts among requests, and the slot for the first.
// firstEpoch is reapply.Progress.FirstEpoch.
func (s *reapplyShard) listRevertRewinds(requests []command.RequestRecord, firstEpoch base.Epoch) (rewinds []command.Rewind, freeSlot uint32, _ error) {
	var ends []command.RequestRecord
	for index := range requests {
		if requests[index].IsRevertEnd() {
			ends = append(ends, requests[index])
		}
	}
	if len(ends) == 0 {
		return nil, 0, nil
	}
	records, freeSlot, err := s.batch.listSlots(s.handle, nil)
	for _, end := range ends {
		rewind := end.DecodeRevertEnd()
		isStart := func(record command.RequestRecord) bool {
			start := record.Rewind
			return !start.IsFinished && start.First == rewind.First && start.End == rewind.End && bytes.HasPrefix(start.Prefix, rewind.Prefix)
		}
		if index := slices.IndexFunc(records, isStart); index >= 0 {
			rewind = *records[index].Rewind
		} else { // A reverted write may have had no net effect. The epochs of reapplied ones follow another site's clock.
			rewind.First, rewind.End = max(min(rewind.First, firstEpoch), 1), s.batch.epoch+1
			rewind.EndVersion, rewind.IsInexact = end.Result.Version, true
		}
		rewind.IsFinished = true
		rewinds = append(rewinds, rewind)
	}
	return rewinds, freeSlot, err
}

func (s *reapplyShard) storeRewinds(rewinds []command.Rewind, freeSlot uint32) {
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(s.batch.entry.Term, s.batch.entry.Index)}
	for index := range rewinds {
		s.batch.storeSlot(s.handle, freeSlot+uint32(index), &command.RequestRecord{Result: result, Rewind: &rewinds[index]})
	}
}
