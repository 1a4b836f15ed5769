package upgrade

import (
	"os"
	"path/filepath"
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

func TestLoadedClusterUpgradesNodeByNode(t *testing.T) {
	runForEachRelease(t, checkLoadedClusterUpgradesNodeByNode)
}

func checkLoadedClusterUpgradesNodeByNode(t *testing.T, oldVersion version.Version) {
	c := startMixedCluster(t, oldVersion, 6)
	backupPath := t.TempDir()
	c.runOldCommand("backup", backupPath)
	oldSnapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	stateID := c.WaitForStatus(func(*twinkvv1.Status) bool { return true }).StateId
	verifyLoads := c.startBothLoads()

	c.restartProcesses(c.newRelease, "east-1", "west-1", "east-2")
	writeRound(t, c.Fixture, 1)
	mixedSnapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	c.RunCommand("verify")
	c.runOldCommand("verify")
	incrementalPath := t.TempDir()
	c.RunCommand("backup", incrementalPath, "--incremental-from", backupPath)
	c.restartProcesses(c.newRelease, append(c.listNames(devcluster.RoleController), "west-2", "east-3")...)

	waitForNotice(c.Fixture, "is unfinished: upgrade west-3; then run `twinkv upgrade finalize`")
	c.RequireRefusal(1, "upgrade west-3;", "upgrade", "finalize")
	if oldVersion < version.V3 {
		c.RequireRefusal(1, "twinkv upgrade finalize", "restore", backupPath, "--overwrite")
	}
	c.restartProcesses(c.newRelease, "west-3")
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

// Each shard has a replica of each release in each site, so every kind of transfer runs in both directions.
func TestMixedVersionsCatchUpAndRepair(t *testing.T) {
	runForEachRelease(t, checkMixedVersionsCatchUpAndRepair)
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

func TestMixedVersionsPromoteAndRejoin(t *testing.T) {
	runForEachRelease(t, checkMixedVersionsPromoteAndRejoin)
}

func checkMixedVersionsPromoteAndRejoin(t *testing.T, oldVersion version.Version) {
	t.Parallel()
	westControllers := []string{"west-controller-1", "west-controller-2", "west-controller-3"}
	for name, test := range map[string]struct {
		upgradedNames []string
		isConsistent  bool
	}{
		"old controllers": {upgradedNames: []string{"east-1", "west-2"}},
		"new controllers": {upgradedNames: append([]string{"east-1", "west-2"}, westControllers...)},
		"consistent":      {upgradedNames: []string{"east-1", "west-1", "west-2"}, isConsistent: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startMixedCluster(t, oldVersion, 4)
			c.restartProcesses(c.newRelease, test.upgradedNames...)
			c.WaitUntilSettled()
			c.promoteAndRejoin(test.isConsistent)
			oldNames := slices.DeleteFunc(append(c.listNames(devcluster.RoleStorage), c.listNames(devcluster.RoleController)...),
				func(name string) bool { return slices.Contains(test.upgradedNames, name) })
			c.restartProcesses(c.newRelease, oldNames...)
			finalizeUpgrade(c.Fixture)
			c.WaitUntilSettled()
			c.RunCommand("verify")
			requireCounterReplay(t, c.ConnectClient())
			expected := computeContents(0)
			expected[droppedKey] = "value"
			require.Equal(t, expected, scanValues(t, c.Fixture))
		})
	}
}

// promoteAndRejoin loses site east in async mode, and follows the runbook. Of that site, only east-1 has the new binary.
func (c *mixedCluster) promoteAndRejoin(isConsistent bool) {
	t, load := c.t, c.StartLoad(200)
	c.RunCommand("maintenance", "start")
	asyncTime := time.Now()
	c.WaitForStatus(func(status *twinkvv1.Status) bool {
		snapshot, err := base.ParseSnapshot(status.SecondarySnapshot)
		return err == nil && snapshot.GetTime().After(asyncTime)
	})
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
	exportPath := filepath.Join(exportDirectory, droppedExportName)
	require.NoError(t, os.WriteFile(exportPath, []byte(c.RunCommand("dr", "reconcile", c.getNodePath("east-1"), c.getNodePath("east-2"))), 0o600))
	exportPaths, err := filepath.Glob(filepath.Join(exportDirectory, "*.jsonl"))
	require.NoError(t, err)
	c.RunCommand(append([]string{"dr", "reconcile", "apply"}, exportPaths...)...)
	c.RunCommand("dr", "resume-writes")

	verifyLoads := c.startBothLoads()
	require.NoError(t, c.Cluster.HealLink(c.Context))
	require.NoError(t, c.newRelease.StartProcesses(c.Context, "east-1"))
	require.NoError(t, c.oldRelease.StartProcesses(c.Context, devcluster.SiteEast))
	c.RunCommand("dr", "rejoin")
	c.WaitUntilSettled()
	c.RunCommand("verify")
	verifyLoads()
}

func TestEveryProcessReturnsToOldBinary(t *testing.T) {
	runForEachRelease(t, checkEveryProcessReturnsToOldBinary)
}

func checkEveryProcessReturnsToOldBinary(t *testing.T, oldVersion version.Version) {
	c := startMixedCluster(t, oldVersion, 4)
	verifyLoads := c.startBothLoads()
	nodeNames, controllerNames := c.listNames(devcluster.RoleStorage), c.listNames(devcluster.RoleController)
	c.restartProcesses(c.newRelease, slices.Concat(nodeNames, controllerNames)...)
	waitForNotice(c.Fixture, "every process supports cluster version 5")
	snapshot, err := c.ConnectClient().CreateSnapshot(c.Context)
	require.NoError(t, err)
	writeRound(t, c.Fixture, 1)

	c.restartProcesses(c.oldRelease, controllerNames...)
	if oldVersion >= version.V3 { // These stores need no rebuild.
		c.restartProcesses(c.oldRelease, nodeNames[1:]...)
		nodeNames = nodeNames[:1]
		c.WaitUntilSettled()
	}
	for _, name := range nodeNames {
		require.NoError(t, c.Cluster.TerminateProcesses(c.Context, name))
		c.RunWithClusterFile("node", "rebuild", name)
		c.startAndSettle(c.oldRelease, name)
		c.WaitUntilSettled()
		require.Contains(t, c.RunWithClusterFile("node", "purge", name), "deleted")
	}
	verifyLoads()
	c.runOldCommand("verify")
	requireNoQuarantine(t, c.Fixture)
	requireCounterReplay(t, c.ConnectClient())
	require.Equal(t, computeContents(0), scanRoundValues(t, c.ConnectClient().WithSnapshot(snapshot)))
	require.Equal(t, computeContents(1), scanValues(t, c.Fixture))
}
