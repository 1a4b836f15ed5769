package hotspot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

var startTime = time.Unix(1, 0)

func newSeededSampler(seed uint64) *Sampler {
	return newSampler(startTime, rand.New(rand.NewPCG(seed, 0)).Uint64N, getShardCount)
}

func getShardCount() int { return 20_000 }

func makeWrite(shard base.ShardID, keys ...string) command.Request {
	var encoded command.Command
	for _, key := range keys {
		encoded.Writes = append(encoded.Writes, command.Write{Key: []byte(key), Value: make([]byte, 100)})
	}
	return command.Request{Shard: shard, Command: command.AppendCommand(nil, &encoded)}
}

func TestEstimatesMatchASkewedLoad(t *testing.T) {
	const roundCount = 10_000
	get := command.Request{Shard: 2, Query: command.Query{Kind: command.QueryGet, Key: []byte("read\x1b\xff")}}
	for seed := range uint64(5) {
		sampler := newSeededSampler(seed)
		for round := range roundCount {
			unique := fmt.Sprint(round)
			sampler.ObserveRequests([]command.Request{
				makeWrite(1, "account", "debit"+unique), makeWrite(1, "credit"+unique, "account"), get,
				makeWrite(base.ShardID(3+round), unique),
			})
		}
		report := sampler.ComputeReport(startTime.Add(2 * time.Second))
		require.InEpsilon(t, 3*roundCount/2, report.Total.WritesPerSecond, 0.15)
		require.Len(t, report.Shards, 2)
		require.EqualValues(t, 1, report.Shards[0].Shard)
		require.InEpsilon(t, roundCount, GetHighestRate(report.Shards), 0.15)
		require.Len(t, report.Keys, 2)
		require.InEpsilon(t, roundCount, report.Keys[0].Rate.WritesPerSecond, 0.15)
		require.InEpsilon(t, roundCount*107, report.Keys[0].Rate.WrittenBytesPerSecond, 0.15)
		require.Equal(t, `"read\x1b\xff"`, report.Keys[1].QuotedKey)
		require.InEpsilon(t, roundCount/2, report.Keys[1].Rate.ReadsPerSecond, 0.15)
	}
}

func TestMultiTagTransactionCountsForEachWrittenShard(t *testing.T) {
	const transferCount = 3000
	computeShard := func(key string) base.ShardID { return topology.ComputeShard([]byte(key), getShardCount()) }
	sampler := newSeededSampler(1)
	for index := range transferCount {
		payer := fmt.Sprintf("{payer-%d}", index%3)
		request := makeWrite(computeShard(payer), payer+"/balance", fmt.Sprint(payer, "/entry/", index), "{fees}/balance")
		request.IsMultiTag = true
		sampler.ObserveRequests([]command.Request{request})
	}
	report := sampler.ComputeReport(startTime.Add(time.Second))
	require.InDelta(t, transferCount, report.Total.WritesPerSecond, 1e-6)
	require.Equal(t, `"{fees}/balance"`, report.Keys[0].QuotedKey)
	for _, key := range report.Keys {
		require.EqualValues(t, computeShard(string(key.KeyBytes)), key.Shard, key.QuotedKey)
	}
	require.Len(t, report.Shards, 4)
	require.EqualValues(t, computeShard("{fees}"), report.Shards[0].Shard)
	require.InEpsilon(t, transferCount, report.Shards[0].Rate.WritesPerSecond, 0.15)
	require.InEpsilon(t, report.Total.WrittenBytesPerSecond/3, report.Shards[0].Rate.WrittenBytesPerSecond, 0.15)
	for _, shard := range report.Shards[1:] {
		require.InEpsilon(t, transferCount/3, shard.Rate.WritesPerSecond, 0.15)
	}
}

func TestLowRateIsExactAndExpiresAfterTwoWindows(t *testing.T) {
	sampler := newSeededSampler(1)
	for range 50 {
		sampler.ObserveRequests([]command.Request{makeWrite(7, "key"), {Query: command.Query{Kind: command.QueryCreateSnapshot}}})
	}
	sampler.startWindow(startTime.Add(windowDuration))
	endTime := startTime.Add(2 * windowDuration)
	report := sampler.ComputeReport(endTime)
	require.Len(t, report.Shards, 1)
	require.InDelta(t, 5, GetHighestRate(report.Keys), 1e-9)
	sampler.startWindow(endTime)
	require.Zero(t, GetHighestRate(sampler.ComputeReport(endTime).Keys))
}

func TestLongKeysStayWithinTheMemoryLimit(t *testing.T) {
	const requestCount = 5000
	sampler, key := newSeededSampler(1), bytes.Repeat([]byte("k"), command.MaxKeySize)
	for range requestCount {
		sampler.ObserveRequests([]command.Request{{Query: command.Query{Kind: command.QueryGet, Key: key}}})
		require.LessOrEqual(t, len(sampler.current.samples)*len(key), maxKeysSize)
	}
	require.InEpsilon(t, requestCount, GetHighestRate(sampler.ComputeReport(startTime.Add(time.Second)).Keys), 0.25)
}

func TestMergeAddsTheRatesOfOneShardAtSeveralNodes(t *testing.T) {
	makeEntry := func(shard uint32, node string, readsPerSecond float64) *twinkvv1.HotShard {
		return &twinkvv1.HotShard{Shard: shard, Node: node, Rate: &twinkvv1.RequestRate{ReadsPerSecond: readsPerSecond}}
	}
	entries := []*twinkvv1.HotShard{makeEntry(1, "a", 20), makeEntry(2, "a", 40), makeEntry(1, "b", 30)}
	require.Equal(t, []*twinkvv1.HotShard{makeEntry(1, "b", 50), makeEntry(2, "a", 40)},
		MergeEntries(entries, (*twinkvv1.HotShard).GetShard))
}

func BenchmarkObserveRequests(b *testing.B) {
	requests := []command.Request{makeWrite(1, "payment/0000000000000001")}
	for _, writesPerSecond := range []int{2000, 15_000, 100_000} {
		b.Run(fmt.Sprint(writesPerSecond, " writes per second"), func(b *testing.B) {
			sampler := newSampler(startTime, rand.Uint64N, getShardCount)
			for index := 0; b.Loop(); index++ {
				if index%(writesPerSecond*int(windowDuration/time.Second)) == 0 {
					sampler.startWindow(startTime)
				}
				sampler.ObserveRequests(requests)
			}
		})
	}
}
