package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func makePositionLossKey(promotionCount uint32, suffix ...byte) []byte {
	return append(makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, promotionCount, nil)), suffix...)
}

// recordLostProgress marks each generation whose records of reapplicationPeriod may be in loss. pending has the entries that
// follow the target's applied one.
func (m *merger) recordLostProgress(loss Loss, pending []raft.Entry) error {
	lastTerm := m.target.GetApplied().Term
	for _, entry := range pending {
		if entry.Kind == raft.EntryNormal && command.IsReapplication(entry.Data) {
			lastTerm = entry.Term
		}
	}
	applied := m.handle.Applied
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(applied.Term, applied.Index)}
	record := requestRecord{fingerprint: uint64(applied.Epoch), result: result} // Without an epoch, no undo removes it.
	for count := countPromotions(lastTerm); count > 0; count-- {
		markPrefix := func(prefix []byte, suffix byte) {
			if len(loss.intersectLoss(Loss{makePrefixRange(prefix)})) > 0 {
				m.batch.writes.Set(m.handle.makeEngineKey(makePositionLossKey(count, suffix)), record.appendTo(nil), nil)
			}
		}
		markPrefix(makePositionLossKey(count), lostPositionSuffix)
		markPrefix(makeRequestLossKey(reapplicationPeriod, codec.AppendUvarint(nil, count)), lostConflictsSuffix)
	}
	if err := m.batch.Commit(); err != nil {
		return err
	}
	m.state.foldChanges()
	return nil
}

// ClearLostProgress removes the marks of recordLostProgress for the last promotion, unless mayHaveProgress returns true. It calls
// that only if there is such a mark.
func (p *SalvagePatch) ClearLostProgress(mayHaveProgress func() bool) {
	count := countPromotions(p.GetPlanID().Term)
	positionKey, conflictsKey := makePositionLossKey(count, lostPositionSuffix), makePositionLossKey(count, lostConflictsSuffix)
	isMark := func(record storedItem) bool {
		return bytes.Equal(record.Key, positionKey) || bytes.Equal(record.Key, conflictsKey)
	}
	if slices.ContainsFunc(p.records, isMark) && !mayHaveProgress() {
		p.records = slices.DeleteFunc(p.records, isMark)
	}
}

// isProgressLost reports whether a salvage may have dropped the position, or a record of a key that decides the result of r.
// position is the version of the last Reapplication.
func (r reapplier) isProgressLost(position base.Version, hasPassed bool) (bool, error) {
	if !r.HasVersion4 {
		return false, nil
	}
	lostPosition, err := r.loadSuffixedRecord(lostPositionSuffix)
	if isLost := lostPosition.result.Version != 0; isLost || err != nil {
		return isLost, err
	}
	lostConflicts, err := r.loadSuffixedRecord(lostConflictsSuffix)
	if lostConflicts.result.Version == 0 || err != nil {
		return false, err
	}
	firstCommand, err := r.loadSuffixedRecord(recordedPartsSuffix)
	switch {
	case err != nil:
		return false, err
	case position != 0 && firstCommand.result.Version == 0: // Below version.V4, only the records of its keys show a conflict.
		return true, nil
	case hasPassed:
		return false, nil
	// The export of another promotion stores records of keys without a conflict. A started transaction was checked as a whole.
	case countPromotions(r.term) > 1 && position != r.Version:
		return true, nil
	}
	firstConflict, err := r.loadSuffixedRecord(firstConflictSuffix)
	return firstConflict.result.Version != 0 && uint64(firstConflict.epoch) <= lostConflicts.fingerprint, err
}

// findLostTransaction is findPartialTransaction after a salvage of the last promotion's position, which may have been within
// a transaction. It returns the version of the mark. A client's command must not depend on it, because version.V3 ignores the mark.
func (r reapplier) findLostTransaction() (transaction base.Version, isHeld bool, err error) {
	mark, err := r.loadSuffixedRecord(lostPositionSuffix)
	if err != nil || mark.result.Version == 0 || r.hasClientCommand() || r.promotionCount != countPromotions(r.term) {
		return 0, false, err
	}
	release, err := r.loadSuffixedRecord(releaseSuffix)
	return mark.result.Version, release.result.Version != mark.result.Version, err
}
