package reconcile

import (
	"bytes"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestSuccessfulRetryOfRemovedPutIsSkipped(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		enterMaintenance(s)
		removed := []*sim.Operation{s.CommitTransaction(s.MakePut("single0", 0)), s.CommitTransaction(s.MakePut("first0", 0), s.MakePut("second0", 0))}
		s.RunFor(100 * time.Millisecond)
		file := exportRemoval(s)
		for line := range bytes.Lines(file) { // The skip alone proves no command: TestSuccessfulRetryOfMergedPutIsSkipped has none.
			require.Contains(t, string(line), `"command":true`)
		}
		s.ResumeWrites()
		for _, operation := range removed {
			require.False(t, s.RetryTransaction(operation).Replayed)
		}
		contents := s.ReadContents()
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, contents, s.ReadContents())
	})
}

// The history has only the last value of an epoch, so both puts are one exported transaction.
func TestSuccessfulRetryOfMergedPutIsSkipped(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		enterMaintenance(s)
		first := s.CommitTransaction(s.MakePut("single0", 0))
		last := s.CommitTransaction(s.MakePut("single0", 0))
		s.RunFor(100 * time.Millisecond)
		file := exportRemoval(s)
		s.ResumeWrites()
		require.False(t, s.RetryTransaction(last).Replayed)
		contents := s.ReadContents()
		preview, err := s.TryApply(file, true)
		require.NoError(t, err)
		require.Empty(t, preview.Conflicts)
		require.Empty(t, s.ApplyExport(file))
		require.True(t, s.RetryTransaction(first).Replayed)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, contents, s.ReadContents())
	})
}

// dropInSecondPromotion follows dropCommands, and returns the export of the next promotion.
func dropInSecondPromotion(s *simtest.ReconciledShard, commitDropped func()) []byte {
	heal := rejoinAndCutLink(s)
	commitDropped()
	s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
	heal()
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
	return file
}

func TestReplayIsNoExportedRejection(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commitPayment(s, "opening0", 100)
		var debit *sim.Operation
		file := dropCommands(s, func() { debit = commitPayment(s, "debit0", -60) })
		secondFile := dropInSecondPromotion(s, func() {
			require.Empty(t, s.ApplyExport(file))
			require.True(t, s.RetryTransaction(debit).Replayed)
		})
		commitPayment(s, "new0", -80)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, s.ApplyExport(secondFile))
		s.IsLastPromotionSettled = true
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, s.ApplyExport(file))
	})
}

func makeCounter(s *simtest.ReconciledShard, name, value string, ttl time.Duration) command.Write {
	return command.Write{Key: s.MakeKey(name), Value: []byte(value), Expiry: command.MakeExpiry(ttl, time.Time{})}
}

// convertToVersion5 returns the lines that cluster version 5 has exported for the commands of clients.
func convertToVersion5(file []byte) []byte {
	return regexp.MustCompile(`"expiry_of":"[a-z]*",`).ReplaceAll(file, nil)
}

func TestResolutionRefusesUnknownExpiryOfEarlierExport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(makeCounter(s, "replaced0", "100", time.Hour), makeCounter(s, "kept0", "100", time.Hour))
		file := dropCommands(s, func() {
			s.CommitTransaction(s.MakeAddition("replaced0", 5))
			s.CommitTransaction(s.MakeAddition("kept0", 5))
		})
		s.CommitTransaction(makeCounter(s, "replaced0", "200", 0), s.MakeAddition("kept0", 100))
		require.Len(t, s.ApplyExport(convertToVersion5(file)), 2)
		outcomes := resolveItems(s, command.ReapplyForce, listOpenItems(s)...)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeValueUnknown, reconcile.OutcomeApplied}, outcomes)
		require.Equal(t, []string{"200", "205"}, []string{readValue(s, "replaced0"), readValue(s, "kept0")})
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, resolveItems(s, command.ReapplyDiscard, listOpenItems(s)...))
	})
}

// The export of a resolution of such a conflict lacks the ttl that its sum has inherited.
func TestDroppedResolutionOfEarlierExportKeepsTTLOfCounter(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file := dropCommands(s, func() { s.CommitTransaction(s.MakeAddition("counter0", 5)) })
		s.CommitTransaction(makeCounter(s, "counter0", "200", time.Hour))
		require.Len(t, s.ApplyExport(convertToVersion5(file)), 1)
		secondFile := dropInSecondPromotion(s, func() {
			require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		})
		require.Equal(t, []reconcile.Reason{reconcile.ReasonValueUnknown}, s.ApplyExport(secondFile))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeValueUnknown}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, "200", readValue(s, "counter0"))
	})
}

func TestUnknownValueIsNeverInstalled(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file := dropCommands(s, func() {
			s.CommitTransaction(makeCounter(s, "counter0", "1000", 0), s.MakePut("note0", 0))
			s.CommitTransaction(s.MakeAddition("counter0", 5))
		})
		file = bytes.Replace(file, []byte(`"value":"1000",`), []byte(`"value":"1000","value_unknown":true,`), 1)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonValueUnknown, reconcile.ReasonEarlierConflict}, s.ApplyExport(file))
		outcomes := resolveItems(s, command.ReapplyForce, listOpenItems(s)...)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeValueUnknown, reconcile.OutcomeEarlierOpen}, outcomes)
		require.Empty(t, s.ReadContents())

		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, resolveItems(s, command.ReapplyDiscard, listOpenItems(s)[0]))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, resolveItems(s, command.ReapplyForce, listOpenItems(s)...))
		require.Equal(t, "5", readValue(s, "counter0"))
	})
}

// The promotion finalizes the upgrade, so both its export and the removed writes in the shard have the mark.
func TestPromotionMarksUnknownValueInHistoryOfVersion5(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{Versions: version.Range{Min: version.V4, Max: version.V5}}, func(s *simtest.ReconciledShard) {
		for _, p := range s.GetSite(simtest.West) {
			p.Kill()
			p.Versions = version.Range{}
			p.Start()
		}
		s.WaitUntilSettled()
		s.CreateSnapshot(time.Minute)
		enterMaintenance(s)
		s.CommitTransaction(s.MakeAddition("count0", 1))
		s.CommitTransaction(makeCounter(s, "balance0", "1000", 0), command.Write{Key: s.MakeKey("balance0"), Delete: true})
		s.CommitTransaction(s.MakeAddition("balance0", 5))
		s.RunFor(100 * time.Millisecond)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonValueUnknown, reconcile.ReasonEarlierConflict}, s.ApplyExport(exportRemoval(s)))
		require.Equal(t, []string{"1", ""}, []string{readValue(s, "count0"), readValue(s, "balance0")})

		view, err := s.FindLeader(0).GetNode().GetStore().OpenView(0)
		require.NoError(t, err)
		defer view.Close()
		var stored []command.Reapplication
		for partIndex, hasMore := 0, true; hasMore; partIndex++ {
			page, err := view.ReadRemovedPart(2, partIndex)
			require.NoError(t, err)
			stored, hasMore = append(stored, page.Pieces...), page.HasMore
		}
		require.True(t, slices.ContainsFunc(stored, func(piece command.Reapplication) bool { return len(piece.Writes) > 0 && piece.Writes[0].IsValueUnknown }))
	})
}
