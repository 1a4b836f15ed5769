package engine

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	scannedShardCount = 64
	scannedKeyCount   = 28_000
	scannedKeySize    = 32
	scannedValueSize  = 700
	// scannedBufferSize gives a shard about 300 values in each value file, as on a node with 1,333 shards.
	scannedBufferSize = 5 << 20
)

// writeScatteredShards returns an engine below path whose shards have random keys, and whose values are all in the log.
func writeScatteredShards(b *testing.B, path string) (Engine, *wal.Log) {
	directory, stateErr := disk.OpenBufferedDirectory(filepath.Join(path, "state"))
	logDirectory, logErr := disk.OpenDirectory(filepath.Join(path, "wal"))
	require.NoError(b, errors.Join(stateErr, logErr))
	kinds := []Kind{{Prefix: 'd', Separation: SeparateLasting, HasFilter: true, MergeWidth: 8}}
	database, err := Open(directory, logDirectory, Options{Kinds: kinds, BufferSize: scannedBufferSize})
	require.NoError(b, err)
	entries := make([]LoggedEntry, 16*scannedShardCount)
	log, err := wal.Open(logDirectory, wal.Options{SegmentSize: scannedBufferSize, NoteBatch: func(position wal.Position, _ []byte) {
		for index := range entries {
			entries[index].Offset += position.Offset
		}
		database.NoteEntries(position.Segment, entries)
	}}, nil)
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, errors.Join(database.Close(), log.Close(), directory.Close(), logDirectory.Close()))
	})
	const entrySize = scannedKeySize + scannedValueSize
	random, payload, batch := rand.NewChaCha8([32]byte{}), make([]byte, len(entries)*entrySize), database.NewWriteBatch()
	for version := base.Version(0); version < scannedShardCount*scannedKeyCount; {
		_, _ = random.Read(payload)
		for index := range entries {
			version++
			entries[index] = LoggedEntry{Shard: base.ShardID(index % scannedShardCount), Version: version, Offset: int64(index * entrySize), Data: payload[index*entrySize:][:entrySize]}
			entry := payload[index*entrySize:][:entrySize]
			entry[0] = 'd'
			binary.BigEndian.PutUint32(entry[1:], uint32(entries[index].Shard))
			batch.SetLogged(entry[:scannedKeySize], nil, entry[scannedKeySize:], Origin{version, scannedKeySize})
		}
		_, err := log.Append(payload)
		require.NoError(b, errors.Join(err, log.Prepare(), batch.Commit(), RunDueWork(database)))
	}
	require.NoError(b, database.Flush())
	return database, log
}

func evictFiles(b *testing.B, path string) {
	paths, err := filepath.Glob(filepath.Join(path, "*", "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// BenchmarkScanScatteredShards reads shards as a repair, a backup and a verification do, before and after the cleaner.
func BenchmarkScanScatteredShards(b *testing.B) {
	path := b.TempDir()
	database, log := writeScatteredShards(b, path)
	runScans := func(name string, isCold bool, shardStride base.ShardID) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if isCold {
					b.StopTimer()
					evictFiles(b, path)
					b.StartTimer()
				}
				var size int64
				for shard := shardStride - 1; shard < scannedShardCount; shard += shardStride {
					require.NoError(b, ScanValues(database, makeKey('d', shard, ""), makeKey('d', shard+1, ""), func(key, value []byte) (bool, error) {
						size += int64(len(key) + len(value))
						return true, nil
					}))
				}
				b.SetBytes(size)
			}
		})
	}
	for _, source := range []string{"log", "value-files"} {
		runScans(source+"/cold-sparse", true, 16)
		runScans(source+"/cold-all", true, 1)
		runScans(source+"/warm", false, 1)
		require.NoError(b, log.Release(log.GetLastSequence()+1))
		database.AdoptSegments(log)
		database.SetConditions(Conditions{Now: time.Now()})
		require.NoError(b, RunDueWork(database))
	}
}
