package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/e2e"
)

// restartFromCopiedDisks starts release on copies of all disks. It returns a later backup, which has the key "lost", and its token.
func (c *mixedCluster) restartFromCopiedDisks(release *devcluster.Cluster) (backupPath, token string) {
	restartServers := func(changeDisk func(name string) error) {
		require.NoError(c.t, release.KillProcesses(c.Context, devcluster.TargetAll))
		for _, name := range append(c.listNames(devcluster.RoleStorage), c.listNames(devcluster.RoleController)...) {
			require.NoError(c.t, changeDisk(name))
		}
		require.NoError(c.t, release.EraseWatermarks())
		require.NoError(c.t, release.StartProcesses(c.Context, devcluster.TargetAll))
		c.WaitUntilSettled()
	}
	restartServers(func(name string) error { return release.SaveDisk(c.Context, name) })
	c.RunCommand("put", "lost", "1")
	for range 150 { // The cluster from the copies then skips the epoch of the backup.
		c.RunCommand("snapshot", "create")
	}
	backupPath = c.t.TempDir()
	token = e2e.RunJSON[backup.Summary](c.Fixture, "backup", backupPath).Snapshot
	lostStateID := c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Mode == "sync" }).StateId
	restartServers(func(name string) error { return release.RestoreDisk(c.Context, name) })
	c.RunCommand("put", "current", "1")
	for { // The first restart can have started an async state too.
		c.RunCommand("maintenance", "start")
		if c.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Mode == "async" }).StateId > lostStateID {
			c.RunCommand("snapshot", "create")
			return backupPath, token
		}
		c.RunCommand("maintenance", "end")
		c.WaitForMode("sync")
	}
}

func TestCopiedDisksRefuseLaterToken(t *testing.T) {
	c := startMixedCluster(t, version.V3, 4)
	_, token := c.restartFromCopiedDisks(c.newRelease)
	c.RequireRefusal(1, "snapshot_expired", "scan", "lost", "--snapshot", token)
	c.RequireRefusal(1, "no replica has the history", "backup", t.TempDir(), "--snapshot", token)
}
