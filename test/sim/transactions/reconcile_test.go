package transactions

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Each transaction needs the one before: its funds, or its value of the note.
func TestDroppedTransactionsReturnInOrder(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		var first command.Request
		var expected map[string]string
		loseTransactions(d, simtest.HeldPromotion, func() {
			first = d.commitTransfer(2, 1, 100, d.makeNote(3, "note", "first"))
			d.commitTransfer(1, 0, 200)
			d.commitWrites(d.makeAddition(0, -250), d.makeNote(0, "withdrawal", "250"))
			d.commitWrites(d.makeNote(3, "note", "second"))
			d.commitWrites(d.makeNote(3, "note", "third"), d.makePut(2, 7), command.Write{Key: d.makeKey(0, "withdrawal"), Delete: true})
			d.commitTransfer(2, 3, 7)
			d.commitWrites(d.makeAddition(3, 1))
			expected = d.readAllValues()
		})
		d.requireBalances(100, 100, 100)
		require.Empty(t, d.applyExports())
		require.Equal(t, expected, d.readAllValues())
		d.ResumeWrites()
		require.True(t, d.retryRequest(first).Result.Replayed)
		require.Equal(t, expected, d.readAllValues())
	})
}

func TestDroppedTransfersFollowNewOnes(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		var retried command.Request
		loseTransactions(d, promotion.PromoteOptions{}, func() {
			retried = d.commitTransfer(0, 1, 1, d.makeNote(1, "retried", "1"))
			d.commitTransfer(1, 3, 90, d.makeNote(2, "uncovered", "90"))
			d.commitWrites(d.makeAddition(3, 5)) // Its sum includes a part of the transfer.
			d.commitWrites(d.makeNote(2, "uncovered", "settled"))
			d.commitTransfer(0, 2, 20)
		})
		d.commitTransfer(1, 0, 50)
		require.False(t, d.retryRequest(retried).Result.Replayed)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds, reconcile.ReasonEarlierConflict}, d.applyExports())
		d.requireBalances(129, 51, 120)
		require.Equal(t, []string{"5", ""}, []string{d.readNote(3, "balance"), d.readNote(2, "uncovered")})

		items := d.listOpenItems()
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeOutOfBounds, reconcile.OutcomeEarlierOpen}, d.resolveItems(command.ReapplyForce, items...))
		d.commitTransfer(0, 1, 39)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, items...))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeAlreadyApplied, reconcile.OutcomeAlreadyApplied}, d.resolveItems(command.ReapplyForce, items...))
		require.Empty(t, d.applyExports())
		d.requireBalances(90, 0, 120)
		require.Equal(t, []string{"95", "settled"}, []string{d.readNote(3, "balance"), d.readNote(2, "uncovered")})
	})
}

func TestConflictInOneShardStopsWholeTransaction(t *testing.T) {
	for name, test := range map[string]struct {
		write  func(d *disaster) command.Write
		reason reconcile.Reason
	}{
		"written key":   {func(d *disaster) command.Write { return d.makeNote(2, "note", "new") }, reconcile.ReasonKeyChanged},
		"condition key": {func(d *disaster) command.Write { return d.makeNote(3, "frozen", "yes") }, reconcile.ReasonKeyChanged},
		"counter":       {func(d *disaster) command.Write { return d.makePut(1, initialBalance) }, reconcile.ReasonKeyChanged},
	} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					d.requireApplied(d.startCall(d.makeRequest(command.Command{
						Conditions: []command.Condition{{Key: d.makeKey(3, "frozen")}},
						Writes:     []command.Write{d.makeAddition(0, -10), d.makeAddition(1, 10), d.makeNote(2, "note", "old")},
					})))
				})
				d.commitWrites(test.write(d))
				expected := d.readAllValues()
				require.Equal(t, []reconcile.Reason{test.reason}, d.applyExports())
				require.Equal(t, expected, d.readAllValues())
				items := d.listOpenItems()
				require.Equal(t, 3, items[0].WriteCount)
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, items...))
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomeAlreadyDiscarded}, d.resolveItems(command.ReapplyForce, items...))
				require.Empty(t, d.applyExports())
				require.Equal(t, expected, d.readAllValues())
			})
		})
	}
}

// expireRequestIDs writes to shard 0 for 40 minutes, because only commands advance its clock.
func (d *disaster) expireRequestIDs() {
	first := d.commitWrites(d.makeNote(0, "clock", ""))
	for range 40 {
		d.RunFor(time.Minute)
		d.commitWrites(d.makeNote(0, "clock", ""))
	}
	require.False(d.t, d.retryRequest(first).Result.Replayed)
}

func TestTransferReturnsOnceAfterRequestIDsExpire(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var retried, rejected command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			retried, rejected = d.commitTransfer(0, 1, 1), d.commitTransfer(0, 1, 90)
			d.commitTransfer(0, 2, 4)
		})
		d.commitTransfer(0, 2, 20)
		require.Equal(t, command.StatusApplied, d.retryRequest(retried).Result.Status)
		require.Equal(t, command.StatusOutOfBounds, d.retryRequest(rejected).Result.Status)
		d.commitTransfer(2, 0, 20)
		for range 2 {
			d.expireRequestIDs()
			require.Equal(t, []reconcile.Reason{reconcile.ReasonRequestRepeated}, d.applyExports())
			d.requireBalances(95, 101, 104)
		}
	})
}

// The link and then the site fail at each stage of a transfer. The later writes of its keys build on it.
func TestInterruptedTransferReturnsOnce(t *testing.T) {
	t.Parallel()
	const step = 400 * time.Microsecond
	for cutDelay := time.Duration(0); cutDelay < 16*step; cutDelay += 2 * step {
		for _, lifetime := range []time.Duration{0, step, 2 * step, 4 * step, 8 * step, time.Second} {
			t.Run(fmt.Sprint(cutDelay, "/", lifetime), func(t *testing.T) {
				runDisaster(t, func(d *disaster) {
					d.enterAsync()
					transfer := d.startWrite(d.makeAddition(0, -10), d.makeAddition(1, 10), d.makeNote(2, "note", "first"))
					d.RunFor(cutDelay)
					d.Network.CutLink()
					if d.RunFor(lifetime); lifetime == time.Second {
						d.commitWrites(d.makeNote(2, "note", "second"))
					}
					isAcknowledged := transfer.response != nil
					d.promoteAndExport(simtest.HeldPromotion)
					require.Empty(t, d.applyExports())
					if note := d.readNote(2, "note"); isAcknowledged || note != "" {
						require.Equal(t, lifetime == time.Second, note == "second")
						d.requireBalances(90, 110)
					}
					d.ResumeWrites()
					require.Equal(t, command.StatusApplied, d.retryRequest(transfer.request).Result.Status)
					d.requireBalances(90, 110)
				})
			})
		}
	}
}

// The promotion retains the prepares, so the new leaders commit the transfer. The old site has written it too.
func TestRetainedIntentsAreNotExecutedAgain(t *testing.T) {
	t.Parallel()
	var recoveredCount int
	for cutDelay := time.Duration(0); cutDelay < 8*time.Millisecond; cutDelay += 500 * time.Microsecond {
		simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 4}, func(c *sim.Cluster) {
			d := newDisaster(t, c)
			transfer := d.startWrite(d.makeAddition(0, -10), d.makeAddition(1, 10), d.makeNote(1, "note", "first"))
			d.RunFor(cutDelay)
			simtest.CutLinkUntilAsync(c)
			d.retryRequest(transfer.request)
			d.commitWrites(d.makeNote(1, "note", "second"))
			d.commitWrites(d.makePut(0, 33), d.makeNote(2, "audit", "33"))
			d.promoteAndExport(simtest.HeldPromotion)
			if d.readNote(1, "note") == "first" {
				recoveredCount++
			}
			require.Empty(t, d.applyExports(), "cutDelay=%s", cutDelay)
			d.requireBalances(33, 110)
			require.Equal(t, "second", d.readNote(1, "note"))
		})
	}
	require.NotZero(t, recoveredCount)
}

// Only the promoted replica of the home receives the transfer.
func loseTransferInOneShard(d *disaster, options promotion.PromoteOptions) {
	home, layout := d.GetLayout(0), d.GetLayout(0)
	for d.other = 0; slices.Contains(layout[:2], home[0]) && slices.Contains(layout[2:], home[2]); layout = d.GetLayout(d.other) {
		d.other++
	}
	d.commitWrites(d.makePut(d.other, initialBalance))
	d.enterAsync()
	d.Network.Block(layout[:2], layout[2:])
	d.commitTransfer(0, d.other, 10)
	d.RunFor(500 * time.Millisecond)
	d.promoteAndExport(options)
}

func TestTransferWithPartInEachExportWaitsForBoth(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		loseTransferInOneShard(d, promotion.PromoteOptions{})
		require.Contains(t, string(d.removed), `"part"`)
		require.Contains(t, string(d.dropped), `"part"`)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonPartsMissing}, d.exports.ApplyExport(d.removed))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePartsMissing}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.requireBalances(100, 100)
		require.Empty(t, d.applyExports())
		require.Empty(t, d.listOpenItems())
		d.requireBalances(90, 110)
	})
}

func TestTransferReturnsOnceAfterTwoPromotions(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitTransfer(0, 1, 1, d.makeNote(2, "first", "1"))
			d.commitTransfer(1, 2, 10, d.makeNote(3, "contested", "old"))
			d.commitTransfer(2, 0, 20, d.makeNote(3, "discarded", "old"))
		})
		firstExports := d.getExports()
		d.commitWrites(d.makeNote(3, "contested", "new"), d.makeNote(3, "discarded", "new"))
		d.rejoinOldSite()
		loseTransactions(d, promotion.PromoteOptions{}, func() {
			summary, err := d.exports.TryApply(firstExports, false)
			require.NoError(t, err)
			require.Len(t, summary.Conflicts, 2)
			items, err := d.openWorkList().FindItems([]reconcile.ConflictID{summary.Conflicts[0].ID, summary.Conflicts[1].ID})
			require.NoError(t, err)
			require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, items[0]))
			require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, items[1]))
		})
		d.requireBalances(100, 100, 100)
		require.Empty(t, d.applyExports())
		d.exports.IsLastPromotionSettled = true
		d.expireRequestIDs()
		require.LessOrEqual(t, len(d.exports.ApplyExport(firstExports)), 1) // Only log entries have the discard.
		d.requireBalances(99, 91, 110)
	})
}

// A client's transfer stays prepared in shard 0, because no message reaches its other shard.
func TestExportedWriteRespectsIntents(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitWrites(d.makeAddition(0, -30))
			d.commitWrites(d.makeAddition(0, -30))
		})
		d.requireBalances(100, 100, 100)
		other := d.findShard(func(leader, _ *sim.Process) bool { return leader != d.FindLeader(0) })
		d.dropSteps(other, transaction.StepPrepare)
		transfer := d.startTransfer(0, other, 50)
		d.RunFor(50 * time.Millisecond)
		remainingCount := 8
		d.exports.BeforeStep = func(*failoverpb.Request) bool { remainingCount--; return remainingCount < 0 }
		_, err := d.exports.TryApply(d.getExports(), false)
		require.Error(t, err, "the second debit must wait for the outcome of the transfer")
		d.Network.Filter, d.exports.BeforeStep = nil, nil
		require.Equal(t, command.StatusApplied, d.retryRequest(transfer.request).Result.Status)
		d.requireBalances(20)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, d.applyExports())
	})
}

// The promotion drops the abort, so the new leaders commit the attempt. The old site has continued without its note.
func TestIntentThatOldSiteAbortedIsConflict(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.other = d.findShard(func(leader, _ *sim.Process) bool { return leader != d.FindLeader(0) })
		d.enterAsync()
		votes := d.dropItems(func(i *item) bool { return i.message != nil && i.message.Kind == txmessage.KindResult })
		d.startWrite(d.makeNote(0, "note", "aborted"), d.makeNote(d.other, "note", "aborted"))
		d.RunFor(3 * time.Second)
		d.Network.CutLink()
		d.requireApplied(d.startCall(d.makeRequest(command.Command{
			Conditions: []command.Condition{{Key: d.makeKey(0, "note")}}, Writes: []command.Write{d.makeNote(0, "note", "created")},
		})))
		d.RunFor(time.Millisecond)
		d.promoteAndExport(simtest.HeldPromotion)
		votes.release()
		require.Equal(t, "aborted", d.readNote(d.other, "note"))
		require.Contains(t, d.applyExports(), reconcile.ReasonKeyChanged)
		require.Equal(t, "aborted", d.readNote(0, "note"))
	})
}

// runWithMergedParts passes script an export of 100 transfers from disks that have neither their entries nor their history.
func runWithMergedParts(t *testing.T, script func(d *disaster, file []byte, summary *reconcile.Summary)) {
	t.Parallel()
	options := simtest.MakeForgetfulOptions()
	options.Seed, options.ShardCount = 1, 4
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		d := newDisaster(t, c)
		simtest.CutLinkUntilAsync(c)
		for range 100 {
			d.commitTransfer(0, 1, 1, d.makeNote(0, "note", strings.Repeat("x", 1000)))
		}
		simtest.ExpireHistory(c)
		d.exports.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, summary := d.exports.ExportDisks(d.GetSiteNodes(simtest.East)...)
		script(d, file, summary)
	})
}

func TestMergedPartsAreConflicts(t *testing.T) {
	runWithMergedParts(t, func(d *disaster, file []byte, summary *reconcile.Summary) {
		require.Contains(t, d.exports.ApplyExport(file), reconcile.ReasonUnproven)
		require.NotEmpty(t, summary.Unreadable)
		d.requireBalances(100, 100)
	})
}

func TestLimitTransfersWithoutHistoryDoNotReturn(t *testing.T) {
	runWithMergedParts(t, func(d *disaster, file []byte, _ *reconcile.Summary) {
		d.exports.ApplyExport(file)
		balances := []string{d.readNote(0, "balance"), d.readNote(1, "balance")}
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, []string{"0", "200"}, balances) })
	})
}

func TestExportHasAcknowledgedPartThatShardNeverWrote(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var other base.ShardID
		var resolves *rule
		dropTransactions(d, simtest.HeldPromotion, func() {
			other = d.findShard(func(leader, _ *sim.Process) bool { return leader != d.FindLeader(0) })
			d.commitWrites(d.makePut(other, 100))
			resolves = d.dropSteps(other, transaction.StepResolve)
			d.commitTransfer(0, other, 10)
		})
		resolves.release()
		require.Empty(t, d.applyExports())
		require.Equal(t, []string{"90", "110"}, []string{d.readNote(0, "balance"), d.readNote(other, "balance")})
	})
}

func TestExportOmitsAttemptThatShardNeverPrepared(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, simtest.HeldPromotion, func() {
			other := d.findShard(func(leader, _ *sim.Process) bool { return leader != d.FindLeader(0) })
			d.dropSteps(other, transaction.StepPrepare)
			d.startTransfer(0, other, 10)
		})
		require.Empty(t, d.getExports())
	})
}

// Each debit of the first account needs the credit before it, unless that account has the funds for all.
func TestFundedCounterNeedsNoOrder(t *testing.T) {
	const transferCount = 40
	for amount, needsOrder := range map[int64]bool{1: false, initialBalance: true} {
		t.Run(fmt.Sprint(amount), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				dropTransactions(d, simtest.HeldPromotion, func() {
					for range transferCount / 2 {
						d.commitTransfer(0, 1, amount)
						d.commitTransfer(1, 0, amount)
						d.RunFor(20 * time.Millisecond)
					}
				})
				requestCount := 0
				d.exports.BeforeStep = func(*failoverpb.Request) bool { requestCount++; return false }
				summary, err := d.exports.TryApply(d.getExports(), false)
				require.NoError(t, err)
				require.Equal(t, transferCount, summary.AppliedCount)
				require.Equal(t, needsOrder, requestCount >= transferCount/2, "requestCount=%d", requestCount)
			})
		})
	}
}

// The sums and the versions add about 10% to the largest request.
func TestLargestAdditionsAndConditionsReturn(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		makeKey := func(kind string, index int) []byte { return d.makeKey(0, fmt.Sprintf("%s%0188d", kind, index)) }
		var update command.Command
		for index := range command.MaxAdditionCount {
			update.Writes = append(update.Writes, command.Write{Key: makeKey("a", index), Add: &command.Addition{Amount: 1e17, Min: math.MinInt64, Max: math.MaxInt64}})
			update.Conditions = append(update.Conditions, command.Condition{Key: makeKey("c", index)})
		}
		request := d.makeRequest(update)
		require.InDelta(t, command.MaxRequestSize-50_000, len(request.Command), 50_000)
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			require.Equal(t, command.StatusApplied, d.retryRequest(request).Result.Status)
			d.RunFor(time.Second)
		})
		d.commitWrites(command.Write{Key: makeKey("a", 0), Value: []byte("1")})
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, d.applyExports())
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(t, "100000000000000001", string(d.readKey(0, makeKey("a", 0)).Value))
	})
}
