package reconcile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// dropCommands returns the export of a plain promotion that drops the transactions of commitDropped.
func dropCommands(s *simtest.ReconciledShard, commitDropped func()) []byte {
	defer simtest.CutLinkUntilAsync(s.Cluster)()
	commitDropped()
	s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	return file
}

// commitPayment adds amount to a balance that must not fall below zero, and writes the record name.
func commitPayment(s *simtest.ReconciledShard, name string, amount int64) *sim.Operation {
	return s.CommitTransaction(s.MakeAddition("balance0", amount), s.MakePut(name, 0))
}

func readVersion(s *simtest.ReconciledShard, name string) base.Version {
	_, text, _ := strings.Cut(s.ReadContents()[string(s.MakeKey(name))], "@")
	version, _ := strconv.ParseUint(text, 10, 64) // An absent key has zero.
	return base.Version(version)
}

func TestDroppedAdditionsFollowNewOnes(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commitPayment(s, "opening0", 100)
		var credit *sim.Operation
		file := dropCommands(s, func() {
			credit = commitPayment(s, "credit0", 10)
			s.CommitTransaction(s.MakeAddition("balance0", -30), s.MakeAddition("created0", 30), s.MakeAddition("balance0", -1))
		})
		s.CommitTransaction(s.MakeAddition("balance0", 1), s.MakeAddition("created0", 2))
		version := readVersion(s, "balance0")
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, []string{"80", "32"}, []string{readValue(s, "balance0"), readValue(s, "created0")})
		require.Greater(t, readVersion(s, "balance0"), version)
		require.Equal(t, credit.Response.Result.Version, readVersion(s, "credit0"))

		expected := credit.Response.Result
		expected.Replayed = true
		require.Equal(t, expected, s.RetryTransaction(credit))
		require.Equal(t, "80", readValue(s, "balance0"))
	})
}

func TestAdditionConflictsWithAnyOtherWrite(t *testing.T) {
	makePut := func(s *simtest.ReconciledShard) command.Write {
		return command.Write{Key: s.MakeKey("balance0"), Value: []byte("7")}
	}
	makeDelete := func(s *simtest.ReconciledShard) command.Write {
		return command.Write{Key: s.MakeKey("balance0"), Delete: true}
	}
	makeExpiring := func(s *simtest.ReconciledShard) command.Write {
		write := s.MakeAddition("balance0", 1)
		write.Expiry = command.MakeExpiry(time.Hour, time.Time{})
		return write
	}
	for name, makeWrite := range map[string]func(*simtest.ReconciledShard) command.Write{"put": makePut, "delete": makeDelete, "ttl": makeExpiring} {
		for _, isAtomic := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/atomic=", isAtomic), func(t *testing.T) {
				simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
					commitPayment(s, "opening0", 100)
					file := dropCommands(s, func() { commitPayment(s, "dropped0", 10) })
					s.CommitTransaction(s.MakeAddition("balance0", 1))
					if isAtomic {
						s.CommitTransaction(makeWrite(s), s.MakeAddition("balance0", 1))
					} else {
						s.CommitTransaction(makeWrite(s))
						s.CommitTransaction(s.MakeAddition("balance0", 1))
					}
					expected := s.ReadContents()
					require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
					require.Equal(t, expected, s.ReadContents())
				})
			})
		}
	}
}

func TestAdditionWithConditionOnItsCounterIsNotRebased(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		condition := command.Condition{Key: s.MakeKey("balance0"), Version: commitPayment(s, "opening0", 100).Response.Result.Version}
		file := dropCommands(s, func() {
			s.RunOperations(time.Minute, s.NewWrite(0, command.Command{Conditions: []command.Condition{condition}, Writes: []command.Write{s.MakeAddition("balance0", -100)}}))
			commitPayment(s, "later0", 5)
		})
		commitPayment(s, "new0", 1)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Equal(t, "106", readValue(s, "balance0"))
	})
}

// The client that closes the account has relied on the balance, although it only adds to it.
func TestAdditionConflictsWithLaterConditionalAddition(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		condition := command.Condition{Key: s.MakeKey("balance0"), Version: commitPayment(s, "opening0", 100).Response.Result.Version}
		file := dropCommands(s, func() { commitPayment(s, "dropped0", 5) })
		s.RunOperations(time.Minute, s.NewWrite(0, command.Command{Conditions: []command.Condition{condition}, Writes: []command.Write{s.MakeAddition("balance0", -100)}}))
		commitPayment(s, "new0", 1)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Equal(t, "1", readValue(s, "balance0"))
	})
}

func TestConflictStopsOnlyDependentTransactions(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		commitPayment(s, "opening0", 100)
		file := dropCommands(s, func() {
			commitPayment(s, "changed0", 50)
			commitPayment(s, "independent0", -60)
			commitPayment(s, "overdraft0", -60)
			commitPayment(s, "small0", -5)
			s.CommitTransaction(command.Write{Key: s.MakeKey("overdraft0"), Delete: true})
			s.CommitTransaction(command.Write{Key: s.MakeKey("balance0"), Value: []byte("25")})
			commitPayment(s, "after-put0", 1)
		})
		s.CommitTransaction(s.MakePut("changed0", 0)) // No client changes the balance.
		require.Equal(t, []reconcile.Reason{
			reconcile.ReasonKeyChanged, reconcile.ReasonOutOfBounds, reconcile.ReasonEarlierConflict, reconcile.ReasonEarlierConflict, reconcile.ReasonEarlierConflict,
		}, s.ApplyExport(file))
		require.Equal(t, "35", readValue(s, "balance0"))
		require.Greater(t, readVersion(s, "balance0"), readVersion(s, "small0"), "a version must not stand for two values")
	})
}

func TestRetriedPaymentIsBookedOnce(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired=", isExpired), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
				var retried *sim.Operation
				file := dropCommands(s, func() {
					retried = s.CommitTransaction(s.MakeAddition("balance0", 10))
					s.CommitTransaction(s.MakeAddition("balance0", 200))
				})
				require.False(t, s.RetryTransaction(retried).Replayed)
				if isExpired {
					expireRequestIDs(s)
				}
				require.Empty(t, s.ApplyExport(file))
				require.Equal(t, "210", readValue(s, "balance0"))
			})
		})
	}
}

// applyFirstTransactions applies the transactions of file that precede the one with the key name.
func applyFirstTransactions(s *simtest.ReconciledShard, file []byte, name string) {
	head, _, _ := strings.Cut(string(file), name)
	head = head[:strings.LastIndex(head, `{"key":"`+string(s.MakeKey("balance0")))]
	require.Empty(s.T, s.ApplyExport([]byte(head)))
}

// A second promotion takes back the middle of an apply. The rest of the first export returns after the second export.
func TestInterruptedApplyContinuesAfterSecondPromotion(t *testing.T) {
	exportDropped := func(s *simtest.ReconciledShard, applyMiddle func()) []byte {
		defer simtest.CutLinkUntilAsync(s.Cluster)()
		applyMiddle()
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		return file
	}
	exportRemoved := func(s *simtest.ReconciledShard, applyMiddle func()) []byte {
		enterMaintenance(s)
		applyMiddle()
		s.RunFor(100 * time.Millisecond)
		file := exportRemoval(s)
		s.ResumeWrites()
		return file
	}
	for name, loseMiddle := range map[string]func(*simtest.ReconciledShard, func()) []byte{"dropped": exportDropped, "removed": exportRemoved} {
		for _, newAmount := range []int64{0, 1000} {
			t.Run(fmt.Sprint(name, "/new_amount=", newAmount), func(t *testing.T) {
				simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
					s.CreateSnapshot(time.Minute)
					var middle *sim.Operation
					file := dropCommands(s, func() {
						commitPayment(s, "retained0", 1)
						middle = s.CommitTransaction(s.MakeAddition("balance0", 10))
						commitPayment(s, "interrupted0", 100)
						commitPayment(s, "last0", 200)
					})
					if newAmount != 0 {
						commitPayment(s, "new0", newAmount)
					}
					firstLines := strings.SplitAfterN(string(file), "\n", 3)
					require.Empty(t, s.ApplyExport([]byte(firstLines[0]+firstLines[1])))
					s.Rejoin(simtest.East)
					s.WaitUntilSettled()
					secondFile := loseMiddle(s, func() { applyFirstTransactions(s, file, "last0") })
					require.Contains(t, s.ApplyExport(file), reconcile.ReasonLaterPromotion)
					require.Empty(t, s.ApplyExport(secondFile))
					s.IsLastPromotionSettled = true
					commitPayment(s, "newest0", 20_000)
					require.Empty(t, s.ApplyExport(file))
					require.True(t, s.RetryTransaction(middle).Replayed)
					require.Equal(t, fmt.Sprint(20_311+newAmount), readValue(s, "balance0"))
					require.NotEmpty(t, readValue(s, "last0"))
				})
			})
		}
	}
}

func TestDeltaWithoutRequestIDIsBookedOnceAfterSecondPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file := dropCommands(s, func() { s.CommitTransaction(s.MakeAddition("balance0", 10)) })
		file = regexp.MustCompile(`"request_id(_base64)?":"[^"]*",`).ReplaceAll(file, nil)
		require.NotContains(t, string(file), "request_id")
		s.CommitTransaction(s.MakeAddition("balance0", 1))
		heal := rejoinAndCutLink(s)
		require.Empty(t, s.ApplyExport(file))
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		heal()
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Empty(t, s.ApplyExport(secondFile))
		s.IsLastPromotionSettled = true
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, "11", readValue(s, "balance0"))
	})
}

// The second promotion drops the retries of the first export's transactions. Its export has the rejected one too.
func TestEarlierExportHonorsDroppedRetries(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		file, debit, addition := dropTransactions(s, promotion.PromoteOptions{})
		heal := rejoinAndCutLink(s)
		require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(debit).Status)
		require.Equal(t, command.StatusApplied, s.RetryTransaction(addition).Status)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		heal()
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Empty(t, s.ApplyExport(secondFile))
		expireRequestIDs(s)
		s.IsLastPromotionSettled = true
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRequestRepeated}, s.ApplyExport(file))
		require.Equal(t, []string{"100", "", "5", "7"},
			[]string{readValue(s, "balance0"), readValue(s, "outbox0"), readValue(s, "retried0"), readValue(s, "untouched0")})
	})
}

// The history has no rejections, so nothing shows that the debit must not return.
func TestEarlierExportIsUncertainAfterExportFromHistory(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		file, debit, _ := dropTransactions(s, promotion.PromoteOptions{})
		heal := rejoinAndCutLink(s)
		require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(debit).Status)
		s.CommitTransaction(s.MakeAddition("new0", 1))
		discardLogEntries(s)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		heal()
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Contains(t, string(secondFile), `"lacks_rejections"`)
		require.NotContains(t, string(secondFile), `"merged"`)
		require.Empty(t, s.ApplyExport(secondFile))
		s.IsLastPromotionSettled = true
		require.Equal(t, slices.Repeat([]reconcile.Reason{reconcile.ReasonPossiblyRejected}, 4), s.ApplyExport(file))
		require.Empty(t, readValue(s, "outbox0"))
	})
}

// A salvage drops the records of retries. No retry can have changed a counter that only the export has added to.
func TestRebasedSumIsNoPossibleRetryAfterSalvage(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(command.Write{Key: s.GetKey(0, 0), Value: []byte("damaged")})
		commitPayment(s, "opening0", 100)
		file := dropCommands(s, func() {
			commitPayment(s, "changed0", 1)
			commitPayment(s, "first0", 10)
			commitPayment(s, "second0", 200)
		})
		s.RunFor(time.Second)
		for _, p := range s.SelectProcesses(func(p *sim.Process) bool { return p.GetGroup(0) != nil && !p.GetGroup(0).IsLogOnly() }) {
			p.DamageValue(0, 0)
		}
		require.True(t, s.RepairSite(simtest.West))
		s.CommitTransaction(s.MakePut("changed0", 0))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Equal(t, "310", readValue(s, "balance0"))
	})
}
