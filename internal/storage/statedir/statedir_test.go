package statedir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/legacy"
)

func TestEmptyDatabaseOfEarlierBinaryIsIgnored(t *testing.T) {
	storePath, key := t.TempDir(), []byte("m")
	statePath := filepath.Join(storePath, datadir.StateDirectory)
	created, err := OpenEngine(storePath, nil, engine.Options{})
	require.NoError(t, err)
	batch := created.NewWriteBatch()
	batch.Set(key, []byte("value"), nil)
	require.NoError(t, batch.Commit())
	require.NoError(t, created.Flush())
	require.NoError(t, created.Close())
	empty, err := pebble.Open(statePath, &pebble.Options{})
	require.NoError(t, err)
	require.NoError(t, empty.Close())

	require.False(t, NeedsConversion(storePath))
	for _, isReadOnly := range []bool{true, false} {
		opened, err := OpenEngine(storePath, nil, engine.Options{ReadOnly: isReadOnly})
		require.NoError(t, err)
		value, _, err := opened.Get(key, nil)
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.NoError(t, opened.Close())
		manifests, err := filepath.Glob(filepath.Join(statePath, legacy.ManifestPattern))
		require.NoError(t, err)
		require.Equal(t, isReadOnly, len(manifests) > 0)
	}
}

func TestFailedListingDoesNotSkipConversion(t *testing.T) {
	storePath := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(storePath, datadir.StateDirectory), nil, 0o600))
	require.True(t, NeedsConversion(storePath))
	require.ErrorIs(t, ConvertStore(t.Context(), storePath, nil, engine.Options{}), syscall.ENOTDIR)
}
