package reconcile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func recoverWithout(s *simtest.ReconciledShard, deadNodes ...string) {
	s.RunFor(10 * time.Second)
	options := s.MakeRecoverOptions(deadNodes...)
	options.ConfirmPoweredOff = sim.ClusterName // A paused site stands for one that is off.
	report, err := shardrecovery.RecoverShards(s.NewCoordinator(nil), options)
	require.NoError(s.T, err)
	require.Len(s.T, report.Shards, 1)
}

func isReportedAsRetained(s *simtest.ReconciledShard, operation *sim.Operation) bool {
	actual := uint64(operation.Response.Result.Version)
	return slices.ContainsFunc(s.ReadPlan().Report.Shards[0].RetainedVersions, func(retained *twinkvv1.VersionRange) bool {
		return retained.First <= actual && actual <= retained.Last
	})
}

// dropWritesByRecovery loses both primary voters behind a cut link, and returns the last write that only they held.
func dropWritesByRecovery(s *simtest.ReconciledShard) (dropped *sim.Operation) {
	layout, heal := s.GetLayout(0), simtest.CutLinkUntilAsync(s.Cluster)
	stateCount := len(s.States)
	for range 100 {
		dropped = s.CommitTransaction(s.MakePut("discarded0", 0))
	}
	s.States = s.States[:stateCount]
	third := simtest.WaitForThirdVoter(s.Cluster)
	third.WipeDisk()
	for _, p := range layout[:2] {
		require.NoError(s.T, p.Storage.State.GetEngine().Flush())
		p.HoldDown()
	}
	heal()
	recoverWithout(s, layout[0].Spec.Name, layout[1].Spec.Name, third.Spec.Name)
	return dropped
}

func TestExportIgnoresStoresFromBeforeForcedRecovery(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		dropWritesByRecovery(s)
		s.RestoreSite(simtest.East)
		s.WaitUntilSettled()
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("payment0", 0))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		export := s.CollectExport(s.ReadPlan(), s.ListFormerStores())
		require.Empty(s.T, export.Unreadable)
		require.Empty(s.T, s.ApplyExport(export.Files[0].Bytes()))
		require.Equal(s.T, s.GetLastState(), s.ReadContents())
		require.Len(s.T, export.ExportedStores, 3, "the quarantined stores hold the only copy of other writes")
	})
}

func TestReportOmitsVersionsThatForcedRecoveryDropped(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		before := s.CommitTransaction(s.MakePut("before0", 0))
		dropped := dropWritesByRecovery(s)
		after := s.CommitTransaction(s.MakePut("after0", 0))
		s.RestoreSite(simtest.East)
		s.WaitUntilSettled()
		simtest.CutLinkUntilAsync(s.Cluster)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		require.Equal(t, []bool{true, false, true}, []bool{isReportedAsRetained(s, before), isReportedAsRetained(s, dropped), isReportedAsRetained(s, after)})
	})
}

// recoverFromLaggingReplica continues the shard from a replica that lacks 50 entries of the secondary site, which hears
// nothing of that. It returns the keys in that site.
func recoverFromLaggingReplica(s *simtest.ReconciledShard) simtest.ShardContents {
	s.CreateHolds()
	layout := s.GetLayout(0)
	layout[1].HoldDown()
	for range 50 {
		s.CommitTransaction(s.MakeAddition("missed0", 1))
	}
	s.RunFor(time.Second)
	simtest.CutLinkUntilAsync(s.Cluster)
	for _, p := range s.GetSite(simtest.West) {
		p.Pause()
	}
	layout[0].HoldDown()
	simtest.Release(layout[1])
	s.RunFor(time.Second)
	s.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName}) // Both primary nodes were down together.
	recoverWithout(s, layout[0].Spec.Name, sim.SiteNames[simtest.West])
	for _, p := range s.GetSite(simtest.West) {
		p.Resume()
	}
	return maps.Clone(s.GetLastState())
}

func TestExportHasWritesWithIndexesOfRetainedEntries(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2, CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		recoverFromLaggingReplica(s)
		s.CommitTransaction(s.MakeAddition("payment0", 5), command.Write{Key: s.MakeKey("hold1/0"), Delete: true})
		expected := s.GetLastState()
		s.CommitTransaction(s.MakeAddition("missed0", 1))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(s.T, summary.Unreadable)
		require.Empty(s.T, s.ApplyExport(file))
		require.Equal(s.T, "51", readValue(s, "missed0"), "the dropped addition follows the 50 retained ones")
		actual := s.ReadContents()
		actual[string(s.MakeKey("missed0"))] = expected[string(s.MakeKey("missed0"))]
		require.Equal(s.T, expected, actual)
	})
}

func TestMergedExportKeepsKeysThatOnlyPromotedSiteRetained(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2, CheckpointSize: 8 << 10, MaxArchiveSize: 8 << 10}, func(s *simtest.ReconciledShard) {
		survivor := s.GetLayout(0)[1]
		retained := recoverFromLaggingReplica(s)
		for range 200 { // With an addition, the history would export each transaction separately.
			s.CommitTransaction(s.MakePut("created0", 0), s.MakePut("balance0", 500))
		}
		s.RunFor(30 * time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(survivor)
		require.Contains(s.T, string(file), `"merged":true`)
		require.Contains(s.T, string(file), "balance0")
		require.NotContains(s.T, string(file), "missed0")
		expected := reconcile.ReasonKeyDiverged // A retained entry may have deleted any key that the merged transaction writes.
		require.Equal(s.T, []reconcile.Reason{expected}, s.ApplyExport(file))
		require.Equal(s.T, retained, s.ReadContents())
	})
}

func TestExportFromReplacedVoterNamesShard(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		stale := s.GetLayout(0)[1]
		stale.HoldDown()
		simtest.WaitForThirdVoter(s.Cluster)
		s.RunFor(time.Second)
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("payment0", 0))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		_, summary := s.ExportDisks(stale)
		require.Equal(t, []base.ShardID{0}, summary.UncoveredShards)
	})
}

// Neither the retired disk nor the promoted site knows of the recovery.
func TestExportFromRetiredVoterNamesShard(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		retired := s.GetLayout(0)[0]
		recoverFromLaggingReplica(s)
		s.CommitTransaction(s.MakePut("payment0", 0))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		_, summary := s.ExportDisks(retired)
		require.Equal(t, []base.ShardID{0}, summary.PartlyReadShards)
		_, summary = s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(t, summary.PartlyReadShards)
	})
}

func TestExportFromOneOfThreeDisksRestoresAcknowledgedWrites(t *testing.T) {
	for slot := range 2 {
		t.Run(fmt.Sprint("slot=", slot), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
				survivor := s.GetLayout(0)[slot]
				simtest.CutLinkUntilAsync(s.Cluster)
				simtest.WaitForThirdVoter(s.Cluster)
				s.CommitTransaction(s.MakeAddition("payment0", 5))
				s.RunFor(500 * time.Millisecond)
				s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
				file, _ := s.ExportDisks(survivor)
				require.Empty(t, s.ApplyExport(file))
				require.Equal(t, s.GetLastState(), s.ReadContents())
			})
		})
	}
}

func TestStoresOfUnavailableShardDoNotCountAsExported(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, _, _ *sim.Process) {
		_, summary := (&simtest.ReconciledShard{Cluster: c, T: t}).ExportDisks(c.GetSiteNodes(simtest.East)...)
		require.Contains(t, summary.UnavailableShards, base.ShardID(0))
		for _, store := range summary.ExportedStores {
			require.Nil(t, c.GetProcess(store.GetNode()).InspectDisk().RecoverGroup(0), "store=%s", store)
		}
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
	}, 0)
}

// The replica whose log the promotion chose dies before its lagging partner has received that log.
func TestExportFollowsForcedRecoveryAfterPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		layout := s.GetLayout(0)
		s.CommitTransaction(s.MakeAddition("source0", 100))
		s.RunFor(time.Second)
		simtest.DropEntriesTo(s.Cluster, layout[3])
		syncTransfer := s.CommitTransaction(s.MakeAddition("source0", -10), s.MakeAddition("first0", 10))
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakeAddition("source0", -10), s.MakeAddition("second0", 10))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		earlierFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		layout[2].HoldDown()
		s.RunFor(time.Second)
		s.Network.Filter = nil
		recoverWithout(s, layout[2].Spec.Name)

		require.Equal(s.T, []reconcile.Reason{reconcile.ReasonExportOutdated}, s.ApplyExport(earlierFile))
		require.False(s.T, isReportedAsRetained(s, syncTransfer))
		require.Contains(s.T, s.ReadPlan().Report.PossiblyMissingStateIds, uint64(syncTransfer.Response.StateID))
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(s.T, s.ApplyExport(slices.Concat(earlierFile, file)))
		require.Equal(s.T, s.GetLastState(), s.ReadContents())
	})
}

// A restore and `dr reconcile apply` both store request IDs with versions of earlier generations. A merged export must
// have those of a dropped apply, and no conflict for those of a restore in the last retained epoch.
func TestRetainedImportDoesNotConflictWithMergedExport(t *testing.T) {
	newOperation := func(requestID string, write command.Write) *sim.Operation {
		next := &command.Command{RequestID: []byte(requestID), Writes: []command.Write{write}}
		return &sim.Operation{Command: next, Request: command.Request{Command: command.AppendCommand(nil, next)}}
	}
	for name, test := range map[string]struct{ isApplyDropped, isInLaterSlot, hasAddition bool }{
		"dropped apply": {true, true, true}, "retry after expiry": {false, false, true}, "dropped apply and retry after expiry": {true, false, true},
		"later slot without addition": {false, true, false}, "retry after expiry without addition": {false, false, false},
	} {
		isApplyDropped := test.isApplyDropped
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				earlierFile, debit, _ := dropTransactions(s, simtest.HeldPromotion)
				promoteAgain(s, false)
				s.Rejoin(simtest.West)
				s.WaitUntilSettled()
				s.ResumeWrites()
				imported := newOperation("imported", s.MakeAddition("imported0", -1))
				if test.isInLaterSlot { // The rejection takes the first slot of the request ID.
					require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(imported).Status)
				}
				commitRestoration(s, command.RequestRecord{
					RequestID: imported.Command.RequestID, Fingerprint: command.ComputeFingerprint(imported.Request.Command),
					Result: command.Result{Version: 2}, IsImported: !test.isInLaterSlot, // A later slot needs no mark.
				})
				simtest.CutLinkUntilAsync(s.Cluster)
				simtest.WaitForThirdVoter(s.Cluster)
				if isApplyDropped {
					require.Empty(t, s.ApplyExport(earlierFile))
				}
				if test.hasAddition { // The export then has the transactions of the history instead of one.
					s.CommitTransaction(s.MakeAddition("dropped0", 1))
				} else {
					s.CommitTransaction(command.Write{Key: s.MakeKey("dropped0"), Value: []byte("1")})
				}
				for slot := range 2 {
					rebuildNode(s, s.GetLayout(0)[slot])
					s.RunFor(10 * time.Second)
				}
				simtest.WaitForThirdVoter(s.Cluster).WipeDisk()
				s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
				file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
				require.NotEmpty(t, summary.MergedShards)
				if s.CommitTransaction(s.MakeAddition("unrelated0", 1)); !test.isInLaterSlot {
					expireRequestIDs(s)
					require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(imported).Status)
				}
				require.Empty(t, s.ApplyExport(file))
				require.Equal(t, "1", readValue(s, "dropped0"))
				require.Equal(t, isApplyDropped, s.RetryTransaction(debit).Replayed)
			})
		})
	}
}

// A salvage can lose the position of an apply, and keep the request IDs that it stored.
func TestMergedExportHasReappliedRequestIDsWithoutPosition(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		file, debit, _ := dropTransactions(s, simtest.HeldPromotion)
		rejoinAndCutLink(s)
		require.Empty(t, s.ApplyExport(file))
		discardLogEntries(s)
		for slot := range 2 {
			database := s.GetLayout(0)[slot].Storage.State.GetEngine()
			batch := database.NewWriteBatch()
			for keyspace := range byte(2) { // The request records of shard 0 in period 0.
				for _, key := range s.GetLayout(0)[slot].ListStateKeys([]byte{'r', 0, 0, 0, 0, keyspace, 0, 0, 0, 0}) {
					batch.Delete(key)
				}
			}
			require.Positive(t, batch.GetSize())
			require.NoError(t, errors.Join(batch.Commit(), database.Flush()))
		}
		s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
		require.NotEmpty(t, s.RequireFullRecovery(s.GetSiteNodes(simtest.West)[:2]...).MergedShards)
		s.ResumeWrites()
		require.True(t, s.RetryTransaction(debit).Replayed)
	})
}
