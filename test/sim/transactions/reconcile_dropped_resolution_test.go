package transactions

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// commitCondition relies on the current version of key, which is in shard. Every dropped write of key is then a conflict.
func (d *disaster) commitCondition(shard base.ShardID, key []byte) {
	condition := command.Condition{Key: key, Version: d.readKey(shard, key).Version}
	request := d.makeRequest(command.Command{Conditions: []command.Condition{condition}, Writes: []command.Write{{Key: d.makeKey(shard, "unused"), Delete: true}}})
	require.Equal(d.t, command.StatusApplied, d.retryRequest(request).Result.Status)
}

// listConflicts drops transactions, of which the first must write account 1 and each later one must depend on an earlier one.
// It returns their requests in sync, after the apply.
func (d *disaster) listConflicts(transactions ...[]command.Write) (requests []command.Request) {
	dropTransactions(d, promotion.PromoteOptions{}, func() {
		for _, writes := range transactions {
			requests = append(requests, d.commitWrites(writes...))
			d.RunFor(time.Second)
		}
	})
	d.rejoinOldSite()
	d.commitCondition(1, d.getAccount(1))
	require.Len(d.t, d.applyExports(), len(transactions))
	return requests
}

// resolveFirstItems applies the first itemCount open conflicts.
func (d *disaster) resolveFirstItems(itemCount int) {
	for _, outcome := range d.resolveItems(command.ReapplyForce, d.listOpenItems()[:itemCount]...) {
		require.Equal(d.t, reconcile.OutcomeApplied, outcome)
	}
	d.RunFor(time.Second)
}

// runForEachReapplication passes a function that either applies the first export again, or does nothing. That run replaces some listed writes.
func runForEachReapplication(t *testing.T, script func(d *disaster, applyFirstExport func())) {
	t.Parallel()
	for _, isAppliedAgain := range []bool{false, true} {
		t.Run(fmt.Sprintf("again=%t", isAppliedAgain), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				script(d, func() {
					if isAppliedAgain {
						d.applyExports()
					}
				})
			})
		})
	}
}

func TestDroppedResolutionPrecedesLaterPut(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		d.listConflicts([]command.Write{d.makePut(0, 300), d.makePut(1, 300)}, []command.Write{d.makePut(1, 400)})
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) }, func() { d.commitWrites(d.makePut(0, 800)) })
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(300, 400)
	})
}

func TestDroppedResolutionOfOneTagPrecedesLaterTransaction(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		d.listConflicts([]command.Write{d.makePut(1, 300)}, []command.Write{d.makePut(0, 400), d.makePut(1, 400)})
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) }, func() { d.commitWrites(d.makePut(1, 800)) })
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(400, 400)
	})
}

// Additions have no order by their positions, so only the rank from the first export lets the earlier transfer fund the later one.
func TestDroppedResolutionOfTransferKeepsItsRank(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitTransfer(0, 1, 70)
			d.RunFor(3 * time.Second)
			d.commitTransfer(1, 2, 150)
		})
		d.rejoinOldSite()
		d.commitCondition(1, d.getAccount(1))
		d.dropInSecondPromotion(func() {
			require.Len(t, d.applyExports(), 2)
			d.resolveFirstItems(1)
		}, func() { d.commitCondition(1, d.getAccount(1)) })
		require.Len(t, d.applyExports(), 2)
		d.resolveFirstItems(1)
		d.requireBalances(30, 170, 100)
		d.resolveAllItems()
		d.requireBalances(30, 20, 250)
	})
}

// The first resolution omits its addition because of the retried put, so the second export has no part of that shard. The apply puts back
// the resolution of the delete, and lists the first transaction with its addition.
func TestDroppedResolutionOmitsAdditionAfterLaterDelete(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		requests := d.listConflicts(
			[]command.Write{d.makePut(0, 300), d.makeAddition(1, 7)},
			[]command.Write{d.makePut(1, 400)},
			[]command.Write{{Key: d.getAccount(1), Delete: true}, d.makePut(2, 500)},
		)
		d.requireRetries(requests[1:2], false)
		d.dropInSecondPromotion(func() {
			d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
			require.Empty(t, d.listOpenItems())
			d.RunFor(time.Second)
		})
		require.Zero(t, d.readItem(1, "balance").Version)
		require.NotEmpty(t, d.applyExports())
		d.resolveAllItems()
		require.Equal(t, []string{"300", "", "500"}, []string{d.readNote(0, "balance"), d.readNote(1, "balance"), d.readNote(2, "balance")})
	})
}

// The second promotion also drops the apply. Its export closes the last transaction with a repair that omits the retried put.
func TestDroppedResolutionOmitsAdditionAfterRepairedRetry(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		noteShard      base.ShardID
		firstItemIndex int
	}{{1, 0}, {2, 0}, {1, 1}, {2, 1}} {
		noteShard := testCase.noteShard
		t.Run(fmt.Sprintf("shard=%d,first=%d", noteShard, testCase.firstItemIndex), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var retried command.Request
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					d.commitWrites(d.makePut(0, 300), d.makeAddition(1, 7))
					d.commitWrites(d.makeNote(noteShard, "note", "earlier"))
					d.RunFor(time.Second)
					retried = d.commitWrites(d.makePut(1, 400), d.makeNote(noteShard, "note", "later"))
				})
				d.rejoinOldSite()
				d.requireRetries([]command.Request{retried}, false)
				d.dropInSecondPromotion(func() {
					d.applyExports()
					outcomes := d.resolveItems(command.ReapplyForce, d.listOpenItems()[testCase.firstItemIndex:3]...)
					require.Equal(t, slices.Repeat([]reconcile.Outcome{reconcile.OutcomeApplied}, 3-testCase.firstItemIndex), outcomes)
					d.RunFor(time.Second)
				})
				d.applyExports()
				d.resolveAllItems()
				d.requireBalances(300, 400)
				require.Equal(t, "later", d.readNote(noteShard, "note"))
			})
		})
	}
}

func TestDroppedResolutionOmitsAdditionAfterRetriedPut(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		requests := d.listConflicts([]command.Write{d.makeAddition(0, -7), d.makeAddition(1, 7)}, []command.Write{d.makePut(1, 400)})
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) }, func() { d.requireRetries(requests[1:], false) })
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(93, 400)
	})
}

// A client's addition follows the dropped resolution of a put, and is retried after the second promotion.
func TestRepeatedResolutionRepairsRetryOfSecondExport(t *testing.T) {
	runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
		d.listConflicts([]command.Write{d.makePut(1, 300)})
		var payment command.Request
		d.dropInSecondPromotion(func() {
			d.resolveFirstItems(1)
			payment = d.commitWrites(d.makeAddition(1, 7))
		}, func() { d.requireRetries([]command.Request{payment}, false) })
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(100, 307)
	})
}

func TestRetriesAreRepairedAfterDroppedResolutionOfSeveralTags(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		requests := d.listConflicts([]command.Write{d.makePut(0, 400), d.makePut(1, 500)}, []command.Write{d.makeAddition(1, 7)})
		d.requireRetries(requests[1:], false)
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) })
		d.resolveAllItems()
		d.requireBalances(400, 507)
	})
}

// The dropped resolutions delete the key and create it again. The second keeps its version, which is below that of the first.
func TestRetryIsRepairedAfterDroppedDeleteAndAddition(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		requests := d.listConflicts(
			[]command.Write{d.makePut(0, 400), {Key: d.getAccount(1), Delete: true}}, []command.Write{d.makeAddition(1, 70)}, []command.Write{d.makeAddition(1, 7)},
		)
		d.requireRetries(requests[2:], false)
		d.dropInSecondPromotion(func() { d.resolveFirstItems(2) })
		d.resolveAllItems()
		d.requireBalances(400, 77)
	})
}

func TestRetryIsRepairedAfterDroppedResolutionThatRecreatesKey(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		requests := d.listConflicts(
			[]command.Write{d.makePut(0, 400), {Key: d.getAccount(1), Delete: true}, d.makeAddition(1, 70)}, []command.Write{d.makeAddition(1, 7)},
		)
		d.requireRetries(requests[1:], false)
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) })
		d.resolveAllItems()
		d.requireBalances(400, 77)
	})
}

// The second export lists a transfer, and the resolution finds its retry intact.
func TestFirstExportSkipsTransferThatWasResolvedAsRetried(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		requests := d.listConflicts(
			[]command.Write{d.makeAddition(1, 70)}, []command.Write{d.makeAddition(0, -7), d.makePut(1, 500)},
		)
		d.dropInSecondPromotion(func() { d.resolveFirstItems(2) }, func() { d.requireRetries(requests[1:], false) })
		d.resolveAllItems()
		d.requireBalances(93, 500)
	})
}

// The export of a resolution of cluster version 5 has no original_position.
func TestResolutionWithUnknownPositionIsRefused(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listConflicts([]command.Write{d.makePut(0, 300), d.makePut(1, 300)}, []command.Write{d.makePut(1, 400)})
		d.dropInSecondPromotion(func() { d.resolveFirstItems(1) }, func() {
			d.commitWrites(d.makePut(0, 800))
			d.dropped = regexp.MustCompile(`"original_position":\d+,`).ReplaceAll(d.dropped, nil)
		})
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeValueUnknown}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeDiscarded}, d.resolveItems(command.ReapplyDiscard, d.listOpenItems()...))
		d.requireBalances(800, 400)
	})
}

// The secondary site cannot know of a resumption behind a cut link. Its report must show the hold, and a second resumption end it.
func TestDroppedResumptionIsReportedAndRepeatable(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, simtest.HeldPromotion, func() {})
		d.rejoinOldSite()
		d.dropInSecondPromotion(func() {
			d.exports.ResumeWrites()
			d.commitWrites(d.makeAddition(1, 7))
		})
		require.True(t, d.ReadPlan().Report.HoldWrites)
		d.exports.ResumeWrites()
		d.commitWrites(d.makeAddition(1, 20))
		d.requireBalances(100, 127)
	})
}
