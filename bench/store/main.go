// Command store measures the applied state of one node with many keys: the time to open it, the peak rate of
// put-if-absent with random IDs beside reads of old records, and the memory. It checks every result.
//
//	go run ./bench/store -directory D -keys 380000000 -fill     # once; about 7 GB
//	go run ./bench/store -directory D -keys 380000000
package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/statedir"
)

const (
	// shardCount and nodeWriteRate are the replicas and the writes per second of a node in the reference run.
	shardCount    = 1333
	nodeWriteRate = 4000
	// batchWriteCount writes share a storage batch, and one read of an old record follows them.
	batchWriteCount = 20
	// checkpointWriteCount is about the number of writes between two checkpoints of the reference run.
	checkpointWriteCount = 320_000
	// heapHeadroomPercent is that of a node whose default cache is full.
	heapHeadroomPercent = 37
)

var (
	directory   = flag.String("directory", "", "directory of the store (required)")
	keyCount    = flag.Uint64("keys", 1_000_000, "number of old keys, which have empty values")
	isFilling   = flag.Bool("fill", false, "create the store, and measure nothing")
	cacheSize   = flag.Int64("cache-mib", config.DefaultCacheSize>>20, "cache_size in MiB")
	valueSize   = flag.Uint("value-size", 100, "bytes per new value")
	writeCount  = flag.Int64("writes", 2_000_000, "number of writes with a cold cache, and again with a warm one")
	hasReads    = flag.Bool("reads", true, "read one old record after every 20 writes")
	profilePath = flag.String("cpu-profile", "", "file for a CPU profile")
)

func main() {
	flag.Parse()
	if *directory == "" || *keyCount < shardCount {
		log.Fatalf("-directory=%q must be set, and -keys=%d must be at least %d", *directory, *keyCount, shardCount)
	}
	debug.SetGCPercent(heapHeadroomPercent)
	run := measureStore
	if *isFilling {
		run = fillStore
	}
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err = errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
			log.Fatal(err)
		}
	}
	if err := runWithStore(run); err != nil {
		log.Fatal(err)
	}
	pprof.StopCPUProfile()
}

var startedAt = time.Now()

// runWithStore calls run while the engine's background work proceeds without pauses.
func runWithStore(run func(engine.Engine, *kv.Store) error) error {
	database, err := statedir.OpenEngine(*directory, nil, engine.Options{CacheSize: *cacheSize << 20})
	if err != nil {
		return err
	}
	defer database.Close()
	store, err := kv.Open(database, kv.Options{})
	if err != nil {
		return err
	}
	database.SetConditions(engine.Conditions{Now: startedAt})
	var workers errgroup.Group
	var isFinished atomic.Bool
	for work := range engine.WorkScrub {
		workers.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				if database.GetDebt(work) > 0 {
					_, err = database.RunStep(work)
				} else {
					time.Sleep(5 * time.Millisecond)
				}
			}
			return err
		})
	}
	err = run(database, store)
	isFinished.Store(true)
	return errors.Join(err, workers.Wait())
}

func measureStore(_ engine.Engine, store *kv.Store) error {
	openTime := time.Since(startedAt)
	coldRate, coldErr := measureWriteRate(store)
	warmRate, warmErr := measureWriteRate(store)
	var usage unix.Rusage
	if err := errors.Join(coldErr, warmErr, store.Flush(), unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]int64{
		"key_count":               int64(*keyCount),
		"open_ms":                 openTime.Milliseconds(),
		"writes_per_second":       warmRate,
		"cold_writes_per_second":  coldRate,
		"cpu_ns_per_write":        (usage.Utime.Nano() + usage.Stime.Nano()) / (2 * *writeCount),
		"written_bytes_per_write": usage.Oublock * 512 / (2 * *writeCount),
		"max_resident_mib":        usage.Maxrss >> 10,
	})
}

func measureWriteRate(store *kv.Store) (writesPerSecond int64, err error) {
	start := time.Now()
	var workers errgroup.Group
	var startedCount atomic.Int64
	for index := range config.DefaultApplyWorkerCount {
		workers.Go(func() error { return runWorker(store, index, &startedCount, &workers) })
	}
	err = workers.Wait()
	return int64(float64(*writeCount) / time.Since(start).Seconds()), err
}

// runWorker does the work of the apply worker with workerIndex, until all workers have started -writes writes.
func runWorker(store *kv.Store, workerIndex int, startedCount *atomic.Int64, tasks *errgroup.Group) error {
	const workerCount = config.DefaultApplyWorkerCount
	batch := store.NewBatch()
	states, err := store.LoadShards()
	if err != nil || len(states) != shardCount {
		return errors.Join(err, fmt.Errorf("the store has %d shards, expected %d: use -fill first", len(states), shardCount))
	}
	insertion := command.Command{Conditions: make([]command.Condition, 1), Writes: make([]command.Write, 1)}
	shards, entries := make([]base.ShardID, batchWriteCount), make([]raft.Entry, batchWriteCount)
	for count := startedCount.Add(batchWriteCount); count <= *writeCount; count = startedCount.Add(batchWriteCount) {
		if count%checkpointWriteCount == 0 {
			tasks.Go(store.Flush)
		}
		for slot := range entries {
			shard := base.ShardID(rand.IntN(shardCount/workerCount)*workerCount + workerIndex)
			randomizeInsertion(&insertion)
			states[shard].Applied.Index++
			index := states[shard].Applied.Index
			shards[slot], entries[slot] = shard, raft.Entry{
				Index: index, Term: 1, Kind: raft.EntryNormal, Time: uint32(index * shardCount / nodeWriteRate),
				Data: command.AppendCommand(entries[slot].Data[:0], &insertion),
			}
		}
		err := applyInsertions(batch, shards, entries)
		if err == nil && *hasReads {
			err = readOldRecord(store, shards[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyInsertions makes the same calls as an apply worker. shards is parallel to entries.
func applyInsertions(batch *kv.Batch, shards []base.ShardID, entries []raft.Entry) error {
	for slot, shard := range shards {
		batch.PlanApply(shard, entries[slot:slot+1])
	}
	batch.Prefetch()
	results := make([]command.Result, 1)
	for slot, shard := range shards {
		if err := batch.Apply(shard, entries[slot:slot+1], results); err != nil {
			return err
		}
		if results[0].Status != command.StatusApplied {
			return fmt.Errorf("shard=%d: the put-if-absent of a new key has status=%d", shard, results[0].Status)
		}
	}
	return batch.Commit()
}

func appendRandomBytes(buffer []byte, size uint) []byte {
	for uint(len(buffer)) < size {
		buffer = binary.LittleEndian.AppendUint64(buffer, rand.Uint64())
	}
	return buffer[:size]
}

// randomizeInsertion chooses an odd ID, which no old key has.
func randomizeInsertion(insertion *command.Command) {
	write := &insertion.Writes[0]
	write.Key, write.Value = appendKey(write.Key[:0], rand.Uint64()|1), appendRandomBytes(write.Value[:0], *valueSize)
	insertion.Conditions[0].Key, insertion.RequestID = write.Key, appendRandomBytes(insertion.RequestID[:0], 16)
}

func readOldRecord(store *kv.Store, shard base.ShardID) error {
	key := appendKey(nil, computeOldID(shard, rand.Uint64N(*keyCount/shardCount)))
	page, err := store.Query(shard, &command.Query{Kind: command.QueryGet, Key: key})
	if err == nil && (len(page.Items) != 1 || page.Items[0].Version != oldVersion) {
		return fmt.Errorf("shard=%d: old key %s has the items %v: is -keys that of -fill?", shard, key, page.Items)
	}
	return err
}
