package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func TestSalvageOfOtherKeyKeepsSuccessfulRetry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var retried command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() { retried = d.commitTransfer(0, 1, 1) })
		require.Equal(t, command.StatusApplied, d.retryRequest(retried).Result.Status)
		d.commitWrites(d.makeNote(0, "lost", "1"))
		d.waitForRequestExpiry()
		d.salvageRecord(0, schema.KindData, d.makeKey(0, "lost"))
		require.Empty(t, d.applyExports())
		d.requireBalances(99, 101)
	})
}

func TestSalvageOfPinnedRetryRefusesResolution(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var retried command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() { retried = d.commitTransfer(0, 1, 1) })
		d.waitForRequestExpiry()
		require.Equal(t, command.StatusApplied, d.retryRequest(retried).Result.Status)
		d.waitForRequestExpiry()
		var decoded command.Command
		require.NoError(t, command.DecodeCommand(retried.Command, &decoded))
		d.salvageRecord(0, schema.KindRequest, decoded.RequestID)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonPossiblyApplied}, d.applyExports())
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		d.requireBalances(99, 101)
	})
}
