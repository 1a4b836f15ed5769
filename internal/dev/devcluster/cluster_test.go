package devcluster_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

const testTimeout = time.Minute

var smallShape = []string{"--nodes=4", "--controllers=1", "--shards=16"}

func runDev(t *testing.T, directory string, arguments ...string) devtest.Result {
	return devtest.RunCommand(t, nil, append([]string{"dev", "--dir", directory}, arguments...)...)
}

func requireSuccess(t *testing.T, result devtest.Result) string {
	require.Zero(t, result.ExitCode, result.Stderr)
	return result.Stdout
}

func countStates(t *testing.T, directory string, targets ...string) map[devcluster.State]int {
	var processes []devcluster.Process
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, runDev(t, directory, append([]string{"list", "-o", "json"}, targets...)...))), &processes))
	counts := map[devcluster.State]int{}
	for _, process := range processes {
		counts[process.State]++
	}
	return counts
}

func stopAfterTest(t *testing.T, directory string) {
	t.Cleanup(func() {
		if cluster, err := devcluster.Open(directory, ""); err == nil {
			require.NoError(t, cluster.Stop())
		}
	})
}

func TestDetachedClusterLifeCycle(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a cluster")
	stopAfterTest(t, directory)
	up := append([]string{"up", "--detach"}, smallShape...)
	require.Contains(t, requireSuccess(t, runDev(t, directory, up...)), "Measured round trip")
	clientConfig := "--config=" + filepath.Join(directory, "client.toml")
	requireSuccess(t, devtest.RunCommand(t, nil, "put", "key", "persisted", clientConfig))
	require.Contains(t, runDev(t, directory, up...).Stderr, "already running")

	requireSuccess(t, runDev(t, directory, "pause", "west"))
	require.Equal(t, map[devcluster.State]int{devcluster.StatePaused: 3, devcluster.StateRunning: 4}, countStates(t, directory))
	requireSuccess(t, runDev(t, directory, "resume", "west"))
	requireSuccess(t, runDev(t, directory, "kill", "west-1"))
	require.Equal(t, map[devcluster.State]int{devcluster.StateStopped: 1, devcluster.StateRunning: 2}, countStates(t, directory, "west"))
	requireSuccess(t, runDev(t, directory, "start", "west"))
	require.Contains(t, runDev(t, directory, "kill", "north").Stderr, `unknown target "north"`)

	requireSuccess(t, runDev(t, directory, "down"))
	require.Equal(t, map[devcluster.State]int{devcluster.StateStopped: 7}, countStates(t, directory))
	require.Contains(t, runDev(t, directory, "up", "--detach", "--nodes=6").Stderr, "created with other flags")
	requireSuccess(t, runDev(t, directory, up...))
	require.Contains(t, requireSuccess(t, devtest.RunCommand(t, nil, "get", "key", clientConfig)), "persisted")

	requireSuccess(t, runDev(t, directory, "wipe", "west-2"))
	require.NoDirExists(t, filepath.Join(directory, "data", "west-2"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	requireSuccess(t, runDev(t, directory, "down", "--delete"))
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, remaining, 1)
}

func TestInvalidLinkFaultIsUsageError(t *testing.T) {
	directory := t.TempDir()
	stopAfterTest(t, directory)
	requireSuccess(t, runDev(t, directory, append([]string{"up", "--detach"}, smallShape...)...))
	for _, arguments := range [][]string{{"cut", "--nodes=absent"}, {"cut", "--from=north"}, {"gray", "--p99=-1s"}, {"bandwidth", "--mbit=inf"}} {
		require.Equal(t, 2, runDev(t, directory, append([]string{"link"}, arguments...)...).ExitCode, arguments)
	}
}

func TestNoProcessOutlivesAKilledOwner(t *testing.T) {
	directory := t.TempDir()
	stopAfterTest(t, directory)
	owner := exec.CommandContext(t.Context(), devtest.GetBinaryPath(t), append([]string{"dev", "up", "--dir", directory}, smallShape...)...)
	stdout, err := owner.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, owner.Start())
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	// These processes are not children of the owner.
	requireSuccess(t, runDev(t, directory, "kill", "west-1", "link"))
	requireSuccess(t, runDev(t, directory, "start", "west-1", "link"))
	requireSuccess(t, runDev(t, directory, "pause", "west"))

	require.NoError(t, owner.Process.Signal(syscall.SIGKILL))
	require.Error(t, owner.Wait())
	for deadline := time.Now().Add(testTimeout); countStates(t, directory)[devcluster.StateStopped] != 7; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "processes remain")
	}
}

func TestReusedPIDIsNeverSignaled(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{ControllersPerSite: 1})
	processes, err := cluster.ListProcesses("west-1")
	require.NoError(t, err)
	require.NoError(t, cluster.KillProcesses(t.Context(), "west-1"))
	time.Sleep(20 * time.Millisecond) // A start time has a resolution of 10 ms.
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, bystander.Start())
	path := filepath.Join(cluster.GetDirectory(), "run", "west-1.json")
	record, err := os.ReadFile(path)
	require.NoError(t, err)
	reused := strings.Replace(string(record), fmt.Sprint(processes[0].PID), fmt.Sprint(bystander.Process.Pid), 1)
	require.NoError(t, os.WriteFile(path, []byte(reused), 0o600))

	require.NoError(t, cluster.KillProcesses(t.Context(), "west-1"))
	require.NoError(t, bystander.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, bystander.Wait(), "signal: terminated")
}

func TestAddedNodesReceiveReplicas(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{ControllersPerSite: 1, TLS: true})
	require.Contains(t, requireSuccess(t, runDev(t, cluster.GetDirectory(), "add", "east", "west")), "west-3")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		holderCount := 0
		for _, node := range status.GetNodes() {
			holderCount += min(int(node.GetReplicaCount()), 1)
		}
		return holderCount == 6
	})
	require.NoError(t, err)
}

func TestInvalidInputHasNoSideEffect(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	for flag, expected := range map[string]string{
		"--nodes=5": "--nodes=5: must be even", "--shards=0": "--shards=0: must be positive", "--rtt=-1ms": "--rtt=-1ms",
		"--async-after=20s": `async_after = "20s": must be less than max_write_stall`,
	} {
		result := runDev(t, directory, "up", flag)
		require.Equal(t, 2, result.ExitCode)
		require.Contains(t, result.Stderr, expected)
		require.NoDirExists(t, directory)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data"), 0o755))
	require.Contains(t, runDev(t, directory, "up").Stderr, "does not belong to a local cluster")
}
