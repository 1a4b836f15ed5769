package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// All payments are of one epoch and one counter, and each also replaces the same long value.
func TestEachExportReturnsAdditionsAsDeltas(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		commitPayment(s, "opening0", 100)
		var retried, credit *sim.Operation
		file := loseWrites(s, func() {
			s.CommitTransaction(s.MakePut("note0", 100))
			credit = s.CommitTransaction(s.MakeAddition("balance0", 10), s.MakePut("note0", 100))
			retried = commitPayment(s, "retried0", 200)
			commitPayment(s, "uncovered0", -310)
			s.CommitTransaction(s.MakeAddition("balance0", 4000), s.MakePut("note0", 100))
		})
		note := s.GetLastState()[string(s.MakeKey("note0"))]
		commitPayment(s, "new0", -50)
		require.False(t, s.RetryTransaction(retried).Replayed)
		expireRequestIDs(s)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, s.ApplyExport(file))
		require.Equal(t, []string{"4260", ""}, []string{readValue(s, "balance0"), readValue(s, "uncovered0")})
		require.Equal(t, note, s.ReadContents()[string(s.MakeKey("note0"))])
		require.True(t, s.RetryTransaction(credit).Replayed)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, "3950", readValue(s, "balance0"))
	})
}

// The second promotion takes back the first export's additions, a resolution, and the additions of clients between those.
func TestAdditionsReturnOnceAfterTwoPromotions(t *testing.T) {
	removeWrites := func(s *simtest.ReconciledShard, commitWrites func()) []byte {
		enterMaintenance(s)
		commitWrites()
		s.RunFor(100 * time.Millisecond)
		defer s.ResumeWrites()
		return exportRemoval(s)
	}
	mergeWrites := func(s *simtest.ReconciledShard, commitWrites func()) []byte {
		defer simtest.CutLinkUntilAsync(s.Cluster)()
		commitWrites()
		discardLogEntries(s)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		file, summary := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.NotEmpty(s.T, summary.MergedShards)
		return file
	}
	for name, loseWrites := range map[string]writeLoss{"removed": removeWrites, "merged": mergeWrites} {
		for _, newAmount := range []int64{0, 1000} {
			t.Run(fmt.Sprint(name, "/new_amount=", newAmount), func(t *testing.T) {
				simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
					s.CreateSnapshot(time.Minute)
					var first *sim.Operation
					file := removeWrites(s, func() {
						first = commitPayment(s, "first0", 1)
						s.CommitTransaction(s.MakeAddition("balance0", 10), s.MakePut("contested0", 0))
						commitPayment(s, "last0", 100)
					})
					s.CommitTransaction(s.MakePut("contested0", 0))
					s.Rejoin(simtest.East)
					s.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
					s.WaitUntilSettled()
					secondFile := loseWrites(s, func() {
						if newAmount != 0 {
							commitPayment(s, "new0", newAmount)
						}
						require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
						require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
					})
					require.Empty(t, readValue(s, "balance0"))
					commitPayment(s, "newest0", 20_000)
					require.Empty(t, s.ApplyExport(secondFile))
					s.IsLastPromotionSettled = true
					require.Empty(t, s.ApplyExport(file))
					require.True(t, s.RetryTransaction(first).Replayed)
					require.Equal(t, fmt.Sprint(20_111+newAmount), readValue(s, "balance0"))
					require.Empty(t, listOpenItems(s))
				})
			})
		}
	}
}

func TestLargestCommandReturnsAsDeltas(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		var writes []command.Write
		for index := range command.MaxAdditionCount {
			writes = append(writes, s.MakeAddition(fmt.Sprintf("balance%d/0", index), 1))
		}
		file := loseWrites(s, func() { s.CommitTransaction(writes...) })
		s.CommitTransaction(writes...)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, "2", readValue(s, fmt.Sprintf("balance%d/0", command.MaxAdditionCount-1)))
	})
}
