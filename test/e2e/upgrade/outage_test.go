package upgrade

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

const tooOldText = "this binary is too old"

var westNames = []string{"west-1", "west-2", "west-controller-1", "west-controller-2", "west-controller-3"}

// requireUpgradedContents waits for both sites at the latest version, and requires expected on every replica.
func (c *mixedCluster) requireUpgradedContents(expected map[string]string) {
	c.WaitUntilSettled()
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ClusterVersion == uint32(version.Latest) })
	c.RunCommand("verify")
	requireCounterReplay(c.t, c.ConnectClient())
	require.Equal(c.t, expected, scanValues(c.t, c.Fixture))
}

func TestPrimaryLossInSyncHalfwayLosesNoWrite(t *testing.T) {
	c := startMixedCluster(t, version.V5, 4)
	load := c.StartLoad(200)
	c.restartProcesses(c.newRelease, "west-1", "west-controller-1")
	c.WaitUntilSettled()
	stateID := c.WaitForStatus(func(*twinkvv1.Status) bool { return true }).StateId
	require.NoError(t, c.Cluster.KillProcesses(c.Context, devcluster.SiteEast))
	c.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", fmt.Sprint("--highest-acked-state-id=", stateID))
	c.RequireRefusal(1, "run an earlier binary: west-2; nothing is promoted", "dr", "promote")
	c.restartTogether(devcluster.SiteWest)
	require.Contains(t, c.RunCommand("dr", "promote"), "no-data-loss")
	load.VerifyHistory()

	c.requireExit(c.oldRelease, "east-1", tooOldText)
	c.restartTogether(devcluster.SiteEast)
	c.RunCommand("dr", "rejoin")
	c.requireUpgradedContents(computeContents(0))
}

func TestPrimaryLossInAsyncHalfwayIsReconciled(t *testing.T) {
	t.Parallel()
	for name, isConsistent := range map[string]bool{"plain": false, "consistent": true} {
		t.Run(name, func(t *testing.T) {
			c := startMixedCluster(t, version.V5, 4)
			load := c.StartLoad(200)
			c.restartProcesses(c.newRelease, append(westNames, "east-1")...)
			c.WaitUntilSettled()
			c.RunCommand("maintenance", "start")
			writeRound(t, c.Fixture, 1)
			c.RunCommand("get", counterKey, "--require-both-sites")
			require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
			dropped, err := c.ConnectClient().Put(c.Context, []byte(droppedKey), []byte("value"))
			require.NoError(t, err)
			require.NoError(t, c.Cluster.KillProcesses(c.Context, devcluster.SiteEast))
			c.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
			exportDirectory, arguments := t.TempDir(), []string{"dr", "promote", "--hold-writes"}
			if isConsistent {
				arguments = append(arguments, "--consistent", "--export-directory", exportDirectory)
			}
			c.RunCommand(arguments...)
			load.VerifyHistory(base.StateID(dropped.StateID))
			putBackDroppedWrites(t, c.Fixture, "east-?", exportDirectory)
			c.RunCommand("dr", "resume-writes")

			verifyLoads := c.startBothLoads()
			require.NoError(t, c.Cluster.HealLink(c.Context))
			c.restartTogether(devcluster.SiteEast)
			c.RunCommand("dr", "rejoin")
			expected := computeContents(1)
			expected[droppedKey] = "value"
			c.requireUpgradedContents(expected)
			verifyLoads()
		})
	}
}

func TestPrimarySiteFinalizesBehindCutLink(t *testing.T) {
	c := startMixedCluster(t, version.V5, 4)
	c.restartProcesses(c.newRelease, "west-1", "east-1", "east-controller-1", "east-controller-2", "east-controller-3")
	require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
	c.WaitForMode("async")
	c.RequireRefusal(1, "upgrade east-2;", "upgrade", "finalize", "--allow-missing-nodes")
	c.restartTogether("east-2")
	c.WaitForNode("east-2", func(node *twinkvv1.NodeStatus) bool { return node.MaxClusterVersion == uint32(version.Latest) })
	verifyLoads := c.startBothLoads()
	c.RequireRefusal(1, "--allow-missing-nodes", "upgrade", "finalize")
	c.RunCommand("upgrade", "finalize", "--allow-missing-nodes")
	backupPath := t.TempDir()
	c.RunCommand("backup", backupPath)
	writeRound(t, c.Fixture, 1)
	for _, prefix := range []string{"key", counterKey} { // The secondary site must not get these entries while it cannot decode them.
		c.RunCommand("restore", backupPath, "--prefix", prefix, "--overwrite", "--delete-extra-keys", "--allow-partial-transactions")
	}

	require.NoError(t, c.Cluster.HealLink(c.Context))
	for _, name := range westNames[1:] {
		c.waitForExit(name, tooOldText)
	}
	c.restartTogether(westNames[1:]...)
	c.requireUpgradedContents(computeContents(0))
	verifyLoads()
	requireNoQuarantine(t, c.Fixture)
}

func TestRecoveryFollowsFinalizationWithDeadNodes(t *testing.T) {
	c := startMixedCluster(t, version.V5, 6)
	require.NoError(t, c.Cluster.KillProcesses(c.Context, "east-1", "east-2"))
	recovery := []string{"dr", "recover", "--dead-nodes=east-1,east-2", "--confirm-nodes-dead=dev"}
	c.RequireRefusal(1, "`twinkv upgrade finalize`", recovery...)
	c.restartTogether(append(c.listNames(devcluster.RoleController), "east-3", "west-1", "west-2", "west-3")...)
	waitForNotice(c.Fixture, "is unfinished: start or remove east-1, east-2; then")
	c.RunCommand("upgrade", "finalize", "--allow-missing-nodes")
	require.Contains(t, c.RunCommand(recovery...), "lost their majority")
	require.Equal(t, computeContents(0), scanValues(t, c.Fixture))

	c.requireExit(c.oldRelease, "east-1", tooOldText)
	c.restartTogether("east-1", "east-2")
	c.requireUpgradedContents(computeContents(0))
}

// A process with the new binary stops itself, and no other process, until the whole cluster has stopped.
func TestEarlierClusterNeedsFullStop(t *testing.T) {
	t.Parallel()
	for _, oldVersion := range []version.Version{version.Negotiated, version.V3} {
		t.Run(fmt.Sprint("version ", oldVersion), func(t *testing.T) {
			c := startMixedCluster(t, oldVersion, 6)
			require.NoError(t, c.Cluster.WipeProcesses(c.Context, "west-controller-2"))
			for _, name := range []string{"west-1", "west-controller-1", "west-controller-2", "east-controller-1"} {
				require.NoError(t, c.Cluster.TerminateProcesses(c.Context, name))
				c.requireExit(c.newRelease, name, "this upgrade needs a full stop of the cluster")
			}
			writeRound(t, c.Fixture, 1)

			require.NoError(t, c.Cluster.KillProcesses(c.Context, devcluster.SiteEast, devcluster.SiteWest))
			c.restartTogether(append(c.listNames(devcluster.RoleController), "east-1", "east-2", "east-3", "west-1", "west-3")...)
			c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ClusterVersion == uint32(version.Latest) })
			c.requireExit(c.oldRelease, "west-2", tooOldText)
			c.restartTogether("west-2")
			c.requireUpgradedContents(computeContents(1))
			requireNoQuarantine(t, c.Fixture)
		})
	}
}

// The cut link keeps the finalization from the secondary site's controllers.
func TestLateEarlierBinaryStopsNoLaggingController(t *testing.T) {
	c := startMixedCluster(t, version.V3, 6)
	require.NoError(t, c.Cluster.KillProcesses(c.Context, devcluster.SiteEast, devcluster.SiteWest))
	require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
	c.restartTogether(append(c.listNames(devcluster.RoleController), "east-1", "east-2", "east-3", "west-1", "west-3")...)
	c.WaitForLogText("east-controller-1", "after a full stop")
	require.NoError(t, c.oldRelease.StartProcesses(c.Context, "west-2"))
	c.WaitForLogText("west-controller-1", "west-2 runs an earlier binary")

	require.NoError(t, c.Cluster.HealLink(c.Context))
	c.waitForExit("west-2", tooOldText)
	c.restartTogether("west-2")
	c.requireUpgradedContents(computeContents(0))
}

// Without a leader of the earlier release, the controllers of this one can elect each other.
func TestUpgradedControllerLeaderStopsNoEarlierProcess(t *testing.T) {
	c := startMixedCluster(t, version.V3, 6)
	nodeNames := []string{"east-1", "east-2", "east-3", "west-1", "west-3"}
	controllerNames := []string{"east-controller-1", "east-controller-2"}
	require.NoError(t, c.Cluster.KillProcesses(c.Context, append(c.listNames(devcluster.RoleController), nodeNames...)...))
	c.restartTogether(controllerNames...)
	for _, name := range controllerNames {
		c.WaitForLogText(name, "west-2 runs an earlier binary")
	}
	c.restartTogether(nodeNames...)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(controllerNames, func(name string) bool { return c.FindServer(name).State == devcluster.StateStopped })
	}, 2*time.Minute, 100*time.Millisecond, "expected the exit of the elected controller")
	require.Equal(t, devcluster.StateRunning, c.FindServer("west-2").State)

	c.restartTogether(devcluster.SiteEast, devcluster.SiteWest)
	c.requireUpgradedContents(computeContents(0))
}
