package snapshots_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func (f *fixture) newRevertProcess(flags ...string) *exec.Cmd {
	arguments := append([]string{"revert", "--all-keys", confirmFlag, "--config", f.Cluster.GetClientConfigPath()}, flags...)
	return exec.CommandContext(f.Context, f.Cluster.GetBinaryPath(), arguments...)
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

func TestInterruptedRevertNamesItsUndo(t *testing.T) {
	f := startSmallFixture(t, 2)
	f.writeKeys("a/", 200, strings.Repeat("v", 64<<10))
	asOf := formatAsOfFlag(f.createSnapshot().GetTime())
	f.writeKeys("a/", 200, "")
	exitCode, output := runWithJobHook(f.Fixture, func(c *command.JobCommand) error {
		if c.Operation == command.JobCommit && len(f.readKeys(f.store, "")) > 0 {
			return errInjected
		}
		return nil
	}, "revert", "--all-keys", confirmFlag, asOf, "--concurrency=1")
	require.Equal(t, 1, exitCode)
	match := regexp.MustCompile(`the revert is incomplete: .* (--as-of=\S+)`).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	require.Contains(t, output, "highest_state_id=")
	f.RunCommand("revert", "--all-keys", confirmFlag, match[1])
	require.Empty(t, f.RunCommand("export"))
}
