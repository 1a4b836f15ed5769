package kv

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
)

func newTestEngine() engine.Engine { return enginetest.NewOpenDisk(ListEngineKinds()).GetEngine() }

// openFileEngine returns an engine without a log, in the directory path.
func openFileEngine(t testing.TB, path string, cacheSize int64) engine.Engine {
	directory, err := disk.OpenBufferedDirectory(path)
	require.NoError(t, err)
	database, err := engine.Open(directory, nil, engine.Options{Kinds: ListEngineKinds(), CacheSize: cacheSize})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(database.Close(), directory.Close())) })
	return database
}

// removeGarbage runs the merges that a day without changes would.
func removeGarbage(t require.TestingT, database engine.Engine) {
	require.NoError(t, database.Flush())
	for day := range 2 {
		database.SetConditions(engine.Conditions{Now: time.Unix(0, 0).AddDate(0, 0, 1+day)})
		require.NoError(t, engine.RunDueWork(database))
	}
}

// engineHarness restarts one kind of Engine.
type engineHarness interface {
	// crashEngine returns the engine after a power loss. The first call returns an empty engine.
	crashEngine(t require.TestingT, random *rand.Rand) engine.Engine
}

var engineHarnesses = map[string]func() engineHarness{
	"disk":    func() engineHarness { return &diskHarness{} },
	"overlay": func() engineHarness { return &overlayHarness{newTestEngine()} },
}

// diskHarness has a write buffer that is small enough to flush by itself.
type diskHarness struct{ disk *enginetest.Disk }

func (h *diskHarness) crashEngine(t require.TestingT, random *rand.Rand) engine.Engine {
	if h.disk == nil {
		h.disk = enginetest.NewDisk(random, ListEngineKinds())
	}
	h.disk.Crash()
	database, err := h.disk.OpenEngine()
	require.NoError(t, err)
	removeGarbage(t, database)
	return database
}

// overlayHarness moves all contents into the base of a new overlay.
type overlayHarness struct{ engine engine.Engine }

func (h *overlayHarness) crashEngine(t require.TestingT, _ *rand.Rand) engine.Engine {
	lower := newTestEngine()
	writes := lower.NewWriteBatch()
	require.NoError(t, engine.ScanUntilError(h.engine, []byte{0}, []byte{0xff}, func(cursor engine.Cursor) (bool, error) {
		value, err := cursor.ReadValue()
		if !cursor.GetRecord().IsList() {
			SetStoredRecord(writes, cursor.GetKey(), value)
			return true, err
		}
		var bodies []engine.ListedBody
		for position := 0; err == nil && position == len(bodies); position++ {
			var data []byte
			if data, err = cursor.ReadBodies(nil, position, position+1); len(data) > 0 {
				bodies = append(bodies, engine.ListedBody{Data: data})
			}
		}
		writes.SetList(cursor.GetKey(), value, bodies)
		return true, err
	}))
	require.NoError(t, writes.Commit())
	removeGarbage(t, lower)
	h.engine = engine.NewOverlayEngine(lower, ListEngineKinds())
	return h.engine
}

func buildStore(t require.TestingT, database engine.Engine, options Options, shard base.ShardID, log []raft.Entry) *Store {
	store, err := Open(database, options)
	require.NoError(t, err)
	batch := store.NewBatch()
	require.NoError(t, batch.CreateShard(shard, raft.ImageMeta{}))
	require.NoError(t, batch.Apply(shard, log, nil))
	require.NoError(t, batch.Commit())
	return store
}

func makePut(index base.LogIndex, time uint32, requestID, key string, value []byte) raft.Entry {
	put := command.Command{RequestID: []byte(requestID), Writes: []command.Write{{Key: []byte(key), Value: value}}}
	return raft.Entry{Index: index, Term: 1, Kind: raft.EntryNormal, Time: time, Data: command.AppendCommand(nil, &put)}
}

func readChunks(t require.TestingT, image *Image, maxBytes int) (chunks [][]byte) {
	var cursor []byte
	for {
		chunk, next, done, err := image.ReadChunk(cursor, maxBytes)
		require.NoError(t, err)
		if chunks, cursor = append(chunks, chunk), next; done {
			return chunks
		}
	}
}

// computeChecksum also closes image.
func computeChecksum(t require.TestingT, image *Image) Checksum {
	checksum, err := image.ComputeChecksum()
	require.NoError(t, err)
	require.NoError(t, image.Close())
	return checksum
}

func listKeys(t require.TestingT, reader engine.Reader) (keys []string) {
	require.NoError(t, reader.ScanRecords([]byte{0}, []byte{0xff}, func(cursor engine.Cursor) bool {
		keys = append(keys, string(cursor.GetKey()))
		return true
	}))
	return keys
}
