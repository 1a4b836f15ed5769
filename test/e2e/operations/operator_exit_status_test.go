package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// runWithFailingStdout returns the exit code and stderr. The command gets the client file, unless arguments name another.
func runWithFailingStdout(f *e2e.Fixture, input string, arguments ...string) (exitCode int, stderr string) {
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(f.T, err)
	defer fullDevice.Close()
	var diagnostics strings.Builder
	command := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), arguments...)
	command.Env = append(os.Environ(), "TWINKV_CONFIG="+f.Cluster.GetClientConfigPath())
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), fullDevice, &diagnostics
	require.Error(f.T, command.Run(), arguments)
	return command.ProcessState.ExitCode(), diagnostics.String()
}

// requireUnprintedSuccess runs a command with the cluster file, and returns the next status.
func requireUnprintedSuccess(f *e2e.Fixture, arguments ...string) *twinkvv1.Status {
	f.T.Helper()
	exitCode, stderr := runWithFailingStdout(f, "", append(arguments, "--config", f.Cluster.GetClusterConfigPath())...)
	require.Equal(f.T, 7, exitCode, "%v: %s", arguments, stderr)
	return f.WaitForStatus(func(*twinkvv1.Status) bool { return true })
}

func TestPlannedOperationsSurviveFailingStdout(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 8, Settings: topology.Settings{RecoverAfter: time.Second}})
	require.Equal(t, "async", requireUnprintedSuccess(f, "maintenance", "start").Mode)
	requireUnprintedSuccess(f, "maintenance", "end")
	f.WaitUntilSettled()
	require.Equal(t, "west", requireUnprintedSuccess(f, "dr", "switchover", "--to", "west").PrimarySite)

	f.WaitUntilSettled()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	requireUnprintedSuccess(f, "node", "rebuild", "east-1")
	quarantinePattern := filepath.Join(f.FindServer("east-1").DataDirectory, "quarantine-*")
	quarantined, err := filepath.Glob(quarantinePattern)
	require.NoError(t, err)
	require.Len(t, quarantined, 1)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	requireUnprintedSuccess(f, "node", "drain", "east-1")
	requireUnprintedSuccess(f, "node", "remove", "east-1")
	require.Regexp(t, `east-1 +east .* removed`, f.RunCommand("node", "list"))
	f.WaitUntilSettled()
	requireUnprintedSuccess(f, "node", "purge", "east-1")
	require.NoDirExists(t, quarantined[0])
	requireUnprintedSuccess(f, "node", "add", "east-2")
	requireUnprintedSuccess(f, "upgrade", "finalize")
}

func TestRecoveriesSurviveFailingStdout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"recover", "import"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := e2e.Start(t, devcluster.Options{NodeCount: 8, ShardCount: 1, ControllersPerSite: 1})
			f.RunCommand("put", "key", "value")
			shard := e2e.RunJSON[[]map[string]any](f, "shard", "list")[0]
			dead := []string{shard["leader"].(string), shard["primary_voter"].(string)}
			require.NoError(t, f.Cluster.KillProcesses(f.Context, dead...))
			arguments := []string{"dr", name, "--dead-nodes", strings.Join(dead, ","), "--confirm-nodes-dead", "dev"}
			if name == "import" {
				arguments = append(arguments, f.FindServer(dead[0]).DataDirectory, f.FindServer(dead[1]).DataDirectory)
			}
			requireUnprintedSuccess(f, arguments...)
			require.Equal(t, "value", f.RunCommand("get", "key", "--raw"))
		})
	}
}

func TestPromotionSurvivesFailingStdout(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 8, ControllersPerSite: 1, Settings: topology.Settings{RecoverAfter: time.Second}})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east"))
	exitCode, stderr := runWithFailingStdout(f, "", "dr", "fence", "--confirm-primary-fenced", "dev", "--highest-acked-state-id", "1")
	require.Equal(t, 7, exitCode, stderr)
	require.Equal(t, "west", requireUnprintedSuccess(f, "dr", "promote", "--hold-writes").PrimarySite)
	requireUnprintedSuccess(f, "dr", "resume-writes")
	f.RunCommand("put", "key", "value")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east"))
	require.Equal(t, "sync", requireUnprintedSuccess(f, "dr", "rejoin").Mode)
}
