package transactions

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// The record of the retry is readable, but the salvage of another key discards it. `--apply` would then repeat the transfer.
func TestKnownIssueSalvageForgetsSuccessfulRetry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		var retried command.Request
		dropTransactions(d, promotion.PromoteOptions{}, func() { retried = d.commitTransfer(0, 1, 1) })
		require.Equal(t, command.StatusApplied, d.retryRequest(retried).Result.Status)
		d.commitWrites(d.makeNote(0, "lost", "1"))
		d.expireRequestIDs()
		d.salvageRecord(0, schema.KindData, d.makeKey(0, "lost"))
		reasons := d.applyExports()
		d.requireBalances(99, 101)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, reasons) })
	})
}
