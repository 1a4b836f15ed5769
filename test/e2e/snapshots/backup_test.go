package snapshots_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/test/e2e"
)

var loadRate = flag.Int("rate", 0, "operations per second beside the chains, in the tests that back them up")

// backupFixture takes a full backup and then incremental ones, and restores them into a second cluster.
type backupFixture struct {
	*fixture
	target      *e2e.Fixture
	targetStore *client.Client
	paths       []string
}

func startBackupFixture(t *testing.T) *backupFixture { return startFixture(t).startRestoreTarget() }

func (f *fixture) startRestoreTarget() *backupFixture {
	target := e2e.Start(f.T, devcluster.Options{NodeCount: 4, ShardCount: 8, ControllersPerSite: 1})
	return &backupFixture{fixture: f, target: target, targetStore: target.ConnectClient()}
}

func (f *fixture) readKeys(store *client.Client, prefix string) map[string]string {
	values := map[string]string{}
	for item, err := range store.ScanAll(f.Context, []byte(prefix)) {
		require.NoError(f.T, err)
		values[string(item.Key)] = string(item.Value)
	}
	return values
}

// writeKeys sets keyCount keys with prefix to value, or deletes them if value is empty.
func (f *fixture) writeKeys(prefix string, keyCount int, value string) {
	const maxInFlightSize = 4 << 20 // A node with a slow disk may refuse a larger burst as overloaded.
	var writers errgroup.Group
	writers.SetLimit(maxInFlightSize / max(len(value), 1))
	for index := range keyCount {
		writers.Go(func() error {
			write := client.Write{Key: fmt.Append(nil, prefix, index), Value: []byte(value), Delete: value == ""}
			_, err := f.store.Commit(f.Context, &client.Transaction{Writes: []client.Write{write}})
			return err
		})
	}
	require.NoError(f.T, writers.Wait())
}

func (f *fixture) createSnapshot() client.Snapshot {
	snapshot, err := f.store.CreateSnapshot(f.Context)
	require.NoError(f.T, err)
	return snapshot
}

func (f *fixture) waitUntil(condition func() bool) {
	f.T.Helper()
	require.Eventually(f.T, condition, time.Minute, 10*time.Millisecond)
}

func formatAsOfFlag(asOf time.Time) string { return "--as-of=" + asOf.Format(time.RFC3339Nano) }

// makeBackupCommand returns the arguments for the next backup of f.paths.
func (f *backupFixture) makeBackupCommand(flags ...string) []string {
	if len(f.paths) > 0 {
		flags = append(flags, "--incremental-from", f.paths[len(f.paths)-1])
	}
	path := f.T.TempDir()
	f.paths = append(f.paths, path)
	return append([]string{"backup", path}, flags...)
}

func (f *backupFixture) takeBackup() backup.Summary {
	summary := e2e.RunJSON[backup.Summary](f.Fixture, f.makeBackupCommand()...)
	f.T.Logf("backup in %s: %+v, primaryShardCount=%d",
		summary.FinishedAt.Sub(summary.StartedAt), summary.Totals, summary.PrimaryShardCount)
	return summary
}

// restoreKeys returns the keys that a restore writes, and then empties the target.
func (f *backupFixture) restoreKeys(flags ...string) map[string]string {
	f.target.RunCommand(slices.Concat([]string{"restore"}, f.paths, flags)...)
	values := f.readKeys(f.targetStore, "")
	var writers errgroup.Group
	for key := range values {
		writers.Go(func() error {
			_, err := f.targetStore.Delete(f.Context, []byte(key))
			return err
		})
	}
	require.NoError(f.T, writers.Wait())
	return values
}

// advanceChains waits until each chain has replaced all its keys, and returns the acknowledged steps.
func (f *fixture) advanceChains() (steps [chainCount]int64) {
	for chain := range steps {
		steps[chain] = f.acknowledged[chain].Load() + ringSize
	}
	for chain, step := range steps {
		f.waitUntil(func() bool { return f.acknowledged[chain].Load() >= step })
	}
	return steps
}

// checkNewBackups restores a full backup, an incremental one, and a time between them.
func (f *backupFixture) checkNewBackups() {
	checkRestore := func(minSteps [chainCount]int64, token string) {
		snapshot, err := client.ParseSnapshot(token)
		require.NoError(f.T, err)
		values := f.restoreKeys("--prefix=chain/", formatAsOfFlag(snapshot.GetTime()))
		for chain, minStep := range minSteps {
			require.GreaterOrEqual(f.T, f.requirePrefix(values, chain), minStep)
		}
		for key, value := range values {
			expected, err := f.store.WithSnapshot(snapshot).Get(f.Context, []byte(key))
			require.NoError(f.T, err)
			require.Equal(f.T, string(expected.Value), value)
		}
	}
	f.paths = nil
	fullSteps, full := f.advanceChains(), f.takeBackup()
	middleSteps, middle := f.advanceChains(), f.createSnapshot()
	incrementalSteps, incremental := f.advanceChains(), f.takeBackup()
	checkRestore(fullSteps, full.Snapshot)
	checkRestore(middleSteps, middle.String())
	checkRestore(incrementalSteps, incremental.Snapshot)
}

func TestBackupsHoldOnlyPrefixesOfChains(t *testing.T) {
	f := startBackupFixture(t)
	if *loadRate > 0 {
		f.Context, f.target.Context = t.Context(), t.Context() // Only -timeout bounds such a run.
		defer f.StartLoad(*loadRate).Stop()
	}
	defer f.startChains()()
	f.checkNewBackups()

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	f.checkNewBackups()
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	f.WaitUntilSettled()

	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.checkNewBackups()

	f.enterSyncRecover()
	f.checkNewBackups()
	require.Equal(t, "sync-recover", f.WaitForStatus(func(*twinkvv1.Status) bool { return true }).Mode)
}

func TestBackupOutlastsRetentionAndNodeFailure(t *testing.T) {
	f := startBackupFixture(t)
	f.writeKeys("key", 160, strings.Repeat("v", 64<<10))
	expected := f.readKeys(f.store, "")
	f.RunCommand("settings", "set", "--history-retention", "1s")
	arguments := f.makeBackupCommand("--concurrency=1", "--rate-limit=1MiB") // It takes 6 s.
	_, waitForExit := startCommand(f.Fixture, arguments...)
	f.waitForShardFile(f.paths[0])
	f.writeKeys("key", 160, "after the snapshot")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1"))
	require.NoError(t, waitForExit())
	require.True(t, maps.Equal(expected, f.restoreKeys()))
	summary := e2e.RunJSON[backup.Summary](f.Fixture, "backup", "verify", f.paths[0])
	require.Less(t, summary.PrimaryShardCount, summary.ShardCount/2)
}

func TestIncrementalBackupsHoldOnlyChanges(t *testing.T) {
	f := startBackupFixture(t)
	putOnce := func(store *client.Client, key string) client.WriteResult {
		result, err := store.Put(f.Context, []byte(key), nil, client.WithRequestID([]byte(key)))
		require.NoError(t, err)
		return result
	}
	f.writeKeys("a/", 100, "first")
	f.writeKeys("b/", 100, "first")
	f.takeBackup()
	f.writeKeys("a/", 10, "second")
	f.writeKeys("b/", 5, "")
	second := f.takeBackup()
	require.Equal(t, []int64{15, 15, 10*9 + 5*3}, []int64{second.KeyCount, second.RequestCount, second.DataSize})
	putOnce(f.store, "early")
	middleValues, middle := f.readKeys(f.store, ""), f.createSnapshot()
	putOnce(f.store, "late")
	f.writeKeys("a/", 100, "")
	f.takeBackup()

	otherPath := t.TempDir()
	f.target.RunCommand("backup", otherPath)
	f.RequireRefusal(1, "take a full backup", "backup", t.TempDir(), "--incremental-from", otherPath)
	f.target.RequireRefusal(1, "do not form a chain", "restore", otherPath, f.paths[1])
	f.target.RequireRefusal(1, "do not form a chain", "restore", f.paths[0], f.paths[2])
	f.target.RequireRefusal(1, "do not cover", "restore", f.paths[0], formatAsOfFlag(time.Now().Add(time.Minute)))
	f.target.RequireRefusal(2, "as-of", "restore", f.paths[0], "--as-of=yesterday")
	damagedPath := t.TempDir()
	require.NoError(t, os.Link(filepath.Join(f.paths[1], "manifest.json"), filepath.Join(damagedPath, "manifest.json")))
	f.target.RequireRefusal(1, "damaged", "restore", f.paths[0], damagedPath)
	require.Empty(t, f.readKeys(f.targetStore, ""))

	require.Equal(t, middleValues, f.restoreKeys(formatAsOfFlag(middle.GetTime())))
	require.True(t, putOnce(f.targetStore, "early").Replayed)
	require.False(t, putOnce(f.targetStore, "late").Replayed)
	f.target.RunCommand(append([]string{"restore", "--prefix=b/"}, f.paths...)...)
	require.Equal(t, f.readKeys(f.store, "b/"), f.readKeys(f.targetStore, "b/"))
	require.Empty(t, f.readKeys(f.targetStore, "early"))
	require.Equal(t, f.readKeys(f.store, ""), f.restoreKeys("--overwrite"))
}

func TestIncrementalBackupOfExpiredBase(t *testing.T) {
	f := startBackupFixture(t)
	f.writeKeys("unchanged", 200, strings.Repeat("v", 1000))
	f.writeKeys("key", 200, "first")
	full := f.takeBackup()
	f.writeKeys("key", 200, "second")
	f.writeKeys("key", 100, "")
	f.RunCommand("settings", "set", "--history-retention", "1s")
	var incremental backup.Summary
	for incremental.ScannedShardCount < 2 {
		time.Sleep(2 * time.Second)
		f.paths = f.paths[:1]
		incremental = f.takeBackup()
	}
	require.Less(t, incremental.DataSize, full.DataSize/10)
	require.Equal(t, f.readKeys(f.store, ""), f.restoreKeys())
	asOf := formatAsOfFlag(incremental.SnapshotTime.Add(-time.Millisecond))
	f.target.RequireRefusal(1, "do not cover", "restore", f.paths[0], f.paths[1], asOf)

	asOf = formatAsOfFlag(full.SnapshotTime)
	for f.TryCommand("revert", "--all-keys", asOf, "--dry-run").ExitCode == 0 { // Until every replica of one shard has expired it.
		time.Sleep(2 * time.Second)
	}
	values := f.readKeys(f.store, "")
	f.RequireRefusal(1, "older than history_retention", "revert", "--all-keys", asOf, confirmFlag)
	require.Equal(t, values, f.readKeys(f.store, ""))
}
