package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// dropTransactions commits a credit, a debit that needs it, and two other additions behind a cut link. It then promotes
// the secondary site, and returns the export.
func (s *reconciledShard) dropTransactions(options failover.PromoteOptions) (file []byte, debit, addition *Operation) {
	defer s.cutLinkUntilAsync()()
	s.commitTransaction(s.makeAddition("balance0", 100))
	debit = s.commitTransaction(s.makeAddition("balance0", -70), s.makePut("outbox0", 0))
	addition = s.commitTransaction(s.makeAddition("retried0", 5))
	s.commitTransaction(s.makeAddition("untouched0", 7))
	s.promoteAfterLoss(east, options)
	file, _ = s.exportDisks(s.GetSiteNodes(east)...)
	return file, debit, addition
}

// promoteAgain rejoins the old site, and promotes it with or without a possible loss.
func (s *reconciledShard) promoteAgain(mayLoseWrites bool) {
	s.Rejoin(east)
	s.WaitUntilSettled()
	if s.RunFor(5 * time.Second); mayLoseWrites {
		s.Network.CutLink()
		s.RunFor(time.Minute)
	}
	s.promoteAfterLoss(west, failover.PromoteOptions{})
}

func TestLateApplyExecutesNoRetriedTransaction(t *testing.T) {
	for name, hasSecondPromotion := range map[string]bool{"one promotion": false, "two promotions": true} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
				file, debit, addition := s.dropTransactions(failover.PromoteOptions{})
				require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(debit).Status)
				require.Equal(t, command.StatusApplied, s.retryTransaction(addition).Status)
				if hasSecondPromotion {
					s.promoteAgain(false)
				}
				s.expireRequestIDs()
				require.Equal(t, []reconcile.Reason{reconcile.ReasonRequestRepeated, reconcile.ReasonKeyChanged}, s.applyExport(file))
				require.Equal(t, []string{"100", "", "5", "7"},
					[]string{s.readValue("balance0"), s.readValue("outbox0"), s.readValue("retried0"), s.readValue("untouched0")})
			})
		})
	}
}

func TestHeldWritesAllowApplyAfterSecondPromotion(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		file, debit, _ := s.dropTransactions(heldPromotion)
		s.RunFor(20 * time.Minute)
		s.promoteAgain(false)
		require.Empty(t, s.applyExport(file))
		require.Equal(t, s.getLastState(), s.readContents())
		s.ResumeWrites()
		require.True(t, s.retryTransaction(debit).Replayed)
	})
}

func TestSecondPromotionWithLossMakesEarlierExportConflict(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		file, _, _ := s.dropTransactions(failover.PromoteOptions{})
		s.promoteAgain(true)
		reasons := s.applyExport(file)
		require.Len(t, reasons, 4)
		require.Subset(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, reasons)
		require.Empty(t, s.readContents())
	})
}

func TestDroppedRestoreIsConflict(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("reverted0", 0))
		revert := &command.Command{RequestID: command.MakeRewindRequestID("1"), Writes: []command.Write{{Key: s.makeKey("reverted0"), Delete: true}}}
		s.retryTransaction(&Operation{Command: revert, request: command.Request{Command: command.AppendCommand(nil, revert)}})
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.applyExport(file))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

// The transaction exceeds what apply keeps in memory, and only its last key can have a conflict.
func TestLargeTransactionIsAppliedWholeOrNotAtAll(t *testing.T) {
	for name, test := range map[string]struct {
		options    failover.PromoteOptions
		isDiverged bool
		expected   []reconcile.Reason
	}{
		"held":     {heldPromotion, false, nil},
		"diverged": {heldPromotion, true, []reconcile.Reason{reconcile.ReasonKeyDiverged, reconcile.ReasonEarlierConflict}},
		"not held": {failover.PromoteOptions{}, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
				retained := s.commitTransaction(s.makePut("last0", 0)).Response.Result.Version
				s.promoteAfterLoss(east, test.options)
				var rules command.ReapplicationRules
				if test.isDiverged {
					rules.FirstDiverged, rules.LastDiverged = retained, retained
				}
				var large []command.Write
				for index := range 20 {
					large = append(large, s.makePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
				}
				file := s.encodeExport(retained, rules,
					append(large, s.makePut("last0", 0)), large[:1], []command.Write{s.makePut("independent0", 0)})
				require.Equal(t, test.expected, s.applyExport(file))
				if test.expected != nil {
					large = nil
				}
				require.Len(t, s.readContents(), len(large)+2)
			})
		})
	}
}

func TestInterruptedLargeTransactionIsCompletedAfterWritesResume(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		s.ResumeWrites()
		s.requireLargeTransaction(file)
	})
}

func TestApplyAfterPromotedDisksAreReplaced(t *testing.T) {
	runReconcileTest(t, Options{NodeCount: 2}, func(s *reconciledShard) {
		file, _, _ := s.dropTransactions(failover.PromoteOptions{})
		s.Rejoin(east)
		for _, p := range s.GetSiteNodes(west) {
			s.WaitUntilSettled()
			s.rebuildNode(p)
		}
		require.Empty(t, s.applyExport(file))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

// Applying the first put of a key again would bring back a key that a later, imported transaction has deleted.
func TestExportOfUnavailableShardIsNeverApplied(t *testing.T) {
	runLateNodeTest(t, func(c *Cluster, _, _ *Process) {
		s := &reconciledShard{Cluster: c, t: t}
		file, summary := s.exportDisks(c.GetSiteNodes(east)...)
		require.Contains(t, summary.UnavailableShards, base.ShardID(0))
		require.Equal(t, 2, summary.WriteCount, string(file))
		reasons := s.applyExport(file)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonShardUnavailable}, slices.Compact(slices.Clone(reasons)))
		_, err := c.NewCoordinator(nil).ImportShards(c.MakeImportOptions())
		require.NoError(t, err)
		applied, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, reconcile.ApplySummary{SkippedCount: len(reasons)}, *applied)
	}, 0)
}

// skipVersions raises the term of the shard as a restore does, beyond the versions of four promotions.
func (s *reconciledShard) skipVersions() {
	minTerm := uint32(s.FindLeader(0).GetGroup(0).GetTerm()) + uint32(4*base.VersionsPerGeneration/base.VersionsPerTerm)
	request := command.Request{Command: command.AppendImport(nil, nil), Responder: ignoringResponder{}}
	s.PollUntil("the raised term", time.Minute, func() bool {
		leader := s.FindLeader(0)
		if leader != nil {
			leader.Call(func() { leader.GetNode().SubmitInTerm(minTerm, request) })
		}
		return leader != nil && uint32(leader.GetGroup(0).GetLastID().Term) >= minTerm
	})
	s.RunFor(time.Second)
}

type ignoringResponder struct{}

func (ignoringResponder) Respond(uint64, *command.Response) {}

func TestRestoredClusterIsReconciled(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.skipVersions()
		s.createHolds()
		s.cutLinkUntilAsync()
		s.commitPayments(10)
		expected := s.getLastState()
		s.skipVersions() // The promoted shard would issue lower versions than that of the next write.
		s.commitTransaction(s.makePut("later0", 0))
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.applyExport(file))
		require.Equal(t, expected, s.readContents())
	})
}
