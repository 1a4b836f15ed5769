package reconcile

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func commitRestoration(s *simtest.ReconciledShard, record command.RequestRecord) {
	record.Result.Status = command.StatusApplied
	leader, isApplied := s.FindLeader(0), false
	request := command.Request{
		Command:   command.AppendRestoration(nil, []command.RequestRecord{record}),
		Responder: sim.ResponderFunc(func(response *command.Response) { isApplied = response.Result.Status == command.StatusApplied }),
	}
	leader.Call(func() { leader.GetNode().SubmitInTerm(0, request) })
	s.WaitUntil("the restoration", time.Second, func() bool { return isApplied })
}

// startRestore commits the entries of `restore --prefix` through its only key. finishRestore commits the others, which
// import the request ID of omitted, a write of the backup outside the prefix.
func startRestore(s *simtest.ReconciledShard) (omitted *sim.Operation, finishRestore func()) {
	rewind := command.Rewind{Prefix: s.MakeKey("restored"), End: s.CreateSnapshot(time.Minute).Epoch}
	commitRestoration(s, command.RequestRecord{Rewind: &rewind})
	newRetry := func(next *command.Command) *sim.Operation {
		return &sim.Operation{Command: next, Request: command.Request{Command: command.AppendCommand(nil, next)}}
	}
	s.RetryTransaction(newRetry(&command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{s.MakePut("restored0", 0)}}))
	omitted = newRetry(&command.Command{RequestID: []byte("omitted"), Writes: []command.Write{s.MakePut("omitted0", 0)}})
	return omitted, func() {
		commitRestoration(s, command.RequestRecord{
			RequestID: omitted.Command.RequestID, Fingerprint: xxhash.Sum64(omitted.Request.Command), Result: command.Result{Version: 2},
			Scope: command.Scope{{Presence: command.PresenceRemoved}, {Prefix: rewind.Prefix}},
		})
		rewind.IsFinished = true
		commitRestoration(s, command.RequestRecord{Rewind: &rewind})
	}
}

// exportRemoval promotes consistently, and returns the export of the removed writes.
func exportRemoval(s *simtest.ReconciledShard) []byte {
	removals := sim.RemovalRecorder{}
	s.PromoteAfterLoss(s.GetTopology().PrimarySite, promotion.PromoteOptions{HoldWrites: true, CreateExport: removals.CreateExport})
	var file bytes.Buffer
	plan := s.ReadPlan()
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
	for _, transaction := range removals[plan.Report.Removal.ExportPath] {
		require.NoError(s.T, writer.WriteRemoval(transaction.Shard, &transaction.Reapplication))
	}
	require.NoError(s.T, writer.Flush())
	require.NotZero(s.T, file.Len())
	return file.Bytes()
}

// The promotion retains the keys of a restore that has succeeded, but not the request IDs that it imported.
func TestLostEndOfRestoreIsConflict(t *testing.T) {
	exportDropped := func(s *simtest.ReconciledShard, isMerged bool) []byte {
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(s.T, isMerged, len(summary.MergedShards) > 0)
		return file
	}
	for name, loseEntries := range map[string]func(s *simtest.ReconciledShard, commitEntries func()) []byte{
		"removed": func(s *simtest.ReconciledShard, commitEntries func()) []byte {
			s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
			s.RunFor(4 * time.Second)
			s.WaitBetweenSnapshotRounds()
			commitEntries()
			s.CommitTransaction(s.MakeAddition("unrelated0", 1))
			s.RunFor(100 * time.Millisecond)
			return exportRemoval(s)
		},
		"dropped": func(s *simtest.ReconciledShard, commitEntries func()) []byte {
			simtest.CutLinkUntilAsync(s.Cluster)
			commitEntries()
			s.CommitTransaction(s.MakeAddition("unrelated0", 1))
			return exportDropped(s, false)
		},
		"merged": func(s *simtest.ReconciledShard, commitEntries func()) []byte {
			s.CommitTransaction(s.MakeAddition("unrelated0", 1))
			simtest.CutLinkUntilAsync(s.Cluster)
			simtest.WaitForThirdVoter(s.Cluster)
			commitEntries()
			for slot := range 2 {
				rebuildNode(s, s.GetLayout(0)[slot])
				s.RunFor(10 * time.Second)
			}
			simtest.WaitForThirdVoter(s.Cluster).WipeDisk()
			return exportDropped(s, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				omitted, finishRestore := startRestore(s)
				reasons := s.ApplyExport(loseEntries(s, finishRestore))
				s.ResumeWrites()
				require.False(t, s.RetryTransaction(omitted).Replayed, "I14: a request ID has returned without its write")
				require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, reasons)
				require.Equal(t, "1", readValue(s, "unrelated0"))
			})
		})
	}
}

func TestWritesAfterDroppedRevertAreReapplied(t *testing.T) {
	for _, name := range []string{"entries", "merged", "merged without reverted key"} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				rewind := command.Rewind{Prefix: s.MakeKey("balance0"), First: s.CreateSnapshot(time.Minute).Epoch}
				s.CommitTransaction(s.MakeAddition("unrelated0", 1))
				simtest.CutLinkUntilAsync(s.Cluster)
				simtest.WaitForThirdVoter(s.Cluster)
				var reverted *sim.Operation
				if name != "merged without reverted key" {
					reverted = s.CommitTransaction(s.MakeAddition("balance0", 100))
				}
				if rewind.End = s.CreateSnapshot(time.Minute).Epoch; reverted != nil {
					commitRestoration(s, command.RequestRecord{Rewind: &rewind})
					revert := &command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{{Key: rewind.Prefix, Delete: true}}}
					s.RetryTransaction(&sim.Operation{Command: revert, Request: command.Request{Command: command.AppendCommand(nil, revert)}})
				}
				rewind.IsFinished = true
				commitRestoration(s, command.RequestRecord{Rewind: &rewind})
				payment := s.CommitTransaction(s.MakeAddition("balance0", 1))
				if name != "entries" {
					for slot := range 2 {
						rebuildNode(s, s.GetLayout(0)[slot])
						s.RunFor(10 * time.Second)
					}
					simtest.WaitForThirdVoter(s.Cluster).WipeDisk()
				}
				s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
				file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
				require.Equal(t, name != "entries", len(summary.MergedShards) > 0)
				require.Empty(t, s.ApplyExport(file))
				s.ResumeWrites()
				require.True(t, s.RetryTransaction(payment).Replayed)
				require.Equal(t, s.GetLastState(), s.ReadContents())
				if reverted != nil {
					require.False(t, s.RetryTransaction(reverted).Replayed)
					require.Equal(t, "101", readValue(s, "balance0"))
				}
			})
		})
	}
}

// applyDroppedRestore applies the export of a restore, and of a payment that writes one of its keys.
func applyDroppedRestore(s *simtest.ReconciledShard) (payment *sim.Operation) {
	simtest.CutLinkUntilAsync(s.Cluster)
	_, finishRestore := startRestore(s)
	finishRestore()
	payment = s.CommitTransaction(s.MakePut("restored0", 0), s.MakePut("payment0", 0))
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	s.ApplyExport(file)
	return payment
}

func TestKnownIssueDroppedRestoreBlocksLaterWrites(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		applyDroppedRestore(s)
		contents := s.ReadContents()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, s.GetLastState(), contents) })
	})
}

func TestWritesAfterDroppedRestoreReturnWithItsResolution(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		payment := applyDroppedRestore(s)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, slices.Compact(resolveItems(s, command.ReapplyForce, listOpenItems(s)...)))
		for index, name := range []string{"restored0", "payment0"} {
			require.Equal(t, string(payment.Command.Writes[index].Value), readValue(s, name))
		}
		s.ResumeWrites()
		require.True(t, s.RetryTransaction(payment).Replayed)
	})
}

// retryAfterUndoneRevert returns the result of a retry whose first execution an undone revert has brought back. Its second
// execution was dropped, reapplied, and removed by that undo.
func retryAfterUndoneRevert(s *simtest.ReconciledShard) command.Result {
	beforeWrite := s.CreateSnapshot(time.Minute).Epoch
	original := s.CommitTransaction(s.MakeAddition("balance0", 100))
	beforeRevert := s.CreateSnapshot(time.Minute).Epoch
	commitRewind(s, "balance", beforeWrite, true, command.Write{Key: s.MakeKey("balance0"), Delete: true})
	restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
	require.False(s.T, s.RetryTransaction(original).Replayed)
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
	restoreLink()
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	require.Empty(s.T, s.ApplyExport(file))
	s.ResumeWrites()
	require.True(s.T, s.RetryTransaction(original).Replayed)
	commitRewind(s, "balance", beforeRevert, true, command.Write{Key: s.MakeKey("balance0"), Value: []byte("100")})
	return s.RetryTransaction(original)
}

func TestApplyKeepsRecordOfRevertedWrite(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		require.True(t, retryAfterUndoneRevert(s).Replayed)
		require.Equal(t, "100", readValue(s, "balance0"))
	})
}
