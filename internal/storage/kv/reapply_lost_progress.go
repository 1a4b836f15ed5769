package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

func makePositionLossKey(promotionCount uint32, suffix ...byte) []byte {
	return append(recordloss.MakeRequestKey(schema.ReapplicationPeriod, appendReapplicationID(nil, promotionCount, nil)), suffix...)
}

// recordLostProgress marks each generation whose records of schema.ReapplicationPeriod may be in loss. pending has the entries that
// follow the target's applied one.
func (m *merger) recordLostProgress(loss recordloss.Loss, pending []raft.Entry) error {
	lastTerm := m.target.GetApplied().Term
	for _, entry := range pending {
		if entry.Kind == raft.EntryNormal && command.IsReapplication(entry.Data) {
			lastTerm = entry.Term
		}
	}
	applied := m.handle.Applied
	result := command.Result{Status: command.StatusApplied, Version: base.ComputeVersion(applied.Term, applied.Index)}
	record := requestRecord{fingerprint: uint64(applied.Epoch), result: result} // Without an epoch, no undo removes it.
	state := m.handle.copyReapplyState()
	for generation := computeEndedGeneration(applied.Term); generation > 0; generation-- {
		lost := findLostClasses(loss, generation)
		if progress := state.FindProgress(generation); progress != nil {
			progress.LostRecords |= lost & progress.StoredRecords
			m.handle.reapplyState = state
			continue
		}
		// Below version.V5 the progress is in records too, so any loss may include it.
		if lost != 0 && generation <= computeEndedGeneration(lastTerm) {
			m.batch.writes.Set(m.handle.makeEngineKey(makePositionLossKey(uint32(generation), lostConflictsSuffix)), record.appendTo(nil), nil)
			if lost&reapply.ShardRecords != 0 {
				m.batch.writes.Set(m.handle.makeEngineKey(makePositionLossKey(uint32(generation), lostPositionSuffix)), record.appendTo(nil), nil)
			}
		}
	}
	if err := m.batch.Commit(); err != nil {
		return err
	}
	m.state.foldChanges()
	return nil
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

// markUndecidedCommand takes a command that a salvage could not evaluate. Its records of schema.ReapplicationPeriod may exist on
// another replica.
func (m *merger) markUndecidedCommand(decoded *command.Command) {
	m.handle.updateReapplyState(func(state *reapply.State) {
		if exported := decoded.Reapplication; exported != nil && !exported.IsDryRun {
			state.MarkUndecided(exported.Generation)
		} else if decoded.IsSupersededRange() {
			state.MarkStored(base.Generation(decoded.Imports[0].Fingerprint), reapply.ShardRecords)
		}
	})
}

// markInterruptedJob takes a command.JobReapplication that a salvage ends between two of its installations.
func (m *merger) markInterruptedJob(job *staging.Job) {
	if header, err := command.DecodeReapplication([]byte(job.Descriptor)); err == nil && job.Result.Status == command.StatusApplied {
		m.handle.updateReapplyState(func(state *reapply.State) { state.MarkInterrupted(header.Generation, header.Version) })
	}
}

// ClearLostProgress removes the marks of recordLostProgress for a last promotion below version.V5, unless mayHaveProgress returns
// true. It calls that only if there is such a mark.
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
