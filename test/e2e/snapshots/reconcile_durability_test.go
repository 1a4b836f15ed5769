package snapshots_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/internal/ops/retry"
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
	require.Empty(t, f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Promotion != nil }).Promotion.ExportedStores)
	require.Zero(t, cli.RunCommand(f.Context, arguments, nil, file, &stderr), &stderr)
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return len(status.Promotion.GetExportedStores()) > 0 })
}

func TestResumeWritesRefusesPartOfTransaction(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote", "--hold-writes")
	endpoints, err := f.Cluster.LoadEndpoints()
	require.NoError(t, err)
	reapplier, err := failoverclient.NewCoordinator(f.Context, endpoints, "test").NewReapplier(2, retry.MakeWaitFunc(f.Context, 100*time.Millisecond, time.Minute))
	require.NoError(t, err)
	part := command.Reapplication{Version: 1 << 30, ReapplicationRules: command.ReapplicationRules{Generation: 1, HasVersion4: true}}
	sendPart := func(remainingPartCount uint64) {
		part.RemainingPartCount = remainingPartCount
		require.NoError(t, reapplier.RunQueues([]*failover.ReapplicationQueue{{Shard: 1, Commands: []command.Reapplication{part}}}))
	}
	sendPart(1)
	f.RequireRefusal(1, "writes stay held: 1", "dr", "resume-writes")
	sendPart(0)
	f.RunCommand("dr", "resume-writes")
	part.Version++ // This transaction starts after the check of that command.
	sendPart(1)
	f.RequireRefusal(1, "writes stay held: 1", "dr", "resume-writes")
	f.RunCommand("dr", "resume-writes", "--confirm-data-loss", devcluster.ClusterName)
	f.RunCommand("dr", "resume-writes")
	sendPart(0)
	f.writeKeys("a/", 1, "new")
}
