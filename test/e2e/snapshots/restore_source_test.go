package snapshots_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// restartServers calls changeDisk for each node and controller while all are down.
func (f *fixture) restartServers(changeDisk func(name string) error) {
	servers, err := f.Cluster.ListProcesses(devcluster.TargetAll)
	require.NoError(f.T, err)
	require.NoError(f.T, f.Cluster.KillProcesses(f.Context, devcluster.TargetAll))
	for _, server := range servers {
		require.NoError(f.T, changeDisk(server.Name))
	}
	require.NoError(f.T, f.Cluster.EraseWatermarks())
	require.NoError(f.T, f.Cluster.StartProcesses(f.Context, devcluster.TargetAll))
	f.WaitUntilSettled()
	f.store = f.ConnectClient()
}

func TestRestoreRaisesVersionsOfClusterFromCopiedDisks(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.restartServers(func(name string) error { return f.Cluster.SaveDisk(f.Context, name) })
	f.RunCommand("restore", f.backUpKeys(), "--known-version=1") // It stands for the elections since the copy.
	lostVersion, path := f.issueVersion("lease"), f.backUpKeys()
	f.restartServers(func(name string) error { return f.Cluster.RestoreDisk(f.Context, name) })
	f.RunCommand("restore", path)
	require.Greater(t, f.issueVersion("lease"), lostVersion)
}

func TestRestoreRaisesVersionsOfCopiedDisksThatHavePassedBackup(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.backUpKeys() // The copies get an earlier snapshot.
	f.restartServers(func(name string) error { return f.Cluster.SaveDisk(f.Context, name) })
	path := f.backUpKeys()
	backupVersion := f.issueVersion("lease")
	f.restartServers(func(name string) error { return f.Cluster.RestoreDisk(f.Context, name) })
	for f.issueVersion("lease") <= backupVersion {
		f.restartServers(func(string) error { return nil })
	}
	f.RunCommand("restore", path, "--overwrite")
	restoredVersion := f.issueVersion("lease")
	require.Greater(t, restoredVersion, backupVersion+3*uint64(base.VersionsPerGeneration))
	f.RunCommand("restore", path, "--overwrite")
	require.Less(t, f.issueVersion("lease"), restoredVersion+uint64(base.VersionsPerGeneration), "a repetition raises no version")
}

func TestRestoresInPlaceLeaveVersionsForLaterBackups(t *testing.T) {
	f := startSmallFixture(t, 1)
	path := f.backUpKeys()
	f.RunCommand("restore", path, "--overwrite", "--known-version=1")
	raisedVersion := f.issueVersion("lease")
	f.RunCommand("restore", path, "--overwrite", "--known-version=1")
	require.Less(t, f.issueVersion("lease"), raisedVersion+uint64(base.VersionsPerGeneration), "a repetition raises no version")

	lateVersion := base.ComputeVersion(adminpb.MaxRestoreTerm, 0) - 8*base.VersionsPerGeneration
	f.RequireRefusal(1, "omit --known-version", "restore", path, "--overwrite", fmt.Sprint("--known-version=", lateVersion))
	f.RunCommand("backup", "verify", f.backUpKeys())
}

func TestLimitBackupMissesLaterRaiseOfVersions(t *testing.T) {
	source, target := startSmallFixture(t, 1), startSmallFixture(t, 1)
	path := source.backUpKeys()
	target.RunCommand("restore", path)
	source.RunCommand("restore", target.backUpKeys())
	lostVersion := source.issueVersion("lease")
	target.RunCommand("restore", path)
	restoredVersion := target.issueVersion("lease")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, restoredVersion, lostVersion) })
}

func TestIncrementalBackupOfClusterFromCopiedDisks(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.backUpKeys() // The copies get an earlier snapshot.
	f.restartServers(func(name string) error { return f.Cluster.SaveDisk(f.Context, name) })
	f.putWithTTL("lost", 0)
	for range 30 { // The cluster from the copies then skips the epoch of the full backup.
		f.RunCommand("snapshot", "create")
	}
	fullPath, incrementalPath := f.backUpKeys(), t.TempDir()
	f.restartServers(func(name string) error { return f.Cluster.RestoreDisk(f.Context, name) })
	f.putWithTTL("current", 0)
	f.RunCommand("maintenance", "start")
	f.RunCommand("backup", incrementalPath, "--incremental-from", fullPath)

	target := startSmallFixture(t, 1)
	target.RunCommand("restore", fullPath, incrementalPath)
	restored := target.RunCommand("export")
	assert.Contains(t, restored, "current")
	assert.NotContains(t, restored, "lost")
}
