package daemon

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// The descriptor limit applies to the whole process, so this test must not be parallel.
func TestFailedListingDoesNotCountAsPurge(t *testing.T) {
	p := newTestProcess(t)
	require.NoError(t, os.MkdirAll(datadir.MakeQuarantinePath(p.Self.DataDirectory, time.Now()), 0o700))
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	isPurgeReported := func(descriptorLimit uint64) bool {
		ctx, cancel := context.WithCancel(t.Context())
		machineLoop, err := loop.New(ctx, nil)
		defer time.AfterFunc(500*time.Millisecond, cancel).Stop()
		require.NoError(t, err)
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
		p.reportPurge(machineLoop, &node.Node{})
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		return ctx.Err() == nil
	}
	require.False(t, isPurgeReported(limit.Cur))
	require.False(t, isPurgeReported(0), "the quarantined store still exists")
}

// A symbolic link to itself makes os.Stat fail with ELOOP, which replaces a transient EIO.
func TestFailedStatDoesNotCountAsCorruptStore(t *testing.T) {
	p := newTestProcess(t)
	path := datadir.MakeQuarantinePath(p.Self.DataDirectory, time.Now())
	require.NoError(t, os.MkdirAll(filepath.Join(path, datadir.StateDirectory), 0o700))
	require.NoError(t, os.Symlink(datadir.LogDirectory, filepath.Join(path, datadir.LogDirectory)))
	sources := p.listResumerSources([]string{filepath.Base(path)})
	require.Len(t, sources, 1)
	_, err := offline.OpenStore(sources[0])
	require.ErrorIs(t, err, syscall.ELOOP)
	require.NotErrorIs(t, err, wal.ErrCorrupt)
}

func TestFailedStatDoesNotCountAsRollback(t *testing.T) {
	p := newTestProcess(t)
	path := datadir.MakeQuarantinePath(p.Self.DataDirectory, time.Now())
	for _, name := range []string{datadir.LogDirectory, datadir.StateDirectory} {
		require.NoError(t, os.MkdirAll(filepath.Join(path, name), 0o700))
	}
	require.NoError(t, os.Symlink("rolled-back", filepath.Join(path, "rolled-back")))
	sources := p.listResumerSources([]string{filepath.Base(path)})
	require.Len(t, sources, 1)
	require.False(t, sources[0].IsRolledBack)
	_, err := offline.OpenStore(sources[0])
	require.ErrorIs(t, err, syscall.ELOOP, "the store must not count as current either")
}
