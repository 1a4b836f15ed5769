package operations

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// No client runs, so only the first fence learns of state 2.
func TestRefusedFenceAndRejoinWithoutFirstNode(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 6})
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForLogText("east-1", `"state_id":2`) // The status shows the state before a node has activated it.
	fence := []string{"dr", "fence", "--confirm-primary-fenced", "dev"}
	f.RequireRefusal(1, "a later state", append(fence, "--highest-acked-state-id=1")...)
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, "east"))
	f.RequireRefusal(1, "an earlier fence saw", append(fence, "--highest-acked-state-id=1")...)
	f.RunCommand(append(fence, "--no-evidence")...)
	require.Contains(t, f.TryCommand("dr", "promote").Stdout, "possible-data-loss")

	require.NoError(t, f.Cluster.HealLink(f.Context))
	f.RunCommand("dr", "rejoin", "--no-wait")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	f.WaitForNode("east-1", func(node *twinkvv1.NodeStatus) bool { return node.Health == "up" })
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-2", "east-3"))
	f.WaitForMode("sync")
}

func TestRebootWaitsForUnmountedDiskButNotForQuarantinedOne(t *testing.T) {
	const name = "west-1"
	f := e2e.Start(t, devcluster.Options{NodeCount: 6})
	rebootAfter := func(changeDisk func() error) {
		require.NoError(t, f.Cluster.KillProcesses(f.Context, "east", "west"))
		require.NoError(t, f.Cluster.EraseWatermarks())
		require.NoError(t, changeDisk())
		require.NoError(t, f.Cluster.StartProcesses(f.Context, "east", "west"))
	}
	f.RunCommand("put", "key", "value")
	rebootAfter(func() error {
		require.NoError(t, f.Cluster.SaveDisk(f.Context, name))
		return f.Cluster.UnmountDisk(f.Context, name)
	})
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(raised *twinkvv1.Alarm) bool { return raised.Kind == "disk-unverified" })
	})
	rebootAfter(func() error { return f.Cluster.MountDisk(f.Context, name) })
	f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.Health == "up" && node.DiskEpoch == 1 })
	f.WaitUntilSettled()

	rebootAfter(func() error { return f.Cluster.RestoreDisk(f.Context, name) })
	f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.Health == "up" && node.DiskEpoch == 2 })
	f.WaitUntilSettled()
	require.Contains(t, f.RunCommand("get", "key"), "value")
}

// The volume returns while the controllers run, so its node quarantines the store that the empty directory has replaced.
func TestPromotionReadsQuarantinedStoreOfUnmountedDisk(t *testing.T) {
	const name = "west-1"
	f := e2e.Start(t, devcluster.Options{NodeCount: 4})
	restartAfter := func(changeDisk func(context.Context, string) error, storeSerial uint32) {
		require.NoError(t, changeDisk(f.Context, name))
		require.NoError(t, f.Cluster.StartProcesses(f.Context, name))
		f.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.Health == "up" && node.DiskEpoch == storeSerial })
	}
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-2"))
	f.RunCommand("put", "key", "value")
	f.RunCommand("maintenance", "start")
	f.WaitForMode("async")
	restartAfter(f.Cluster.UnmountDisk, 2)
	restartAfter(f.Cluster.MountDisk, 3)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east", name))

	process, err := f.Cluster.FindServer(name)
	require.NoError(t, err)
	quarantinedPaths, err := filepath.Glob(filepath.Join(process.DataDirectory, "quarantine-*"))
	require.NoError(t, err)
	require.Len(t, quarantinedPaths, 1)
	storePath := filepath.Join(process.DataDirectory, "store")
	require.NoError(t, os.Rename(storePath, storePath+".aside"))
	require.NoError(t, os.Rename(quarantinedPaths[0], storePath))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, name, "west-2"))

	f.RunCommand("dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence")
	require.Contains(t, f.TryCommand("dr", "promote").Stdout, "possible-data-loss")
	require.Contains(t, f.RunCommand("get", "key"), "value")
}
