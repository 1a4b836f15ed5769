package snapshots_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/dev/link"
)

// fileWithSyncError stands for a file whose writeback fails.
type fileWithSyncError struct{ *os.File }

func (fileWithSyncError) Sync() error { return syscall.EIO }

func TestExportIsSyncedBeforeItIsRecorded(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("a/", 1, "dropped")
	f.promoteWithoutEvidence()
	device, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer device.Close()
	file, err := os.Create(filepath.Join(t.TempDir(), "dropped.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	var stderr strings.Builder
	arguments := []string{"dr", "reconcile", "--config", f.Cluster.GetClientConfigPath(), f.getDataPath("")}
	require.Equal(t, 1, cli.RunCommand(f.Context, arguments, nil, fileWithSyncError{file}, &stderr))
	require.Contains(t, stderr.String(), "no disk counts as exported")
	require.Zero(t, cli.RunCommand(f.Context, arguments, nil, device, &stderr), &stderr)
	require.Contains(t, stderr.String(), "stdout is a terminal or a device")
	f.WaitForMissingWrites("not-exported")
	require.Zero(t, cli.RunCommand(f.Context, arguments, nil, file, &stderr), &stderr)
	f.WaitForMissingWrites("exported")
}
