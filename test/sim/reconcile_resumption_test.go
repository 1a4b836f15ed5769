package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// The replica whose log the promotion chose dies before its lagging partner has received that log.
func TestExportFollowsForcedRecoveryAfterPromotion(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		layout := s.GetLayout(0)
		s.commitTransaction(s.makeAddition("source0", 100))
		s.RunFor(time.Second)
		s.dropEntriesTo(layout[3])
		syncTransfer := s.commitTransaction(s.makeAddition("source0", -10), s.makeAddition("first0", 10))
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makeAddition("source0", -10), s.makeAddition("second0", 10))
		s.promoteAfterLoss(east, heldPromotion)
		earlierFile, _ := s.exportDisks(s.GetSiteNodes(east)...)
		layout[2].holdDown()
		s.RunFor(time.Second)
		s.Network.Filter = nil
		s.recoverWithout(layout[2].Spec.Name)

		require.Equal(s.t, []reconcile.Reason{reconcile.ReasonExportOutdated}, s.applyExport(earlierFile))
		require.False(s.t, s.isReportedAsRetained(syncTransfer))
		require.Contains(s.t, s.ReadPlan().Report.PossiblyMissingStateIds, uint64(syncTransfer.Response.StateID))
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(s.t, s.applyExport(slices.Concat(earlierFile, file)))
		require.Equal(s.t, s.getLastState(), s.readContents())
	})
}
