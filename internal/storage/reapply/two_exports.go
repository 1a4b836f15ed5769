package reapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A promotion that drops an apply exports those transactions again, with other positions. The exports of both promotions
// then continue from the keys at the later one. So a key that one of them writes counts as changed for the other, until
// that reaches the same write.

// isEarlierExport reports whether t is from the promotion before the last.
func (t *Transaction) isEarlierExport() bool { return t.header.Generation < t.context.LastGeneration }

func (t *Transaction) selectRecords(generation base.Generation) recordSet {
	return recordSet{t.shard, t.state, generation}
}

// isExportedAgain reports whether write was put back in the generation of t, and not made by a client of that.
func (t *Transaction) isExportedAgain(write *command.ExportedWrite) bool {
	return t.shard.FindIssuingGeneration(write.Version) < t.header.Generation
}

// loadOverlaps returns, for each write of part, the version that the other export gave its key, or zero. It returns nil
// if there is no other export.
func (t *Transaction) loadOverlaps(part *command.Reapplication) (versions []base.Version, err error) {
	if t.context.LastGeneration < 2 {
		return nil, nil
	}
	versions = make([]base.Version, len(part.Writes))
	for index := 0; index < len(versions) && err == nil; index++ {
		versions[index], err = t.records.loadOverlap(part.Writes[index].Key)
		if write := &part.Writes[index]; versions[index] <= write.PreviewedVersion { // The run would have deleted the record.
			versions[index] = 0
		}
	}
	return versions, err
}

// compareWithOtherExport notes in verdict which writes of part the other export has performed.
func (t *Transaction) compareWithOtherExport(part *command.Reapplication, verdict *Verdict) error {
	overlaps, err := t.loadOverlaps(part)
	for index, overlap := range overlaps {
		switch write := &part.Writes[index]; {
		case write.IsCondition:
		case write.Version <= overlap:
			verdict.hasRepeatedWrite = true
		default:
			verdict.hasNewWrite = true
		}
	}
	return err
}

// checkOverlaps finds a key whose write by the other export t was computed without.
func (t *Transaction) checkOverlaps(part *command.Reapplication) (conflict, error) {
	overlaps, err := t.loadOverlaps(part)
	for index, overlap := range overlaps {
		if overlap != 0 && overlap != part.Writes[index].Version {
			return conflict{command.StatusConditionFailed, index}, err
		}
	}
	return conflict{}, err
}

// updateOverlaps takes a part without a conflict, and its result of loadOverlaps.
func (t *Transaction) updateOverlaps(part *command.Reapplication, overlaps []base.Version) {
	for index, overlap := range overlaps {
		switch write := &part.Writes[index]; {
		case write.IsCondition:
		case write.Version == overlap:
			t.records.deleteOverlap(write.Key)
		case t.Verdict.isRepeated():
		case t.isEarlierExport():
			t.selectRecords(t.header.Generation+1).storeOverlap(write, t.header.Version)
		case t.isExportedAgain(write) && !t.isPassedByEarlierExport(write):
			t.selectRecords(t.header.Generation-1).storeOverlap(write, t.header.Version)
		}
	}
}

// isInterleavedWithOtherExport reports whether the epochs of this export's decisions may have transactions of the other one.
func (t *Transaction) isInterleavedWithOtherExport() bool {
	earlier := t.state.FindProgress(t.header.Generation - 1)
	return t.isEarlierExport() || earlier != nil && earlier.LastEpoch >= t.getFirstEpoch()
}

// isPassedByEarlierExport is true for an undone write, which that export never reaches again.
func (t *Transaction) isPassedByEarlierExport(write *command.ExportedWrite) bool {
	earlier := t.state.FindProgress(t.header.Generation - 1)
	return earlier != nil && write.Version <= earlier.UndonePosition
}

// findInstallation reports whether the other export has installed t. The versions of counters and of renumbered keys cannot tell.
func (t *Transaction) findInstallation() (bool, error) {
	if t.context.LastGeneration < 2 {
		return false, nil
	}
	return t.records.findMark(AppendID(nil, t.header.GetID()), markInstalled)
}

// recordInstallation stores what the other export needs to know about the installed part as a whole.
func (t *Transaction) recordInstallation(part *command.Reapplication) {
	generation, id := t.header.Generation, t.header.GetID()
	if t.isEarlierExport() {
		t.selectRecords(generation+1).storeMark(AppendID(nil, id), markInstalled, t.header.Version)
	}
	if id.Generation < generation {
		t.selectRecords(generation-1).storeMark(AppendID(nil, id), markInstalled, t.header.Version)
	}
	for index := range part.Requests {
		if request := &part.Requests[index]; request.Result.Counters != "" {
			t.recordPossibleRetry(request)
		}
	}
}

// recordPossibleRetry stores request if it may be the retry of a transaction of the earlier export. One that is from that export
// itself is not, and that can have a second execution of it after a revert.
func (t *Transaction) recordPossibleRetry(request *command.RequestRecord) {
	if first := request.PastEpochs.GetFirstGeneration(); t.header.Generation > 1 && (first == 0 || first >= t.header.Generation) {
		t.shard.StoreRetry(t.header.Generation, request)
	}
}

// recordRejection tells the earlier export about a rejection that the promotion of t has dropped.
func (t *Transaction) recordRejection(part *command.Reapplication) {
	if earlier := t.state.FindProgress(t.header.Generation - 1); earlier != nil && !t.header.IsDroppedDiscard() {
		earlier.HasDroppedRejection = true
		for _, request := range part.Requests {
			t.selectRecords(earlier.Generation).storeMark(request.RequestID, markLaterRejection, t.header.Version)
		}
	}
}

// recordMergedRejections follows every decision, because a merged transaction omits the rejections that it covers.
func (t *Transaction) recordMergedRejections() {
	if earlier := t.state.FindProgress(t.header.Generation - 1); earlier != nil && (t.header.LacksRejections || t.header.IsMerged && t.header.OriginalGeneration == 0) {
		earlier.MayLackRejections = true
	}
}

// storeMarks records what the installed write or condition does not show in its key. Unlike a client's command, a
// transaction causes no Event.
func (t *Transaction) storeMarks(write *command.ExportedWrite) {
	generation, version := t.header.Generation, t.header.Version
	mayBeAbsent := !write.IsCondition && (write.Delete || write.Expiry.IsSet())
	if mayBeAbsent && t.header.LastDiverged != 0 {
		t.records.storeReappliedAbsence(write.Key, version)
	}
	if generation > 1 && !t.isEarlierExport() && !t.isExportedAgain(write) {
		if write.IsCondition {
			t.selectRecords(generation-1).storeMark(write.Key, markLaterCondition, version)
		} else if mayBeAbsent {
			t.selectRecords(generation-1).storeMark(write.Key, markLaterDelete, version)
		}
	}
	if !write.IsAbsent {
		return
	}
	if t.isEarlierExport() {
		t.selectRecords(generation+1).storeMark(write.Key, markEarlierAbsence, version)
	}
	// A condition that is exported again also stores the mark of its dropped apply.
	if next := t.shard.FindIssuingGeneration(write.Version) + 1; next < generation {
		t.selectRecords(next).storeMark(write.Key, markEarlierAbsence, version)
	}
}

func (t *Transaction) findLaterMark(key []byte, mark keyMark) (bool, error) {
	if !t.isEarlierExport() {
		return false, nil
	}
	return t.records.findMark(key, mark)
}

// findExportedDelete tells whether the other export has deleted the absent key of write, or relies on its absence.
func (t *Transaction) findExportedDelete(write *command.ExportedWrite) (Evidence, error) {
	if isFound, err := t.findLaterMark(write.Key, markLaterDelete); isFound || err != nil {
		return EventFound, err
	}
	if !t.requiresValue(write) {
		return EventAbsent, nil
	}
	if t.header.Generation > 1 && !t.isExportedAgain(write) {
		if isFound, err := t.records.findMark(write.Key, markEarlierAbsence); isFound || err != nil {
			return EventFound, err
		}
	}
	if later := t.state.FindProgress(t.header.Generation + 1); later != nil && later.Legacy.LacksVersion4Records {
		return EventUnknown, nil
	}
	return EventAbsent, nil
}
