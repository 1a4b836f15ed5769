package transactions

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// dropSplitTransfers drops two transfers, a revert of their keys in shard 1, and a later write. That shard is the home of one
// transfer, and holds the receipt of the other.
func (d *disaster) dropSplitTransfers() (transfers []command.Request, later command.Request) {
	dropTransactions(d, simtest.HeldPromotion, func() {
		target := d.createRevertTarget()
		transfers = append(transfers, d.commitTransfer(0, 1, 10), d.commitTransfer(1, 2, 5))
		d.RunFor(50 * time.Millisecond)
		target.values[string(d.getAccount(0))], target.values[string(d.getAccount(2))] = "90", "105"
		d.commitRewind(string(d.GetKeyPrefix(1)), target)
		later = d.commitWrites(d.makeNote(1, "later", "1"))
	})
	return transfers, later
}

func (d *disaster) requireSplitTransfers(transfers []command.Request, later command.Request) {
	d.exports.ResumeWrites()
	for index, transfer := range transfers {
		assert.Equal(d.t, command.StatusPartlyReverted, d.retryRequest(transfer).Result.Status, "index=%d", index)
	}
	require.True(d.t, d.retryRequest(later).Result.Replayed)
	d.requireBalances(90, 100, 105)
}

func TestRetryOfTransferSplitByReappliedRevertFails(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		transfers, later := d.dropSplitTransfers()
		require.Empty(t, d.applyExports())
		d.requireSplitTransfers(transfers, later)
	})
}

func TestRetryOfTransferSplitByTwiceDroppedRevertFails(t *testing.T) {
	runForEachRewindLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		transfers, later := d.dropSplitTransfers()
		d.rejoinOldSite()
		loseTransactions(d, simtest.HeldPromotion, func() { require.Empty(d.t, d.applyExports()) })
		require.Empty(d.t, d.applyExports())
		d.requireSplitTransfers(transfers, later)
	})
}

// Each shard has reapplied a part of a transfer, so the writes of the revert get new versions. Only shard 2 exports from its log.
func TestRemovalKeepsRenumberedRevertWhole(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, simtest.HeldPromotion, func() {
			target := d.createRevertTarget()
			d.commitTransfer(0, 1, 10)
			d.commitTransfer(1, 2, 5)
			d.RunFor(50 * time.Millisecond)
			d.commitRewind("", target)
		})
		d.rejoinOldSite()
		removeRewind(d, simtest.HeldPromotion, func() { require.Empty(t, d.applyExports()) })
		require.Empty(t, d.applyExports())
		d.requireBalances(100, 100, 100)
	})
}

func TestRetryAfterResolvedRevertExecutesRemovedWrite(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		target := d.createRevertTarget()
		credit := d.commitWrites(d.makeAddition(1, 10))
		d.RunFor(3 * time.Second)
		dropTransactions(d, promotion.PromoteOptions{}, func() { d.commitRewind("", target) })
		unrelated, overwritten := d.commitWrites(d.makeNote(1, "unrelated", "1")), d.commitWrites(d.makeAddition(1, 7))
		require.NotEmpty(t, d.applyExports())
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.requireBalances(100, 100, 100)
		require.True(t, d.retryRequest(unrelated).Result.Replayed)
		require.Equal(t, command.StatusPartlyReverted, d.retryRequest(overwritten).Result.Status)
		require.False(t, d.retryRequest(credit).Result.Replayed)
		require.True(t, d.retryRequest(credit).Result.Replayed)
		d.requireBalances(100, 110, 100)
	})
}

// Each part of the resolution has two values.
func TestResolvedRevertOfFewKeysInManyPartsKeepsOtherWrites(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		keys, largeValue := map[base.ShardID][][]byte{}, strings.Repeat("x", 520<<10)
		for index := range 12 {
			write := d.makeNote(1, fmt.Sprint("reverted", 10+index), largeValue)
			d.commitWrites(write)
			keys[1] = append(keys[1], write.Key)
		}
		target := d.createRevertTarget()
		for _, key := range keys[1] {
			d.commitWrites(command.Write{Key: key, Delete: true})
		}
		d.RunFor(3 * time.Second)
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.waitForRewind(d.decideRewindOfKeys("", target, func(shard base.ShardID) [][]byte { return keys[shard] }))
		})
		unrelated := d.commitWrites(d.makeNote(1, "unrelated", "1"))
		require.NotEmpty(t, d.applyExports())
		items := d.listOpenItems()
		require.True(t, slices.ContainsFunc(items, func(item reconcile.WorkItem) bool { return item.PartCount >= 6 }))
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, items...))
		require.Len(t, d.readNote(1, "reverted10"), len(largeValue))
		result := d.retryRequest(unrelated).Result
		require.Equal(t, command.StatusApplied, result.Status)
		require.True(t, result.Replayed)
	})
}

// No export tells which writes the backup had.
func TestRetryAfterResolvedRestoreFailsOnlyForItsKeys(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		target := revertTarget{values: d.readAllValues()}
		credit, unrelated := d.commitWrites(d.makeAddition(1, 10)), d.commitWrites(d.makeNote(1, "unrelated", "1"))
		d.RunFor(3 * time.Second)
		dropTransactions(d, promotion.PromoteOptions{}, func() { d.commitRewind("", target) })
		require.NotEmpty(t, d.applyExports())
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(t, command.StatusPartlyReverted, d.retryRequest(credit).Result.Status)
		require.True(t, d.retryRequest(unrelated).Result.Replayed)
		d.requireBalances(100, 100, 100)
	})
}

// The reverts change no key of shard 1, so a client's write to that shard is no conflict.
func TestReappliedRevertsKeepWriteOfPromotedSite(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			target := d.createRevertTarget()
			d.commitWrites(d.makeAddition(0, 10))
			d.commitRewind("", target)
			d.commitRewind("", target)
		})
		intact := d.commitWrites(d.makeAddition(1, 7))
		require.Empty(t, d.applyExports())
		require.True(t, d.retryRequest(intact).Result.Replayed)
		d.requireBalances(100, 107, 100)
	})
}

// dropVersion5Apply leaves the export that an apply of version.V5 would have.
func (d *disaster) dropVersion5Apply() {
	d.rejoinOldSite()
	dropTransactions(d, simtest.HeldPromotion, func() { require.Empty(d.t, d.applyExports()) })
	require.Contains(d.t, string(d.dropped), `"request_epochs"`)
	d.dropped = regexp.MustCompile(`"request_epochs":"[^"]*",`).ReplaceAll(d.dropped, nil)
}

func TestRetryOfTransferSplitByRevertWithoutPastEpochsFails(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		transfers, later := d.dropSplitTransfers()
		d.dropVersion5Apply()
		require.Empty(t, d.applyExports())
		d.requireSplitTransfers(transfers, later)
	})
}

func TestKnownIssueRevertWithoutPastEpochsRefusesEarlierRetries(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var reverted command.Request
		dropTransactions(d, simtest.HeldPromotion, func() {
			target := d.createRevertTarget()
			reverted = d.commitWrites(d.makeAddition(1, 10))
			d.commitRewind("", target)
		})
		d.dropVersion5Apply()
		require.Empty(t, d.applyExports())
		d.exports.ResumeWrites()
		d.requireBalances(100, 100, 100)
		status := d.retryRequest(reverted).Result.Status
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusApplied, status) })
	})
}

// loseRepeatedTransfer drops a transfer, its revert and its second execution. With isUndone, a further revert then brings the first back.
func (d *disaster) loseRepeatedTransfer(options promotion.PromoteOptions, isUndone bool) (transfer command.Request) {
	dropTransactions(d, options, func() {
		beforeTransfer := d.createRevertTarget()
		transfer = d.commitTransfer(0, 1, 10)
		d.waitUntilForgotten()
		afterTransfer := d.createRevertTarget()
		d.commitRewind("", beforeTransfer)
		require.False(d.t, d.retryRequest(transfer).Result.Replayed)
		if d.waitUntilForgotten(); isUndone {
			d.commitRewind("", afterTransfer)
		}
	})
	return transfer
}

func TestReappliedUndoBringsFirstExecutionOfTransferBack(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		transfer := d.loseRepeatedTransfer(simtest.HeldPromotion, true)
		require.Empty(t, d.applyExports())
		d.exports.ResumeWrites()
		require.True(t, d.retryRequest(transfer).Result.Replayed)
		d.requireBalances(90, 110, 100)
	})
}

// The second export has only the first execution, because the revert and the second were conflicts.
func TestDroppedFirstExecutionIsNoRetryOfSecond(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.loseRepeatedTransfer(promotion.PromoteOptions{}, false)
		firstExports := d.getExports()
		d.commitWrites(d.makeNote(1, "unrelated", "1"))
		d.rejoinOldSite()
		dropTransactions(d, promotion.PromoteOptions{}, func() { require.NotEmpty(t, d.applyExports()) })
		require.Empty(t, d.applyExports())
		d.exports.IsLastPromotionSettled = true
		require.NotEmpty(t, d.exports.ApplyExport(firstExports))
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.requireBalances(90, 110, 100)
	})
}

// resolveTwiceDroppedReverts resolves two reverts with a transfer between them, after loseApply has taken their apply back.
func (d *disaster) resolveTwiceDroppedReverts(loseApply transactionLoss) {
	dropTransactions(d, simtest.HeldPromotion, func() {
		target := d.createRevertTarget()
		for range 2 {
			d.commitTransfer(0, laggingShard, 10)
			d.waitUntilForgotten()
			d.commitRewind("", target)
		}
	})
	firstExports := d.getExports()
	d.rejoinOldSite()
	loseApply(d, promotion.PromoteOptions{}, func() { require.Empty(d.t, d.applyExports()) })
	d.exports.ResumeWrites()
	d.commitWrites(d.makeNote(laggingShard, "unrelated", "1"))
	require.NotEmpty(d.t, d.applyExports())
	d.exports.IsLastPromotionSettled = true
	require.NotEmpty(d.t, d.exports.ApplyExport(firstExports))
	require.Subset(d.t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
}

// Both exports list the conflicts, each with the epochs of its own generation.
func TestConflictsOfTwoExportsKeepTheirOrder(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.resolveTwiceDroppedReverts(dropTransactions)
		d.requireBalances(100, 100, 100)
	})
}

// A removed conflict has an ID of the second generation, and a dropped one its original ID.
func TestRemovedAndDroppedConflictsKeepTheirOrder(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.resolveTwiceDroppedReverts(removeRewind)
		d.requireBalances(100, 100, 100)
	})
}

// commitRewind omits a key whose value equals the target, as a revert of version.V5 does in every mode.
func TestKnownIssueEarlierRevertOmitsUnchangedCounter(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var credit, debit command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			target := d.createRevertTarget()
			credit, debit = d.commitWrites(d.makeAddition(1, 10)), d.commitWrites(d.makeAddition(1, -10))
			d.commitRewind("", target)
		})
		require.False(t, d.retryRequest(credit).Result.Replayed)
		require.Empty(t, d.applyExports())
		d.requireBalances(100, 100, 100)
		isCreditReplayed, debitResult := d.retryRequest(credit).Result.Replayed, d.retryRequest(debit).Result
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.False(t, isCreditReplayed && debitResult.Status == command.StatusApplied && !debitResult.Replayed)
		})
	})
}
