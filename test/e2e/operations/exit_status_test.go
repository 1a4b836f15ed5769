package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func TestExitCodeSurvivesFailingStdout(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{})
	const debit = `{"writes": [{"key": "balance", "add": -40, "min": 0}]}`
	const batch = `{"operations": [{"transaction": ` + debit + `}]}`
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	for _, step := range []struct {
		input            string
		arguments        []string
		expectedExitCode int
		expectedBalance  string
	}{
		{"", []string{"put", "balance", "100"}, 7, "100"},
		{debit, []string{"txn"}, 7, "60"},
		{batch, []string{"batch"}, 7, "20"},
		{batch, []string{"batch"}, 5, "20"},
		{`{"key": "balance", "value": "5"}`, []string{"import"}, 5, "20"},
		{"", []string{"backup", backupDirectory}, 7, "20"},
		{`{"key": "balance", "value": "5"}`, []string{"import", "--overwrite"}, 7, "5"},
		{"", []string{"delete", "balance"}, 7, ""},
		{"", []string{"restore", backupDirectory}, 7, "20"},
		{"", []string{"settings", "set", "--repair-after", "7m"}, 7, "20"},
	} {
		exitCode, stderr := runWithFailingStdout(f, step.input, step.arguments...)
		require.Equal(t, step.expectedExitCode, exitCode, "%v: %s", step.arguments, stderr)
		require.Equal(t, step.expectedBalance, f.TryCommand("get", "balance", "--raw").Stdout, step.arguments)
	}
}

func listUnitValues(t *testing.T, unitPath, key string) (values []string) {
	unit, err := os.ReadFile(unitPath)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?m)^`+key+`=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
		values = append(values, strings.Fields(match[1])...)
	}
	return values
}

// The runtime ends a process in the same way after SIGABRT, a panic and a fatal error, whatever its role.
func TestUnitsRestartCrashedProcess(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.TargetAll))
	controller := f.FindServer("east-controller-1")
	unitPaths, err := filepath.Glob("../../../deploy/systemd/*.service")
	require.NoError(t, err)
	unitPaths = slices.DeleteFunc(unitPaths, func(path string) bool { return slices.Contains(listUnitValues(t, path, "Type"), "oneshot") })
	require.Len(t, unitPaths, 4)
	for _, unitPath := range unitPaths {
		server := exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(),
			"controller", "--name", controller.Name, "--config", f.Cluster.GetClusterConfigPath())
		server.Env = append(listUnitValues(t, unitPath, "Environment"), "GOMAXPROCS=2")
		var trace strings.Builder
		server.Stderr = &trace
		require.NoError(t, server.Start())
		require.NoError(t, unix.Prlimit(server.Process.Pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil))
		require.Eventually(t, func() bool {
			_, err := f.Cluster.Fetch(f.Context, controller, "/healthz")
			return err == nil
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, server.Process.Signal(syscall.SIGABRT))
		require.Error(t, server.Wait())
		require.Contains(t, trace.String(), "SIGABRT")
		require.NotContains(t, listUnitValues(t, unitPath, "RestartPreventExitStatus"), strconv.Itoa(server.ProcessState.ExitCode()), unitPath)
	}
}
