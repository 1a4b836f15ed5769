package transactions

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const (
	salvagedShard base.ShardID = 0
	// The requests of a seed share sharedKeyCount keys in each shard.
	countedRequestCount, sharedKeyCount = 60, 12
)

// countedRequest adds 1 to its own counter in each of its shards, so the counters show how often each part has executed.
type countedRequest struct {
	*call
	name   string
	shards []base.ShardID
}

// TestRandomSalvagesAfterCrash salvages a shard whose replicas must replay commits, aborts and the commands that follow them.
func TestRandomSalvagesAfterCrash(t *testing.T) {
	for seed := *simtest.FirstSeed; seed < *simtest.FirstSeed+*simtest.SeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: seed, ShardCount: 3, CheckpointSize: 1 << 20}
			simtest.RunScenario(t, options, func(c *sim.Cluster) { newDisaster(t, c).runSalvageAfterCrash() })
		})
	}
}

// The salvage skips one prepare, so the protocol aborts the intents of the intact shards.
func TestSalvageListsAbortedPartsOfIntactShards(t *testing.T) {
	t.Parallel()
	for name, feeIndex := range map[string]int{"damaged home": 0, "damaged participant": 1} {
		t.Run(name, func(t *testing.T) {
			simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3, CheckpointSize: 1 << 20}, func(c *sim.Cluster) {
				d := newDisaster(t, c)
				fee, notes := d.flushFeeCounter(), []command.Write{d.makeNote(1, "note", "paid"), d.makeNote(2, "note", "paid")}
				transfer := d.startWrite(slices.Insert(slices.Clone(notes), feeIndex, fee)...)
				for range 10_000 {
					if transfer.response == nil {
						d.RunFor(10 * time.Microsecond)
					}
				}
				require.NotNil(t, transfer.response)
				require.Equal(t, command.CodeOK, transfer.response.Code)
				require.Equal(t, command.StatusApplied, transfer.response.Result.Status)
				loss := d.crashAndSalvage(fee.Key)
				for index, note := range notes {
					require.Empty(t, d.readNote(base.ShardID(index+1), "note"))
					require.True(t, loss.ContainsRecord(recordloss.MakeKey(recordloss.KindUnwritten, note.Key)), "acknowledged key=%q", note.Key)
					require.False(t, loss.ContainsRecord(recordloss.MakeKey(recordloss.KindUnwritten, d.makeKey(base.ShardID(index+1), "other"))))
				}
			})
		})
	}
}

// flushFeeCounter returns an addition to a flushed counter of salvagedShard. No later write is flushed.
func (d *disaster) flushFeeCounter() command.Write {
	fee := command.Write{Key: d.makeKey(salvagedShard, "fee"), Add: &command.Addition{Amount: 1, Max: math.MaxInt64}}
	d.commitWrites(fee)
	for _, p := range d.GetNodes() {
		p.StopGracefully()
		p.Storage.State.Options.BufferSize = 16 << 20 // No flush precedes the crash.
		p.Start()
		d.WaitUntilSettled()
	}
	d.RunFor(time.Second)
	for _, p := range d.GetNodes() {
		require.NoError(d.t, p.Storage.State.GetEngine().Flush()) // A restart replays only the later entries.
	}
	return fee
}

func (d *disaster) runSalvageAfterCrash() {
	fee := d.flushFeeCounter()
	var requests []countedRequest
	feeIndex := 5 + d.Random.IntN(countedRequestCount/2)
	for index := range countedRequestCount {
		if index == feeIndex {
			d.startWrite(fee, d.makeAddition(1, 1))
		}
		requests = append(requests, d.startCountedRequest(fmt.Sprint("count-", index)))
		d.RunFor(d.DrawDuration(0, sim.DrawItem(d.Cluster, []time.Duration{time.Millisecond, time.Millisecond, 10 * time.Millisecond})))
	}
	d.RunFor(d.DrawDuration(0, sim.DrawItem(d.Cluster, []time.Duration{3 * time.Millisecond, 300 * time.Millisecond}))) // A crash can precede a decision.
	loss := d.crashAndSalvage(fee.Key)
	for _, request := range requests {
		d.checkCountedRequest(request, loss)
	}
}

// startCountedRequest draws a command with one or two shards. Many are rejected, in either shard.
func (d *disaster) startCountedRequest(name string) countedRequest {
	shards := sim.DrawItem(d.Cluster, [][]base.ShardID{{0}, {0}, {0, 1}, {0, 2}, {1, 0}})
	var writes []command.Write
	for _, shard := range shards {
		shared := command.Write{Key: d.makeKey(shard, fmt.Sprint("shared-", d.Random.IntN(sharedKeyCount))), Value: []byte("1")}
		if d.DrawChance(0.5) {
			shared.Value, shared.Add = nil, &command.Addition{Amount: -1, Max: math.MaxInt64}
		}
		writes = append(writes, command.Write{Key: d.makeKey(shard, name), Add: &command.Addition{Amount: 1, Max: math.MaxInt64}}, shared)
	}
	return countedRequest{d.startWrite(writes...), name, shards}
}

// crashAndSalvage makes damagedKey unreadable in every replica, and returns the confirmed loss.
func (d *disaster) crashAndSalvage(damagedKey []byte) recordloss.Loss {
	for _, p := range d.GetNodes() {
		p.CutPower()
		for _, key := range p.ListStateKeys([]byte{byte(schema.KindData)}) {
			if bytes.HasSuffix(key, damagedKey) {
				p.RecordDamagedKeys(key, key)
				p.Storage.State.DamageValue(key)
			}
		}
	}
	simtest.StartAllExcept(d.Cluster)
	d.RunFor(2 * sim.RepairRoundDuration)
	losses := d.FindLeader(salvagedShard).FindLosses()
	require.Len(d.t, losses, 1)
	require.NoError(d.t, losses[0].Refusal)
	d.FindLeader(salvagedShard).SalvageShard(losses[0])()
	d.RunFor(sim.RepairRoundDuration)
	d.WaitUntilSettled()
	d.waitUntilForgotten()
	return recordloss.Merge(append(slices.Collect(maps.Values(losses[0].AbortedParts)), losses[0].Plan.Loss)...)
}

func (d *disaster) checkCountedRequest(request countedRequest, loss recordloss.Loss) {
	hasResult := request.response != nil && request.response.Code == command.CodeOK
	isApplied := hasResult && request.response.Result.Status == command.StatusApplied
	for _, shard := range request.shards {
		key := d.makeKey(shard, request.name)
		isListed := loss.ContainsKey(key) || loss.ContainsRecord(recordloss.MakeKey(recordloss.KindUnwritten, key))
		if isApplied && !isListed {
			require.Equal(d.t, "1", d.readNote(shard, request.name), "acknowledged key=%q is not listed", key)
		}
	}
	retryStatus := d.retryRequest(request.request).Result.Status
	for _, shard := range request.shards {
		count, key := d.readNote(shard, request.name), d.makeKey(shard, request.name)
		require.Contains(d.t, []string{"", "1"}, count, "key=%q after a retry with status=%d", key, retryStatus)
		if hasResult && !isApplied {
			require.Empty(d.t, count, "key=%q of a rejected request", key)
		} else if retryStatus == command.StatusApplied {
			require.Equal(d.t, "1", count, "key=%q of an acknowledged retry", key)
		}
	}
}
