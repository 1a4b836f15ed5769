package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

func TestLoadedClusterUpgradesNodeByNode(t *testing.T) {
	runForEachRollingRelease(t, checkLoadedClusterUpgradesNodeByNode)
}

func checkLoadedClusterUpgradesNodeByNode(t *testing.T, oldVersion version.Version) {
	c := startMixedCluster(t, oldVersion, 6)
	backupPath := t.TempDir()
	c.runOldCommand("backup", backupPath)
	oldSnapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	stateID := c.WaitForStatus(func(*twinkvv1.Status) bool { return true }).StateId
	verifyLoads := c.startBothLoads()

	c.restartProcesses(c.newRelease, "west-1", "west-2", "west-3", "east-1")
	writeRound(t, c.Fixture, 1)
	mixedSnapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	c.RunCommand("verify")
	c.runOldCommand("verify")
	incrementalPath := t.TempDir()
	c.RunCommand("backup", incrementalPath, "--incremental-from", backupPath)
	c.restartProcesses(c.newRelease, append(c.listNames(devcluster.RoleController), "east-2")...)

	waitForNotice(c.Fixture, "is unfinished: upgrade east-3; then run `twinkv upgrade finalize`")
	c.RequireRefusal(1, "upgrade east-3;", "upgrade", "finalize")
	requireFinalizationRefusals(c, oldVersion, backupPath)
	c.restartProcesses(c.newRelease, "east-3")
	finalizeUpgrade(c.Fixture)
	writeRound(t, c.Fixture, lastRound)
	c.RunCommand("verify")
	verifyLoads()

	require.Equal(t, stateID, c.WaitForStatus(func(*twinkvv1.Status) bool { return true }).StateId, "the upgrade must not leave sync")
	requireNoQuarantine(t, c.Fixture)
	connected := c.ConnectClient()
	requireCounterReplay(t, connected)
	require.Equal(t, computeContents(0), scanRoundValues(t, connected.WithSnapshot(oldSnapshot)))
	require.Equal(t, computeContents(1), scanRoundValues(t, connected.WithSnapshot(mixedSnapshot)))
	require.Equal(t, computeContents(lastRound), scanRoundValues(t, connected))
	for _, prefix := range []string{"key", counterKey} {
		c.RunCommand("restore", backupPath, incrementalPath, "--prefix", prefix, "--overwrite", "--delete-extra-keys", "--allow-partial-transactions")
	}
	require.Equal(t, computeContents(1), scanRoundValues(t, connected))
}

// An upgraded cluster keeps its recovery token, and a new one refuses it.
func TestRecoveryTokenOutlastsUpgrade(t *testing.T) {
	c := startMixedCluster(t, version.V5, 4)
	token := fmt.Sprint("--if-recovery-token=", c.ConnectClient().GetRecoveryToken())
	require.Equal(t, "--if-recovery-token=100000000", token)
	for _, names := range [][]string{{"west-1", "east-1"}, append(c.listNames(devcluster.RoleController), "west-2", "east-2")} {
		c.restartProcesses(c.newRelease, names...)
		for index := range 8 {
			c.RunCommand("put", fmt.Sprint("new-", index), "1", token)
			c.runOldCommand("put", fmt.Sprint("old-", index), "1", token)
		}
	}
	finalizeUpgrade(c.Fixture)
	c.RunCommand("put", "finalized", "1", token)

	replacement := e2e.Start(t, devcluster.Options{ShardCount: 1})
	replacement.RequireRefusal(5, "recovery_token_changed", "put", "replaced", "1", token)
}

// requireFinalizationRefusals runs each recovery and bulk command, and the features of version 5, before the finalization.
func requireFinalizationRefusals(c *mixedCluster, oldVersion version.Version, backupPath string) {
	filePath := filepath.Join(c.t.TempDir(), keyExportName)
	require.NoError(c.t, os.WriteFile(filePath, []byte(`{"key":"imported","value":"1"}`+"\n"), 0o600))
	for _, arguments := range [][]string{
		{"restore", backupPath, "--overwrite"},
		{"revert", "--as-of", time.Now().Format(time.RFC3339), "--all-keys", "--confirm=dev"},
		{"import", filePath},
		{"salvage"},
		{"dr", "recover", "--dead-nodes=west-1", "--confirm-nodes-dead=dev"},
		{"dr", "readmit", "west-1"},
		{"dr", "reconcile", "apply", filePath},
		{"dr", "resume-writes"},
		{"dr", "rejoin"},
	} {
		c.RequireRefusal(1, "`twinkv upgrade finalize`", arguments...)
	}
	require.NoError(c.t, os.WriteFile(filePath, []byte(`{"writes":[{"key":"{a}","add":-1},{"key":"{b}","add":1}]}`), 0o600))
	if oldVersion >= version.V5 {
		c.RunCommand("settings", "set", "--feed-retention=1h")
		c.RunCommand("txn", filePath)
		c.RunCommand("delete", "{a}")
		c.RunCommand("delete", "{b}")
		return
	}
	c.RequireRefusal(1, "`twinkv upgrade finalize`", "settings", "set", "--feed-retention=1h")
	c.RequireRefusal(2, "below cluster version 5, the keys of a transaction must share a {tag}", "txn", filePath)
}

// Each shard has a replica of each release in each site, so every kind of transfer runs in both directions.
func TestMixedVersionsCatchUpAndRepair(t *testing.T) {
	runForEachRollingRelease(t, checkMixedVersionsCatchUpAndRepair)
}

func checkMixedVersionsCatchUpAndRepair(t *testing.T, oldVersion version.Version) {
	c := startMixedCluster(t, oldVersion, 4)
	verifyLoads := c.startBothLoads()
	c.restartProcesses(c.newRelease, "east-1", "west-2", "east-controller-1", "west-controller-1")
	snapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	for round := 1; round <= lastRound; round++ {
		require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
		c.WaitForMode("async")
		writeRound(t, c.Fixture, round)
		c.runOldCommand("bench", "--rate=1500", "--value-size=8000", "--duration=2s", "--verify=values") // More than a checkpoint.
		require.NoError(t, c.Cluster.HealLink(c.Context))
		c.WaitUntilSettled()
		if round == 1 { // The controller leader of the second outage has the new binary.
			c.restartProcesses(c.newRelease, "east-controller-2", "east-controller-3")
		}
	}
	for name, release := range map[string]*devcluster.Cluster{"east-1": c.newRelease, "east-2": c.oldRelease, "west-1": c.oldRelease, "west-2": c.newRelease} {
		require.NoError(t, release.KillProcesses(c.Context, name))
		require.NoError(t, os.RemoveAll(c.getNodePath(name)))
		c.startAndSettle(release, name)
		c.WaitUntilSettled()
	}
	verifyLoads()
	c.RunCommand("verify")
	requireNoQuarantine(t, c.Fixture)
	requireCounterReplay(t, c.ConnectClient())
	require.Equal(t, computeContents(0), scanRoundValues(t, c.ConnectClient().WithSnapshot(snapshot)))
	require.Equal(t, computeContents(lastRound), scanValues(t, c.Fixture))
}

func TestEveryProcessReturnsToOldBinary(t *testing.T) {
	runForEachRollingRelease(t, checkEveryProcessReturnsToOldBinary)
}

func checkEveryProcessReturnsToOldBinary(t *testing.T, oldVersion version.Version) {
	c := startMixedCluster(t, oldVersion, 6)
	verifyLoads := c.startBothLoads()
	nodeNames, controllerNames := c.listNames(devcluster.RoleStorage), c.listNames(devcluster.RoleController)
	c.restartProcesses(c.newRelease, slices.Concat(nodeNames, controllerNames)...)
	waitForNotice(c.Fixture, finalizableNotice)
	snapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	// An outage and a drain in each site add and remove replicas.
	require.NoError(t, c.Cluster.CutLink(c.Context, link.Cut{}))
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ThirdVoterShardCount == status.ShardCount })
	writeRound(t, c.Fixture, 1)
	require.NoError(t, c.Cluster.HealLink(c.Context))
	c.WaitUntilSettled()
	for _, name := range []string{"east-3", "west-3"} {
		c.RunCommand("node", "drain", name)
		c.RunCommand("node", "drain", name, "--cancel")
	}
	c.WaitUntilSettled()

	c.restartProcesses(c.oldRelease, controllerNames...)
	c.restartProcesses(c.oldRelease, nodeNames...)
	c.WaitUntilSettled()
	verifyLoads()
	c.runOldCommand("verify")
	requireNoQuarantine(t, c.Fixture)
	requireCounterReplay(t, c.ConnectClient())
	require.Equal(t, computeContents(0), scanRoundValues(t, c.ConnectClient().WithSnapshot(snapshot)))
	require.Equal(t, computeContents(1), scanValues(t, c.Fixture))
}

func TestFinalizationNeedsUpgradedArbiter(t *testing.T) {
	c := startReleasedCluster(t, version.V5, devcluster.Options{NodeCount: 4, ShardCount: 1, ControllersPerSite: 1, HasArbiter: true})
	c.restartTogether(devcluster.SiteEast, devcluster.SiteWest)
	c.WaitForStatus(func(status *twinkvv1.Status) bool {
		isEarlier := func(node *twinkvv1.NodeStatus) bool { return node.MaxClusterVersion != uint32(version.Latest) }
		return !status.Stale && !status.Degraded && status.ArbiterMaxClusterVersion != 0 && !slices.ContainsFunc(status.Nodes, isEarlier)
	})
	result := c.TryCommand("upgrade", "finalize")
	require.NotZero(t, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "upgrade the arbiter;")
	c.restartTogether(string(devcluster.RoleArbiter))
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ArbiterMaxClusterVersion == uint32(version.Latest) })
	c.RunCommand("upgrade", "finalize")
	require.NoError(t, c.Cluster.KillProcesses(c.Context, string(devcluster.RoleArbiter)))
	require.NoError(t, c.Cluster.StartProcesses(c.Context, string(devcluster.RoleArbiter)))
	waitForNotice(c.Fixture, "the arbiter's binary does not support")
}
