package snapshots_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) newRevertProcess(flags ...string) *exec.Cmd {
	arguments := append([]string{"revert", "--all-keys", confirmFlag, "--config", f.Cluster.GetClientConfigPath()}, flags...)
	return exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), arguments...)
}

func TestInterruptedRevertNamesItsUndo(t *testing.T) {
	f := startSmallFixture(t, 1)
	f.writeKeys("a/", 200, strings.Repeat("v", 64<<10))
	revert := f.newRevertProcess(formatAsOfFlag(f.createSnapshot().GetTime()), "--rate-limit=100KiB")
	f.writeKeys("a/", 200, "")
	var stderr strings.Builder
	revert.Stderr = &stderr
	require.NoError(t, revert.Start())
	f.waitUntil(func() bool { return len(f.readKeys(f.store, "a/0")) > 0 })
	require.NoError(t, revert.Process.Signal(os.Interrupt))
	require.EqualError(t, revert.Wait(), "exit status 1")
	match := regexp.MustCompile(`the revert is incomplete: .* (--as-of=\S+)`).FindStringSubmatch(stderr.String())
	require.NotNil(t, match, stderr.String())
	require.Contains(t, stderr.String(), "highest_state_id=")
	f.waitUntil(func() bool { // The last call of the interrupted command may still apply.
		return f.TryCommand("revert", "--all-keys", confirmFlag, match[1]).ExitCode == 0 && len(f.readKeys(f.store, "")) == 0
	})
}

func TestExitCodeSurvivesClosedPipe(t *testing.T) {
	f := startSmallFixture(t, 1)
	revert := f.newRevertProcess(formatAsOfFlag(f.createSnapshot().GetTime()))
	f.putWithTTL("key", 0)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	revert.Stdout = writer
	require.EqualError(t, revert.Run(), "exit status 7")
	require.Empty(t, f.readKeys(f.store, ""))
}
