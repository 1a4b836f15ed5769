package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

var quarantineOptions = devcluster.Options{ShardCount: shardCount, Settings: topology.Settings{RecoverAfter: time.Second}}

func requireNodeRefusal(f *e2e.Fixture, cause string, arguments ...string) {
	f.RequireRefusal(1, cause, append([]string{"node", "--config", f.Cluster.GetClusterConfigPath()}, arguments...)...)
}

func TestRebuildRefusesSecondNode(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, quarantineOptions)
	writeRound(t, f, 0)
	requireNodeRefusal(f, "in use by another process", "rebuild", "west-1")
	require.NoError(t, f.Cluster.TerminateProcesses(f.Context, "west-1"))
	f.RunWithClusterFile("node", "rebuild", "west-1")
	requireNodeRefusal(f, "west-1 is down", "purge", "west-1")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	requireNodeRefusal(f, "the cluster may need", "rebuild", "east-1")
	require.Len(t, listQuarantinedStores(t, f), 1)

	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
	f.WaitUntilSettled()
	waitForNotice(f, "quarantined stores remain on west-1:")
	f.RunWithClusterFile("node", "purge", "west-1")
	requireNoQuarantine(t, f)
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return len(status.Notices) == 0 })
	require.Equal(t, computeContents(0), scanValues(t, f))
}

func TestPurgeKeepsUnexportedWrites(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, quarantineOptions)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.RunCommand("put", droppedKey, "value")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	f.RunCommand("dr", "promote")
	require.NoError(t, f.Cluster.HealLink(f.Context))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "rejoin", "--confirm-data-loss=dev")
	f.WaitUntilSettled()
	for _, name := range []string{"east-1", "east-2"} {
		requireNodeRefusal(f, "has not exported", "purge", name) // The node still has the store open.
	}
	paths, err := filepath.Glob(filepath.Join(getDataPath(f), "east-?", "quarantine-*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)

	f.RequireRefusal(2, `this cluster is "dev"`, "node", "purge", "east-2", "--confirm-data-loss=other", "--config", f.Cluster.GetClusterConfigPath())
	f.RunCommand("dr", "reconcile", "apply", exportStores(f, paths[0]))
	requireNodeRefusal(f, "partly-exported", "purge", "east-1")
	f.RunWithClusterFile("node", "purge", "east-2", "--confirm-data-loss=dev")
	require.NoDirExists(t, paths[1])
	requireNodeRefusal(f, "twinkv dr accept-loss", "purge", "east-1")
	f.RunCommand("dr", "accept-loss", "--confirm-data-loss=dev", "--reason=the store of east-2 is deleted")
	f.RunWithClusterFile("node", "purge", "east-1")
	require.NoDirExists(t, paths[0])
}

// exportStores returns the path of the export.
func exportStores(f *e2e.Fixture, paths ...string) string {
	file, err := os.Create(filepath.Join(f.T.TempDir(), droppedExportName))
	require.NoError(f.T, err)
	defer file.Close()
	require.Zero(f.T, cli.RunCommand(f.Context, append([]string{"dr", "reconcile", "--config", f.Cluster.GetClientConfigPath()}, paths...), nil, file, f.T.Output()))
	return file.Name()
}

func TestExportOfOlderCopyDoesNotCoverDisk(t *testing.T) {
	t.Parallel()
	f, copyDirectory := e2e.Start(t, quarantineOptions), t.TempDir()
	f.RunCommand("maintenance", "start")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	for _, name := range []string{"east-1", "east-2"} {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, name), os.DirFS(filepath.Join(getDataPath(f), name))))
	}
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("put", droppedKey, "replicated")
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" })
	})
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.RunCommand("put", droppedKey, "dropped")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	f.RunCommand("dr", "promote")
	f.RunCommand("dr", "reconcile", "apply", exportStores(f, copyDirectory))
	require.NoError(t, f.Cluster.HealLink(f.Context))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteEast))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return len(status.Promotion.GetUnexportedNodes()) == 2
	})
	f.RequireRefusal(1, "dr reconcile", "dr", "rejoin")

	f.RunCommand("dr", "rejoin", "--confirm-data-loss=dev")
	f.WaitUntilSettled()
	f.WaitForMissingWrites("partly-exported")
	requireNodeRefusal(f, "is outdated", "purge", "east-1")
	requireNodeRefusal(f, "is outdated", "purge", "east-2")
	paths, err := filepath.Glob(filepath.Join(getDataPath(f), "east-?", "quarantine-*"))
	require.NoError(t, err)
	exportPath := exportStores(f, paths...)
	requireNodeRefusal(f, "twinkv dr reconcile apply", "purge", "east-1")
	f.RunCommand("dr", "reconcile", "apply", exportPath)
	f.RunWithClusterFile("node", "purge", "east-1")
	require.NoDirExists(t, paths[0])
}
