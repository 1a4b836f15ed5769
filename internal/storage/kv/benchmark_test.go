package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// The load of one node in a cluster of 60 nodes and 20,000 shards at 60,000 writes/s.
const (
	benchmarkShardCount = 1333
	benchmarkRate       = 4000
	benchmarkBatchCount = 16
	benchmarkFlushCount = 100_000
)

func getProcessUsage(b *testing.B) (cpuTime time.Duration, writtenSize int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// BenchmarkApply includes flushes and compactions in its CPU time. Run it with -benchtime=1500000x.
func BenchmarkApply(b *testing.B) {
	for _, workload := range []string{"insert", "insert-random", "reference", "overwrite", "overwrite-uniform", "insert-if-absent", "insert-pair", "transaction"} {
		b.Run(workload, func(b *testing.B) { runApplyBenchmark(b, workload) })
	}
}

func runApplyBenchmark(b *testing.B, workload string) {
	database := openFileEngine(b, b.TempDir(), 34<<20)
	store, err := Open(database, Options{})
	require.NoError(b, err)
	store.RaiseVersion(version.Latest)
	batch, indexes := store.NewBatch(), make([]base.LogIndex, benchmarkShardCount)
	for shard := range base.ShardID(benchmarkShardCount) {
		require.NoError(b, batch.CreateShard(shard, raft.ImageMeta{}))
	}
	source := rand.NewChaCha8([32]byte{})
	random, pool := rand.New(source), make([]byte, 64<<20)
	_, _ = source.Read(pool)
	zipf := rand.NewZipf(random, 1.01, 1, 1e6)
	put, entries := command.Command{RequestID: make([]byte, 16), Writes: make([]command.Write, 1)}, make([]raft.Entry, benchmarkBatchCount)
	var shards [benchmarkBatchCount]base.ShardID
	count, longestBatch := uint64(0), time.Duration(0)
	startTime, startSize := getProcessUsage(b)
	for b.Loop() {
		count++
		write, keyNumber := &put.Writes[0], count
		keyFormat := "payment/%012d"
		switch workload {
		case "insert-random":
			keyNumber = random.Uint64N(1e12)
		case "reference":
			if count%10 < 3 {
				keyFormat, keyNumber = "account/%012d", zipf.Uint64()
			}
		case "overwrite":
			keyNumber = zipf.Uint64()
		case "overwrite-uniform":
			keyNumber = random.Uint64N(100_000)
		}
		write.Key, write.Value = fmt.Appendf(write.Key[:0], keyFormat, keyNumber), pool[random.IntN(len(pool)-700):][:700]
		if workload == "insert-if-absent" {
			binary.BigEndian.PutUint64(write.Key[8:], random.Uint64())
			put.Conditions = append(put.Conditions[:0], command.Condition{Key: write.Key})
		}
		if workload == "insert-pair" {
			put.Writes = append(put.Writes[:1], command.Write{Key: fmt.Appendf(nil, "outbox/%012d", keyNumber), Value: write.Value[:100]})
		}
		if workload == "transaction" { // Two of 100 accounts of the shard, and a record that must be absent.
			put.Writes = put.Writes[:1]
			for side := range uint64(2) {
				key := fmt.Appendf(nil, "account/%012d", 2*random.Uint64N(50)+side)
				put.Writes = append(put.Writes, command.Write{Key: key, Value: write.Value[:256]})
			}
			put.Conditions = append(put.Conditions[:0], command.Condition{Key: write.Key})
		}
		binary.LittleEndian.PutUint64(put.RequestID, random.Uint64())
		shard := base.ShardID(keyNumber * 0x9e3779b97f4a7c15 >> 32 % benchmarkShardCount)
		indexes[shard]++
		entry := &entries[(count-1)%benchmarkBatchCount]
		shards[(count-1)%benchmarkBatchCount] = shard
		*entry = raft.Entry{
			Index: indexes[shard], Term: 1, Kind: raft.EntryNormal, Time: uint32(count / benchmarkRate),
			Epoch: base.Epoch(1 + count/benchmarkRate),
			Data:  command.AppendCommand(entry.Data[:0], &put),
		}
		if count%benchmarkBatchCount == 0 {
			batchStart := time.Now()
			err = applyBenchmarkBatch(batch, shards[:], entries)
			longestBatch = max(longestBatch, time.Since(batchStart))
		}
		if err == nil && count%benchmarkFlushCount == 0 {
			err = store.Flush()
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	endTime, endSize := getProcessUsage(b)
	b.ReportMetric(float64((endTime-startTime).Microseconds())/float64(count), "cpu-µs/op")
	b.ReportMetric(longestBatch.Seconds()*1000, "longest-batch-ms")
	b.ReportMetric(float64(endSize-startSize)/float64(count), "written-B/op")
	require.NoError(b, engine.RunDueWork(database))
	b.ReportMetric(float64(store.EstimateSize())/1e6, "disk-MB")
}

// applyBenchmarkBatch applies entries[i] to shards[i], as a node's apply task does.
func applyBenchmarkBatch(batch *Batch, shards []base.ShardID, entries []raft.Entry) error {
	for index, shard := range shards {
		batch.PlanApply(shard, entries[index:index+1])
	}
	batch.Prefetch()
	for index, shard := range shards {
		if err := batch.Apply(shard, entries[index:index+1], nil); err != nil {
			return err
		}
	}
	return batch.Commit()
}
