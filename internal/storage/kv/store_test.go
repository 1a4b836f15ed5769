package kv

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

func makePuts(count int) (log []raft.Entry) {
	for index := range count {
		log = append(log, makePut(base.LogIndex(index+1), 0, "request"+strconv.Itoa(index), strconv.Itoa(index), []byte("value")))
	}
	return log
}

// measureRetention retries one request every second, and returns after how many seconds it applies again.
// jump changes each retry's term and time.
func measureRetention(t *testing.T, shard base.ShardID, jump func(second int, entry *raft.Entry)) int {
	entry := makePut(1, 1e9, "request", "key", nil)
	batch := buildStore(t, newTestEngine(), Options{}, shard, []raft.Entry{entry}).NewBatch()
	results := make([]command.Result, 1)
	for second := 1; ; second++ {
		entry.Index, entry.Time = entry.Index+1, entry.Time+1
		jump(second, &entry)
		require.NoError(t, batch.Apply(shard, []raft.Entry{entry}, results))
		if !results[0].Replayed {
			return second
		}
	}
}

func TestRequestIDLastsForWindowDespiteClockJumps(t *testing.T) {
	const year = 365 * 86400
	for name, test := range map[string]struct {
		jump       func(second int, entry *raft.Entry)
		minSeconds int
	}{
		"steady clock": {func(int, *raft.Entry) {}, 660},
		"one jump each way": {func(second int, entry *raft.Entry) {
			entry.Time = uint32(int(entry.Time) + map[int]int{100: year, 200: -year}[second])
		}, 600},
		"five forward jumps": {func(second int, entry *raft.Entry) {
			if second <= 5 {
				entry.Time += year
			}
		}, 600 - 4*30},
		"leaders with different clocks": {func(second int, entry *raft.Entry) {
			if second%50 == 0 {
				entry.Term, entry.Time = entry.Term+1, entry.Time+year
			}
		}, 660},
	} {
		for _, shard := range []base.ShardID{0, 100, 329} {
			seconds := measureRetention(t, shard, test.jump)
			require.GreaterOrEqual(t, seconds, test.minSeconds, name)
			require.LessOrEqual(t, seconds, 1020, name)
		}
	}
}

type countingEngine struct {
	engine.Engine
	getCount int
}

func (e *countingEngine) GetRecord(key, buffer []byte) (engine.Record, error) {
	e.getCount++
	return e.Engine.GetRecord(key, buffer)
}

func TestFiltersAreRebuiltAfterRestart(t *testing.T) {
	const count = 5000
	database, log := &countingEngine{Engine: newTestEngine()}, makePuts(2*count)
	buildStore(t, database, Options{}, 0, log[:count])
	store, err := Open(database, Options{})
	require.NoError(t, err)
	batch := store.NewBatch()
	require.NoError(t, batch.Apply(0, log[count:], nil))
	require.NoError(t, batch.Commit())
	require.Less(t, database.getCount, 2*count/50, "new request IDs must rarely reach the engine")

	for index := range log {
		log[index].Index += 2 * count
	}
	results := make([]command.Result, len(log))
	require.NoError(t, batch.Apply(0, log, results))
	for index, result := range results {
		require.Equal(t, command.Result{Status: command.StatusApplied, Replayed: true, Version: base.ComputeVersion(1, base.LogIndex(index+1))}, result)
	}
	require.NoError(t, batch.DeleteShard(0))
	require.EqualValues(t, DefaultFilterMemorySize, store.filterBudget.remainingSize.Load())
}

func TestOpenRefusesIncompatibleStore(t *testing.T) {
	database := newTestEngine()
	require.NoError(t, buildStore(t, database, Options{DeduplicationWindow: time.Minute}, 0, nil).Flush())
	store, err := Open(database, Options{})
	require.NoError(t, err)
	require.EqualValues(t, 60, store.windowSeconds)
	_, err = Open(database, Options{DeduplicationWindow: time.Hour})
	require.ErrorContains(t, err, "created with 60s")

	writes := database.NewWriteBatch()
	writes.Set([]byte{byte(schema.KindMetadata)}, []byte{FormatVersion + 1}, nil)
	require.NoError(t, writes.Commit())
	_, err = Open(database, Options{})
	require.ErrorContains(t, err, "format version 3")
	require.NotErrorIs(t, err, engine.ErrCorrupt)

	writes.Delete([]byte{byte(schema.KindMetadata)})
	require.NoError(t, writes.Commit())
	_, err = Open(database, Options{})
	require.ErrorIs(t, err, engine.ErrCorrupt)
}

func TestBatchRefusesInvalidInput(t *testing.T) {
	log := makePuts(3)
	batch := buildStore(t, newTestEngine(), Options{}, 0, log[:1]).NewBatch()
	require.ErrorContains(t, batch.Apply(0, log[2:], nil), "does not follow applied index=1")
	require.ErrorIs(t, batch.Apply(1, log, nil), ErrShardNotFound)
	require.ErrorIs(t, batch.Apply(0, []raft.Entry{{Index: 2, Kind: raft.EntryNormal, Data: []byte{99}}}, nil), codec.ErrMalformed)
	require.ErrorContains(t, batch.Archive(0, raft.EntryID{}, log, ArchiveSequential), "applied index=1")
	require.ErrorContains(t, batch.CreateShard(0, raft.ImageMeta{}), "already exists")
}

func TestScanStopsAtPageSize(t *testing.T) {
	value := make([]byte, command.MaxPageSize/2)
	log := []raft.Entry{makePut(1, 0, "", "a", value), makePut(2, 0, "", "b", value), makePut(3, 0, "", "c", value)}
	page, err := buildStore(t, newTestEngine(), Options{}, 0, log).Query(0, &command.Query{Kind: command.QueryScan, Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Items, 2)
	require.True(t, page.HasMore)
}

func openTestImage(t require.TestingT, shard base.ShardID, log []raft.Entry) *Image {
	image, err := buildStore(t, newTestEngine(), Options{}, shard, log).OpenImage(shard)
	require.NoError(t, err)
	return image
}

func TestImageIgnoresLaterWrites(t *testing.T) {
	for name, newHarness := range engineHarnesses {
		harness, log := newHarness(), makePuts(10)
		store := buildStore(t, harness.crashEngine(t, rand.New(rand.NewPCG(1, 1))), Options{}, 0, log[:5])
		image, err := store.OpenImage(0)
		require.NoError(t, err)
		_, err = store.OpenImage(0) // left open for Engine.Close
		require.NoError(t, err)
		batch := store.NewBatch()
		require.NoError(t, batch.Apply(0, log[5:], nil))
		require.NoError(t, batch.DeleteShard(0))
		require.NoError(t, batch.Commit())
		require.NoError(t, store.Flush())
		require.Equal(t, computeChecksum(t, openTestImage(t, 0, log[:5])), computeChecksum(t, image), name)
	}
}

func TestChecksumDetectsDifferentValue(t *testing.T) {
	first := computeChecksum(t, openTestImage(t, 0, []raft.Entry{makePut(1, 0, "", "key", []byte("1"))}))
	second := computeChecksum(t, openTestImage(t, 0, []raft.Entry{makePut(1, 0, "", "key", []byte("2"))}))
	require.NotEqual(t, first.Hash, second.Hash)
	require.EqualValues(t, 4, first.DataSize)
}

func TestInstallerAcceptsOnlyCompleteImage(t *testing.T) {
	image := openTestImage(t, 0, makePuts(2))
	chunks := readChunks(t, image, 1)
	require.Len(t, chunks, 4)
	store := buildStore(t, newTestEngine(), Options{}, 0, nil)
	superseded, err := store.BeginInstall(0)
	require.NoError(t, err)
	installer, err := store.BeginInstall(0)
	require.NoError(t, err)
	require.ErrorIs(t, superseded.WriteChunk(chunks[0]), ErrInstallEnded)
	require.NoError(t, superseded.Abort())

	require.ErrorIs(t, installer.WriteChunk(readChunks(t, openTestImage(t, 1, nil), 1)[0]), codec.ErrMalformed)
	otherChunks := readChunks(t, openTestImage(t, 0, makePuts(3)), 1)
	for index, chunk := range chunks {
		require.ErrorIs(t, installer.Commit(image.GetMeta()), codec.ErrMalformed)
		require.ErrorIs(t, installer.WriteChunk(chunks[(index+1)%len(chunks)]), codec.ErrMalformed)
		require.ErrorIs(t, installer.WriteChunk(chunk[:len(chunk)-1]), codec.ErrMalformed)
		require.NoError(t, installer.WriteChunk(chunk))
		require.ErrorIs(t, installer.WriteChunk(otherChunks[index+1]), codec.ErrMalformed)
	}
	require.ErrorIs(t, installer.WriteChunk(chunks[0]), codec.ErrMalformed)
	require.ErrorIs(t, installer.Commit(raft.ImageMeta{}), codec.ErrMalformed)
	require.NoError(t, installer.Commit(image.GetMeta()))
	require.ErrorIs(t, installer.Commit(image.GetMeta()), ErrInstallEnded)
}

// FuzzWriteChunk gives the installer arbitrary content with a valid checksum. An accepted image must be usable.
func FuzzWriteChunk(f *testing.F) {
	chunk := readChunks(f, openTestImage(f, 0, makePuts(3)), 1<<20)[0]
	f.Add(chunk[:len(chunk)-wordSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		store := buildStore(t, newTestEngine(), Options{}, 0, nil)
		installer, err := store.BeginInstall(0)
		require.NoError(t, err)
		if err = installer.WriteChunk(codec.AppendUint64(content[:len(content):len(content)], xxhash.Sum64(content))); err == nil {
			err = installer.Commit(raft.ImageMeta{EntryID: installer.header.id})
		}
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		_, err = store.Query(0, &command.Query{Kind: command.QueryScan})
		require.NoError(t, err)
		entry := makePut(installer.header.id.Index+1, 0, "request1", "key", nil)
		require.NoError(t, store.NewBatch().Apply(0, []raft.Entry{entry}, nil))
	})
}
