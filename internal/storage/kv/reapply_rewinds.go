package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// listRevertRewinds returns the rewinds for the ends of dropped reverts in part, and the slot for the first.
// firstEpoch is reapply.Progress.FirstEpoch. firstVersion is a lower bound of the versions of the current generation, or zero below version.V6.
func (s *reapplyShard) listRevertRewinds(
	part *command.Reapplication, firstEpoch base.Epoch, firstVersion base.Version,
) (rewinds []command.Rewind, freeSlot uint32, _ error) {
	requests := part.Requests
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
	// The new epochs cannot tell whether a revert has undone an earlier one that was put back too.
	isFirstRewind := len(ends) == 1 && !slices.ContainsFunc(records, func(record command.RequestRecord) bool { return record.Epoch >= firstEpoch })
	for _, end := range ends {
		rewind := end.DecodeRevertEnd()
		isStart := func(record command.RequestRecord) bool {
			start := record.Rewind
			return !start.IsFinished && start.First == rewind.First && start.End == rewind.End && bytes.HasPrefix(start.Prefix, rewind.Prefix)
		}
		if index := slices.IndexFunc(records, isStart); index >= 0 {
			rewind = *records[index].Rewind
		} else if isFirstRewind && part.Reverted.End != 0 {
			rewind = s.convertRewind(rewind, part.Reverted, end.Result.Version, firstEpoch)
		} else { // A reverted write may have had no net effect. The epochs of reapplied ones follow another site's clock.
			rewind.First, rewind.End = max(min(rewind.First, firstEpoch), 1), s.batch.epoch+1
			rewind.EndVersion, rewind.IsInexact = end.Result.Version, true
			if firstVersion > rewind.EndVersion { // The receipt of a reapplied part has a new version, even if it precedes the revert.
				rewind.FirstVersion = firstVersion
			} else if firstVersion != 0 { // After base.IsVersionBeyondGeneration, the versions of both generations can overlap.
				rewind.EndVersion = max(rewind.EndVersion, base.ComputeVersion(s.batch.entry.Term, s.batch.entry.Index))
			}
		}
		rewind.IsFinished = true
		rewinds = append(rewinds, rewind)
	}
	return rewinds, freeSlot, err
}

// convertRewind returns the exact form of original, whose end has version. It selects the retained request IDs by their epochs,
// which precede firstEpoch, and the reapplied ones by their versions.
func (s *reapplyShard) convertRewind(original command.Rewind, reverted command.RevertedVersions, version base.Version, firstEpoch base.Epoch) command.Rewind {
	converted := command.Rewind{
		Prefix: original.Prefix, First: max(min(original.First, firstEpoch), 1), End: s.batch.epoch + 1, FirstVersion: reverted.First, EndVersion: reverted.End,
	}
	if reverted.End == command.NoRevertedVersion {
		converted.End, converted.EndVersion = max(min(original.End, firstEpoch), 1), version
	} else if reverted.First != 0 {
		converted.First = max(firstEpoch, 1)
	}
	return converted
}

func (s *reapplyShard) storeRewinds(rewinds []command.Rewind, freeSlot uint32) {
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(s.batch.entry.Term, s.batch.entry.Index)}
	for index := range rewinds {
		s.batch.storeSlot(s.handle, freeSlot+uint32(index), &command.RequestRecord{Result: result, Rewind: &rewinds[index]})
	}
}
