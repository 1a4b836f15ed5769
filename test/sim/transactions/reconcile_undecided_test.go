package transactions

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/node/txmessage"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The file of the first run has the transfer, but not the later put of 500 that a diverged entry has executed.
func TestKnownIssuePartialExportAddsToDivergedPut(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.dropAfterDivergedAttempt([]command.Write{d.makeAddition(0, -7), d.makeAddition(1, 7)}, []command.Write{d.makePut(1, 500)})
		parts := slices.DeleteFunc(slices.Collect(bytes.Lines(d.dropped)), func(line []byte) bool { return !bytes.Contains(line, []byte(`"part"`)) })
		d.exports.ApplyExport(bytes.Join(parts, nil))
		d.applyExports()
		d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		balance := d.readNote(1, "balance")
		require.Contains(t, []string{"500", "507"}, balance)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "500", balance) })
	})
}

// The promoted site commits the retained delete of the account while the dry run is under way, after that has passed the earlier addition.
func TestKnownIssueDryRunMissesConflictWithRetainedIntent(t *testing.T) {
	runWithRemoteShard(t, func(d *disaster) {
		d.repeatRetainedAttempt(d.makeAddition(0, 1), command.Write{Key: d.getAccount(0), Delete: true}, d.makeNote(d.other, "note", "first"))
		d.RunFor(50 * time.Millisecond)
		messages := d.dropItems(func(i *item) bool { return i.message != nil })
		d.promoteAndExport(simtest.HeldPromotion)
		d.waitForIntents(0, 1)
		d.Schedule(500*time.Millisecond, messages.release)
		preview, err := d.exports.TryApply(d.getExports(), true)
		require.NoError(t, err)
		d.PollUntil("the end of the retained intents", time.Minute, func() bool { return d.loadTable(0).CountIntents() == 0 })
		conflictCount := len(d.applyExports())
		require.LessOrEqual(t, len(preview.Conflicts), conflictCount)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Len(t, preview.Conflicts, conflictCount) })
	})
}

// As TestLaterWritesFollowRetainedAttemptThatOldSiteRepeated, for a transaction without a request ID.
func TestKnownIssueRepeatedAttemptWithoutRequestIDCausesConflict(t *testing.T) {
	runWithRemoteShard(t, func(d *disaster) {
		update := command.Command{Writes: []command.Write{d.makeAddition(0, -10), d.makeNote(d.other, "note", "first")}}
		home, err := command.ValidateTransaction(&update, d.Options.ShardCount)
		require.NoError(t, err)
		d.enterAsync()
		votes := d.dropItems(func(i *item) bool { return i.message != nil && i.message.Kind == txmessage.KindResult })
		repeated := d.startCall(command.Request{Shard: home, Command: command.AppendCommand(nil, &update), IsMultiTag: true})
		d.RunFor(3 * time.Second)
		d.Network.CutLink()
		d.requireApplied(d.startWrite(d.makeAddition(0, 1)))
		votes.release()
		d.requireApplied(repeated)
		d.commitWrites(d.makeNote(d.other, "note", "second"))
		d.promoteAndExport(simtest.HeldPromotion)
		require.Equal(t, "first", d.readNote(d.other, "note"))
		reasons := d.applyExports()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, reasons) })
	})
}

// TestSecondExecutionReturnsAfterResolvedRevert is the same without the first resolution.
func TestKnownIssueResolutionBeforeRevertStaysPossiblyApplied(t *testing.T) {
	runForEachSecondExecution(t, func(d *disaster, reverts, dependents []reconcile.WorkItem) {
		require.NotContains(d.t, d.resolveItems(command.ReapplyForce, dependents...), reconcile.OutcomeApplied)
		require.Subset(d.t, []reconcile.Outcome{reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, reverts...))
		require.Equal(d.t, "100", d.readNote(1, "balance"))
		outcomes := d.resolveItems(command.ReapplyForce, dependents...)
		require.Subset(d.t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomePossiblyApplied}, outcomes)
		knownissue.ExpectFailure(d.t, func(t assert.TestingT) { assert.NotContains(t, outcomes, reconcile.OutcomePossiblyApplied) })
	})
}

// The old site executes one transfer three times, with a revert before each repetition. A second promotion drops their apply.
func TestKnownIssueTransferAfterTwiceDroppedRevertsStaysPossiblyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, simtest.HeldPromotion, func() {
			target := d.createRevertTarget()
			transfer := d.commitTransfer(0, 2, 10)
			for range 2 {
				d.waitUntilForgotten()
				d.commitRewind("", target)
				require.False(t, d.retryRequest(transfer).Result.Replayed)
			}
			d.waitUntilForgotten()
		})
		firstExports := d.getExports()
		d.rejoinOldSite()
		dropTransactions(d, promotion.PromoteOptions{}, func() { require.Empty(t, d.applyExports()) })
		d.exports.ResumeWrites()
		d.commitWrites(d.makeNote(2, "unrelated", "1"))
		require.NotEmpty(t, d.applyExports())
		d.exports.IsLastPromotionSettled = true
		d.exports.ApplyExport(firstExports)
		outcomes := d.resolveWithRewinds(command.ReapplyForce, d.listOpenItems()...)
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomePossiblyApplied}, outcomes)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, outcomes, reconcile.OutcomePossiblyApplied) })
	})
}
