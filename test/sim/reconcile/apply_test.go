package reconcile

import (
	"fmt"
	"slices"
	"strings"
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

// dropTransactions commits a credit, a debit that needs it, and two other additions behind a cut link. It then promotes
// the secondary site, and returns the export.
func dropTransactions(s *simtest.ReconciledShard, options promotion.PromoteOptions) (file []byte, debit, addition *sim.Operation) {
	defer simtest.CutLinkUntilAsync(s.Cluster)()
	s.CommitTransaction(s.MakeAddition("balance0", 100))
	debit = s.CommitTransaction(s.MakeAddition("balance0", -70), s.MakePut("outbox0", 0))
	addition = s.CommitTransaction(s.MakeAddition("retried0", 5))
	s.CommitTransaction(s.MakeAddition("untouched0", 7))
	s.PromoteAfterLoss(simtest.East, options)
	file, _ = s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	return file, debit, addition
}

// promoteAgain rejoins the old site, and promotes it with or without a possible loss.
func promoteAgain(s *simtest.ReconciledShard, mayLoseWrites bool) {
	s.Rejoin(simtest.East)
	s.WaitUntilSettled()
	if s.RunFor(5 * time.Second); mayLoseWrites {
		s.Network.CutLink()
		s.RunFor(time.Minute)
	}
	s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
}

func TestLateApplyExecutesNoRetriedTransaction(t *testing.T) {
	for name, hasSecondPromotion := range map[string]bool{"one promotion": false, "two promotions": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
				file, debit, addition := dropTransactions(s, promotion.PromoteOptions{})
				require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(debit).Status)
				require.Equal(t, command.StatusApplied, s.RetryTransaction(addition).Status)
				if hasSecondPromotion {
					promoteAgain(s, false)
				}
				expireRequestIDs(s)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonRequestRepeated}, s.ApplyExport(file))
				require.Equal(t, []string{"100", "", "5", "7"},
					[]string{readValue(s, "balance0"), readValue(s, "outbox0"), readValue(s, "retried0"), readValue(s, "untouched0")})
			})
		})
	}
}

// A transaction without an addition has no retry record, so only the tombstone of its rejection outlasts its request ID.
func TestLateApplyExecutesNoRejectedConditionalWrite(t *testing.T) {
	for name, hasSecondPromotion := range map[string]bool{"one promotion": false, "two promotions": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
				var conditionalWrite *sim.Operation
				file := dropCommands(s, func() {
					version := s.CommitTransaction(s.MakePut("hold0", 0)).Response.Result.Version
					conditionalWrite = s.NewWrite(0, command.Command{
						Conditions: []command.Condition{{Key: s.MakeKey("hold0"), Version: version}},
						Writes:     []command.Write{s.MakePut("outbox0", 0)},
					})
					s.RunOperations(time.Minute, conditionalWrite)
					require.Equal(t, command.StatusApplied, conditionalWrite.Response.Result.Status)
				})
				require.Equal(t, command.StatusConditionFailed, s.RetryTransaction(conditionalWrite).Status)
				if hasSecondPromotion {
					promoteAgain(s, false)
				}
				expireRequestIDs(s)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonRequestRepeated}, s.ApplyExport(file))
				require.NotEmpty(t, readValue(s, "hold0"))
				require.Empty(t, readValue(s, "outbox0"))
			})
		})
	}
}

func TestHeldWritesAllowApplyAfterSecondPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		file, debit, _ := dropTransactions(s, simtest.HeldPromotion)
		s.RunFor(20 * time.Minute)
		promoteAgain(s, false)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, s.GetLastState(), s.ReadContents())
		s.ResumeWrites()
		require.True(t, s.RetryTransaction(debit).Replayed)
	})
}

func TestSecondPromotionWithLossMakesEarlierExportConflict(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		file, _, _ := dropTransactions(s, promotion.PromoteOptions{})
		promoteAgain(s, true)
		reasons := s.ApplyExport(file)
		require.Len(t, reasons, 4)
		require.Subset(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, reasons)
		require.Empty(t, s.ReadContents())
	})
}

func TestDroppedRestoreIsConflict(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("reverted0", 0))
		revert := &command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{{Key: s.MakeKey("reverted0"), Delete: true}}}
		s.RetryTransaction(&sim.Operation{Command: revert, Request: command.Request{Command: command.AppendCommand(nil, revert)}})
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.ApplyExport(file))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

// The transaction exceeds what apply keeps in memory, and only its last key can have a conflict.
func TestLargeTransactionIsAppliedWholeOrNotAtAll(t *testing.T) {
	for name, test := range map[string]struct {
		options    promotion.PromoteOptions
		isDiverged bool
		expected   []reconcile.Reason
	}{
		"held":     {simtest.HeldPromotion, false, nil},
		"diverged": {simtest.HeldPromotion, true, []reconcile.Reason{reconcile.ReasonKeyDiverged, reconcile.ReasonEarlierConflict}},
		"not held": {promotion.PromoteOptions{}, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
				retained := s.CommitTransaction(s.MakePut("last0", 0)).Response.Result.Version
				s.PromoteAfterLoss(simtest.East, test.options)
				var rules command.ReapplicationRules
				if test.isDiverged {
					rules.FirstDiverged, rules.LastDiverged = retained, retained
				}
				var large []command.Write
				for index := range 20 {
					large = append(large, s.MakePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
				}
				file := encodeExport(s, retained, rules,
					append(large, s.MakePut("last0", 0)), large[:1], []command.Write{s.MakePut("independent0", 0)})
				require.Equal(t, test.expected, s.ApplyExport(file))
				if test.expected != nil {
					large = nil
				}
				require.Len(t, s.ReadContents(), len(large)+2)
			})
		})
	}
}

func TestInterruptedLargeTransactionIsCompletedAfterWritesResume(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
		applyFirstParts(s, file)
		s.ResumeWrites()
		requireLargeTransaction(s, file)
	})
}

func TestApplyAfterPromotedDisksAreReplaced(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		file, _, _ := dropTransactions(s, promotion.PromoteOptions{})
		s.Rejoin(simtest.East)
		for _, p := range s.GetSiteNodes(simtest.West) {
			s.WaitUntilSettled()
			rebuildNode(s, p)
		}
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

// Applying the first put of a key again would bring back a key that a later, imported transaction has deleted.
func TestExportOfUnavailableShardIsNeverApplied(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, _, _ *sim.Process) {
		s := &simtest.ReconciledShard{Cluster: c, T: t}
		file, summary := s.ExportDisks(c.GetSiteNodes(simtest.East)...)
		require.Contains(t, summary.UnavailableShards, base.ShardID(0))
		require.Equal(t, 2, summary.WriteCount, string(file))
		reasons := s.ApplyExport(file)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonShardUnavailable}, slices.Compact(slices.Clone(reasons)))
		_, err := shardrecovery.ImportShards(c.NewCoordinator(nil), c.MakeImportOptions())
		require.NoError(t, err)
		applied, err := s.TryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, []int{0, len(reasons), 0}, []int{applied.AppliedCount, applied.SkippedCount, len(applied.Conflicts)})
	}, 0)
}

// skipVersions raises the term of the shard as a restore does, beyond the versions of four promotions.
func skipVersions(s *simtest.ReconciledShard) {
	minTerm := uint32(s.FindLeader(0).GetGroup(0).GetTerm()) + uint32(4*base.VersionsPerGeneration/base.VersionsPerTerm)
	request := command.Request{Command: command.AppendImport(nil, nil), Responder: simtest.IgnoringResponder{}}
	s.PollUntil("the raised term", time.Minute, func() bool {
		leader := s.FindLeader(0)
		if leader != nil {
			leader.Call(func() { leader.GetNode().SubmitInTerm(minTerm, request) })
		}
		return leader != nil && uint32(leader.GetGroup(0).GetLastID().Term) >= minTerm
	})
	s.RunFor(time.Second)
}

func TestRestoredClusterIsReconciled(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		skipVersions(s)
		s.CreateHolds()
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitPayments(10)
		expected := s.GetLastState()
		skipVersions(s) // The promoted shard would issue lower versions than that of the next write.
		s.CommitTransaction(s.MakePut("later0", 0))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.ApplyExport(file))
		require.Equal(t, expected, s.ReadContents())
	})
}

// applyAfterDivergence drops the transactions of runSuccessor in a promotion that retains an uncommitted write of another
// key. It returns the conflicts of a dry run, and those of the run that follows.
func applyAfterDivergence(s *simtest.ReconciledShard, runSuccessor func()) (predicted, actual []reconcile.Conflict) {
	retainUncommittedCommand(s, s.NewWrite(0, command.Command{Writes: []command.Write{s.MakePut("unrelated0", 0)}}), runSuccessor)
	file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	require.Len(s.T, summary.Divergences, 1)
	dryRun, err := s.TryApply(file, true)
	require.NoError(s.T, err)
	run, err := s.TryApply(file, false)
	require.NoError(s.T, err)
	return dryRun.Conflicts, run.Conflicts
}

// The dry run does not create the counter, whose absence at the second addition is not due to the retained entry.
func TestDryRunListsNoCreatedKeyAsDiverged(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakePut("unrelated0", 0))
		predicted, actual := applyAfterDivergence(s, func() {
			s.CommitTransaction(s.MakeAddition("balance0", 73))
			s.CommitTransaction(s.MakeAddition("balance0", -4))
		})
		require.Empty(t, actual)
		require.Equal(t, "69", readValue(s, "balance0"))
		require.Empty(t, predicted)
	})
}

// The unconditional put must not replace the retained value, whose request ID the shard would still acknowledge.
func TestDryRunListsPutOfDivergedKey(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakePut("unrelated0", 0))
		predicted, actual := applyAfterDivergence(s, func() {
			commitConditionalPut(s, "paid0", "unrelated0", s.CommitTransaction(s.MakePut("unrelated0", 0)).Response.Result.Version)
		})
		for _, conflicts := range [][]reconcile.Conflict{predicted, actual} {
			require.Len(t, conflicts, 2)
			require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged, reconcile.ReasonEarlierConflict}, []reconcile.Reason{conflicts[0].Reason, conflicts[1].Reason})
		}
	})
}

// applyRepeatedDelete returns the conflicts of a run that deletes one key twice.
func applyRepeatedDelete(s *simtest.ReconciledShard) []reconcile.Conflict {
	s.CommitTransaction(s.MakePut("hold0", 0))
	deletion := command.Write{Key: s.MakeKey("hold0"), Delete: true}
	predicted, actual := applyAfterDivergence(s, func() {
		s.CommitTransaction(deletion, s.MakeAddition("first0", 1))
		s.CommitTransaction(deletion, s.MakeAddition("second0", 1))
	})
	require.Empty(s.T, predicted)
	require.Equal(s.T, []string{"", "1"}, []string{readValue(s, "hold0"), readValue(s, "first0")})
	require.Equal(s.T, len(actual) == 0, readValue(s, "second0") == "1", "the second transaction must be either applied or listed")
	return actual
}

func TestApplyRestoresRepeatedDeleteAfterDivergence(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) { require.Empty(t, applyRepeatedDelete(s)) })
}

// Only `dr reconcile apply` writes in the async state, so only its summary can tell the operator of that state.
func TestApplyBehindCutLinkReturnsItsStateID(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		heal := simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("payment0", 0))
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		heal()
		s.Rejoin(simtest.East)
		s.WaitUntilSettled()
		clientID := s.CommitTransaction(s.MakePut("account0", 0)).Response.StateID

		simtest.CutLinkUntilAsync(s.Cluster)
		summary, err := s.TryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		s.DestroySite(simtest.West)
		coordinator := s.NewCoordinator(nil)
		_, err = promotion.FencePrimary(coordinator, promotion.FenceOptions{ClusterName: sim.ClusterName, HighestAckedStateID: max(clientID, summary.HighestStateID)})
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report, uint64(clientID+1))
	})
}

// A retry of a reapplied write is acknowledged with its first version, so a second report must decide that version.
func TestReportDecidesVersionsOfReappliedWrites(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"retained", "dropped", "removed", "removed after the first page"} {
		t.Run(fmt.Sprint("outcome=", outcome), func(t *testing.T) {
			runForEachExportKind(t, func(s *simtest.ReconciledShard, loseWrites writeLoss) {
				earlier, payment := s.CommitTransaction(s.MakePut("earlier0", 0)), (*sim.Operation)(nil)
				file := loseWrites(s, func() { payment = s.CommitTransaction(s.MakePut("payment0", 0)) })
				s.Rejoin(simtest.East)
				s.WaitUntilSettled()
				later := s.CommitTransaction(s.MakePut("later0", 0))
				s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				s.RunFor(4 * time.Second)
				if s.WaitBetweenSnapshotRounds(); outcome == "dropped" {
					s.Network.CutLink()
				}
				var options promotion.PromoteOptions
				if outcome == "removed after the first page" {
					s.CommitTransaction(s.MakePut("removed0", 0))
					options = s.MakePartOptions(sim.RemovalRecorder{}, 1)
				}
				require.Empty(s.T, s.ApplyExport(file))
				require.True(s.T, s.RetryTransaction(payment).Replayed)
				s.RunFor(100 * time.Millisecond)
				if strings.HasPrefix(outcome, "removed") {
					options.CreateExport = sim.RemovalRecorder{}.CreateExport
				}
				s.PromoteAfterLoss(simtest.West, options)
				require.Equal(s.T, outcome == "retained", readValue(s, "payment0") != "")
				require.Equal(s.T, []bool{true, outcome == "retained", true},
					[]bool{isReportedAsRetained(s, earlier), isReportedAsRetained(s, payment), isReportedAsRetained(s, later)})
			}, "merged")
		})
	}
}
