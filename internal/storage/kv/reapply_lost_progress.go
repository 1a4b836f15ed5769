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

// isProgressLost reports whether a salvage may have dropped the position, or the key of a conflict that precedes r.
func (r reapplier) isProgressLost(hasPassed bool) (bool, error) {
	if !r.HasVersion4 {
		return false, nil
	}
	lostPosition, err := r.loadSuffixedRecord(lostPositionSuffix)
	if isLost := lostPosition.result.Version != 0; isLost || hasPassed || err != nil {
		return isLost, err
	}
	lostConflicts, err := r.loadSuffixedRecord(lostConflictsSuffix)
	if lostConflicts.result.Version == 0 || err != nil {
		return false, err
	}
	firstConflict, err := r.loadSuffixedRecord(firstConflictSuffix)
	return firstConflict.result.Version != 0 && uint64(firstConflict.epoch) <= lostConflicts.fingerprint, err
}
