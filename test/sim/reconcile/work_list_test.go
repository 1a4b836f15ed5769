package reconcile

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/reapply"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func openWorkList(s *simtest.ReconciledShard) *reconcile.WorkList {
	list, err := reconcile.OpenWorkList(s.NewCoordinator(nil), s.ReadPlan(), s.WaitForLeaders)
	require.NoError(s.T, err)
	return list
}

func listOpenItems(s *simtest.ReconciledShard) []reconcile.WorkItem {
	items, err := openWorkList(s).ListItems(func(item *reconcile.WorkItem) bool { return item.State == reapply.ItemOpen })
	require.NoError(s.T, err)
	return items
}

func resolveItems(s *simtest.ReconciledShard, action command.ReapplyAction, items ...reconcile.WorkItem) (outcomes []reconcile.Outcome) {
	resolved, err := openWorkList(s).Resolve(items, action, command.Resolution{Actor: "test", Reason: "checked"})
	require.NoError(s.T, err)
	for _, item := range resolved {
		outcomes = append(outcomes, item.Outcome)
	}
	return outcomes
}

// dropOverdrafts applies an export with two debits of 60 and 30, after a client has left a balance of 20.
func dropOverdrafts(s *simtest.ReconciledShard) (file []byte, first *sim.Operation) {
	commitPayment(s, "opening0", 100)
	file = dropCommands(s, func() {
		first = commitPayment(s, "first0", -60)
		commitPayment(s, "second0", -30)
	})
	commitPayment(s, "new0", -80)
	require.Equal(s.T, []reconcile.Reason{reconcile.ReasonOutOfBounds, reconcile.ReasonOutOfBounds}, s.ApplyExport(file))
	return file, first
}

func TestConflictIsResolvedOnceAndWithinBounds(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, first := dropOverdrafts(s)
		items := listOpenItems(s)
		require.Len(t, items, 2)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeOutOfBounds}, resolveItems(s, command.ReapplyForce, items[0]))
		require.Empty(t, readValue(s, "first0"))

		commitPayment(s, "funding0", 500)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, resolveItems(s, command.ReapplyDiscard, items[1]))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, items[0]))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeAlreadyApplied, reconcile.OutcomeAlreadyDiscarded}, resolveItems(s, command.ReapplyDiscard, items...))
		require.Empty(t, listOpenItems(s))
		require.Empty(t, s.ApplyExport(file))
		require.True(t, s.RetryTransaction(first).Replayed)
		require.Equal(t, []string{"460", ""}, []string{readValue(s, "balance0"), readValue(s, "second0")})
		require.Equal(t, readVersion(s, "balance0"), readVersion(s, "first0"))
	})
}

func TestResolutionLeavesDependentsOfFailedTransactionOpen(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commitPayment(s, "opening0", 100)
		file := dropCommands(s, func() {
			commitPayment(s, "debit0", -60)
			s.CommitTransaction(command.Write{Key: s.MakeKey("debit0"), Delete: true}, s.MakePut("settled0", 0))
			s.CommitTransaction(s.MakePut("settled0", 0))
			commitPayment(s, "changed0", 5)
		})
		commitPayment(s, "changed0", -80)
		require.Len(t, s.ApplyExport(file), 4)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeOutOfBounds, reconcile.OutcomeEarlierOpen, reconcile.OutcomeEarlierOpen, reconcile.OutcomeApplied},
			resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, []string{"25", ""}, []string{readValue(s, "balance0"), readValue(s, "settled0")})
		commitPayment(s, "funding0", 35)
		require.Equal(t, slices.Repeat([]reconcile.Outcome{reconcile.OutcomeApplied}, 3), resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, []string{"0", ""}, []string{readValue(s, "balance0"), readValue(s, "debit0")})
	})
}

func TestResolutionFollowsRetryOfListedTransaction(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		_, first := dropOverdrafts(s)
		commitPayment(s, "funding0", 500)
		require.Equal(t, command.StatusApplied, s.RetryTransaction(first).Status)
		expireRequestIDs(s)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeAlreadyApplied, reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, "430", readValue(s, "balance0"))
	})
}

// The conflicts are open again after the promotion. One is resolved a second time before the export with both resolutions is applied.
func TestDroppedResolutionIsBookedOnce(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		dropOverdrafts(s)
		commitPayment(s, "funding0", 500)
		heal := rejoinAndCutLink(s)
		resolveItems(s, command.ReapplyForce, listOpenItems(s)...)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		heal()
		items := listOpenItems(s)
		require.Len(t, items, 2)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, items[0]))
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Empty(t, s.ApplyExport(secondFile))
		require.Empty(t, listOpenItems(s))
		require.Equal(t, "430", readValue(s, "balance0"))
	})
}

func TestLargeConflictIsStoredAndAppliedWhole(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		last := s.CommitTransaction(s.MakePut("deleted0", 0)).Response.Result.Version
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		writes := append(makeLargeWrites(s), command.Write{Key: s.MakeKey("deleted0"), Delete: true})
		file := encodeExport(s, last, command.ReapplicationRules{IsMerged: true}, writes)
		s.CommitTransaction(s.MakePut("deleted0", 0))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		items := listOpenItems(s)
		require.Equal(t, []int{len(writes), len(writes) - 1}, []int{items[0].WriteCount, items[0].WriteIndex})
		require.Greater(t, items[0].PartCount, 1)

		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, items...))
		require.Len(t, s.ReadContents(), len(writes)-1)
		require.Empty(t, readValue(s, "deleted0"))
		require.Empty(t, s.ApplyExport(file))
	})
}

// The second promotion drops a discard, and optionally the apply that listed its conflict. The debit would fit afterwards.
func TestDroppedDiscardReturns(t *testing.T) {
	for _, dropsApply := range []bool{false, true} {
		t.Run(fmt.Sprint("dropsApply=", dropsApply), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				commitPayment(s, "opening0", 100)
				file := dropCommands(s, func() { commitPayment(s, "debit0", -80) })
				commitPayment(s, "new0", -50)
				if !dropsApply {
					s.ApplyExport(file)
				}
				heal := rejoinAndCutLink(s)
				require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, s.ApplyExport(file))
				resolveItems(s, command.ReapplyDiscard, listOpenItems(s)...)
				commitPayment(s, "funding0", 1000)
				s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
				heal()
				secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
				require.Empty(t, s.ApplyExport(secondFile))
				s.IsLastPromotionSettled = true
				require.Empty(t, s.ApplyExport(file))
				require.Equal(t, []string{"1050", ""}, []string{readValue(s, "balance0"), readValue(s, "debit0")})
				items, err := openWorkList(s).ListItems(func(*reconcile.WorkItem) bool { return true })
				require.NoError(t, err)
				require.Len(t, items, 1)
				require.Equal(t, []any{reapply.ItemDiscarded, 2, "checked"}, []any{items[0].State, items[0].WriteCount, items[0].Resolution.Reason})
			})
		})
	}
}

// The client gets a final rejection after the apply, and may pay anew. The operator must learn that before the debit is booked.
func TestResolutionReportsRejectionAfterListing(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		_, first := dropOverdrafts(s)
		require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(first).Status)
		commitPayment(s, "funding0", 500)
		items := listOpenItems(s)
		for range 2 { // As after a lost response.
			require.Equal(t, []reconcile.Outcome{reconcile.OutcomeRetried}, resolveItems(s, command.ReapplyForce, items[0]))
		}
		require.Equal(t, "520", readValue(s, "balance0"))
		items = listOpenItems(s)
		require.Equal(t, reconcile.ReasonRequestRepeated, items[0].GetReason())
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, items[0]))
	})
}

// No request ID shows that the transaction was resolved again before the export of its dropped resolution is applied.
func TestDroppedResolutionWithoutRequestIDIsBookedOnce(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commitPayment(s, "opening0", 100)
		file := dropCommands(s, func() { s.CommitTransaction(s.MakeAddition("balance0", 10)) })
		s.CommitTransaction(command.Write{Key: s.MakeKey("balance0"), Value: []byte("7")})
		require.Len(t, s.ApplyExport(regexp.MustCompile(`"request_id(_base64)?":"[^"]*",`).ReplaceAll(file, nil)), 1)
		heal := rejoinAndCutLink(s)
		resolveItems(s, command.ReapplyForce, listOpenItems(s)...)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		heal()
		resolveItems(s, command.ReapplyForce, listOpenItems(s)...)
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Empty(t, s.ApplyExport(secondFile))
		require.Equal(t, "17", readValue(s, "balance0"))
	})
}

// removePayment returns the export of a consistent promotion that has removed an addition of 10.
func removePayment(s *simtest.ReconciledShard) []byte {
	enterMaintenance(s)
	commitPayment(s, "removed0", 10)
	s.RunFor(100 * time.Millisecond)
	file := exportRemoval(s)
	s.ResumeWrites()
	return file
}

func TestResolvedRemovalKeepsNewAdditions(t *testing.T) {
	for name, modifyCommand := range map[string]func(*command.Command){
		"ttl":         func(c *command.Command) { c.Writes[0].Expiry = command.Expiry{TTL: time.Hour.Milliseconds()} },
		"conditional": func(c *command.Command) { c.Conditions = []command.Condition{{Key: c.Writes[0].Key}} },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				file := removePayment(s)
				addition := command.Command{Writes: []command.Write{s.MakeAddition("balance0", 1000)}}
				modifyCommand(&addition)
				s.RunOperations(time.Minute, s.NewWrite(0, addition))
				s.ApplyExport(file)
				require.Equal(t, []string{"1000", ""}, []string{readValue(s, "balance0"), readValue(s, "removed0")})
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
				require.Equal(t, "1010", readValue(s, "balance0"))
			})
		})
	}
}

// The counter is in the last part of a job, and a second transaction depends on the first.
func TestResolvedMergeKeepsNewAdditions(t *testing.T) {
	t.Run("unconditional", func(t *testing.T) { resolveMergeAfterAddition(t, false) })
	t.Run("conditional", func(t *testing.T) { resolveMergeAfterAddition(t, true) })
}

func resolveMergeAfterAddition(t *testing.T, isConditional bool) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		last := commitPayment(s, "opening0", 100).Response.Result.Version
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		writes := append(makeLargeWrites(s), command.Write{Key: s.MakeKey("balance0"), Value: []byte("110")})
		dependentWrites := []command.Write{{Key: writes[0].Key, Delete: true}, {Key: s.MakeKey("balance0"), Value: []byte("115")}}
		if isConditional {
			condition := command.Condition{Key: s.MakeKey("balance0"), Version: last}
			s.RunOperations(time.Minute, s.NewWrite(0, command.Command{Conditions: []command.Condition{condition}, Writes: []command.Write{s.MakeAddition("balance0", 1000)}}))
		} else {
			commitPayment(s, "new0", 1000)
		}
		require.Len(t, s.ApplyExport(encodeExport(s, last, command.ReapplicationRules{IsMerged: true}, writes, dependentWrites)), 2)
		contents := s.ReadContents()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeCounterChanged, reconcile.OutcomeEarlierOpen}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, contents, s.ReadContents())

		s.CommitTransaction(command.Write{Key: s.MakeKey("balance0"), Value: []byte("7")}) // A put leaves no addition to lose.
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, "115", readValue(s, "balance0"))
	})
}
