package engine

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	scannedShardCount = 64
	scannedFlushCount = 100
	scannedValueSize  = 700
	// scannedRunCount values of one shard are adjacent in a blob file, as on a node with 1,333 shards.
	scannedRunCount = 70
)

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// writeScatteredShards gives every shard random keys in every blob file. A key starts with its shard.
func writeScatteredShards(b *testing.B, directory string) {
	database, err := OpenPebble(directory, PebbleOptions{})
	requireSuccess(b, err)
	random, record := rand.NewChaCha8([32]byte{}), make([]byte, 32+scannedValueSize)
	for range scannedFlushCount {
		batch := database.NewWriteBatch()
		for index := range scannedShardCount * scannedRunCount {
			_, _ = random.Read(record)
			record[0] = byte(index % scannedShardCount)
			batch.Set(record[:32], record[32:], nil)
		}
		requireSuccess(b, batch.Commit())
		requireSuccess(b, database.Flush())
	}
	requireSuccess(b, database.Close())
}

func evictFromPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireSuccess(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		requireSuccess(b, err)
		requireSuccess(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireSuccess(b, file.Close())
	}
}

// BenchmarkScanScatteredShards reads shards as a repair, a backup and a verification do.
func BenchmarkScanScatteredShards(b *testing.B) {
	directory := b.TempDir()
	writeScatteredShards(b, directory)
	for _, variant := range []struct {
		name        string
		isCold      bool
		shardStride byte
	}{{"cold-sparse", true, 16}, {"cold-all", true, 1}, {"warm", false, 1}} {
		b.Run(variant.name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				if variant.isCold {
					evictFromPageCache(b, directory)
				}
				database, err := OpenPebble(directory, PebbleOptions{ReadOnly: true})
				requireSuccess(b, err)
				b.StartTimer()
				var size int64
				for shard := variant.shardStride - 1; shard < scannedShardCount; shard += variant.shardStride {
					requireSuccess(b, database.Scan([]byte{shard}, []byte{shard + 1}, func(key, value []byte) bool {
						size += int64(len(key) + len(value))
						return true
					}))
				}
				b.SetBytes(size)
				requireSuccess(b, database.Close())
			}
		})
	}
}
