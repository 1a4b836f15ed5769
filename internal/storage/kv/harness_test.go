package kv

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// engineHarness restarts one kind of Engine.
type engineHarness interface {
	// crashEngine returns the engine after a power loss. The first call returns an empty engine.
	crashEngine(t require.TestingT, random *rand.Rand) engine.Engine
	closeEngine(t require.TestingT)
}

var engineHarnesses = map[string]func(path string) engineHarness{
	"memory":  func(string) engineHarness { return &memoryHarness{engine.NewMemoryEngine()} },
	"overlay": func(string) engineHarness { return &overlayHarness{engine.NewMemoryEngine()} },
	"pebble":  func(path string) engineHarness { return &pebbleHarness{path: path, files: vfs.NewCrashableMem()} },
}

type memoryHarness struct{ engine *engine.MemoryEngine }

func (h *memoryHarness) crashEngine(_ require.TestingT, random *rand.Rand) engine.Engine {
	h.engine.Crash(random)
	return h.engine
}

func (*memoryHarness) closeEngine(require.TestingT) {}

// overlayHarness moves all contents into the lower engine of a new overlay.
type overlayHarness struct{ engine engine.Engine }

func (h *overlayHarness) crashEngine(t require.TestingT, _ *rand.Rand) engine.Engine {
	lower := engine.NewMemoryEngine()
	writes := lower.NewWriteBatch()
	require.NoError(t, h.engine.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		writes.Set(key, value, nil)
		return true
	}))
	require.NoError(t, writes.Commit())
	h.engine = engine.NewOverlayEngine(lower)
	return h.engine
}

func (*overlayHarness) closeEngine(require.TestingT) {}

// pebbleHarness drops unsynced writes of Pebble's files. Its memtable is small enough to flush by itself.
type pebbleHarness struct {
	path   string
	files  *vfs.MemFS
	engine engine.Engine
}

func (h *pebbleHarness) crashEngine(t require.TestingT, random *rand.Rand) engine.Engine {
	h.files = h.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
	h.closeEngine(t)
	var err error
	h.engine, err = engine.OpenPebble(h.path, engine.PebbleOptions{CacheSize: 1 << 20, SegmentSize: 128 << 10, FileSystem: h.files})
	require.NoError(t, err)
	return h.engine
}

func (h *pebbleHarness) closeEngine(t require.TestingT) {
	if database := h.engine; database != nil {
		h.engine = nil
		require.NoError(t, database.Close())
	}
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
	require.NoError(t, reader.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	}))
	return keys
}
