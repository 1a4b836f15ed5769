package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
)

var plainPromotion = promotion.PromoteOptions{KeepsAllWrites: true, ConfirmDataLoss: sim.ClusterName}

// dropEntriesToSecondary keeps the later entries of shard in the primary site, until the next promotion.
func (d *disaster) dropEntriesToSecondary(shard base.ShardID) *rule {
	primarySite := d.GetTopology().PrimarySite
	return d.dropItems(func(i *item) bool {
		isCrossing := i.frame.From.Spec.Site == primarySite && i.frame.To.Spec.Site != primarySite
		return i.shard == shard && isCrossing && d.GetTopology().PrimarySite == primarySite
	})
}

// splitAtPromotion runs commitTransactions, and promotes with all their entries but those of droppedShard.
func (d *disaster) splitAtPromotion(droppedShard base.ShardID, commitTransactions func()) {
	d.enterAsync()
	defer d.dropEntriesToSecondary(droppedShard).release()
	commitTransactions()
	d.waitUntilForgotten()
	d.RunFor(100 * time.Millisecond)
	d.promoteAndExport(plainPromotion)
}

// requireRetryStatus repeats request unchanged, with both sites required if the cluster has two, and with an outdated token.
func (d *disaster) requireRetryStatus(request command.Request, expected command.Status) {
	d.t.Helper()
	bothSites, conditional := request, request
	bothSites.RequireBothSites = d.GetStateID().GetMode() == base.ModeSync
	conditional.Claim = recoverytoken.Claim{Token: recoverytoken.First + recoverytoken.ComputeOffset(d.GetTopology().ClusterID), IsCondition: true}
	for index, retry := range []command.Request{request, bothSites, conditional} {
		require.Equal(d.t, expected, d.retryRequest(retry).Result.Status, "retry index=%d", index)
	}
}

// Shard 0 is the home.
func TestRetryOfSplitTransferIsPartlyApplied(t *testing.T) {
	t.Parallel()
	for name, split := range map[string]struct {
		droppedShard base.ShardID
		balances     []int64
	}{"participant dropped": {1, []int64{70, 100}}, "home dropped": {0, []int64{100, 130}}} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var broken, whole command.Request
				d.splitAtPromotion(split.droppedShard, func() { broken, whole = d.commitTransfer(0, 1, 30), d.commitTransfer(2, 3, 5) })
				checkRetries := func() {
					d.requireRetryStatus(broken, command.StatusPartlyApplied)
					d.requireRetryStatus(whole, command.StatusApplied)
					d.requireBalances(append(split.balances, 95)...)
				}
				checkRetries()
				require.Equal(t, []reconcile.Reason{reconcile.ReasonPartsMissing}, d.applyExports())
				checkRetries()
				d.rejoinOldSite()
				checkRetries()
				removeSlowTransactions(d, promotion.PromoteOptions{}, func() { d.commitTransfer(0, 1, 1) })
				checkRetries()
			})
		})
	}
}

// The home evaluates the retry again, and the credit is in the other shard.
func TestRejectedRetryOfSplitTransferIsPartlyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var transfer command.Request
		d.splitAtPromotion(0, func() { transfer = d.commitTransfer(0, 1, 30) })
		d.commitWrites(d.makePut(0, 0))
		d.dropVotes(1) // The home's rejection comes first.
		d.requireRetryStatus(transfer, command.StatusPartlyApplied)
		d.requireBalances(0, 130)
	})
}

// The promotion keeps the intent of shard 1. That commits if the home still has its decision, and otherwise aborts.
func TestRetryWaitsForRetainedIntent(t *testing.T) {
	t.Parallel()
	for name, isForgotten := range map[string]bool{"decision kept": false, "decision forgotten": true} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				d.enterAsync()
				resolves := d.dropSteps(1, transaction.StepResolve)
				transfer := d.commitTransfer(0, 1, 30)
				d.RunFor(100 * time.Millisecond)
				expectedStatus, expectedBalance := command.StatusApplied, int64(130)
				if isForgotten {
					d.dropEntriesToSecondary(1)
					resolves.release()
					d.waitUntilForgotten()
					d.RunFor(100 * time.Millisecond)
					resolves, expectedStatus, expectedBalance = d.dropSteps(1, transaction.StepResolve), command.StatusPartlyApplied, 100
				}
				d.promoteAndExport(plainPromotion)
				d.Schedule(2*time.Second, resolves.release)
				d.waitForIntents(1, 1)
				d.requireRetryStatus(transfer, expectedStatus)
				d.requireBalances(70, expectedBalance)
			})
		})
	}
}

func TestRetryOfWhollyLostTransferAppliesOnce(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		var retried, reapplied command.Request
		loseTransactions(d, promotion.PromoteOptions{}, func() { retried, reapplied = d.commitTransfer(0, 1, 30), d.commitTransfer(0, 1, 5) })
		d.requireRetryStatus(retried, command.StatusApplied)
		require.Empty(d.t, d.applyExports())
		d.rejoinOldSite()
		d.splitAtPromotion(2, func() {})
		d.requireRetryStatus(retried, command.StatusApplied)
		d.requireRetryStatus(reapplied, command.StatusApplied)
		d.requireBalances(65, 135)
	})
}

// The idle home remembers the request ID for longer than shard 0 has its receipt.
func TestReplayNeedsNoReceiptOfTransferAfterPromotion(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.splitAtPromotion(2, func() {})
		transfer := d.commitTransfer(1, 0, 30)
		d.expireRequestIDs()
		require.True(t, d.retryRequest(transfer).Result.Replayed)
		d.requireBalances(130, 70)
	})
}

// The first promotion drops the whole transfer, and the second one the home's part of its retry.
func TestApplyDoesNotRepeatPartOfSplitRetry(t *testing.T) {
	applyAfterSplitRetry(t, func(*disaster) {})
}

func TestLateApplyDoesNotRepeatPartOfSplitRetry(t *testing.T) {
	applyAfterSplitRetry(t, (*disaster).waitForRequestExpiry)
}

func applyAfterSplitRetry(t *testing.T, beforeApply func(*disaster)) {
	runDisaster(t, func(d *disaster) {
		var transfer command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() { transfer = d.commitTransfer(0, 1, 30) })
		firstExports := d.getExports()
		d.rejoinOldSite()
		d.splitAtPromotion(0, func() { require.Equal(t, command.StatusApplied, d.retryRequest(transfer).Result.Status) })
		d.exports.IsLastPromotionSettled = true
		beforeApply(d)
		summary, err := d.exports.TryApply(firstExports, false)
		require.NoError(t, err)
		d.requireBalances(100, 130)
		require.Len(t, summary.Conflicts, 1)
		require.Equal(t, reconcile.ReasonPartsMissing, summary.Conflicts[0].Reason)
	})
}

// The home remembers only the reverted execution, so the promotion explains the receipt of the second.
func TestRetryOfSplitSecondExecutionIsPartlyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		target := d.createRevertTarget()
		transfer := d.commitTransfer(0, 1, 30)
		d.waitUntilForgotten()
		d.commitRewind("", target)
		d.splitAtPromotion(0, func() { require.False(t, d.retryRequest(transfer).Result.Replayed) })
		require.Equal(t, command.StatusPartlyApplied, d.retryRequest(transfer).Result.Status)
		d.requireBalances(100, 130)
	})
}
