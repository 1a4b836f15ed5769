package engine

import (
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullFile fails every write.
type fullFile struct{ vfs.File }

func (fullFile) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func newUnpacedFile(file vfs.File) *bufferedFile {
	pacer := newWritePacer()
	pacer.sublevelCount.Store(unpacedSublevelCount)
	return newBufferedFile(file, pacer, func() {})
}

func TestSyncCoversBackgroundWrites(t *testing.T) {
	files := vfs.NewCrashableMem()
	created, err := files.Create("table", flushCategory)
	require.NoError(t, err)
	directory, err := files.OpenDir("")
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
	file, expected := newUnpacedFile(created), make([]byte, 5*tableWriteSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for block := range slices.Chunk(slices.Clone(expected), 4000) {
		_, err = file.Write(block)
		require.NoError(t, err)
	}
	require.NoError(t, file.SyncData())

	recovered, err := files.CrashClone(vfs.CrashCloneCfg{}).Open("table")
	require.NoError(t, err)
	actual, err := io.ReadAll(recovered)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, actual))
	require.NoError(t, file.Close())
}

func TestSyncReportsFailedBackgroundWrite(t *testing.T) {
	created, err := vfs.NewMem().Create("table", flushCategory)
	require.NoError(t, err)
	file := newUnpacedFile(fullFile{created})
	_, err = file.Write([]byte("block"))
	require.NoError(t, err)
	require.ErrorIs(t, file.SyncData(), syscall.ENOSPC)
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.ErrorIs(t, file.Close(), syscall.ENOSPC)
}
