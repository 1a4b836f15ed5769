package sim

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
)

// applyAfterMergedConflict returns the summary of an export with single transactions, after a merged one of the same
// writes has had a conflict.
func (s *reconciledShard) applyAfterMergedConflict() (summary *reconcile.ApplySummary) {
	s.createHolds()
	rebuilt, partner := s.GetLayout(0)[0], s.GetLayout(0)[1]
	s.cutLinkUntilAsync()
	s.waitForThirdVoter()
	for _, name := range []string{"first0", "second0", "third0"} {
		s.commitTransaction(s.makePut(name, 0))
	}
	s.rebuildNode(rebuilt)
	third := s.waitForThirdVoter()
	s.promoteAfterLoss(east, failover.PromoteOptions{})
	s.commitTransaction(s.makePut("first0", 0))
	mergedFile, merged := s.exportDisks(rebuilt, third)
	require.NotEmpty(s.t, merged.MergedShards)
	singleFile, single := s.exportDisks(rebuilt, third, partner)
	require.Empty(s.t, single.MergedShards)

	plan := s.ReadPlan()
	for _, file := range [][]byte{mergedFile, singleFile} {
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
		require.NoError(s.t, index.AddFile("export", bytes.NewReader(file)))
		options := reconcile.ApplyOptions{IgnoreMissingConditions: true, WaitForRetry: s.waitForLeaders}
		var err error
		summary, err = reconcile.ApplyTransactions(s.NewCoordinator(nil), plan, index.IterateTransactions, options)
		require.NoError(s.t, err)
		require.Empty(s.t, s.readValue("second0"))
	}
	return summary
}

func TestTransactionsOfMergedConflictAreListed(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		summary := s.applyAfterMergedConflict()
		require.Zero(t, summary.SkippedCount)
		require.Len(t, summary.Conflicts, 3)
		require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
	})
}
