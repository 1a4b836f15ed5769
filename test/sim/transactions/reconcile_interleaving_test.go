package transactions

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	interleavedRoundCount = 12
	// Each round has keys of its own, so that no later put conceals a wrong value.
	roundKeyCount, roundTransactionCount = 4, 14
)

// interleaving sends overlapping transactions on few keys. Delayed resolves put other commands between a prepare and its write.
type interleaving struct {
	*disaster
	// versions has the last read of each key.
	versions map[string]base.Version
}

func (r *interleaving) drawWrite(key []byte) command.Write {
	write := command.Write{Key: key, Value: fmt.Append(nil, r.Random.IntN(50))}
	switch r.Random.IntN(10) {
	case 0:
		return command.Write{Key: key, Delete: true}
	case 1:
		write.Expiry = command.MakeExpiry(sim.DrawItem(r.Cluster, []time.Duration{shortTTL, longTTL}), time.Time{})
	case 2, 3, 4:
		return command.Write{Key: key, Add: &command.Addition{
			Amount: r.Random.Int64N(60) - 30,
			Min:    sim.DrawItem(r.Cluster, []int64{math.MinInt64, 0}), Max: sim.DrawItem(r.Cluster, []int64{math.MaxInt64, 60}),
		}}
	}
	return write
}

func (r *interleaving) startTransaction(round int) *call {
	shards := []base.ShardID{limitShard, 0, 1}
	r.Random.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	var update command.Command
	for _, shard := range shards[:sim.DrawItem(r.Cluster, []int{1, 1, 2})] {
		for _, index := range r.Random.Perm(roundKeyCount)[:1+r.Random.IntN(2)] {
			key := r.makeKey(shard, fmt.Sprint(round, "/", index))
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
				r := &interleaving{newDisaster(t, c), map[string]base.Version{}}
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
