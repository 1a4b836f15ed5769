package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
)

func (s *reconciledShard) commitRestoration(record command.RequestRecord) {
	record.Result.Status = command.StatusApplied
	leader, isApplied := s.FindLeader(0), false
	request := command.Request{
		Command:   command.AppendRestoration(nil, []command.RequestRecord{record}),
		Responder: responderFunc(func(response *command.Response) { isApplied = response.Result.Status == command.StatusApplied }),
	}
	leader.Call(func() { leader.GetNode().SubmitInTerm(0, request) })
	s.WaitUntil("the restoration", time.Second, func() bool { return isApplied })
}

// startRestore commits the entries of `restore --prefix` through its only key. finishRestore commits the others, which
// import the request ID of omitted, a write of the backup outside the prefix.
func (s *reconciledShard) startRestore() (omitted *Operation, finishRestore func()) {
	rewind := command.Rewind{Prefix: s.makeKey("restored"), End: s.CreateSnapshot(time.Minute).Epoch}
	s.commitRestoration(command.RequestRecord{Rewind: &rewind})
	newRetry := func(next *command.Command) *Operation {
		return &Operation{Command: next, request: command.Request{Command: command.AppendCommand(nil, next)}}
	}
	s.retryTransaction(newRetry(&command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{s.makePut("restored0", 0)}}))
	omitted = newRetry(&command.Command{RequestID: []byte("omitted"), Writes: []command.Write{s.makePut("omitted0", 0)}})
	return omitted, func() {
		s.commitRestoration(command.RequestRecord{
			RequestID: omitted.Command.RequestID, Fingerprint: xxhash.Sum64(omitted.request.Command), Result: command.Result{Version: 2},
			Scope: command.Scope{{Presence: command.PresenceRemoved}, {Prefix: rewind.Prefix}},
		})
		rewind.IsFinished = true
		s.commitRestoration(command.RequestRecord{Rewind: &rewind})
	}
}

// exportRemoval promotes consistently, and returns the export of the removed writes.
func (s *reconciledShard) exportRemoval() []byte {
	removals := removalRecorder{}
	s.promoteAfterLoss(s.GetTopology().PrimarySite, failover.PromoteOptions{HoldWrites: true, CreateExport: removals.createExport})
	var file bytes.Buffer
	plan := s.ReadPlan()
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
	for _, transaction := range removals[plan.Report.Removal.ExportPath] {
		require.NoError(s.t, writer.WriteRemoval(transaction.Shard, &transaction.Reapplication))
	}
	require.NoError(s.t, writer.Flush())
	require.NotZero(s.t, file.Len())
	return file.Bytes()
}

// The promotion retains the keys of a restore that has succeeded, but not the request IDs that it imported.
func TestLostEndOfRestoreIsConflict(t *testing.T) {
	exportDropped := func(s *reconciledShard, isMerged bool) []byte {
		s.promoteAfterLoss(east, heldPromotion)
		file, summary := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(s.t, isMerged, len(summary.MergedShards) > 0)
		return file
	}
	for name, loseEntries := range map[string]func(s *reconciledShard, commitEntries func()) []byte{
		"removed": func(s *reconciledShard, commitEntries func()) []byte {
			s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
			s.RunFor(4 * time.Second)
			s.WaitBetweenSnapshotRounds()
			commitEntries()
			s.commitTransaction(s.makeAddition("unrelated0", 1))
			s.RunFor(100 * time.Millisecond)
			return s.exportRemoval()
		},
		"dropped": func(s *reconciledShard, commitEntries func()) []byte {
			s.cutLinkUntilAsync()
			commitEntries()
			s.commitTransaction(s.makeAddition("unrelated0", 1))
			return exportDropped(s, false)
		},
		"merged": func(s *reconciledShard, commitEntries func()) []byte {
			s.commitTransaction(s.makeAddition("unrelated0", 1))
			s.cutLinkUntilAsync()
			s.waitForThirdVoter()
			commitEntries()
			for slot := range 2 {
				s.rebuildNode(s.GetLayout(0)[slot])
				s.RunFor(10 * time.Second)
			}
			s.waitForThirdVoter().WipeDisk()
			return exportDropped(s, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				omitted, finishRestore := s.startRestore()
				reasons := s.applyExport(loseEntries(s, finishRestore))
				s.ResumeWrites()
				require.False(t, s.retryTransaction(omitted).Replayed, "I14: a request ID has returned without its write")
				require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, reasons)
				require.Equal(t, "1", s.readValue("unrelated0"))
			})
		})
	}
}

func TestWritesAfterDroppedRevertAreReapplied(t *testing.T) {
	for _, name := range []string{"entries", "merged", "merged without reverted key"} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				rewind := command.Rewind{Prefix: s.makeKey("balance0"), First: s.CreateSnapshot(time.Minute).Epoch}
				s.commitTransaction(s.makeAddition("unrelated0", 1))
				s.cutLinkUntilAsync()
				s.waitForThirdVoter()
				var reverted *Operation
				if name != "merged without reverted key" {
					reverted = s.commitTransaction(s.makeAddition("balance0", 100))
				}
				if rewind.End = s.CreateSnapshot(time.Minute).Epoch; reverted != nil {
					s.commitRestoration(command.RequestRecord{Rewind: &rewind})
					revert := &command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{{Key: rewind.Prefix, Delete: true}}}
					s.retryTransaction(&Operation{Command: revert, request: command.Request{Command: command.AppendCommand(nil, revert)}})
				}
				rewind.IsFinished = true
				s.commitRestoration(command.RequestRecord{Rewind: &rewind})
				payment := s.commitTransaction(s.makeAddition("balance0", 1))
				if name != "entries" {
					for slot := range 2 {
						s.rebuildNode(s.GetLayout(0)[slot])
						s.RunFor(10 * time.Second)
					}
					s.waitForThirdVoter().WipeDisk()
				}
				s.promoteAfterLoss(east, heldPromotion)
				file, summary := s.exportDisks(s.GetSiteNodes(east)...)
				require.Equal(t, name != "entries", len(summary.MergedShards) > 0)
				require.Empty(t, s.applyExport(file))
				s.ResumeWrites()
				require.True(t, s.retryTransaction(payment).Replayed)
				if reverted != nil {
					require.Equal(t, command.StatusPartlyReverted, s.retryTransaction(reverted).Status)
				}
				require.Equal(t, s.getLastState(), s.readContents())
			})
		})
	}
}

func TestKnownIssueDroppedRestoreBlocksLaterWrites(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		_, finishRestore := s.startRestore()
		finishRestore()
		s.commitTransaction(s.makePut("restored0", 0), s.makePut("payment0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		s.applyExport(file)
		contents := s.readContents()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, s.getLastState(), contents) })
	})
}
