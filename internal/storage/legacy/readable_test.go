package legacy

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/disk"
)

var testRetrier = disk.ReadRetrier{Logger: slog.New(slog.DiscardHandler)}

// writeDatabase returns the records of a new database with overlapping tables and with blob files.
func writeDatabase(t *testing.T, path string) map[string]string {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, DisableAutomaticCompactions: true, Logger: quietLogger{pebble.DefaultLogger}}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 100, MaxBlobReferenceDepth: 10}
	}
	db, err := pebble.Open(path, options)
	require.NoError(t, err)
	records, random := map[string]string{}, rand.NewChaCha8([32]byte{})
	for index := range 9000 {
		key := fmt.Append(binary.BigEndian.AppendUint32([]byte{"dru"[index%3]}, uint32(index%7)), index)
		value := make([]byte, 1+index%200)
		_, _ = random.Read(value) // It never fails.
		records[string(key)] = string(value)
		require.NoError(t, db.Set(key, value, pebble.NoSync))
		if index%3000 == 2999 {
			require.NoError(t, db.Flush())
		}
	}
	require.NoError(t, db.Close())
	return records
}

func TestEachRecordIsVisitedOrUnreadable(t *testing.T) {
	path := t.TempDir()
	expected := writeDatabase(t, path)
	filePaths, err := filepath.Glob(filepath.Join(path, "*.[sb][sl][to]*"))
	require.NoError(t, err)
	require.Len(t, filePaths, 6, "three tables and three blob files")
	for seed := range 24 {
		filePath := filePaths[seed%len(filePaths)]
		intact, err := os.ReadFile(filePath)
		require.NoError(t, err)
		damaged := append([]byte(nil), intact...)
		copy(damaged[rand.New(rand.NewPCG(uint64(seed), 0)).IntN(len(damaged)*9/10):], "damaged")
		require.NoError(t, os.WriteFile(filePath, damaged, 0o600))

		database, err := OpenDatabase(path)
		require.NoError(t, err)
		actual := map[string]string{}
		unreadable, err := database.VisitReadableRecords(t.Context(), testRetrier, func(key, value []byte) error {
			actual[string(key)] += string(value) // A second visit makes it differ.
			return nil
		})
		require.NoError(t, err)
		for key, value := range expected {
			if unreadable.ContainsKey([]byte(key)) {
				value = ""
			}
			require.Equal(t, value, actual[key], "seed=%d, key=%q", seed, key)
		}
		require.Less(t, len(actual), len(expected), "seed=%d", seed)
		require.Greater(t, len(actual), len(expected)*95/100, "seed=%d", seed)
		require.NoError(t, database.Close())
		require.NoError(t, os.WriteFile(filePath, intact, 0o600))
	}
}

// failingFS fails the next failureCount reads at an offset with EIO.
type failingFS struct {
	vfs.FS
	failureCount *atomic.Int32
}

func (f failingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return failingFile{file, f.failureCount}, err
}

type failingFile struct {
	vfs.File
	failureCount *atomic.Int32
}

func (f failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.failureCount.Add(-1) >= 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestTransientReadErrorDropsNoRecord(t *testing.T) {
	path := t.TempDir()
	expected := writeDatabase(t, path)
	for visitedCount := 1; visitedCount < len(expected)*9/10; visitedCount += 499 {
		var failureCount atomic.Int32
		database, err := openDatabase(failingFS{vfs.Default, &failureCount}, path)
		require.NoError(t, err)
		actual := map[string]string{}
		unreadable, err := database.VisitReadableRecords(t.Context(), testRetrier, func(key, value []byte) error {
			if actual[string(key)] += string(value); len(actual) == visitedCount {
				failureCount.Store(int32(1 + visitedCount%5))
			}
			return nil
		})
		require.NoError(t, err)
		require.Empty(t, unreadable, "visitedCount=%d", visitedCount)
		require.Equal(t, expected, actual, "visitedCount=%d", visitedCount)
		require.NoError(t, database.Close())
	}
}
