package reconcile

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// newConditionalPut puts the key name if conditionName has requiredVersion.
func newConditionalPut(s *simtest.ReconciledShard, name, conditionName string, requiredVersion base.Version) *sim.Operation {
	conditions := []command.Condition{{Key: s.MakeKey(conditionName), Version: requiredVersion}}
	return s.NewWrite(0, command.Command{Conditions: conditions, Writes: []command.Write{s.MakePut(name, 0)}})
}

func commitConditionalPut(s *simtest.ReconciledShard, name, conditionName string, requiredVersion base.Version) {
	operation := newConditionalPut(s, name, conditionName, requiredVersion)
	s.RunOperations(time.Minute, operation)
	require.Equal(s.T, command.StatusApplied, operation.Response.Result.Status)
}

// discardLogEntries leaves the primary site with the keys and the history of the shard, and none of its entries.
func discardLogEntries(s *simtest.ReconciledShard) {
	simtest.WaitForThirdVoter(s.Cluster)
	for slot := range 2 {
		rebuildNode(s, s.GetLayout(0)[slot])
		s.RunFor(10 * time.Second)
	}
	simtest.WaitForThirdVoter(s.Cluster).WipeDisk()
}

// writeLoss runs commitWrites, takes its writes back in a promotion without held writes, and returns their export.
type writeLoss func(s *simtest.ReconciledShard, commitWrites func()) []byte

func runForEachExportKind(t *testing.T, script func(*simtest.ReconciledShard, writeLoss), omittedKinds ...string) {
	t.Parallel()
	dropWrites := func(s *simtest.ReconciledShard, commitWrites func()) []byte {
		defer simtest.CutLinkUntilAsync(s.Cluster)()
		commitWrites()
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		return file
	}
	for name, loseWrites := range map[string]writeLoss{
		"dropped": dropWrites,
		"merged": func(s *simtest.ReconciledShard, commitWrites func()) []byte {
			file := dropWrites(s, func() {
				commitWrites()
				discardLogEntries(s)
			})
			require.Regexp(s.T, `"merged"|"lacks_rejections"`, string(file))
			return file
		},
		"removed": func(s *simtest.ReconciledShard, commitWrites func()) []byte {
			s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
			s.RunFor(4 * time.Second)
			s.WaitBetweenSnapshotRounds()
			commitWrites()
			s.RunFor(100 * time.Millisecond)
			file := exportRemoval(s)
			s.ResumeWrites()
			return file
		},
	} {
		if slices.Contains(omittedKinds, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				s.CreateSnapshot(time.Minute)
				script(s, loseWrites)
			})
		})
	}
}

func TestChangedConditionKeyIsConflict(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		s.CommitTransaction(s.MakePut("order0", 0))
		file := loseWrites(s, func() { commitConditionalPut(s, "paid0", "canceled0", 0) })
		s.CommitTransaction(s.MakePut("canceled0", 0))
		require.Equal(s.T, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Empty(s.T, readValue(s, "paid0"))
	})
}

// The order is canceled because its hold has expired and it is not paid. That expiry is no conflict of the payment.
func TestWriteOfKeyInLaterConditionIsConflict(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		hold := s.MakePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(15*time.Second, time.Time{})
		holdVersion := s.CommitTransaction(hold).Response.Result.Version
		simtest.CutLinkUntilAsync(s.Cluster)
		commitConditionalPut(s, "paid0", "hold0", holdVersion)
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		s.RunFor(30 * time.Second)
		require.Empty(t, s.ReadContents())
		commitConditionalPut(s, "canceled0", "paid0", 0)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyInCondition}, s.ApplyExport(file))
		require.Empty(t, readValue(s, "paid0"))
	})
}

func TestUnchangedConditionKeyIsNeitherConflictNorWritten(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		order := s.CommitTransaction(s.MakePut("order0", 0)).Response.Result.Version
		expected := readValue(s, "order0")
		file := loseWrites(s, func() { commitConditionalPut(s, "paid0", "order0", order) })
		s.CommitTransaction(s.MakePut("unrelated0", 0))
		require.Empty(s.T, s.ApplyExport(file))
		require.NotEmpty(s.T, readValue(s, "paid0"))
		require.Equal(s.T, expected, readValue(s, "order0"))
	})
}

func TestWriteIsNotAppliedWithoutItsCause(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		s.CommitTransaction(s.MakePut("limit0", 0))
		file := loseWrites(s, func() {
			approval := s.CommitTransaction(s.MakePut("approval0", 0), s.MakePut("limit0", 0))
			commitConditionalPut(s, "payment0", "approval0", approval.Response.Result.Version)
		})
		s.CommitTransaction(s.MakePut("limit0", 0))
		require.NotEmpty(s.T, s.ApplyExport(file))
		require.Len(s.T, s.ReadContents(), 1)
	})
}

func TestDivergedConditionKeyIsConflictWithHeldWrites(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		retainUncommittedCommand(s, newConditionalPut(s, "canceled0", "paid0", 0), func() {
			commitConditionalPut(s, "paid0", "canceled0", 0)
			commitConditionalPut(s, "paid1", "canceled1", 0)
		})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(s.T, []reconcile.Reason{reconcile.ReasonKeyDiverged}, s.ApplyExport(file))
		require.NotEmpty(s.T, readValue(s, "paid1"))
		require.Len(s.T, s.ReadContents(), 2)
	})
}

func TestExpirationIsNoConflict(t *testing.T) {
	runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
		writes := []command.Write{s.MakePut("session0", 0), s.MakePut("lock0", 0)}
		for index := range writes {
			writes[index].Expiry = command.MakeExpiry(15*time.Second, time.Time{})
		}
		s.CommitTransaction(writes...)
		file := loseWrites(s, func() {
			s.RunFor(20 * time.Second)
			require.Empty(s.T, s.ReadContents())
			s.CommitTransaction(s.MakePut("lock0", 0), s.MakePut("payment0", 0))
		})
		s.CommitTransaction(s.MakePut("session0", 0))
		require.Empty(s.T, s.ApplyExport(file))
		require.Equal(s.T, s.GetLastState(), s.ReadContents())
	}, "removed") // A snapshot would follow the expiration. Package kv has TestRemovalOmitsExpirations.
}

func TestRerunNamesSameConflictingKey(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("first0", 0), s.MakePut("second0", 0))
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		for _, changedName := range []string{"second0", "first0"} {
			s.CommitTransaction(s.MakePut(changedName, 0))
			summary, err := s.TryApply(file, false)
			require.NoError(t, err)
			require.Equal(t, s.MakeKey("second0"), summary.Conflicts[0].Key)
		}
	})
}

func commitExpiringHold(s *simtest.ReconciledShard, ttl time.Duration) {
	hold := s.MakePut("hold0", 0)
	hold.Expiry = command.MakeExpiry(ttl, time.Time{})
	s.CommitTransaction(hold)
}

func releaseExpiredHold(s *simtest.ReconciledShard, ttl time.Duration) {
	s.RunFor(ttl + 5*time.Second)
	commitConditionalPut(s, "released0", "hold0", 0)
}

func requireReleaseWithoutHold(s *simtest.ReconciledShard) {
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	require.Empty(s.T, s.ApplyExport(file))
	require.NotEmpty(s.T, readValue(s, "released0"))
	require.Empty(s.T, readValue(s, "hold0"))
}

func TestApplyRemovesExpiredKeyOfCondition(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		simtest.CutLinkUntilAsync(s.Cluster)
		commitExpiringHold(s, time.Minute)
		releaseExpiredHold(s, time.Minute)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		requireReleaseWithoutHold(s)
	})
}

func TestMergedTransactionRemovesExpiredKeyOfCondition(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		commitExpiringHold(s, time.Minute)
		simtest.CutLinkUntilAsync(s.Cluster)
		releaseExpiredHold(s, time.Minute)
		discardLogEntries(s)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		requireReleaseWithoutHold(s)
	})
}

func TestRemovedConditionKeepsLaterKey(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		commitConditionalPut(s, "balance0", "hold0", 0)
		commitExpiringHold(s, time.Hour)
		require.Equal(t, command.StatusApplied, s.CommitTransaction(s.MakePut("balance0", 0)).Response.Result.Status)
		require.NotEmpty(t, readValue(s, "hold0"))
		s.RunFor(100 * time.Millisecond)
		file := exportRemoval(s)
		require.Empty(t, s.ReadContents())
		require.Empty(t, s.ApplyExport(file))
		require.NotEmpty(t, readValue(s, "balance0"))
		require.NotEmpty(t, readValue(s, "hold0"))
	})
}

// applyAfterMergedConflict returns the summary of an export with single transactions, after a merged one of the same
// writes has had a conflict. It also returns that export.
func applyAfterMergedConflict(s *simtest.ReconciledShard) (summary *reconcile.ApplySummary, _ []byte) {
	s.CreateHolds()
	rebuilt, partner := s.GetLayout(0)[0], s.GetLayout(0)[1]
	simtest.CutLinkUntilAsync(s.Cluster)
	simtest.WaitForThirdVoter(s.Cluster)
	for _, name := range []string{"first0", "second0", "third0"} {
		s.CommitTransaction(s.MakePut(name, 0))
	}
	rebuildNode(s, rebuilt)
	third := simtest.WaitForThirdVoter(s.Cluster)
	s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
	s.CommitTransaction(s.MakePut("first0", 0))
	mergedFile, merged := s.ExportDisks(rebuilt, third)
	require.NotEmpty(s.T, merged.MergedShards)
	singleFile, single := s.ExportDisks(rebuilt, third, partner)
	require.Empty(s.T, single.MergedShards)

	plan := s.ReadPlan()
	for _, file := range [][]byte{mergedFile, singleFile} {
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
		require.NoError(s.T, index.AddFile("export", bytes.NewReader(file)))
		options := reconcile.ApplyOptions{IgnoreMissingConditions: true, WaitForRetry: s.WaitForLeaders}
		var err error
		summary, err = reconcile.ApplyTransactions(s.NewCoordinator(nil), plan, index.IterateTransactions, options)
		require.NoError(s.T, err)
		require.Empty(s.T, readValue(s, "second0"))
	}
	return summary, singleFile
}

func TestResolutionOfMergedConflictCoversItsTransactions(t *testing.T) {
	for name, action := range map[string]command.ReapplyAction{"apply": command.ReapplyForce, "discard": command.ReapplyDiscard} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				_, singleFile := applyAfterMergedConflict(s)
				resolveItems(s, action, listOpenItems(s)...)
				contents := s.ReadContents()
				require.Empty(t, s.ApplyExport(singleFile))
				require.Equal(t, contents, s.ReadContents())
			})
		})
	}
}

func TestTransactionsOfMergedConflictAreListed(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		summary, _ := applyAfterMergedConflict(s)
		require.Zero(t, summary.SkippedCount)
		require.Len(t, summary.Conflicts, 3)
		require.Equal(t, reconcile.ReasonEarlierConflict, summary.Conflicts[1].Reason)
	})
}

func TestExpiredWriteIsConflictInRestoredCluster(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		skipVersions(s)
		retained, later := s.MakePut("retained0", 0), s.MakePut("later0", 0)
		retained.Expiry.TTL, later.Expiry.TTL = time.Minute.Milliseconds(), 1
		s.CommitTransaction(retained)
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("retained0", 0))
		s.CommitTransaction(s.MakePut("later0", 0))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		s.ResumeWrites()
		s.CommitTransaction(later)
		s.RunFor(70 * time.Second)
		require.Empty(t, s.ReadContents())
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
	})
}

// exportBeforeClientWrite promotes the secondary site without a hold, exports the primary's disks, and writes an unrelated key.
func exportBeforeClientWrite(s *simtest.ReconciledShard) []byte {
	s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
	s.RunFor(5 * time.Second)
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	s.CommitTransaction(s.MakePut("unrelated0", 0))
	return file
}
