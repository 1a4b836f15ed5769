package daemon

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
)

var errTestRebuild = errors.New("rebuild")

func newTestProcess(t *testing.T) *Process {
	self := &config.Node{DataDirectory: t.TempDir()}
	self.Addresses.Peer = "127.0.0.1:0"
	return &Process{Cluster: &config.Cluster{}, Self: self, Logger: slog.New(slog.DiscardHandler)}
}

func listQuarantinedFiles(t *testing.T, p *Process) []string {
	paths, err := filepath.Glob(filepath.Join(p.Self.DataDirectory, datadir.QuarantinePrefix+"*", datadir.LogDirectory, "*"))
	require.NoError(t, err)
	return paths
}

func TestRebuildKeepsStoreAndRestartsEmpty(t *testing.T) {
	p := newTestProcess(t)
	results := []error{errTestRebuild, context.Canceled}
	require.NoError(t, p.runWithRebuild(t.Context(), errTestRebuild, func(_ context.Context, _ *loop.Loop, _ string, log disk.FS) (result error) {
		names, err := log.ListFiles()
		assert.Empty(t, names)
		assert.NoError(t, errors.Join(err, disk.ReplaceFile(log, "file", nil)))
		result, results = results[0], results[1:]
		return result
	}))
	require.Empty(t, results)
	require.Len(t, listQuarantinedFiles(t, p), 1)
}

func TestHungStorageCallEndsProcess(t *testing.T) {
	defer func(original time.Duration) { shutdownTimeout = original }(shutdownTimeout)
	shutdownTimeout = 10 * time.Millisecond
	for cause, quarantinedCount := range map[error]int{errors.New("disk is full"): 0, errTestRebuild: 1} {
		p := newTestProcess(t)
		err := p.runWithRebuild(t.Context(), errTestRebuild, func(ctx context.Context, machineLoop *loop.Loop, _ string, log disk.FS) error {
			assert.NoError(t, disk.ReplaceFile(log, "file", nil))
			machineLoop.Stop(cause)
			<-ctx.Done()
			return nil
		})
		require.ErrorIs(t, err, cause)
		require.ErrorIs(t, err, errStillRunning)
		require.Len(t, listQuarantinedFiles(t, p), quarantinedCount)
	}
}
