package checker

import (
	"testing"

	"github.com/puvela/twinkv/test/independent/record"
)

// amendReport makes the original report claim no-data-loss, and returns the true report, which amends it.
func (f *fixture) amendReport() *record.Promotion {
	final := *f.promotion
	final.Amendments = []record.Amendment{{Evidence: "a returning disk"}}
	f.addEvent(62, 63, record.Event{Kind: record.EventFinalReport, Promotion: &final})
	f.promotion.Verdict, f.promotion.Shards, f.promotion.PossiblyMissingStateIDs = record.VerdictNoDataLoss, nil, nil
	f.promotion.HasFalseEvidence = true
	return &final
}

// restoreExport puts the dropped write back at second 63.
func (f *fixture) restoreExport() {
	f.addEvent(63, 63, record.Event{Kind: record.EventRestoration, Generation: 1})
	restored := makeItem(keyA, 16, f.asyncWrite)
	f.lateGet.Items[0], f.readBack.Items[1], f.newWrite.Conditions[0].Version = restored, restored, 16
}

// amendByUnusedState adds an amendment although the evidence was true.
func (f *fixture) amendByUnusedState() *record.Promotion {
	final := &record.Promotion{Generation: 2, HighestAckedStateID: 3, PossiblyMissingStateIDs: []uint64{2, 3}, Amendments: []record.Amendment{{}}}
	f.addEvent(62, 63, record.Event{Kind: record.EventFinalReport, Promotion: final})
	f.promotion.MayHaveUnusedState, f.promotion.HighestAckedStateID = true, 2
	return final
}

func TestVerdicts(t *testing.T) {
	runCorrectRecords(t, map[string]func(*fixture){
		"an amendment of false evidence": func(f *fixture) { f.amendReport() },
		"a consistent promotion": func(f *fixture) {
			f.promotion.Consistent = true
			f.addOtherShardWrite(38, 2)
			f.cutStatus.SingleSiteWriteCount = nil
		},
		"a restoration": func(f *fixture) { f.restoreExport(); f.addRead(61, keyA, 0, makeItem(keyA, 15, f.syncWrite)) },
		"a restored write in both sites": func(f *fixture) {
			f.restoreExport()
			f.lateGet.RequireBothSites, f.asyncWrite.Attempts = true, append(f.asyncWrite.Attempts, makeReplay(72, 16, 7))
		},
		"an amendment by an unused state": func(f *fixture) { f.amendByUnusedState() },
		"a site lost in a switchover": func(f *fixture) {
			f.promotion.HighestFencedSiteStateID = 2
			f.addEvent(49, 61, record.Event{Kind: record.EventSwitchover})
		},
	})
	runWrongRecords(t, []wrongRecord{
		{PromiseAmendments, "false evidence without an amendment", func(f *fixture) { f.amendReport().Amendments = nil }},
		{PromiseAmendments, "an amendment despite true evidence", func(f *fixture) { f.amendReport(); f.promotion.HasFalseEvidence = false }},
		{PromiseLinearizable, "a loss that only an amendment by an unused state covers", func(f *fixture) {
			f.amendByUnusedState()
			f.promotion.Shards = nil
		}},
		{PromiseAmendments, "an unused state that adds an earlier one", func(f *fixture) {
			f.amendByUnusedState().PossiblyMissingStateIDs = []uint64{1, 2, 3}
		}},
		{PromiseReport, "an amendment without the lost state", func(f *fixture) { f.amendReport().Shards[0].PossiblyMissingStateIDs = nil }},
		{PromiseReport, "a proof from a statement", func(f *fixture) {
			f.promotion.Basis, f.promotion.ExpectedBasis = record.BasisProven, record.BasisAttested
		}},
		{PromiseReport, "accepted refuted evidence", func(f *fixture) { f.addEvent(56, 57, record.Event{Kind: record.EventFalseEvidence}) }},
		{PromiseReport, "forgotten states on current disks", func(f *fixture) { f.reportOnlyStatesAbove(1); f.promotion.RestartedNodes = nil }},
		{PromiseReport, "a fenced site's state without a switchover", func(f *fixture) { f.promotion.HighestFencedSiteStateID = 1 }},
		{PromiseConsistency, "no return to a snapshot", func(f *fixture) { f.promotion.MustBeConsistent = true }},
		{PromiseConsistency, "a write without an earlier one", func(f *fixture) { f.promotion.Consistent = true; f.addOtherShardWrite(46, 2) }},
		{PromiseLinearizable, "a write that is not restored", func(f *fixture) {
			f.restoreExport()
			f.lateGet.Items[0] = makeItem(keyA, 15, f.syncWrite)
		}},
		{PromiseReport, "a dropped write before its restoration", func(f *fixture) {
			f.restoreExport()
			f.addRead(61, keyA, 0, makeItem(keyA, 16, f.asyncWrite))
		}},
		{PromiseBothSitesReads, "a removed write that is restored later", func(f *fixture) {
			f.restoreExport()
			f.Events[0].Start = 43e9
			f.addRead(44, keyA, 0, makeItem(keyA, 16, f.asyncWrite)).RequireBothSites = true
		}},
		{PromiseDeduplication, "a restored write that is applied again", func(f *fixture) {
			f.restoreExport()
			f.asyncWrite.Attempts = append(f.asyncWrite.Attempts, makeAcknowledgment(72, secondGeneration+18, 5))
		}},
	})
}

// TestRejectionsThatSurvive varies "an abandoned attempt that outlives its dropped rejection".
func TestRejectionsThatSurvive(t *testing.T) {
	changeRejection := func(change func(*record.Write)) func(*fixture) {
		return func(f *fixture) {
			f.promotion.FencedAt = 54e9
			f.abandonAndRejectNewWrite(51)
			change(f.newWrite)
		}
	}
	runWrongRecords(t, []wrongRecord{
		{PromiseNotApplied, "in both sites", changeRejection(func(w *record.Write) { w.RequireBothSites = true })},
		{PromiseNotApplied, "in sync", changeRejection(func(w *record.Write) { w.Attempts[1].StateID = 1 })},
		{PromiseNotApplied, "after the promotion", changeRejection(func(w *record.Write) { w.Attempts[1].Interval = makeCall(62, 63).Interval })},
		{PromiseDeduplication, "before a sync status", func(f *fixture) {
			f.addStatus(26, 1, 1, "east")
			f.rejected.Attempts = append(f.rejected.Attempts, makeFailure(64, record.CodeConditionFailed, record.OutcomeNotApplied, 15))
		}},
	})
}
