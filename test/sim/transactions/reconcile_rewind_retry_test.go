package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The revert covers only the keys of shard 1, which is the home of one transfer and holds the receipt of the other.
func TestRetryOfTransferSplitByReappliedRevertFails(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var transfers []command.Request
		var later command.Request
		dropTransactions(d, simtest.HeldPromotion, func() {
			target := d.createRevertTarget()
			transfers = append(transfers, d.commitTransfer(0, 1, 10), d.commitTransfer(1, 2, 5))
			d.RunFor(50 * time.Millisecond)
			target.values[string(d.getAccount(0))], target.values[string(d.getAccount(2))] = "90", "105"
			d.commitRewind(string(d.GetKeyPrefix(1)), target)
			later = d.commitWrites(d.makeNote(1, "later", "1"))
		})
		require.Empty(t, d.applyExports())
		d.exports.ResumeWrites()
		for index, transfer := range transfers {
			assert.Equal(t, command.StatusPartlyReverted, d.retryRequest(transfer).Result.Status, "index=%d", index)
		}
		require.True(t, d.retryRequest(later).Result.Replayed)
		d.requireBalances(90, 100, 105)
	})
}

func TestKnownIssueRetryAfterResolvedRevertReplaysRemovedWrite(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		target := d.createRevertTarget()
		credit := d.commitWrites(d.makeAddition(1, 10))
		d.RunFor(3 * time.Second)
		dropTransactions(d, promotion.PromoteOptions{}, func() { d.commitRewind("", target) })
		d.commitWrites(d.makeNote(1, "unrelated", "1"))
		require.NotEmpty(t, d.applyExports())
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.requireBalances(100, 100, 100)
		result := d.retryRequest(credit).Result
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, result.Status == command.StatusApplied && result.Replayed) })
	})
}
