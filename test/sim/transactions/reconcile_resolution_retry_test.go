package transactions

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// runForEachReplacement passes script a function that adds 900 to account 1, and then sets it to 100 with a put or a revert.
func runForEachReplacement(t *testing.T, script func(d *disaster, replaceBalance func())) {
	for _, isRevert := range []bool{false, true} {
		t.Run(fmt.Sprint("revert=", isRevert), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				script(d, func() {
					target := d.createRevertTarget()
					if d.commitWrites(d.makeAddition(1, 900)); isRevert {
						d.commitRewind("", target)
					} else {
						d.commitWrites(d.makePut(1, 100))
					}
				})
			})
		})
	}
}

// dropPayments drops replaceBalance and two later additions to account 1, of 7 and 20.
func (d *disaster) dropPayments(replaceBalance func()) (payments []command.Request) {
	dropTransactions(d, promotion.PromoteOptions{}, func() {
		replaceBalance()
		payments = append(payments, d.commitWrites(d.makeAddition(1, 7)), d.commitWrites(d.makeAddition(1, 20)))
	})
	return payments
}

func (d *disaster) requireRetries(requests []command.Request, isReplayed bool) {
	for _, request := range requests {
		result := d.retryRequest(request).Result
		require.True(d.t, result.Status == command.StatusApplied && result.Replayed == isReplayed, "%+v", result)
	}
}

// The clients retry retriedCount payments before the apply, and the others between it and the resolution.
func TestResolutionRepeatsRetriedLaterWrites(t *testing.T) {
	for retriedCount := range 3 {
		t.Run(fmt.Sprint(retriedCount), func(t *testing.T) {
			t.Parallel()
			runForEachReplacement(t, func(d *disaster, replaceBalance func()) {
				payments := d.dropPayments(replaceBalance)
				d.commitWrites(d.makeAddition(1, 1000))
				d.requireRetries(payments[:retriedCount], false)
				require.Contains(d.t, d.applyExports(), reconcile.ReasonEarlierConflict)
				d.requireRetries(payments[retriedCount:], false)
				d.applyExports()
				require.Subset(d.t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				d.requireBalances(100, 127, 100)
				d.requireRetries(payments, true)
				require.Empty(d.t, d.applyExports())
				d.requireBalances(100, 127, 100)
			})
		})
	}
}

// The retries follow the discard or the execution of the earlier conflicts, so nothing erases them.
func TestResolutionSkipsIntactRetries(t *testing.T) {
	for action, expected := range map[command.ReapplyAction]int{command.ReapplyDiscard: 2027, command.ReapplyForce: 127} {
		t.Run(fmt.Sprint("action=", action), func(t *testing.T) {
			t.Parallel()
			runForEachReplacement(t, func(d *disaster, replaceBalance func()) {
				payments := d.dropPayments(replaceBalance)
				d.commitWrites(d.makeAddition(1, 1000))
				d.applyExports()
				d.resolveItems(action, slices.DeleteFunc(d.listOpenItems(), func(item reconcile.WorkItem) bool { return item.GetReason() == reconcile.ReasonEarlierConflict })...)
				d.requireRetries(payments, false)
				require.Equal(d.t, slices.Repeat([]reconcile.Outcome{reconcile.OutcomeAlreadyApplied}, 2), d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				require.Equal(d.t, fmt.Sprint(expected), d.readAllValues()[string(d.getAccount(1))])
			})
		})
	}
}

// The resolution erases the credit of the retry, and keeps its debit.
func TestResolutionRepeatsErasedPartOfRetriedTransfer(t *testing.T) {
	runForEachReplacement(t, func(d *disaster, replaceBalance func()) {
		var transfer command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			replaceBalance()
			transfer = d.commitTransfer(0, 1, 7)
			d.RunFor(time.Second)
		})
		d.requireRetries([]command.Request{transfer}, false)
		require.NotEmpty(d.t, d.applyExports())
		d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Empty(d.t, d.listOpenItems())
		d.requireBalances(93, 107, 100)
		d.requireRetries([]command.Request{transfer}, true)
	})
}

// dropSecondExecution drops a revert of a credit of 10 to account 1, and the retry that has executed it again. Both become conflicts.
func (d *disaster) dropSecondExecution(isTransfer, isFirstRetained bool) {
	var target revertTarget
	var credit command.Request
	commitCredit := func() {
		if target = d.createRevertTarget(); isTransfer {
			credit = d.commitTransfer(0, 1, 10)
		} else {
			credit = d.commitWrites(d.makeAddition(1, 10))
		}
		d.RunFor(3 * time.Second)
	}
	if isFirstRetained {
		commitCredit()
	}
	dropTransactions(d, promotion.PromoteOptions{}, func() {
		if !isFirstRetained {
			commitCredit()
		}
		d.commitRewind("", target)
		require.False(d.t, d.retryRequest(credit).Result.Replayed)
		d.RunFor(time.Second)
	})
	d.commitWrites(d.makeNote(1, "unrelated", "1"))
	require.Contains(d.t, d.applyExports(), reconcile.ReasonRestoreDropped)
}

func runForEachSecondExecution(t *testing.T, script func(d *disaster, reverts, dependents []reconcile.WorkItem)) {
	for _, isTransfer := range []bool{false, true} {
		for _, isFirstRetained := range []bool{false, true} {
			t.Run(fmt.Sprintf("transfer=%t,retained=%t", isTransfer, isFirstRetained), func(t *testing.T) {
				runDisaster(t, func(d *disaster) {
					d.dropSecondExecution(isTransfer, isFirstRetained)
					reverts := slices.DeleteFunc(d.listOpenItems(), func(item reconcile.WorkItem) bool { return !item.HasRewind })
					script(d, reverts, slices.DeleteFunc(d.listOpenItems(), func(item reconcile.WorkItem) bool { return item.HasRewind }))
				})
			})
		}
	}
}

func TestSecondExecutionIsRefusedAfterDiscardedRevert(t *testing.T) {
	runForEachSecondExecution(t, func(d *disaster, reverts, dependents []reconcile.WorkItem) {
		d.resolveItems(command.ReapplyDiscard, reverts...)
		require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, dependents...))
		require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, dependents...))
		require.Equal(d.t, "110", d.readAllValues()[string(d.getAccount(1))])
	})
}

func TestSecondExecutionReturnsAfterResolvedRevert(t *testing.T) {
	runForEachSecondExecution(t, func(d *disaster, reverts, dependents []reconcile.WorkItem) {
		d.resolveItems(command.ReapplyForce, reverts...)
		require.Equal(d.t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, dependents...))
		require.Equal(d.t, "110", d.readAllValues()[string(d.getAccount(1))])
	})
}

// The revert removes two additions that cancel, so it has no write in their shard.
func TestSecondExecutionWaitsForRevertThatLeavesItsKeyUnchanged(t *testing.T) {
	expectedOutcomes := map[command.ReapplyAction]reconcile.Outcome{command.ReapplyDiscard: reconcile.OutcomePossiblyApplied, command.ReapplyForce: reconcile.OutcomeApplied}
	expectedBalances := map[command.ReapplyAction]string{command.ReapplyDiscard: "100", command.ReapplyForce: "110"}
	for action, expectedOutcome := range expectedOutcomes {
		for _, isTransfer := range []bool{false, true} {
			t.Run(fmt.Sprintf("action=%d,transfer=%t", action, isTransfer), func(t *testing.T) {
				runDisaster(t, func(d *disaster) {
					commitCredit := func(amount int64) command.Request {
						if isTransfer {
							return d.commitTransfer(0, 1, amount)
						}
						return d.commitWrites(d.makeAddition(1, amount))
					}
					target := d.createRevertTarget()
					credit := commitCredit(10)
					commitCredit(-10)
					d.commitWrites(d.makeAddition(2, 1))
					d.waitUntilForgotten()
					d.RunFor(3 * time.Second)
					dropTransactions(d, promotion.PromoteOptions{}, func() {
						d.commitRewind("", target)
						require.False(t, d.retryRequest(credit).Result.Replayed)
						d.RunFor(time.Second)
					})
					d.commitWrites(d.makeNote(2, "unrelated", "1"))
					d.applyExports()
					require.Equal(t, "100", d.readAllValues()[string(d.getAccount(1))])

					dependents := slices.DeleteFunc(d.listOpenItems(), func(item reconcile.WorkItem) bool { return item.HasRewind })
					require.Equal(t, reconcile.ReasonEarlierConflict, dependents[0].GetReason())
					d.resolveWithRewinds(action, slices.DeleteFunc(d.listOpenItems(), func(item reconcile.WorkItem) bool { return !item.HasRewind })...)
					require.Equal(t, []reconcile.Outcome{expectedOutcome}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
					require.Equal(t, expectedBalances[action], d.readAllValues()[string(d.getAccount(1))])
				})
			})
		}
	}
}

func TestSecondExecutionIsRefusedAfterUndoneRevert(t *testing.T) {
	for _, isTransfer := range []bool{false, true} {
		t.Run(fmt.Sprint("transfer=", isTransfer), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				beforeCredit := d.createRevertTarget()
				var credit command.Request
				if isTransfer {
					credit = d.commitTransfer(0, 1, 10)
				} else {
					credit = d.commitWrites(d.makeAddition(1, 10))
				}
				d.waitUntilForgotten()
				afterCredit := d.createRevertTarget()
				d.commitRewind("", beforeCredit)
				d.RunFor(3 * time.Second)
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					require.False(t, d.retryRequest(credit).Result.Replayed)
					d.RunFor(time.Second)
				})
				d.commitRewind("", afterCredit)

				require.Len(t, d.applyExports(), 1)
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				require.Equal(t, "110", d.readAllValues()[string(d.getAccount(1))])
			})
		})
	}
}

// The resolution erases only one of the two additions of the retry.
func TestResolutionRepeatsOnlyErasedWritesOfRetry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var payment command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitWrites(d.makePut(1, 500))
			fee := d.makeAddition(1, 1)
			fee.Key = append(fee.Key, "-fees"...)
			payment = d.commitWrites(d.makeAddition(1, 7), fee)
		})
		d.requireRetries([]command.Request{payment}, false)
		d.applyExports()
		expected := []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeApplied}
		require.Equal(d.t, expected, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(d.t, "1", d.readAllValues()[string(d.getAccount(1))+"-fees"])
		require.Equal(d.t, "507", d.readAllValues()[string(d.getAccount(1))])
	})
}

func TestResolutionRepeatsRetriedLaterPut(t *testing.T) {
	runForEachReplacement(t, func(d *disaster, replaceBalance func()) {
		var put command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			replaceBalance()
			put = d.commitWrites(d.makePut(1, 55))
		})
		d.requireRetries([]command.Request{put}, false)
		d.applyExports()
		d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Empty(d.t, d.listOpenItems())
		d.requireRetries([]command.Request{put}, true)
		d.requireBalances(100, 55, 100)
	})
}

// The put had replaced the sum of the addition in the old site.
func TestResolutionOmitsAdditionThatRetriedPutReplaced(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var put command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitWrites(d.makeAddition(1, 900))
			put = d.commitWrites(d.makePut(1, 55))
		})
		d.requireRetries([]command.Request{put}, false)
		d.commitWrites(d.makeAddition(1, 1000))
		d.applyExports()
		d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Empty(d.t, d.listOpenItems())
		d.requireBalances(100, 1055, 100)
	})
}

// The promoted site finishes the first execution from its intents, and gives it a version above that of the second.
func TestSecondExecutionOfFinishedTransferReturns(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		t.Run(fmt.Sprint("hasConflict=", hasConflict), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				target := d.createRevertTarget()
				transfer := d.startTransfer(0, 1, 10)
				d.requireApplied(transfer)
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					d.RunFor(time.Second)
					d.commitRewind("", target)
					require.False(t, d.retryRequest(transfer.request).Result.Replayed)
					d.RunFor(time.Second)
				})
				d.requireBalances(90, 110)
				require.Equal(t, 2, strings.Count(string(d.dropped), `"shard_count":2`), "the export has both executions")
				if hasConflict {
					d.commitWrites(d.makeNote(1, "unrelated", "1"))
				}
				require.Equal(t, hasConflict, len(d.applyExports()) > 0)
				d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
				require.Empty(t, d.listOpenItems())
				d.requireRetries([]command.Request{transfer.request}, true)
				d.requireBalances(90, 110)
			})
		})
	}
}

// The retained revert removes the payment. The first dropped one brings it back, so the second has no write of its key.
func TestRevertDependsOnEarlierRevert(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		withoutPayment := d.createRevertTarget()
		payment := d.commitWrites(d.makeAddition(1, 10))
		withPayment := d.createRevertTarget()
		d.commitRewind("", withoutPayment)
		d.RunFor(3 * time.Second)
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitRewind("", withPayment)
			d.commitWrites(d.makePut(2, 5))
			d.commitRewind("", withPayment)
		})
		d.commitWrites(d.makeNote(1, "unrelated", "1"))
		d.applyExports()
		var first, second []reconcile.WorkItem
		for _, item := range d.listOpenItems() {
			if slices.ContainsFunc(first, func(other reconcile.WorkItem) bool { return other.Shard == item.Shard }) && item.HasRewind {
				second = append(second, item)
			} else if item.HasRewind {
				first = append(first, item)
			}
		}
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeEarlierOpen}, slices.Compact(d.resolveItems(command.ReapplyForce, second...)))
		d.resolveItems(command.ReapplyDiscard, first...)
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied}, slices.Compact(d.resolveItems(command.ReapplyForce, second...)))
		d.requireBalances(100, 100, 100)
		require.Equal(t, command.StatusPartlyReverted, d.retryRequest(payment).Result.Status)
	})
}

// A run that starts with a funded counter ranks its transfers unlike the interrupted one.
func TestResolutionOrdersConflictsOfTwoRuns(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		const stepCount = 12
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			for step := range int64(stepCount) {
				for range 3 {
					d.commitTransfer(0, 3, 1)
				}
				d.commitWrites(d.makeAddition(3, -1), d.makePut(1, 1000+step))
			}
		})
		d.commitWrites(d.makePut(1, 7))
		d.exports.BeforeStep = func(*failoverpb.Request) bool {
			value, _ := d.readLeaderBalance(3)
			balance, _ := strconv.Atoi(value)
			return balance >= 2*stepCount
		}
		_, err := d.exports.TryApply(d.getExports(), false)
		require.Error(t, err)
		d.exports.BeforeStep = nil
		d.RunFor(time.Second)
		require.Len(t, d.applyExports(), stepCount)
		require.True(t, slices.IsSortedFunc(d.listOpenItems(), func(a, b reconcile.WorkItem) int { return int(a.ID.Sequence) - int(b.ID.Sequence) }))
		d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Empty(t, d.listOpenItems())
		require.Equal(t, fmt.Sprint(1000+stepCount-1), d.readNote(1, "balance"))
	})
}

func TestExportOmitsRetainedReappliedDelete(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitWrites(d.makeNote(3, "hold", "1"))
			d.commitWrites(command.Write{Key: d.makeKey(3, "hold"), Delete: true})
		})
		d.rejoinOldSite()
		require.Empty(t, d.applyExports())
		d.RunFor(100 * time.Millisecond)
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitWrites(d.makeNote(3, "note", "dropped"))
			d.rebuildPrimaryNodes()
		})
		require.Contains(t, string(d.dropped), `"merged"`)
		require.NotContains(t, string(d.dropped), "hold")
	})
}
