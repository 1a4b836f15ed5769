package snapshots_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli"
)

// fileWithSyncError stands for a file whose writeback fails.
type fileWithSyncError struct{ *os.File }

func (fileWithSyncError) Sync() error { return syscall.EIO }

func TestExportIsSyncedBeforeItIsRecorded(t *testing.T) {
	f := startFixture(t)
	f.promoteWithoutEvidence()
	file, err := os.Create(filepath.Join(t.TempDir(), "dropped.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	var stderr strings.Builder
	arguments := []string{"dr", "reconcile", "--config", f.Cluster.GetClientConfigPath(), f.getDataPath("")}
	require.Equal(t, 1, cli.RunCommand(f.Context, arguments, nil, fileWithSyncError{file}, &stderr))
	require.Contains(t, stderr.String(), "no disk counts as exported")
	require.Empty(t, f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Promotion != nil }).Promotion.ExportedStores)
	require.Zero(t, cli.RunCommand(f.Context, arguments, nil, file, &stderr), &stderr)
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return len(status.Promotion.GetExportedStores()) > 0 })
}
