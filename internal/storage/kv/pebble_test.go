package kv

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// buildDatabase writes a flushed database with a table and a blob file, and returns its checksum.
func buildDatabase(t *testing.T, path string) Checksum {
	database, err := engine.OpenPebble(path, engine.PebbleOptions{})
	require.NoError(t, err)
	store := buildStore(t, database, Options{}, 0, append(makePuts(20), makePut(21, 0, "", "large", make([]byte, 5000))))
	require.NoError(t, store.Flush())
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	checksum := computeChecksum(t, image)
	require.NoError(t, database.Close())
	return checksum
}

// readDatabase treats a lost flush as corruption, as the owner of a Store does.
func readDatabase(path string) (Checksum, error) {
	database, err := engine.OpenPebble(path, engine.PebbleOptions{})
	if err != nil {
		return Checksum{}, err
	}
	defer database.Close()
	store, err := Open(database, Options{})
	if err != nil {
		return Checksum{}, err
	}
	if state, _ := store.GetShardState(0); state.Applied.Index != 21 {
		return Checksum{}, engine.ErrCorrupt
	}
	image, err := store.OpenImage(0)
	if err != nil {
		return Checksum{}, err
	}
	return image.ComputeChecksum()
}

func readFiles(t *testing.T, path string) map[string][]byte {
	files := map[string][]byte{}
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		files[entry.Name()], err = fs.ReadFile(os.DirFS(path), entry.Name())
		require.NoError(t, err)
	}
	return files
}

func TestDamagedFileGivesErrCorruptOrOriginalData(t *testing.T) {
	original := t.TempDir()
	expected := buildDatabase(t, original)
	for name, data := range readFiles(t, original) {
		random := rand.New(rand.NewPCG(1, 2))
		for trial := range min(2+len(data), 12) {
			path := t.TempDir()
			require.NoError(t, os.CopyFS(path, os.DirFS(original)))
			switch file := filepath.Join(path, name); trial {
			case 0:
				require.NoError(t, os.Remove(file))
			case 1:
				require.NoError(t, os.Truncate(file, int64(len(data)/2)))
			default:
				damaged := append([]byte(nil), data...)
				damaged[random.IntN(len(data))] ^= 1 << random.IntN(8)
				require.NoError(t, os.WriteFile(file, damaged, 0o600))
			}
			if checksum, err := readDatabase(path); err != nil {
				require.ErrorIs(t, err, engine.ErrCorrupt, "file=%s trial=%d", name, trial)
			} else {
				require.Equal(t, expected, checksum, "file=%s trial=%d", name, trial)
			}
		}
	}
}

func TestNewerPebbleFormatIsNotCorruption(t *testing.T) {
	path := t.TempDir()
	buildDatabase(t, path)
	require.NoError(t, os.WriteFile(filepath.Join(path, "marker.format-version.000999.999"), nil, 0o600))
	_, err := engine.OpenPebble(path, engine.PebbleOptions{})
	require.ErrorContains(t, err, "format major version")
	require.NotErrorIs(t, err, engine.ErrCorrupt)
}

func TestWriteErrorFailsFlush(t *testing.T) {
	// A failed table write is a background error in Pebble, and a failed manifest write is fatal.
	for _, fileName := range []string{".sst", "MANIFEST"} {
		var isFull atomic.Bool
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, fileName) {
				return syscall.ENOSPC
			}
			return nil
		}))
		failures := make(chan error, 1)
		database, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{FileSystem: files, OnFailure: func(err error) { failures <- err }})
		require.NoError(t, err)
		store := buildStore(t, database, Options{}, 0, makePuts(1))
		isFull.Store(true)
		err = store.Flush()
		require.ErrorContains(t, err, "no space left")
		require.NotErrorIs(t, err, engine.ErrCorrupt)
		require.Equal(t, err, <-failures)
		require.Equal(t, err, store.NewBatch().Commit())
		require.ErrorIs(t, database.Close(), err)
	}
}

func TestReadOnlyOverlayLeavesFilesUnchanged(t *testing.T) {
	path := t.TempDir()
	original := buildDatabase(t, path)
	files := readFiles(t, path)
	database, err := engine.OpenPebble(path, engine.PebbleOptions{ReadOnly: true})
	require.NoError(t, err)
	database = engine.NewOverlayEngine(database)
	store, err := Open(database, Options{})
	require.NoError(t, err)
	batch := store.NewBatch()
	require.NoError(t, batch.Apply(0, []raft.Entry{makePut(22, 0, "", "added", nil)}, nil))
	require.NoError(t, batch.Commit())
	image, err := store.OpenImage(0)
	require.NoError(t, err)
	require.Equal(t, original.KeyCount+1, computeChecksum(t, image).KeyCount)
	require.NoError(t, database.Close())
	require.Equal(t, files, readFiles(t, path))
}

func TestShardsRunConcurrently(t *testing.T) {
	database, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{SegmentSize: 256 << 10})
	require.NoError(t, err)
	defer database.Close()
	store, err := Open(database, Options{})
	require.NoError(t, err)
	const shardCount, entryCount = 4, 500
	var group sync.WaitGroup
	for shard := range base.ShardID(shardCount) {
		group.Go(func() {
			batch, previous := store.NewBatch(), raft.EntryID{}
			assert.NoError(t, batch.CreateShard(shard, raft.ImageMeta{}))
			for index := base.LogIndex(1); index <= entryCount; index++ {
				entries := []raft.Entry{makePut(index, uint32(index), "", strconv.Itoa(int(index)), make([]byte, 700))}
				assert.NoError(t, errors.Join(batch.Apply(shard, entries, nil), batch.Archive(shard, previous, entries),
					batch.TrimArchive(shard, index/2), batch.Commit()))
				previous = entries[0].GetID()
				other, _ := store.GetShardState((shard + 1) % shardCount)
				otherPrevious, archived, err := store.ReadArchive(other.Shard, other.ArchiveFirst, 4000)
				if assert.NoError(t, err) && len(archived) > 0 {
					assert.Equal(t, other.ArchiveFirst, otherPrevious.Index+1)
					assert.Equal(t, other.ArchiveFirst, archived[0].Index)
				}
			}
			assert.NoError(t, store.Flush())
		})
	}
	group.Wait()
	for shard := range base.ShardID(shardCount) {
		image, err := store.OpenImage(shard)
		require.NoError(t, err)
		require.EqualValues(t, entryCount, computeChecksum(t, image).KeyCount)
	}
}
