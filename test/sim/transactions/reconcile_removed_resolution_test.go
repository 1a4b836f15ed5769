package transactions

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/promotion"
)

// removeAnyTransactions is removeSlowTransactions for a commitTransactions that may write no part.
func removeAnyTransactions(d *disaster, options promotion.PromoteOptions, commitTransactions func()) {
	removeSlowTransactions(d, options, func() {
		d.commitWrites(d.makeNote(0, "note", "removed"), d.makeNote(1, "note", "removed"))
		commitTransactions()
	})
}

// runForEachRemovedResolution is runForEachReapplication for transactions whose put of account 1 has one tag or two.
func runForEachRemovedResolution(t *testing.T, script func(d *disaster, puts []command.Write, applyFirstExport func())) {
	t.Parallel()
	for _, otherShards := range [][]base.ShardID{nil, {0}, {3}, {laggingShard}} {
		t.Run(fmt.Sprint("others=", otherShards), func(t *testing.T) {
			runForEachReapplication(t, func(d *disaster, applyFirstExport func()) {
				puts := []command.Write{d.makePut(1, 500)}
				for _, shard := range otherShards {
					puts = append(puts, d.makeNote(shard, "other", "500"))
				}
				script(d, puts, applyFirstExport)
			})
		})
	}
}

func TestRetriesAreRepairedAfterRemovedResolution(t *testing.T) {
	runForEachRemovedResolution(t, func(d *disaster, puts []command.Write, applyFirstExport func()) {
		requests := d.listConflicts(puts, []command.Write{d.makeAddition(1, 7)}, []command.Write{d.makeAddition(0, -20), d.makeAddition(1, 20)})
		d.requireRetries(requests[1:], false)
		d.loseInSecondPromotion(removeAnyTransactions, func() { d.resolveFirstItems(1) })
		applyFirstExport()
		d.resolveAllItems()
		d.requireRetries(requests, true)
		d.requireBalances(80, 527)
	})
}

func TestRemovedResolutionPrecedesLaterPut(t *testing.T) {
	runForEachRemovedResolution(t, func(d *disaster, puts []command.Write, applyFirstExport func()) {
		d.listConflicts(puts, []command.Write{d.makePut(1, 400)})
		d.loseInSecondPromotion(removeAnyTransactions, func() { d.resolveFirstItems(1) }, func() { d.commitWrites(d.makePut(1, 800)) })
		applyFirstExport()
		require.Len(d.t, d.listOpenItems(), 2)
		d.resolveAllItems()
		for _, put := range puts[1:] {
			require.Equal(d.t, "500", d.readAllValues()[string(put.Key)])
		}
		d.requireBalances(100, 400)
	})
}

// A retry has executed the later put of one account, so the resolution of the transfer has a part without keys.
func TestLostResolutionWithEmptyPartIsRepeated(t *testing.T) {
	t.Parallel()
	losses := map[string]transactionLoss{"dropped": dropTransactions, "removed": removeSlowTransactions, "without entries": dropWithoutEntries}
	for name, loseTransactions := range losses {
		for _, accounts := range [][2]base.ShardID{{0, 1}, {1, 0}, {1, laggingShard}, {laggingShard, 1}} {
			for _, hasConflict := range []bool{false, true} {
				replaced, other := accounts[0], accounts[1]
				t.Run(fmt.Sprintf("%s/replaced=%d,other=%d,conflict=%t", name, replaced, other, hasConflict), func(t *testing.T) {
					runDisaster(t, func(d *disaster) {
						transfer := []command.Write{d.makeAddition(min(replaced, other), 7), d.makeAddition(max(replaced, other), 7)}
						requests := d.listConflicts(transfer, []command.Write{d.makePut(replaced, 400)})
						d.requireRetries(requests[1:], false)
						d.loseInSecondPromotion(loseTransactions, func() {
							d.commitWrites(d.makeNote(3, "note", "unrelated"), d.makeNote(0, "note", "unrelated"))
							d.resolveFirstItems(1)
						}, func() {
							if hasConflict {
								d.commitCondition(other, d.getAccount(other))
							}
						})
						require.Equal(t, "unrelated", d.readNote(3, "note"))
						require.Equal(t, map[bool]string{false: "107", true: "100"}[hasConflict], d.readNote(other, "balance"))
						d.resolveAllItems()
						d.requireRetries(requests, true)
						require.Equal(t, []string{"400", "107"}, []string{d.readNote(replaced, "balance"), d.readNote(other, "balance")})
					})
				})
			}
		}
	}
}

// Both transactions are conflicts again, and the ID of the later one has the earlier generation.
func TestLostResolutionFollowsEarlierPutOfClient(t *testing.T) {
	t.Parallel()
	for name, loseTransactions := range map[string]transactionLoss{"dropped": dropTransactions, "removed": removeAnyTransactions} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				d.listConflicts([]command.Write{d.makeAddition(1, 7)})
				d.loseInSecondPromotion(loseTransactions, func() {
					d.commitWrites(d.makePut(1, 500))
					d.resolveFirstItems(1)
				}, func() { d.commitCondition(1, d.getAccount(1)) })
				if name == "removed" {
					d.applyExports()
				}
				d.resolveAllItems()
				d.requireBalances(100, 507)
			})
		})
	}
}

// The rerun replaces the listed writes with those of the first export, which have no position in the second.
func TestKnownIssueRerunReordersDroppedResolution(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listConflicts([]command.Write{d.makeAddition(1, 7)})
		d.dropInSecondPromotion(func() {
			d.commitWrites(d.makePut(1, 500))
			d.resolveFirstItems(1)
		}, func() { d.commitCondition(1, d.getAccount(1)) })
		d.applyExports()
		d.resolveAllItems()
		balance := d.readNote(1, "balance")
		require.Contains(t, []string{"500", "507"}, balance)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "507", balance) })
	})
}

// listRemovedReapplication drops puts, and later with a put of account 2 that is a conflict. A second promotion removes the apply, and
// a client's condition makes puts a conflict of that export. afterPromotion takes the request of later.
func (d *disaster) listRemovedReapplication(puts []command.Write, later command.Write, afterPromotion func(command.Request)) {
	var request command.Request
	dropTransactions(d, promotion.PromoteOptions{}, func() {
		d.commitWrites(puts...)
		d.RunFor(time.Second)
		request = d.commitWrites(later, d.makePut(2, 600))
		d.RunFor(time.Second)
	})
	d.rejoinOldSite()
	d.commitCondition(2, d.getAccount(2))
	d.loseInSecondPromotion(removeAnyTransactions, func() { require.Len(d.t, d.applyExports(), 1) }, func() {
		d.commitCondition(1, d.getAccount(1))
		afterPromotion(request)
	})
}

func TestRemovedReapplicationPrecedesLaterPut(t *testing.T) {
	runForEachRemovedResolution(t, func(d *disaster, puts []command.Write, applyFirstExport func()) {
		d.listRemovedReapplication(puts, d.makePut(1, 400), func(command.Request) {})
		applyFirstExport()
		d.resolveAllItems()
		d.requireBalances(100, 400, 600)
	})
}

// The put has an ID of the second generation, so its resolution records no replacement for the first export.
func TestKnownIssueRemovedReapplicationErasesRetry(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.listRemovedReapplication([]command.Write{d.makePut(1, 500)}, d.makeAddition(1, 7), func(request command.Request) {
			d.requireRetries([]command.Request{request}, false)
		})
		d.resolveAllItems()
		balance := d.readNote(1, "balance")
		require.Contains(t, []string{"500", "507"}, balance)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "507", balance) })
	})
}
