package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const limitShard base.ShardID = 3

func (d *disaster) makeExpiringLimit(name string, ttl time.Duration) command.Write {
	write := d.makeNote(limitShard, name, "500")
	write.Expiry = command.MakeExpiry(ttl, time.Time{})
	return write
}

func (d *disaster) makeLimitAddition(name string, amount, maximum int64) command.Write {
	return command.Write{Key: d.makeKey(limitShard, name), Add: &command.Addition{Amount: amount, Max: maximum}}
}

func (d *disaster) waitForExpiry(name string, ttl time.Duration) {
	d.RunFor(ttl + 10*time.Second)
	require.Empty(d.t, d.readNote(limitShard, name))
}

func TestReturnedAdditionsIgnoreValueThatOldSiteExpired(t *testing.T) {
	const ttl = 40 * time.Second
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		var expected map[string]string
		d.commitWrites(d.makeExpiringLimit("retained", ttl))
		loseTransactions(d, simtest.HeldPromotion, func() {
			d.commitWrites(d.makeExpiringLimit("single", ttl))
			d.commitTransfer(0, 1, 1, d.makeExpiringLimit("multi", ttl), d.makeExpiringLimit("multi-then-single", ttl))
			d.commitTransfer(0, 1, 1, d.makeLimitAddition("retained", 7, 1000), d.makeLimitAddition("multi", 7, 1000))
			d.waitForExpiry("multi", ttl)
			for range 2 {
				d.commitTransfer(1, 2, 1, d.makeLimitAddition("retained", 1, 2), d.makeLimitAddition("single", 1, 2), d.makeLimitAddition("multi", 1, 2))
				d.commitWrites(d.makeLimitAddition("multi-then-single", 1, 2))
			}
			expected = d.readAllValues()
		})
		require.Empty(t, d.applyExports())
		require.Equal(t, expected, d.readAllValues())
		d.ResumeWrites()
		d.RunFor(2 * ttl)
		require.Empty(t, d.applyExports())
		require.Equal(t, expected, d.readAllValues())
	})
}

func TestReturnedAdditionKeepsExpiryOfCounter(t *testing.T) {
	const ttl = 2 * time.Minute
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		d.commitWrites(d.makeExpiringLimit("expired", ttl), d.makeExpiringLimit("recreated", ttl), d.makeExpiringLimit("unfunded", ttl),
			d.makeExpiringLimit("replaced", ttl), d.makeExpiringLimit("present", 2*ttl))
		loseTransactions(d, promotion.PromoteOptions{}, func() {
			for range 2 {
				d.commitTransfer(0, 1, 1, d.makeLimitAddition("expired", -1, 500), d.makeLimitAddition("present", -1, 500))
			}
			d.commitWrites(d.makeNote(limitShard, "replaced", "1"), d.makeLimitAddition("replaced", 1, 2), d.makeNote(0, "note", "replaced"))
			d.commitTransfer(0, 2, 10, d.makeLimitAddition("recreated", -1, 500))
			d.commitTransfer(2, 1, 100, d.makeLimitAddition("unfunded", -1, 500))
		})
		d.waitForExpiry("expired", ttl)
		d.commitWrites(d.makeLimitAddition("recreated", 5, 500))
		d.commitTransfer(2, 0, 50)
		require.ElementsMatch(t, []reconcile.Reason{reconcile.ReasonKeyChanged, reconcile.ReasonOutOfBounds}, d.applyExports())
		d.requireBalances(148, 102, 50)
		require.Equal(t, []string{"", "2", "498"}, []string{d.readNote(limitShard, "expired"), d.readNote(limitShard, "replaced"), d.readNote(limitShard, "present")})
		d.waitForExpiry("present", ttl)

		d.commitTransfer(0, 2, 50, d.makeLimitAddition("unfunded", 5, 500))
		require.Equal(t, []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeApplied}, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
		require.Equal(t, []string{"4", "4"}, []string{d.readNote(limitShard, "recreated"), d.readNote(limitShard, "unfunded")})
	})
}

func TestReturnedAdditionWaitsForEarlierPutWithTTL(t *testing.T) {
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		d.commitWrites(d.makeNote(limitShard, "limit", "7"))
		loseTransactions(d, simtest.HeldPromotion, func() {
			for home := range limitShard { // At least one home has another leader than limitShard, so its steps are messages.
				d.commitWrites(d.makeAddition(home, 1), d.makeExpiringLimit("limit", time.Hour))
				d.commitWrites(d.makeAddition(home, 1), d.makeLimitAddition("limit", 1, 1000))
				d.commitWrites(d.makeNote(limitShard, "limit", "7"))
			}
		})
		firstResolves := d.dropFirstResolves(limitShard)
		require.Empty(t, d.applyExports())
		require.NotEmpty(t, firstResolves.dropped)
		d.requireBalances(102, 102, 102)
	})
}

func TestExpiryOfReturnedPartIsNoConflict(t *testing.T) {
	const ttl = time.Minute
	runDisaster(t, func(d *disaster) {
		removeSlowTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitTransfer(0, 1, 1, d.makeExpiringLimit("exported", ttl), d.makeExpiringLimit("deleted", ttl), d.makeExpiringLimit("replaced", ttl))
			d.RunFor(time.Second)
			d.Schedule(time.Second, d.Network.CutLink())
			for _, name := range []string{"exported", "deleted", "replaced"} {
				d.commitWrites(d.makeNote(limitShard, name, "dropped"))
			}
		})
		require.Empty(t, d.exports.ApplyExport(d.removed))
		d.commitWrites(command.Write{Key: d.makeKey(limitShard, "deleted"), Delete: true}, d.makeExpiringLimit("replaced", ttl))
		d.waitForExpiry("exported", ttl)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged, reconcile.ReasonKeyChanged}, d.applyExports())
		require.Equal(t, []string{"dropped", "", ""},
			[]string{d.readNote(limitShard, "exported"), d.readNote(limitShard, "deleted"), d.readNote(limitShard, "replaced")})
	})
}

// promoteWithExpiringIntent loses the primary site while both sites have the prepares of a transfer, which also puts the key
// "limit" with ttl. continueInAsync runs behind the cut link. The new leaders commit the transfer, and the key then expires.
func (d *disaster) promoteWithExpiringIntent(continueInAsync func(votes *rule)) {
	const ttl = time.Minute
	for d.FindLeader(d.home) == d.FindLeader(limitShard) {
		d.home++
	}
	votes := d.dropVotes(limitShard)
	d.startWrite(d.makeAddition(d.home, -10), d.makeAddition(limitShard, 10), d.makeExpiringLimit("limit", ttl))
	d.waitForDrop(votes)
	dropTransactions(d, promotion.PromoteOptions{}, func() { continueInAsync(votes) })
	require.Equal(d.t, "500", d.readNote(limitShard, "limit"))
	d.waitForExpiry("limit", ttl)
}

func TestExpiryOfRetainedIntentIsNoConflict(t *testing.T) {
	t.Parallel()
	for name, isDeletedByClient := range map[string]bool{"client writes other key": false, "client deletes key": true} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				d.promoteWithExpiringIntent(func(votes *rule) {
					votes.release()
					d.PollUntil("the commit", time.Minute, func() bool { return d.loadTable(limitShard).CountIntents() == 0 })
					d.commitWrites(d.makeNote(limitShard, "limit", "dropped"))
				})
				d.commitWrites(d.makeNote(limitShard, "note", "new"))
				var expectedReasons []reconcile.Reason
				expectedValue := "dropped"
				if isDeletedByClient {
					d.commitWrites(d.makeNote(limitShard, "limit", "new"))
					d.commitWrites(command.Write{Key: d.makeKey(limitShard, "limit"), Delete: true})
					expectedReasons, expectedValue = []reconcile.Reason{reconcile.ReasonKeyChanged}, ""
				}
				require.ElementsMatch(t, expectedReasons, d.applyExports())
				require.Equal(t, expectedValue, d.readNote(limitShard, "limit"))
			})
		})
	}
}

// The old site aborts the transfer for the put, which therefore did not build on the value that has expired.
func TestExpiredIntentThatOldSiteAbortedIsConflict(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		d.promoteWithExpiringIntent(func(*rule) { d.commitWrites(d.makeNote(limitShard, "limit", "dropped")) })
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, d.applyExports())
		require.Empty(t, d.readNote(limitShard, "limit"))
	})
}

func TestReturnedTransferRemovesExpiredKeyOfCondition(t *testing.T) {
	const ttl = 40 * time.Second
	runDisaster(t, func(d *disaster) {
		d.commitWrites(d.makeExpiringLimit("hold", ttl))
		dropTransactions(d, simtest.HeldPromotion, func() {
			d.waitForExpiry("hold", ttl)
			conditions := []command.Condition{{Key: d.makeKey(limitShard, "hold")}}
			release := d.makeRequest(command.Command{Conditions: conditions, Writes: []command.Write{d.makeAddition(0, -10), d.makeAddition(1, 10)}})
			require.Equal(t, command.StatusApplied, d.retryRequest(release).Result.Status)
		})
		require.NotEmpty(t, d.readNote(limitShard, "hold"))
		require.Empty(t, d.applyExports())
		require.Empty(t, d.readNote(limitShard, "hold"))
		d.requireBalances(90, 110)
	})
}

func TestReturnedWritesFollowAdditionToExpiredCounter(t *testing.T) {
	const ttl = 2 * time.Minute
	runForEachLoss(t, func(d *disaster, loseTransactions transactionLoss) {
		d.commitWrites(d.makeExpiringLimit("replaced", ttl), d.makeExpiringLimit("deleted", ttl))
		loseTransactions(d, promotion.PromoteOptions{}, func() {
			d.commitTransfer(0, 1, 1, d.makeLimitAddition("replaced", -1, 500), d.makeNote(limitShard, "replaced", "70"), d.makeLimitAddition("replaced", 1, 500),
				d.makeLimitAddition("deleted", -1, 500), command.Write{Key: d.makeKey(limitShard, "deleted"), Delete: true})
		})
		d.waitForExpiry("replaced", ttl)
		require.Empty(t, d.applyExports())
		d.requireBalances(99, 101)
		require.Equal(t, []string{"71", ""}, []string{d.readNote(limitShard, "replaced"), d.readNote(limitShard, "deleted")})
	})
}

func TestDryRunFollowsPutThatClearsTTL(t *testing.T) {
	runDisaster(t, func(d *disaster) {
		dropTransactions(d, simtest.HeldPromotion, func() {
			d.commitWrites(d.makeExpiringLimit("limit", time.Hour), d.makeNote(limitShard, "limit", "70"))
			d.commitTransfer(0, 1, 1, d.makeLimitAddition("limit", -1, 500))
		})
		require.Empty(t, d.applyExports())
		require.Equal(t, "69", d.readNote(limitShard, "limit"))
	})
}
