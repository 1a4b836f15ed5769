package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// listRevertRewinds returns the records of the rewinds that part adds, and the slot for the first.
func (s *reapplyShard) listRevertRewinds(
	part *command.Reapplication, installation reapply.Installation,
) (rewinds []command.RequestRecord, freeSlot uint32, _ error) {
	var ends []*command.RequestRecord
	for index := range part.Requests {
		if end := &part.Requests[index]; end.IsRevertEnd() || installation.Header != nil && new(end.GetOriginalEnd()).IsRevertEnd() {
			ends = append(ends, end)
		}
	}
	if len(ends) == 0 && installation.Overwrites == nil {
		return nil, 0, nil
	}
	records, freeSlot, err := s.batch.listSlots(s.handle, nil)
	// The new epochs cannot tell whether a revert has undone an earlier one that was put back too.
	isFirstRewind := len(ends) == 1 && !slices.ContainsFunc(records, func(record command.RequestRecord) bool { return record.Epoch >= installation.FirstEpoch })
	for _, end := range ends {
		original := end.GetOriginalEnd()
		rewind, generation := original.DecodeRevertEnd(), end.PastEpochs.GetFirstGeneration()
		isStart := func(record command.RequestRecord) bool {
			start := record.Rewind
			return !start.IsFinished && start.First == rewind.First && start.End == rewind.End && bytes.HasPrefix(start.Prefix, rewind.Prefix)
		}
		switch startIndex := slices.IndexFunc(records, isStart); {
		case startIndex >= 0 && !end.IsResolvedEnd():
			rewind = *records[startIndex].Rewind
		case s.handle.pins.findPin(generation) >= 0: // The promotion was of version.V6, so all that has returned has its PastEpochs.
			rewind.Generation, rewind.EndVersion, rewind.IsInexact = generation, installation.Version+1, !original.IsExactRevertEnd()
			rewind.IsInexact = rewind.IsInexact || installation.Header != nil && installation.Header.FollowsDiscardedRewind
		case end.IsResolvedEnd():
			rewind.Generation, rewind.EndVersion, rewind.IsInexact = cmp.Or(generation, installation.Header.Generation), installation.Version+1, true
			rewind.End = s.batch.epoch + 1
		case isFirstRewind && part.Reverted.End != 0:
			rewind = s.convertRewind(rewind, part.Reverted, end.Result.Version, installation.FirstEpoch)
		default:
			rewind = s.makeInexactRewind(rewind, end.Result.Version, installation)
		}
		rewind.IsFinished = true
		rewinds = append(rewinds, command.RequestRecord{Rewind: &rewind, PastEpochs: end.PastEpochs, ReappliedVersion: installation.Version})
	}
	if installation.Overwrites != nil {
		rewinds = append(rewinds, command.RequestRecord{Rewind: installation.Overwrites})
	}
	return rewinds, freeSlot, err
}

// makeInexactRewind covers all that original, whose end has version, may have removed. A reverted write may have had no net effect.
func (s *reapplyShard) makeInexactRewind(original command.Rewind, version base.Version, installation reapply.Installation) command.Rewind {
	rewind := command.Rewind{
		Prefix: original.Prefix, First: max(min(original.First, installation.FirstEpoch), 1), End: s.batch.epoch + 1, EndVersion: version, IsInexact: true,
	}
	if installation.Header == nil {
		return rewind
	}
	// The receipt of a reapplied part has the version of a later generation, even if it precedes the revert.
	promotionCount := min(uint32(s.FindIssuingGeneration(version)), s.term.CountPromotions())
	if nextVersion := base.ComputeVersion(base.MakeRecoveryTerm(promotionCount*base.RecoveriesPerGeneration), 0); nextVersion > version {
		rewind.FirstVersion = nextVersion
	} else { // After base.IsVersionBeyondGeneration, the versions of both generations can overlap.
		rewind.EndVersion = max(version, base.ComputeVersion(s.batch.entry.Term, s.batch.entry.Index))
	}
	return rewind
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

func (s *reapplyShard) storeRewinds(rewinds []command.RequestRecord, freeSlot uint32) {
	for index, record := range rewinds {
		record.Result = command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(s.batch.entry.Term, s.batch.entry.Index)}
		s.batch.storeSlot(s.handle, freeSlot+uint32(index), &record)
	}
}
