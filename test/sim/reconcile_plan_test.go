package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func (s *reconciledShard) replacePromotedDisks() {
	s.Rejoin(east)
	for _, p := range s.GetSiteNodes(west) {
		s.WaitUntilSettled()
		p.WipeDisk()
		p.Start()
		s.RunFor(20 * time.Second)
	}
	s.WaitUntilSettled()
}

func TestExportAfterPromotedDisksAreReplaced(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		s.dropTransactions(failover.PromoteOptions{})
		s.replacePromotedDisks()
		for _, p := range s.GetSite(west) {
			p.CutPower()
			p.Start()
		}
		s.WaitUntilSettled()
		file, summary := s.exportSources(s.listFormerStores())
		require.Empty(t, s.applyExport(file))
		require.Equal(t, s.getLastState(), s.readContents())

		const unrecordedStore = 99 // The rejoin has recorded the real ones.
		summary.ExportedStores = append(summary.ExportedStores, unrecordedStore)
		_, err := reconcile.RecordExport(s.NewCoordinator(nil), s.ReadPlan(), summary)
		require.NoError(t, err)
		response, err := s.callLeader(&controlpb.PromotionRecord{})
		require.NoError(t, err)
		require.Contains(t, response.(*controlpb.PromotionRecord).ExportedStores, uint32(unrecordedStore))
	})
}

// Without the plan, `apply` put the second transfer back, whose balance includes the first one that the recovery dropped.
func TestExportIsOutdatedAfterPromotedDisksAreReplaced(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		layout := s.GetLayout(0)
		s.commitTransaction(s.makeAddition("source0", 100))
		s.RunFor(time.Second)
		s.dropEntriesTo(layout[3])
		s.commitTransaction(s.makeAddition("source0", -10), s.makeAddition("first0", 10))
		restoreLink := s.cutLinkUntilAsync()
		s.commitTransaction(s.makeAddition("source0", -10), s.makeAddition("second0", 10))
		s.promoteAfterLoss(east, heldPromotion)
		earlierFile, _ := s.exportDisks(s.GetSiteNodes(east)...)
		layout[2].holdDown()
		s.RunFor(time.Second)
		s.Network.Filter = nil
		s.recoverWithout(layout[2].Spec.Name)
		layout[2].isHeldDown = false
		layout[2].WipeDisk()
		layout[2].Start()
		restoreLink()
		s.replacePromotedDisks()

		require.Equal(t, []reconcile.Reason{reconcile.ReasonExportOutdated}, s.applyExport(earlierFile))
		file, _ := s.exportSources(s.listFormerStores())
		require.Empty(t, s.applyExport(slices.Concat(earlierFile, file)))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

func TestShorterImportAmendsReport(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 4}, func(s *reconciledShard) {
		require.Equal(t, failover.VerdictPossibleDataLoss, s.importShorterLog(true).Verdict)
	})
}

func TestShorterImportAmendsReportWithoutPromotedDisk(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 4}, func(s *reconciledShard) {
		require.Equal(t, failover.VerdictPossibleDataLoss, s.importShorterLog(false).Verdict)
	})
}

// importShorterLog loses every replica after a promotion without loss, and imports a store that lacks the last sync write.
// keepsPromotedDisk concerns the promoted site's only surviving node. It returns the promotion's report.
func (s *reconciledShard) importShorterLog(keepsPromotedDisk bool) *twinkvv1.PromotionReport {
	s.commitTransaction(s.makePut("first0", 0))
	outdated := s.GetLayout(0)[1]
	outdated.holdDown()
	s.RunFor(3 * time.Second)
	s.commitTransaction(s.makePut("second0", 0))
	s.promoteAfterLoss(east, failover.PromoteOptions{})
	s.RunFor(30 * time.Second)
	require.Equal(s.t, failover.VerdictNoDataLoss, s.ReadPlan().Report.Verdict)

	var members []*Process
	for _, member := range s.getLeaderConfig().Members {
		members = append(members, s.GetProcess(member.ID.GetNode()))
	}
	for _, p := range s.GetSiteNodes(west) {
		if !keepsPromotedDisk && !slices.Contains(members, p) {
			p.WipeDisk()
			p.Start()
		}
	}
	s.RunFor(20 * time.Second)
	for _, p := range members {
		p.holdDown()
	}
	s.RunFor(10 * time.Second)
	options := s.MakeImportOptions()
	options.Stores = slices.DeleteFunc(options.Stores, func(store failover.StoppedStore) bool { return s.GetProcess(store.ID.GetNode()) != outdated })
	options.ConfirmDataLoss = options.ClusterName
	imported, err := s.NewCoordinator(nil).ImportShards(options)
	require.NoError(s.t, err)
	require.Len(s.t, imported.Shards, 1)
	s.RunFor(10 * time.Second)
	return s.ReadPlan().Report
}
