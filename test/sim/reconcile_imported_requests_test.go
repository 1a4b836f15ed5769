package sim

import (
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
	for name, isApplyDropped := range map[string]bool{"dropped apply": true, "retry after expiry": false} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				earlierFile, debit, _ := s.dropTransactions(heldPromotion)
				s.promoteAgain(false)
				s.Rejoin(west)
				s.WaitUntilSettled()
				s.ResumeWrites()
				imported := newOperation("imported", s.makeAddition("imported0", -1))
				if isApplyDropped { // The rejection takes the first slot of the request ID.
					require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(imported).Status)
				}
				s.commitRestoration(command.RequestRecord{
					RequestID: imported.Command.RequestID, Fingerprint: command.ComputeFingerprint(imported.request.Command),
					Result: command.Result{Version: 2},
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
				if s.commitTransaction(s.makeAddition("unrelated0", 1)); !isApplyDropped {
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
