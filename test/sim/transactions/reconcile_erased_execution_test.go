package transactions

import (
	"bytes"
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

// dropInSecondPromotion follows rejoinOldSite. It applies the exports of that promotion, and keeps those of the first in d.
// The elements of beforeApply follow the promotion.
func (d *disaster) dropInSecondPromotion(commitTransactions func(), beforeApply ...func()) {
	d.loseInSecondPromotion(dropTransactions, commitTransactions, beforeApply...)
}

// loseInSecondPromotion is dropInSecondPromotion for any transactionLoss.
func (d *disaster) loseInSecondPromotion(loseTransactions transactionLoss, commitTransactions func(), beforeApply ...func()) {
	removed, dropped := d.removed, d.dropped
	d.RunFor(3 * time.Second)
	loseTransactions(d, promotion.PromoteOptions{}, commitTransactions)
	runOperatorSteps(beforeApply)
	d.applyExports()
	d.removed, d.dropped, d.exports.IsLastPromotionSettled = removed, dropped, true
}

// resolveAllItems requires that no conflict stays open, and that a rerun of the apply finds none.
func (d *disaster) resolveAllItems() {
	d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
	require.Empty(d.t, d.listOpenItems())
	preview, err := d.exports.TryApply(d.getExports(), true)
	require.NoError(d.t, err)
	require.Empty(d.t, preview.Conflicts)
	require.Empty(d.t, d.applyExports())
}

// The second promotion drops the steps from first up to but excluding end: the retries, the apply and the resolution of the earlier conflicts.
func TestErasedRetryIsRepairedAfterSecondPromotion(t *testing.T) {
	t.Parallel()
	for _, bounds := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 3}, {2, 3}, {3, 3}} {
		first, end := bounds[0], bounds[1]
		t.Run(fmt.Sprintf("first=%d,end=%d", first, end), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				var retried []command.Request
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					d.commitWrites(d.makePut(1, 500))
					d.commitWrites(d.makePut(2, 600))
					d.commitWrites(d.makeAddition(3, 7))
					retried = append(retried, d.commitWrites(d.makeAddition(1, 7)), d.commitTransfer(0, 2, 7), d.commitWrites(d.makePut(3, 700)))
					d.RunFor(time.Second)
				})
				isDependent := func(item reconcile.WorkItem) bool { return item.GetReason() == reconcile.ReasonEarlierConflict }
				steps := []func(){
					func() { d.requireRetries(retried, false) },
					func() { d.applyExports() },
					func() { d.resolveItems(command.ReapplyForce, slices.DeleteFunc(d.listOpenItems(), isDependent)...) },
				}
				d.rejoinOldSite()
				runOperatorSteps(steps[:first])
				d.dropInSecondPromotion(func() { runOperatorSteps(steps[first:end]) })
				d.applyExports()
				d.resolveAllItems()
				d.requireRetries(retried, true)
				d.requireBalances(93, 507, 607)
				require.Equal(t, "700", d.readNote(3, "balance"))
			})
		})
	}
}

// dropAfterDivergedAttempt makes a first attempt of later that only the secondary site stores. The restarted primary site then executes
// earlier and later, and is lost.
func (d *disaster) dropAfterDivergedAttempt(earlier, later []command.Write) command.Request {
	request := d.makeRequest(command.Command{Writes: later})
	d.crashPrimarySite(func() { d.startCall(request) })
	healLink := d.restartWithoutLink()
	d.commitWrites(earlier...)
	require.False(d.t, d.retryRequest(request).Result.Replayed)
	d.RunFor(time.Second)
	d.promoteAndExport(plainPromotion)
	healLink()
	d.RunFor(5 * time.Second)
	return request
}

func TestResolutionKeepsDivergedExecution(t *testing.T) {
	t.Parallel()
	type writeList = []command.Write
	for name, describe := range map[string]func(d *disaster) (earlier, later writeList, expected []int64){
		"addition after put": func(d *disaster) (writeList, writeList, []int64) {
			return writeList{d.makePut(1, 500)}, writeList{d.makeAddition(1, 7)}, []int64{100, 507}
		},
		"transfer after put of its home": func(d *disaster) (writeList, writeList, []int64) {
			return writeList{d.makePut(0, 500)}, writeList{d.makeAddition(0, -7), d.makeAddition(1, 7)}, []int64{493, 107}
		},
		"transfer after put": func(d *disaster) (writeList, writeList, []int64) {
			return writeList{d.makePut(1, 500)}, writeList{d.makeAddition(0, -7), d.makeAddition(1, 7)}, []int64{93, 507}
		},
		"two puts after addition": func(d *disaster) (writeList, writeList, []int64) {
			return writeList{d.makeAddition(1, 7)}, writeList{d.makePut(0, 400), d.makePut(1, 500)}, []int64{400, 500}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				earlier, later, expected := describe(d)
				request := d.dropAfterDivergedAttempt(earlier, later)
				preview, err := d.exports.TryApply(d.getExports(), true)
				require.NoError(t, err)
				require.Len(t, preview.Conflicts, 2)
				require.Len(t, d.applyExports(), 2)
				require.Len(t, d.applyExports(), 2)
				d.resolveAllItems()
				d.requireRetries([]command.Request{request}, true)
				d.requireBalances(expected...)
			})
		})
	}
}

// The earlier write is of another key, so the dry run and the real run both skip the request of the diverged entry.
func TestDryRunSkipsDivergedExecution(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.dropAfterDivergedAttempt([]command.Write{d.makeNote(1, "note", "dropped")}, []command.Write{d.makeAddition(1, 7)})
		for _, isDryRun := range []bool{true, false} {
			summary, err := d.exports.TryApply(d.getExports(), isDryRun)
			require.NoError(t, err)
			require.Equal(t, []int{1, 1, 0}, []int{summary.AppliedCount, summary.SkippedCount, len(summary.Conflicts)}, "dry run=%t", isDryRun)
		}
		d.requireBalances(100, 107)
	})
}

// A diverged entry has executed the later put or delete of an account too.
func TestEarlierWriteConflictsWithDivergedReplacement(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]string{{"put", "delete"}, {"addition", "delete"}, {"transfer", "delete"}, {"addition", "put"}, {"transfer", "put"}} {
		t.Run(kinds[1]+" after "+kinds[0], func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				writes := map[string][]command.Write{
					"put": {d.makePut(1, 500)}, "delete": {{Key: d.getAccount(1), Delete: true}},
					"addition": {d.makeAddition(1, 7)}, "transfer": {d.makeAddition(0, -7), d.makeAddition(1, 7)},
				}
				later, expected := d.dropAfterDivergedAttempt(writes[kinds[0]], writes[kinds[1]]), string(writes[kinds[1]][0].Value)
				preview, err := d.exports.TryApply(d.getExports(), true)
				require.NoError(d.t, err)
				require.Len(d.t, preview.Conflicts, 2)
				require.ElementsMatch(d.t, []reconcile.Reason{reconcile.ReasonKeyDiverged, reconcile.ReasonEarlierConflict}, d.applyExports())
				require.Equal(d.t, expected, d.readNote(1, "balance"))
				d.resolveAllItems()
				d.requireRetries([]command.Request{later}, true)
				require.Equal(d.t, expected, d.readNote(1, "balance"))
			})
		})
	}
}

// The file of the first run lacks the later transaction, so the earlier one returns.
func TestDivergedReplacementIsListedAfterEarlierWrite(t *testing.T) {
	t.Parallel()
	for _, isDelete := range []bool{false, true} {
		t.Run(fmt.Sprintf("delete=%t", isDelete), func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				earlier, later := []command.Write{d.makeAddition(0, -7), d.makeAddition(1, 7)}, d.makePut(1, 500)
				if isDelete {
					later = command.Write{Key: later.Key, Delete: true}
				}
				d.dropAfterDivergedAttempt(earlier, []command.Write{later})
				parts := slices.DeleteFunc(slices.Collect(bytes.Lines(d.dropped)), func(line []byte) bool { return !bytes.Contains(line, []byte(`"part"`)) })
				require.Empty(t, d.exports.ApplyExport(bytes.Join(parts, nil)))
				require.Equal(t, []reconcile.Reason{reconcile.ReasonEarlierConflict}, d.applyExports())
				require.Equal(t, []reconcile.Outcome{reconcile.OutcomePossiblyApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
			})
		})
	}
}

// listRetriesAfterExpiringPut lists a put of 500 with a ttl, and three later additions of 34 in all that their clients have retried.
func (d *disaster) listRetriesAfterExpiringPut() {
	put := d.makePut(1, 500)
	put.Expiry = command.MakeExpiry(time.Hour, time.Time{})
	var transfer command.Request
	payments := d.dropPayments(func() {
		d.commitWrites(put)
		transfer = d.commitTransfer(0, 1, 7)
	})
	d.requireRetries(append(payments, transfer), false)
	require.Len(d.t, d.applyExports(), 4)
}

func TestResolutionRepeatsRetriesAfterExpiringPut(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listRetriesAfterExpiringPut()
		d.resolveAllItems()
		d.requireBalances(93, 534)
	})
}

// A value with a ttl has no SumOrigin, so the addition of a client looks like a put.
func TestKnownIssueErasedRetryStaysPossiblyApplied(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listRetriesAfterExpiringPut()
		d.resolveFirstItems(3)
		d.commitWrites(d.makeAddition(1, 1000))
		outcomes := d.resolveItems(command.ReapplyForce, d.listOpenItems()...)
		require.Subset(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomePossiblyApplied}, outcomes)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, outcomes, reconcile.OutcomePossiblyApplied) })
	})
}
