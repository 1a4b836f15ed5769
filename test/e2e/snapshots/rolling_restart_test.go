package snapshots_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

const (
	longReadKeyCount = 1200
	// expiryDelay lets a node visit every shard of startShortRetention with history that is older than its retention.
	expiryDelay = 4 * time.Second
)

// startShortRetention returns a cluster in which every node has every shard, with more keys than one page holds.
func startShortRetention(t *testing.T) (f *fixture, values map[string]string) {
	t.Parallel()
	f = &fixture{Fixture: e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 2, TLS: true})}
	f.store = f.ConnectClient()
	f.writeKeys("key", longReadKeyCount, strings.Repeat("v", 32<<10))
	f.RunCommand("settings", "set", "--history-retention", "1s")
	return f, f.readKeys(f.store, "")
}

func (f *fixture) makeProcess(arguments ...string) (process *exec.Cmd, stderr *bytes.Buffer) {
	process = exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), append(arguments, "--config", f.Cluster.GetClientConfigPath())...)
	stderr = &bytes.Buffer{}
	process.Stderr = stderr
	return process, stderr
}

// restartMachines restarts each storage node together with a controller, and calls whileDown in between.
func (f *fixture) restartMachines(whileDown func()) {
	for _, node := range []string{"west-1", "east-1", "west-2", "east-2"} {
		names := []string{node, strings.Replace(node, "-", "-controller-", 1)}
		require.NoError(f.T, f.Cluster.TerminateProcesses(f.Context, names...))
		whileDown()
		require.NoError(f.T, f.Cluster.StartProcesses(f.Context, names...))
		f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Mode == "sync" && status.LaggingShardCount == 0 })
		f.WaitForNode(node, func(status *twinkvv1.NodeStatus) bool { return status.Health == "up" })
	}
}

func TestBackupOutlastsRollingRestart(t *testing.T) {
	source, expected := startShortRetention(t)
	f := source.startRestoreTarget()
	process, stderr := f.makeProcess(f.makeBackupCommand("--concurrency=1", "--rate-limit=10MiB")...)
	require.NoError(t, process.Start())
	f.waitForShardFile(f.paths[0])
	// The stopped command renews no hold, so each node serves again before it hears of the backup.
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	f.writeKeys("key", longReadKeyCount, "after the snapshot")
	f.restartMachines(func() {})
	time.Sleep(expiryDelay)
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	require.NoError(t, process.Wait(), stderr)
	require.True(t, maps.Equal(expected, f.restoreKeys()))
}

func TestExportOutlastsRetentionAndRollingRestart(t *testing.T) {
	f, expected := startShortRetention(t)
	f.RunWithClusterFile("cert", "issue", "reporting", "--role", "read")
	process, stderr := f.makeProcess("export", "--identity", "reporting")
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	exported, decoder := map[string]string{}, json.NewDecoder(output)
	readLines := func(lineCount int) {
		for range lineCount {
			var item struct{ Key, Value string }
			if err := decoder.Decode(&item); err != nil {
				require.FailNow(t, "the export ended early", "%v, %v: %s", err, process.Wait(), stderr)
			}
			exported[item.Key] = item.Value
		}
	}
	readLines(1)
	f.writeKeys("key", longReadKeyCount, "after the snapshot")
	time.Sleep(expiryDelay)
	f.restartMachines(func() { readLines(longReadKeyCount / 10) })
	readLines(longReadKeyCount - len(exported))
	require.NoError(t, process.Wait(), stderr)
	require.True(t, maps.Equal(expected, exported))
}
