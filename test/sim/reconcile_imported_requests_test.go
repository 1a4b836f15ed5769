package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
)

// A restore and `dr reconcile apply` both store request IDs with versions of earlier generations. A merged export must
// have those of a dropped apply, and no conflict for those of a restore in the last retained epoch.
func TestRetainedImportDoesNotConflictWithMergedExport(t *testing.T) {
	newOperation := func(requestID string, write command.Write) *Operation {
		next := &command.Command{RequestID: []byte(requestID), Writes: []command.Write{write}}
		return &Operation{Command: next, request: command.Request{Command: command.AppendCommand(nil, next)}}
	}
	for name, test := range map[string]struct{ isApplyDropped, isInLaterSlot bool }{
		"dropped apply": {true, true}, "retry after expiry": {false, false}, "dropped apply and retry after expiry": {true, false},
	} {
		isApplyDropped := test.isApplyDropped
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				earlierFile, debit, _ := s.dropTransactions(heldPromotion)
				s.promoteAgain(false)
				s.Rejoin(west)
				s.WaitUntilSettled()
				s.ResumeWrites()
				imported := newOperation("imported", s.makeAddition("imported0", -1))
				if test.isInLaterSlot { // The rejection takes the first slot of the request ID.
					require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(imported).Status)
				}
				s.commitRestoration(command.RequestRecord{
					RequestID: imported.Command.RequestID, Fingerprint: command.ComputeFingerprint(imported.request.Command),
					Result: command.Result{Version: 2}, IsImported: !test.isInLaterSlot, // A later slot needs no mark.
				})
				s.cutLinkUntilAsync()
				s.waitForThirdVoter()
				if isApplyDropped {
					require.Empty(t, s.applyExport(earlierFile))
				}
				s.commitTransaction(s.makeAddition("dropped0", 1))
				for slot := range 2 {
					s.rebuildNode(s.GetLayout(0)[slot])
					s.RunFor(10 * time.Second)
				}
				s.waitForThirdVoter().WipeDisk()
				s.promoteAfterLoss(east, failover.PromoteOptions{})
				file, summary := s.exportDisks(s.GetSiteNodes(east)...)
				require.NotEmpty(t, summary.MergedShards)
				if s.commitTransaction(s.makeAddition("unrelated0", 1)); !test.isInLaterSlot {
					s.expireRequestIDs()
					require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(imported).Status)
				}
				require.Empty(t, s.applyExport(file))
				require.Equal(t, "1", s.readValue("dropped0"))
				require.Equal(t, isApplyDropped, s.retryTransaction(debit).Replayed)
			})
		})
	}
}

// A salvage can lose the position of an apply, and keep the request IDs that it stored.
func TestMergedExportHasReappliedRequestIDsWithoutPosition(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		file, debit, _ := s.dropTransactions(heldPromotion)
		s.rejoinAndCutLink()
		require.Empty(t, s.applyExport(file))
		s.discardLogEntries()
		for slot := range 2 {
			database := s.GetLayout(0)[slot].Storage.State.GetEngine()
			batch := database.NewWriteBatch()
			for keyspace := range byte(2) { // The request records of shard 0 in period 0.
				for _, key := range s.GetLayout(0)[slot].listStateKeys([]byte{'r', 0, 0, 0, 0, keyspace, 0, 0, 0, 0}) {
					batch.Delete(key)
				}
			}
			require.Positive(t, batch.GetSize())
			require.NoError(t, errors.Join(batch.Commit(), database.Flush()))
		}
		s.promoteAfterLoss(west, heldPromotion)
		require.NotEmpty(t, s.requireFullRecovery(s.GetSiteNodes(west)[:2]...).MergedShards)
		s.ResumeWrites()
		require.True(t, s.retryTransaction(debit).Replayed)
	})
}
