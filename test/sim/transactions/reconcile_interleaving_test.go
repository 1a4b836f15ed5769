package transactions

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	interleavedRoundCount = 12
	// Each round has keys of its own, so that no later put conceals a wrong value.
	roundKeyCount, roundTransactionCount = 4, 14
	revertedPrefix                       = "config/"
)

// interleaving sends overlapping transactions on few keys. Delayed resolves put other commands between a prepare and its write.
type interleaving struct {
	*disaster
	// versions has the last read of each key.
	versions map[string]base.Version
	// firstKeyIndex is 1 if the transactions must omit the keys with revertedPrefix.
	firstKeyIndex int
	ttls          []time.Duration
}

func (r *interleaving) drawWrite(key []byte) command.Write {
	write := command.Write{Key: key, Value: fmt.Append(nil, r.Random.IntN(50))}
	switch r.Random.IntN(10) {
	case 0:
		return command.Write{Key: key, Delete: true}
	case 1:
		write.Expiry = command.MakeExpiry(sim.DrawItem(r.Cluster, r.ttls), time.Time{})
	case 2, 3, 4:
		return command.Write{Key: key, Add: &command.Addition{
			Amount: r.Random.Int64N(60) - 30,
			Min:    sim.DrawItem(r.Cluster, []int64{math.MinInt64, 0}), Max: sim.DrawItem(r.Cluster, []int64{math.MaxInt64, 60}),
		}}
	}
	return write
}

// makeRoundKey returns a key with revertedPrefix for a zero index.
func (r *interleaving) makeRoundKey(shard base.ShardID, round, index int) []byte {
	key := r.makeKey(shard, fmt.Sprint(round, "/", index))
	if index == 0 {
		return append([]byte(revertedPrefix), key...)
	}
	return key
}

func (r *interleaving) startTransaction(round int) *call {
	shards := []base.ShardID{limitShard, 0, 1}
	r.Random.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	var update command.Command
	for _, shard := range shards[:sim.DrawItem(r.Cluster, []int{1, 1, 2})] {
		for _, index := range r.Random.Perm(roundKeyCount)[:1+r.Random.IntN(2)] {
			key := r.makeRoundKey(shard, round, r.firstKeyIndex+index)
			if len(update.Writes) > 0 && r.DrawChance(0.2) {
				update.Conditions = append(update.Conditions, command.Condition{Key: key, Version: r.versions[string(key)]})
			} else {
				update.Writes = append(update.Writes, r.drawWrite(key))
			}
		}
	}
	r.Logf("TRANSACTION %d %+v", r.requestCount+1, update)
	started := r.startCall(r.makeRequest(update))
	get := command.Request{Shard: shards[0], Query: command.Query{Kind: command.QueryGet, Key: update.Writes[0].Key}}
	r.FindLeader(get.Shard).SubmitRequest(get, func(response *command.Response) {
		for _, item := range response.Page.Items {
			r.versions[string(get.Query.Key)] = item.Version
		}
	})
	return started
}

func (r *interleaving) dropRandomResolves() *rule {
	return r.dropItems(func(i *item) bool {
		return i.message != nil && i.message.Step.Kind == transaction.StepResolve && i.message.GetAddressedShard() == i.shard && r.DrawChance(0.3)
	})
}

func (r *interleaving) commitRounds() {
	defer r.dropRandomResolves().release()
	for round := range interleavedRoundCount {
		var calls []*call
		for range roundTransactionCount {
			calls = append(calls, r.startTransaction(round))
			r.RunFor(r.DrawDuration(0, sim.DrawItem(r.Cluster, []time.Duration{time.Millisecond, 10 * time.Millisecond, 200 * time.Millisecond})))
		}
		for _, started := range calls {
			r.retryRequest(started.request)
		}
	}
}

// No client changes those keys after the promotion, so any conflict is false.
func TestRandomInterleavingsReturnWithAcknowledgedValues(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) {
				r := &interleaving{newDisaster(t, c), map[string]base.Version{}, 1, []time.Duration{shortTTL, longTTL}}
				r.exports.EpochBatchSize = int64(r.Random.IntN(2))
				var expected map[string]string
				loseTransactions := []transactionLoss{dropTransactions, removeSlowTransactions, dropWithoutEntries}[seed%3]
				loseTransactions(r.disaster, promotion.PromoteOptions{}, func() {
					r.commitRounds()
					r.RunFor(2 * expiryTimeout)
					expected = r.readAllValues()
				})
				r.dropRandomResolves()
				summary, err := r.exports.TryApply(r.getExports(), false)
				require.NoError(t, err)
				r.Logf("EXPORTS\n%s", r.getExports())
				require.Empty(t, summary.Conflicts)
				r.RunFor(2 * expiryTimeout)
				require.Equal(t, expected, r.readAllValues())
			})
		})
	}
}

// commitRoundsBesideReverts sends transactions from the decision of each revert on, while the shards commit it at different times.
func (r *interleaving) commitRoundsBesideReverts() {
	for round := range 3 {
		target := r.createRevertTarget()
		getKey := func(shard base.ShardID) []byte { return r.makeRoundKey(shard, round, 0) }
		for shard := range base.ShardID(r.Options.ShardCount) {
			r.commitWrites(command.Write{Key: getKey(shard), Value: []byte("1000")})
		}
		delayedOutcomes := r.dropItems(func(i *item) bool { return i.kind == itemJob && r.DrawChance(0.95) })
		id := r.decideRewind(revertedPrefix, target, getKey)
		var calls []*call
		for range 4 * roundTransactionCount {
			calls = append(calls, r.startTransaction(round))
			r.RunFor(r.DrawDuration(0, 20*time.Millisecond))
		}
		delayedOutcomes.release()
		r.waitForRewind(id)
		for _, started := range calls {
			r.retryRequest(started.request)
		}
		r.RunFor(2 * expiryTimeout)
	}
}

// interruptApply stops a run at a random request.
func (r *interleaving) interruptApply() {
	remainingCount := r.Random.IntN(150)
	r.exports.BeforeStep = func(*failoverpb.Request) bool {
		remainingCount--
		return remainingCount < 0
	}
	_, err := r.exports.TryApply(r.getExports(), false)
	require.True(r.t, err == nil || remainingCount < 0, "error=%v", err)
	r.exports.BeforeStep = nil
	r.RunFor(10 * time.Second)
}

// requireValuesOutsideConflicts requires the expected value for each key that no open conflict writes.
func (r *interleaving) requireValuesOutsideConflicts(expected map[string]string) {
	r.RunFor(2 * expiryTimeout)
	actual := r.readAllValues()
	require.NoError(r.t, r.openWorkList().VisitTransactions(r.listOpenItems(), func(_ *reconcile.WorkItem, t *reconcile.Transaction) error {
		for piece, err := range t.IteratePieces {
			require.NoError(r.t, err)
			for _, write := range piece.Writes {
				delete(expected, string(write.Key))
				delete(actual, string(write.Key))
			}
		}
		return nil
	}))
	require.Equal(r.t, expected, actual)
}

// Only a merged transaction can tie a revert to the transactions that depend on it. That is a conflict.
func TestRandomInterleavingsBesideRevertsKeepTheirOrder(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) {
				r := &interleaving{newDisaster(t, c), map[string]base.Version{}, int(seed % 2), []time.Duration{shortTTL, longTTL}}
				r.exports.EpochBatchSize = int64(r.Random.IntN(2))
				var expected map[string]string
				loseTransactions := []transactionLoss{dropTransactions, removeSlowTransactions, dropWithoutEntries}[seed%3]
				loseTransactions(r.disaster, promotion.PromoteOptions{}, func() {
					r.commitRoundsBesideReverts()
					expected = r.readAllValues()
				})
				r.Logf("EXPORTS\n%s", r.getExports())
				isMerged := seed%3 == 2 || seed%3 == 1 && r.firstKeyIndex == 0 // A removal joins a revert with the later writes of its keys.
				for _, isDryRun := range []bool{true, false, false} {
					summary, err := r.exports.TryApply(r.getExports(), isDryRun)
					require.NoError(t, err)
					require.True(t, isMerged || len(summary.Conflicts) == 0, "isDryRun=%t, conflicts: %+v", isDryRun, summary.Conflicts)
					t.Logf("isDryRun=%t, conflicts: %d", isDryRun, len(summary.Conflicts))
					for runIndex := 0; runIndex < 3 && isDryRun; runIndex++ {
						r.interruptApply()
					}
				}
				r.requireValuesOutsideConflicts(expected)
			})
		})
	}
}

// A client's write makes each revert a conflict, together with the transactions that depend on it.
func TestRandomInterleavingsBesideRevertsResolveInTheirOrder(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: seed, ShardCount: 4}, func(c *sim.Cluster) {
				// TestResolvedAdditionWaitsForExpiryOfEarlierValue covers shortTTL.
				r := &interleaving{newDisaster(t, c), map[string]base.Version{}, 0, []time.Duration{longTTL}}
				var expected map[string]string
				dropTransactions(r.disaster, promotion.PromoteOptions{}, func() {
					r.commitRoundsBesideReverts()
					expected = r.readAllValues()
				})
				r.commitWrites(r.makeNote(0, "unrelated", "1"))
				expected[string(r.makeKey(0, "unrelated"))] = "1"
				require.NotEmpty(t, r.applyExports())
				r.resolveItems(command.ReapplyForce, r.listOpenItems()...) // An addition can miss its bound after later ones have returned.
				require.False(t, slices.ContainsFunc(r.listOpenItems(), func(item reconcile.WorkItem) bool { return item.HasRewind }))
				r.requireValuesOutsideConflicts(expected)
			})
		})
	}
}

// The resolution of the put stores an expired value again. The addition has followed its removal in the old site.
func TestResolvedAdditionWaitsForExpiryOfEarlierValue(t *testing.T) {
	t.Parallel()
	for name, commitAddition := range map[string]func(d *disaster){
		"several tags": func(d *disaster) { d.commitTransfer(0, 1, 10) },
		"one tag":      func(d *disaster) { d.commitWrites(d.makeAddition(1, 10)) },
		"own ttl": func(d *disaster) {
			addition := d.makeAddition(1, 10)
			addition.Expiry = command.MakeExpiry(longTTL, time.Time{})
			d.commitWrites(addition)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, func(d *disaster) {
				put := d.makeNote(1, "balance", "7")
				var payerBalance string
				dropTransactions(d, promotion.PromoteOptions{}, func() {
					put.Expiry = command.MakeExpiry(shortTTL, time.Time{})
					d.commitWrites(put)
					d.RunFor(2 * expiryTimeout)
					commitAddition(d)
					require.Equal(t, "10", d.readNote(1, "balance"))
					payerBalance = d.readNote(0, "balance")
				})
				d.commitWrites(d.makeNote(1, "balance", "0"))
				require.NotEmpty(t, d.applyExports())
				expected := []reconcile.Outcome{reconcile.OutcomeApplied, reconcile.OutcomeCounterExpiring}
				require.Equal(t, expected, d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				require.Equal(t, "100", d.readNote(0, "balance"))
				d.RunFor(2 * expiryTimeout)
				require.Equal(t, expected[:1], d.resolveItems(command.ReapplyForce, d.listOpenItems()...))
				d.RunFor(2 * expiryTimeout)
				require.Equal(t, []string{payerBalance, "10"}, []string{d.readNote(0, "balance"), d.readNote(1, "balance")})
			})
		})
	}
}
