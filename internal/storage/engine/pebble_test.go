package engine

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildDatabase writes a flushed database with a table and a blob file.
func buildDatabase(t *testing.T, path string) {
	engine, err := OpenPebble(path, PebbleOptions{})
	require.NoError(t, err)
	writes := engine.NewWriteBatch()
	writes.Set([]byte("large"), make([]byte, 5000), nil)
	require.NoError(t, errors.Join(writes.Commit(), engine.Flush(), engine.Close()))
}

func TestPanicOnDamagedBlobFileIsReportedAtNextOpen(t *testing.T) {
	const variable = "TWINKV_TEST_DATABASE"
	if path := os.Getenv(variable); path != "" {
		engine, err := OpenPebble(path, PebbleOptions{})
		require.NoError(t, err)
		// Like a compaction, this goroutine reads the blob file without recovering.
		go engine.(*pebbleEngine).db.Get([]byte("large")) //nolint:errcheck // It panics.
		time.Sleep(time.Minute)
	}
	path := t.TempDir()
	buildDatabase(t, path)
	names, err := filepath.Glob(filepath.Join(path, "*.blob"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(names[0], 10))
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"="+path)
	require.Error(t, child.Run())
	_, err = OpenPebble(path, PebbleOptions{})
	require.ErrorIs(t, err, ErrCorrupt)
}
