package offline_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

func TestStoreWithDamagedLogIsSalvaged(t *testing.T) {
	path := extractFixture(t, "testdata/store-v1.zip")
	names, err := filepath.Glob(filepath.Join(path, "store/wal/*.wal"))
	require.NoError(t, err)
	// The fixture's last batch is in the segment that starts with the highest sequence.
	var lastName string
	var last []byte
	for _, name := range names {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		if last == nil || binary.LittleEndian.Uint64(data[4:]) > binary.LittleEndian.Uint64(last[4:]) {
			lastName, last = name, data
		}
	}
	end := len(bytes.TrimRight(last, "\x00"))
	last[end-1] ^= 0xff
	require.NoError(t, os.WriteFile(lastName, last, 0o600))
	sources, err := offline.FindSources([]string{path})
	require.NoError(t, err)
	require.NoError(t, offline.VisitStore(sources[0], func(store *offline.Store) error {
		require.ErrorIs(t, store.LogDamage, wal.ErrCorrupt)
		report, err := store.Inspect(offline.InspectOptions{Verify: true})
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.Len(t, report.Replicas, fixtureShardCount)
		for _, replica := range report.Replicas {
			require.Positive(t, replica.Contents.KeyCount)
		}
		return nil
	}))
}
