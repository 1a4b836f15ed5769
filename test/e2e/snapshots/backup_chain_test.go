package snapshots_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/e2e"
)

func (f *fixture) waitForShardFile(path string) {
	f.waitUntil(func() bool {
		names, _ := filepath.Glob(filepath.Join(path, "shard-*"))
		return len(names) > 0
	})
}

func TestIncrementalBackupHoldsReconciledValues(t *testing.T) {
	f := startBackupFixture(t)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.writeKeys("dropped", 200, "old generation")
	promoteWest(f.Fixture)
	f.writeKeys("new", 200, "new generation")
	f.RunCommand("settings", "set", "--history-retention", "1s")
	f.takeBackup()
	f.RunCommand("dr", "reconcile", "apply", writeInputFile(t, f.RunCommand("dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))))
	for incremental := (backup.Summary{}); incremental.ScannedShardCount < 2; incremental = f.takeBackup() {
		time.Sleep(2 * time.Second)
		f.paths = f.paths[:1]
	}
	f.RunCommand("backup", "verify", f.paths[1])
	restored := f.restoreKeys()
	require.Len(t, restored, 400)
	require.Equal(t, f.readKeys(f.store, ""), restored)
}

func TestFailedBackupsBreakNoChain(t *testing.T) {
	f, root := startBackupFixture(t), t.TempDir()
	makePath := func(name string) string { return filepath.Join(root, name) }
	listStates := func() map[string]backup.State {
		states := map[string]backup.State{}
		for _, listing := range e2e.RunJSON[[]backup.Listing](f.Fixture, "backup", "list", root) {
			states[filepath.Base(listing.Path)] = listing.State
		}
		return states
	}
	f.writeKeys("key", 128, strings.Repeat("v", 64<<10))
	full := e2e.RunJSON[backup.Summary](f.Fixture, "backup", makePath("full"))
	f.writeKeys("added", 10, "value")
	expected, snapshot := f.readKeys(f.store, ""), f.createSnapshot()
	f.writeKeys("added", 10, "after the snapshot")
	f.RunCommand("backup", makePath("incremental"), "--incremental-from", makePath("full"), "--snapshot", snapshot.String())
	f.target.RequireRefusal(1, "take a full backup", "backup", makePath("refused"), "--incremental-from", makePath("full"))
	f.RequireRefusal(1, "expected an earlier snapshot",
		"backup", makePath("failed"), "--incremental-from", makePath("incremental"), "--snapshot", full.Snapshot)
	killCommand, waitForExit := startCommand(f.Fixture, "backup", makePath("killed"), "--rate-limit=1KiB")
	f.waitForShardFile(makePath("killed"))
	states := map[string]backup.State{"full": backup.StateComplete, "incremental": backup.StateComplete, "killed": backup.StateUnfinished}
	require.Equal(t, states, listStates())
	killCommand()
	require.Error(t, waitForExit())
	require.Equal(t, states, listStates())

	paths, err := filepath.Glob(makePath("*"))
	require.NoError(t, err)
	require.Len(t, paths, 3)
	f.RunCommand(append([]string{"backup", "verify"}, paths...)...)
	f.paths = paths
	require.Equal(t, expected, f.restoreKeys())
	f.target.RequireRefusal(1, "has not finished", "restore", makePath("killed"))

	require.NoError(t, os.Remove(filepath.Join(makePath("full"), "manifest.json")))
	states["full"], states["incremental"] = backup.StateUnreadable, backup.StateMissingBase
	require.Equal(t, states, listStates())
	f.RequireRefusal(1, "pass the earlier backups too", "backup", "verify", makePath("incremental"))
	f.target.RequireRefusal(1, "manifest.json is missing", append([]string{"restore"}, paths...)...)
}
