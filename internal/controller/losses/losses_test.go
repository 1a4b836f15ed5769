package losses

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
	"github.com/puvela/twinkv/internal/core/base"
)

const (
	fencedStore       = 1<<16 + 1
	fencedFingerprint = fencedStore<<32 + 7
	exportChecksum    = 100
	applyStateID      = 7
)

var applyState = &lossespb.ActiveState{Generation: 2, StateId: applyStateID}

type transition func(Ledger) (Ledger, error)

func makePromotionEvent(generation uint32) *twinkvv1.AuditEvent {
	return &twinkvv1.AuditEvent{Generation: generation, CurrentStores: []uint32{fencedStore + (generation-1)*uint32(base.StoreSerialGap)}}
}

func promoteTo(generation uint32, verdict Verdict) transition {
	return func(l Ledger) (Ledger, error) {
		return l.AddPromotion(makePromotionEvent(generation)).SetVerdict(generation, verdict), nil
	}
}

// exportWith records a complete export, after modify has changed it.
func exportWith(modify func(*twinkvv1.RecordExportRequest)) transition {
	description := &twinkvv1.RecordExportRequest{
		Generation: 2, Revision: 1, Checksum: exportChecksum, WriteCount: 10, Complete: true, StoreFingerprints: []uint64{fencedFingerprint},
	}
	modify(description)
	return func(l Ledger) (Ledger, error) { return l.AddExport(description) }
}

func applyFiles(conflictCount uint64, removalConflictCount *uint64, checksums ...uint64) transition {
	return func(l Ledger) (Ledger, error) {
		run := &twinkvv1.RecordApplyRequest{Generation: 2, Checksums: checksums, Dropped: &twinkvv1.AppliedExport{UnlistedCount: conflictCount}}
		if removalConflictCount != nil {
			run.Removed = &twinkvv1.AppliedExport{UnlistedCount: *removalConflictCount}
		}
		return l.AddApply(run, applyState)
	}
}

// makeWorkLists has two writes in each transaction.
func makeWorkLists(openCount, appliedCount, discardedCount uint64) []*twinkvv1.WorkListCounts {
	return []*twinkvv1.WorkListCounts{{
		Generation: 2, OpenCount: openCount, AppliedCount: appliedCount, DiscardedCount: discardedCount,
		OpenWriteCount: 2 * openCount, DiscardedWriteCount: 2 * discardedCount,
	}}
}

func applyWithConflicts(l Ledger) (Ledger, error) {
	return l.AddApply(&twinkvv1.RecordApplyRequest{Generation: 2, Checksums: []uint64{exportChecksum}, WorkLists: makeWorkLists(2, 0, 0)}, applyState)
}

func setWorkList(openCount, appliedCount, discardedCount uint64) transition {
	return func(l Ledger) (Ledger, error) {
		return l.SetWorkLists(makeWorkLists(openCount, appliedCount, discardedCount), applyState)
	}
}

func TestWriteCounts(t *testing.T) {
	transitions := []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(1, 0, 1), acceptLoss("")}
	for index, expected := range []struct {
		writes        *twinkvv1.WriteCounts
		conflictCount uint32
	}{
		{nil, 0},
		{&twinkvv1.WriteCounts{Dropped: 10, Open: 10, Provisional: true}, 0},
		{&twinkvv1.WriteCounts{Dropped: 10, Restored: 6, Open: 4}, 2},
		{&twinkvv1.WriteCounts{Dropped: 10, Restored: 6, Discarded: 2, Open: 2}, 1},
		{&twinkvv1.WriteCounts{Dropped: 10, Restored: 6, Discarded: 4}, 0},
	} {
		list := runTransitions(t, transitions[:index+1]...).ListMissingWrites()
		require.True(t, proto.Equal(expected.writes, list[0].Writes), "index=%d, writes=%v", index, list[0].Writes)
		require.Equal(t, expected.conflictCount, CountOpenConflicts(list))
	}
}

func TestExportAfterResumptionSupersedesLargerOne(t *testing.T) {
	exportEarly := exportWith(func(export *twinkvv1.RecordExportRequest) { export.Complete, export.WriteCount = false, 1000 })
	exportLate := exportWith(func(export *twinkvv1.RecordExportRequest) {
		export.Complete, export.Revision, export.Checksum = false, 2, exportChecksum+1
	})
	for _, early := range [][]transition{{promoteWithLoss, exportEarly}, {promoteWithLoss, exportEarly, applyFiles(990, nil, exportChecksum)}} {
		require.True(t, runTransitions(t, append(early, exportLate)...).ListMissingWrites()[0].HasUnappliedExport)
		promotion := runTransitions(t, append(early, exportLate, applyFiles(0, nil, exportChecksum+1))...).ListMissingWrites()[0]
		require.False(t, promotion.HasUnappliedExport)
		require.Zero(t, promotion.GetConflictCount())
	}
}

func TestSummaryNamesRecoveryThatMayHaveDroppedApply(t *testing.T) {
	transitions := []transition{promoteWithLoss, exportAll, applyFiles(0, nil, exportChecksum)}
	require.Equal(t, "every dropped write has been put back", runTransitions(t, transitions...).ListMissingWrites()[0].Summary)
	require.Contains(t, runTransitions(t, append(transitions, forceShardsAfterSync)...).ListMissingWrites()[0].Summary, "if recover-2.1 followed the apply")
}

func TestRecoveryReopensApplyThatHadNotReachedSync(t *testing.T) {
	applyBothFiles := applyFiles(0, new(uint64), 5, exportChecksum)
	for _, cause := range []lossespb.Cause{lossespb.Cause_CAUSE_RECOVER, lossespb.Cause_CAUSE_IMPORT} {
		transitions := []transition{promoteConsistently, exportAll, applyBothFiles, addRecovery(cause, 2, applyStateID-1)}
		promotion := runTransitions(t, transitions...).ListMissingWrites()[0]
		require.True(t, promotion.Open)
		require.True(t, promotion.HasUnappliedExport)
		require.Equal(t, "removed.jsonl", promotion.UnappliedRemovalPath)
		require.Zero(t, promotion.Writes.Restored)
		require.Equal(t, "applied not-exported", joinStates(runTransitions(t, append(transitions, applyBothFiles)...)))
	}
}

func acceptLoss(id string) transition {
	return func(l Ledger) (Ledger, error) {
		next, _, err := l.AcceptLoss(&twinkvv1.AcceptLossRequest{Id: id}, &twinkvv1.LossAcceptance{Reason: "the disks are destroyed"})
		return next, err
	}
}

func addRecovery(cause lossespb.Cause, generation uint32, syncStateID uint64) transition {
	event := &twinkvv1.AuditEvent{Generation: generation, StateId: 10, CurrentStores: []uint32{fencedStore + 2000}}
	return func(l Ledger) (Ledger, error) { return l.AddRecovery(cause, event, syncStateID), nil }
}

var (
	forceShards          = addRecovery(lossespb.Cause_CAUSE_RECOVER, 2, 0)
	forceShardsAfterSync = addRecovery(lossespb.Cause_CAUSE_RECOVER, 2, applyStateID)
)

func returnOtherCopy(l Ledger) (Ledger, error) {
	return l.AddReturnedStore(2, fencedFingerprint+1), nil
}

// runTransitions also checks that none of them modifies its argument.
func runTransitions(t *testing.T, transitions ...transition) (l Ledger) {
	for _, apply := range transitions {
		before := proto.CloneOf(l.Encode())
		next, err := apply(l)
		require.NoError(t, err)
		require.True(t, proto.Equal(before, l.Encode()))
		l = next
	}
	return l
}

func joinStates(l Ledger) string {
	var states []string
	for _, missing := range l.ListMissingWrites() {
		states = append(states, missing.State)
	}
	return strings.Join(states, " ")
}

var (
	promoteSafely       = promoteTo(2, Verdict{Revision: 1})
	promoteWithLoss     = promoteTo(2, Verdict{Revision: 1, MayHaveDroppedWrites: true})
	promoteConsistently = promoteTo(2, Verdict{Revision: 1, MayHaveDroppedWrites: true, RemovalPath: "removed.jsonl"})
	amendVerdict        = promoteTo(2, Verdict{Revision: 2, MayHaveDroppedWrites: true})
	exportAll           = exportWith(func(*twinkvv1.RecordExportRequest) {})
	exportSomeDisks     = exportWith(func(r *twinkvv1.RecordExportRequest) { r.Complete = false })
	applyExport         = applyFiles(0, nil, exportChecksum)
)

func exportOtherCopy(writeCount uint64) transition {
	return exportWith(func(r *twinkvv1.RecordExportRequest) {
		r.Checksum, r.WriteCount, r.StoreFingerprints = exportChecksum+1, writeCount, []uint64{fencedFingerprint + 1}
	})
}

func TestStatesAndPurge(t *testing.T) {
	exportAmended := exportWith(func(r *twinkvv1.RecordExportRequest) { r.Revision, r.MayHaveDroppedWrites = 2, true })
	exportNothing := exportWith(func(r *twinkvv1.RecordExportRequest) { r.Checksum, r.WriteCount = 0, 0 })
	applyOtherCopy := applyFiles(0, nil, exportChecksum+1)
	resolveAfterSync := func(l Ledger) (Ledger, error) {
		return l.SetWorkLists(makeWorkLists(0, 2, 0), &lossespb.ActiveState{Generation: 2, StateId: applyStateID + 1})
	}
	salvageShard, forceNextGeneration := addRecovery(lossespb.Cause_CAUSE_SALVAGE, 2, 0), addRecovery(lossespb.Cause_CAUSE_RECOVER, 3, 0)
	for name, test := range map[string]struct {
		expectedStates string
		transitions    []transition
	}{
		"no verdict":               {"unknown", []transition{promoteTo(2, Verdict{})}},
		"no data loss":             {"none", []transition{promoteSafely, exportAll}},
		"amended verdict":          {"not-exported", []transition{promoteSafely, amendVerdict}},
		"amending export":          {"exported", []transition{promoteSafely, exportAmended, promoteSafely}},
		"export without apply":     {"exported", []transition{promoteWithLoss, exportAll}},
		"apply":                    {"applied", []transition{promoteWithLoss, exportAll, applyExport}},
		"apply of split file":      {"applied", []transition{promoteWithLoss, exportAll, applyFiles(0, nil, 1, exportChecksum-1)}},
		"apply of other file":      {"exported", []transition{promoteWithLoss, exportAll, applyOtherCopy}},
		"conflict":                 {"in-conflict", []transition{promoteWithLoss, exportAll, applyFiles(1, nil, exportChecksum)}},
		"empty export":             {"none", []transition{promoteWithLoss, exportNothing}},
		"some disks":               {"partly-exported", []transition{promoteWithLoss, exportSomeDisks, applyExport}},
		"other disks add nothing":  {"applied", []transition{promoteWithLoss, exportSomeDisks, applyExport, exportAll}},
		"amendment after apply":    {"partly-exported", []transition{promoteWithLoss, exportAll, applyExport, amendVerdict}},
		"export after amendment":   {"applied", []transition{promoteWithLoss, exportAll, applyExport, amendVerdict, exportAmended}},
		"other copy returns":       {"partly-exported", []transition{promoteWithLoss, exportAll, applyExport, returnOtherCopy}},
		"later copy is exported":   {"exported", []transition{promoteWithLoss, exportAll, applyExport, returnOtherCopy, exportOtherCopy(11)}},
		"older copy is applied":    {"exported", []transition{promoteWithLoss, exportAll, returnOtherCopy, exportOtherCopy(9), applyOtherCopy}},
		"unapplied removal":        {"exported", []transition{promoteConsistently, exportNothing}},
		"only removal is applied":  {"not-exported", []transition{promoteConsistently, applyFiles(0, new(uint64), 5)}},
		"conflict of removal":      {"in-conflict", []transition{promoteConsistently, exportAll, applyFiles(0, new(uint64(1)), 5), applyExport}},
		"both files":               {"applied", []transition{promoteConsistently, exportAll, applyFiles(0, new(uint64), 5, exportChecksum)}},
		"apply before the verdict": {"applied", []transition{promoteTo(2, Verdict{}), applyFiles(0, new(uint64), 5), promoteConsistently, exportNothing}},
		"open conflict":            {"in-conflict", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(1, 1, 0)}},
		"applied conflicts":        {"applied", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(0, 2, 0)}},
		"discarded conflict":       {"resolved", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(0, 1, 1)}},
		"shard loses a conflict":   {"in-conflict", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(0, 1, 0)}},
		"rerun after that loss":    {"applied", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(0, 0, 0), applyExport}},
		"dropped resolution":       {"in-conflict", []transition{promoteWithLoss, exportAll, applyWithConflicts, setWorkList(0, 2, 0), setWorkList(1, 1, 0)}},
		"acceptance":               {"accepted", []transition{promoteWithLoss, exportAll, acceptLoss(""), exportAll, promoteWithLoss}},
		"disks after acceptance":   {"exported", []transition{promoteWithLoss, acceptLoss(""), exportAll}},
		"amended after acceptance": {"not-exported", []transition{promoteWithLoss, acceptLoss(""), amendVerdict}},
		"selective acceptance":     {"not-exported accepted", []transition{promoteWithLoss, forceShards, forceShards, acceptLoss("recover-2.1")}},
		"recovery after accepted":  {"none accepted not-exported", []transition{promoteSafely, forceShards, acceptLoss(""), forceShards}},
		"second promotion":         {"applied none", []transition{promoteWithLoss, exportAll, applyExport, promoteTo(3, Verdict{Revision: 1})}},
		"apply may be dropped":     {"exported not-exported", []transition{promoteWithLoss, exportAll, applyExport, forceShards}},
		"apply reached sync":       {"applied not-exported", []transition{promoteWithLoss, exportAll, applyExport, forceShardsAfterSync}},
		"resolution after sync":    {"exported not-exported", []transition{promoteWithLoss, exportAll, applyWithConflicts, resolveAfterSync, forceShardsAfterSync}},
		"salvage after apply":      {"applied not-exported", []transition{promoteWithLoss, exportAll, applyExport, salvageShard}},
		"earlier generation":       {"applied none not-exported", []transition{promoteWithLoss, exportAll, applyExport, promoteTo(3, Verdict{Revision: 1}), forceNextGeneration}},
		"accepted before recovery": {"exported not-exported", []transition{promoteWithLoss, exportAll, applyWithConflicts, acceptLoss(""), forceShards}},
		"accepted after recovery":  {"accepted accepted not-exported", []transition{promoteWithLoss, exportAll, applyExport, forceShards, acceptLoss(""), forceShards}},
		"forgotten promotion":      {"unknown none", []transition{promoteTo(3, Verdict{Revision: 1})}},
	} {
		t.Run(name, func(t *testing.T) {
			l := runTransitions(t, test.transitions...)
			require.Equal(t, test.expectedStates, joinStates(l))
			err := l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 1, Store: fencedStore, Fingerprint: fencedFingerprint})
			if open := ListOpen(&twinkvv1.Status{MissingWrites: l.ListMissingWrites()}); len(open) > 0 {
				require.ErrorContains(t, err, "it predates "+open[0].Id)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestPurgeKeepsStoresThatClosedPromotionDoesNotCover(t *testing.T) {
	l := runTransitions(t, promoteWithLoss, exportAll, applyExport)
	require.ErrorContains(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 1, Store: fencedStore, Fingerprint: fencedFingerprint + 1}), "this copy")
	require.ErrorContains(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 1, Store: fencedStore + 1}), "not its node's store")
	require.ErrorContains(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{}), "not its node's store")
}

func TestPurgeAfterForcedRecovery(t *testing.T) {
	l := runTransitions(t, promoteWithLoss, forceShards)
	require.Error(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 2, Store: fencedStore + 1999, StateId: 13}), "it was retired")
	require.Error(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 2, Store: fencedStore + 2000, StateId: 10}))
	require.NoError(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 2, Store: fencedStore + 2000, StateId: 13}))
}

func TestMergeTakesRecoveriesButNoProgress(t *testing.T) {
	l := runTransitions(t, promoteWithLoss, exportAll).Merge(runTransitions(t, promoteWithLoss, exportAll, applyExport, forceShardsAfterSync))
	require.Equal(t, "exported not-exported", joinStates(l))
	l = runTransitions(t, promoteSafely, forceShards, acceptLoss("")).Merge(runTransitions(t, promoteSafely, forceShards, forceShards))
	require.Equal(t, "none not-exported", joinStates(l))
}

func TestConvertedHistoryIsUnknown(t *testing.T) {
	convertHistory := func(Ledger) (Ledger, error) {
		return ConvertHistory(LegacyHistory{Generation: 2, Recoveries: []*twinkvv1.AuditEvent{{Generation: 1, StateId: 4}}, TrimmedStateID: 2}), nil
	}
	require.Equal(t, "unknown unknown", joinStates(runTransitions(t, convertHistory, promoteWithLoss)))
	require.Equal(t, "unknown none", joinStates(runTransitions(t, convertHistory, promoteSafely)))
	l := runTransitions(t, convertHistory, promoteWithLoss, exportAll, applyExport, acceptLoss(""))
	require.Equal(t, "accepted applied", joinStates(l))
	require.ErrorContains(t, l.CheckPurge(&twinkvv1.CheckPurgeRequest{Generation: 1, StateId: 2}), "are not recorded")
}

func TestRemovedWritesAreReleasedOnlyIfNoRecoveryCanNeedThem(t *testing.T) {
	isReleased := func(transitions ...transition) bool {
		l := runTransitions(t, append([]transition{promoteConsistently}, transitions...)...)
		return AreRemovedWritesReleased(&twinkvv1.Status{MissingWrites: l.ListMissingWrites()}, 2)
	}
	require.False(t, AreRemovedWritesReleased(nil, 2))
	require.False(t, isReleased(exportAll, applyExport))
	require.False(t, isReleased(applyFiles(0, new(uint64(1)))))
	require.False(t, isReleased(applyFiles(0, new(uint64)), forceShards))
	require.False(t, isReleased(applyFiles(0, new(uint64)), forceShardsAfterSync))
	require.True(t, isReleased(applyFiles(0, new(uint64))))
	require.True(t, isReleased(func(l Ledger) (Ledger, error) {
		next, _, err := l.AcceptLoss(&twinkvv1.AcceptLossRequest{DiscardRemovedWrites: true}, &twinkvv1.LossAcceptance{})
		return next, err
	}))
}

func TestAcceptanceIsRefusedWhileRemovalIsUnapplied(t *testing.T) {
	applyRemoval := applyFiles(0, new(uint64))
	for name, transitions := range map[string][]transition{
		"no apply":        {promoteConsistently},
		"other export":    {promoteConsistently, exportAll, applyExport},
		"withdrawn apply": {promoteConsistently, applyRemoval, forceShards},
	} {
		l := runTransitions(t, transitions...)
		for _, id := range []string{"", "promotion-2"} {
			next, err := acceptLoss(id)(l)
			require.ErrorIs(t, err, ErrRemovalUnapplied, name)
			require.ErrorContains(t, err, "twinkv dr reconcile apply removed.jsonl")
			require.True(t, next.IsEqual(l), name)
		}
	}
	require.Equal(t, "not-exported accepted", joinStates(runTransitions(t, promoteConsistently, forceShards, acceptLoss("recover-2.1"))))
	require.Equal(t, "accepted", joinStates(runTransitions(t, promoteConsistently, applyRemoval, acceptLoss(""))))
}

func TestExportsAreBounded(t *testing.T) {
	transitions := []transition{promoteWithLoss, exportAll, applyExport}
	for checksum := range uint64(2 * maxExportCount) {
		transitions = append(transitions, exportWith(func(r *twinkvv1.RecordExportRequest) { r.Checksum, r.Complete = checksum, false }))
	}
	l := runTransitions(t, transitions...)
	require.Len(t, l.entries[0].Exports, maxExportCount)
	require.Equal(t, "applied", joinStates(l))
}

func TestChecksumDependsOnlyOnLines(t *testing.T) {
	computeSum := func(reader io.Reader) uint64 {
		var checksum Checksum
		_, err := io.Copy(&checksum, reader)
		require.NoError(t, err)
		return checksum.GetSum()
	}
	sum := computeSum(strings.NewReader("first\nsecond\n"))
	require.Equal(t, sum, computeSum(iotest.OneByteReader(strings.NewReader("second\n\nfirst"))))
	require.Equal(t, sum, computeSum(strings.NewReader("first\n"))+computeSum(strings.NewReader("second\n")))
	require.NotEqual(t, sum, computeSum(strings.NewReader("firstsecond\n")))
	require.Zero(t, computeSum(strings.NewReader("")))
}
