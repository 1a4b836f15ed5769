package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func (s *reconciledShard) recoverWithout(deadNodes ...string) {
	s.RunFor(10 * time.Second)
	report, err := s.NewCoordinator(nil).RecoverShards(s.MakeRecoverOptions(deadNodes...))
	require.NoError(s.t, err)
	require.Len(s.t, report.Shards, 1)
}

func (s *reconciledShard) isReportedAsRetained(operation *Operation) bool {
	actual := uint64(operation.Response.Result.Version)
	return slices.ContainsFunc(s.ReadPlan().Report.Shards[0].RetainedVersions, func(retained *twinkvv1.VersionRange) bool {
		return retained.First <= actual && actual <= retained.Last
	})
}

// dropWritesByRecovery loses both primary voters behind a cut link, and returns the last write that only they held.
func (s *reconciledShard) dropWritesByRecovery() (dropped *Operation) {
	layout, heal := s.GetLayout(0), s.cutLinkUntilAsync()
	stateCount := len(s.states)
	for range 100 {
		dropped = s.commitTransaction(s.makePut("discarded0", 0))
	}
	s.states = s.states[:stateCount]
	third := s.waitForThirdVoter()
	third.WipeDisk()
	for _, p := range layout[:2] {
		require.NoError(s.t, p.Storage.State.GetEngine().Flush())
		p.holdDown()
	}
	heal()
	s.recoverWithout(layout[0].Spec.Name, layout[1].Spec.Name, third.Spec.Name)
	return dropped
}

func TestExportIgnoresStoresFromBeforeForcedRecovery(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.dropWritesByRecovery()
		s.RestoreSite(east)
		s.WaitUntilSettled()
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("payment0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		export := s.collectExport(s.ReadPlan(), s.listFormerStores())
		require.Empty(s.t, export.Unreadable)
		require.Empty(s.t, s.applyExport(export.files[0].Bytes()))
		require.Equal(s.t, s.getLastState(), s.readContents())
		require.Len(s.t, export.ExportedStores, 3, "the quarantined stores hold the only copy of other writes")
	})
}

func TestReportOmitsVersionsThatForcedRecoveryDropped(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		before := s.commitTransaction(s.makePut("before0", 0))
		dropped := s.dropWritesByRecovery()
		after := s.commitTransaction(s.makePut("after0", 0))
		s.RestoreSite(east)
		s.WaitUntilSettled()
		s.cutLinkUntilAsync()
		s.promoteAfterLoss(east, heldPromotion)
		require.Equal(t, []bool{true, false, true}, []bool{s.isReportedAsRetained(before), s.isReportedAsRetained(dropped), s.isReportedAsRetained(after)})
	})
}

// recoverFromLaggingReplica continues the shard from a replica that lacks 50 entries of the secondary site, which hears
// nothing of that. It returns the keys in that site.
func (s *reconciledShard) recoverFromLaggingReplica() shardContents {
	s.createHolds()
	layout := s.GetLayout(0)
	layout[1].holdDown()
	for range 50 {
		s.commitTransaction(s.makeAddition("missed0", 1))
	}
	s.RunFor(time.Second)
	s.cutLinkUntilAsync()
	for _, p := range s.GetSite(west) {
		p.Pause()
	}
	layout[0].holdDown()
	layout[1].release()
	s.RunFor(time.Second)
	s.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName}) // Both primary nodes were down together.
	s.recoverWithout(layout[0].Spec.Name, SiteNames[west])
	for _, p := range s.GetSite(west) {
		p.Resume()
	}
	return maps.Clone(s.getLastState())
}

func TestExportHasWritesWithIndexesOfRetainedEntries(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2, CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		s.recoverFromLaggingReplica()
		s.commitTransaction(s.makeAddition("payment0", 5), command.Write{Key: s.makeKey("hold1/0"), Delete: true})
		expected := s.getLastState()
		s.commitTransaction(s.makeAddition("missed0", 1))
		s.promoteAfterLoss(east, heldPromotion)
		file, summary := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(s.t, summary.Unreadable)
		require.Equal(s.t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, s.applyExport(file))
		require.Equal(s.t, expected, s.readContents())
	})
}

func TestMergedExportKeepsKeysThatOnlyPromotedSiteRetained(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2, CheckpointSize: 8 << 10, MaxArchiveSize: 8 << 10}, func(s *reconciledShard) {
		survivor := s.GetLayout(0)[1]
		retained := s.recoverFromLaggingReplica()
		s.commitPayments(200)
		s.RunFor(30 * time.Second)
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(survivor)
		require.Contains(s.t, string(file), "balance0")
		require.NotContains(s.t, string(file), "missed0")
		expected := reconcile.ReasonKeyDiverged // A retained entry may have deleted any key that the merged transaction writes.
		require.Equal(s.t, []reconcile.Reason{expected}, s.applyExport(file)[:1])
		require.Equal(s.t, retained, s.readContents())
	})
}

func TestExportFromReplacedVoterNamesShard(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		stale := s.GetLayout(0)[1]
		stale.holdDown()
		s.waitForThirdVoter()
		s.RunFor(time.Second)
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("payment0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		_, summary := s.exportDisks(stale)
		require.Equal(t, []base.ShardID{0}, summary.UncoveredShards)
	})
}

// Neither the retired disk nor the promoted site knows of the recovery.
func TestExportFromRetiredVoterNamesShard(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		retired := s.GetLayout(0)[0]
		s.recoverFromLaggingReplica()
		s.commitTransaction(s.makePut("payment0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		_, summary := s.exportDisks(retired)
		require.Equal(t, []base.ShardID{0}, summary.PartlyReadShards)
		_, summary = s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(t, summary.PartlyReadShards)
	})
}

func TestExportFromOneOfThreeDisksRestoresAcknowledgedWrites(t *testing.T) {
	for slot := range 2 {
		t.Run(fmt.Sprint("slot=", slot), func(t *testing.T) {
			runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
				survivor := s.GetLayout(0)[slot]
				s.cutLinkUntilAsync()
				s.waitForThirdVoter()
				s.commitTransaction(s.makeAddition("payment0", 5))
				s.RunFor(500 * time.Millisecond)
				s.promoteAfterLoss(east, heldPromotion)
				file, _ := s.exportDisks(survivor)
				require.Empty(t, s.applyExport(file))
				require.Equal(t, s.getLastState(), s.readContents())
			})
		})
	}
}

func TestStoresOfUnavailableShardDoNotCountAsExported(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, _, _ *Process) {
		_, summary := (&reconciledShard{Cluster: c, t: t}).exportDisks(c.GetSiteNodes(east)...)
		require.Contains(t, summary.UnavailableShards, base.ShardID(0))
		for _, store := range summary.ExportedStores {
			require.Nil(t, c.GetProcess(store.GetNode()).InspectDisk().recoverGroup(0), "store=%s", store)
		}
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}
