package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/legacyreapply"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func makePositionLossKey(promotionCount uint32, suffix ...byte) []byte {
	return append(recordloss.MakeRequestKey(schema.ReapplicationPeriod, legacyreapply.AppendRecordID(nil, promotionCount, nil)), suffix...)
}

// recordLostProgress marks each generation whose records of schema.ReapplicationPeriod may be in loss. pending has the entries that
// follow the target's applied one, which has lastTerm.
func (s *scratchShard) recordLostProgress(loss recordloss.Loss, lastTerm base.Term, pending []raft.Entry) error {
	for _, entry := range pending {
		if entry.Kind == raft.EntryNormal && command.IsReapplication(entry.Data) {
			lastTerm = entry.Term
		}
	}
	applied := s.handle.Applied
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(applied.Term, applied.Index)}
	record := requestRecord{fingerprint: uint64(applied.Epoch), result: result} // Without an epoch, no undo removes it.
	state := s.handle.copyReapplyState()
	for generation := computeEndedGeneration(applied.Term); generation > 0; generation-- {
		lost := findLostClasses(loss, generation)
		if progress := state.FindProgress(generation); progress != nil {
			progress.LostRecords |= lost & progress.StoredRecords
			s.handle.reapplyState = state
			continue
		}
		// Below version.V5 the progress is in records too, so any loss may include it.
		if lost != 0 && generation <= computeEndedGeneration(lastTerm) {
			s.batch.writes.Set(s.handle.makeEngineKey(makePositionLossKey(uint32(generation), legacyreapply.LostConflictsSuffix)), record.appendTo(nil), nil)
			if lost&reapply.ShardRecords != 0 {
				s.batch.writes.Set(s.handle.makeEngineKey(makePositionLossKey(uint32(generation), legacyreapply.LostPositionSuffix)), record.appendTo(nil), nil)
			}
		}
	}
	return s.batch.Commit()
}

func findLostClasses(loss recordloss.Loss, generation base.Generation) (lost reapply.RecordClass) {
	isLost := func(prefix []byte) bool {
		return len(loss.Intersect(recordloss.Loss{recordloss.MakePrefixRange(recordloss.MakeRequestKey(schema.ReapplicationPeriod, prefix))})) > 0
	}
	if isLost(reapply.MakeShardPrefix(generation)) {
		lost |= reapply.ShardRecords
	}
	if isLost(reapply.MakeGenerationPrefix(generation)) {
		lost |= reapply.KeyRecords
	}
	return lost
}

// ClearLostProgress removes the marks of recordLostProgress for a last promotion below version.V5, unless mayHaveProgress returns
// true. It calls that only if there is such a mark.
func (p *SalvagePatch) ClearLostProgress(mayHaveProgress func() bool) {
	count := countPromotions(p.GetPlanID().Term)
	positionKey, conflictsKey := makePositionLossKey(count, legacyreapply.LostPositionSuffix), makePositionLossKey(count, legacyreapply.LostConflictsSuffix)
	isMark := func(record recordloss.Record) bool {
		return bytes.Equal(record.Key, positionKey) || bytes.Equal(record.Key, conflictsKey)
	}
	if slices.ContainsFunc(p.records, isMark) && !mayHaveProgress() {
		p.records = slices.DeleteFunc(p.records, isMark)
	}
}
