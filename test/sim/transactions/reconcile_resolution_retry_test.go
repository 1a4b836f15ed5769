package transactions

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// The old site replaced a balance and then added 7. The resolution replaces the value that has the retry of that addition.
func TestKnownIssueResolutionErasesRetriedLaterWrite(t *testing.T) {
	for _, isRevert := range []bool{false, true} {
		t.Run(fmt.Sprint("revert=", isRevert), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var payment command.Request
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					target := d.createRevertTarget()
					if d.commitWrites(d.makeAddition(1, 900)); isRevert {
						d.commitRewind("", target)
					} else {
						d.commitWrites(d.makePut(1, 100))
					}
					payment = d.commitWrites(d.makeAddition(1, 7))
				})
				require.Equal(d.t, command.StatusApplied, d.retryRequest(payment).Result.Status)
				require.NotEmpty(d.t, d.applyExports())
				d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
				require.Empty(d.t, d.listOpenItems())
				balance := d.readAllValues()[string(d.getAccount(1))]
				knownissue.ExpectFailure(d.t, func(t assert.TestingT) { assert.Equal(t, "107", balance) })
			})
		})
	}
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
