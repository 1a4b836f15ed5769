package transactions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

// The revert removes the part that the promotion has kept, so the retry executes the whole transfer.
func TestApplySkipsSplitTransferThatRetryExecuted(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var transfer command.Request
		target := d.createRevertTarget()
		d.splitAtPromotion(1, func() { transfer = d.commitTransfer(0, 1, 30) })
		d.requireBalances(70, 100)
		d.commitRewind("", target)
		require.Equal(t, command.StatusApplied, d.retryRequest(transfer).Result.Status)
		d.requireBalances(70, 130)
		require.Empty(t, d.applyExports())
		d.requireBalances(70, 130)
	})
}
