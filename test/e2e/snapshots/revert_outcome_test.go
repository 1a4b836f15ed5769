package snapshots_test

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
	// A pipe of one packet blocks the command at its second unread line of progress, which precedes its end.
	var descriptors [2]int
	require.NoError(t, unix.Pipe2(descriptors[:], unix.O_DIRECT|unix.O_CLOEXEC))
	_, err := unix.FcntlInt(uintptr(descriptors[0]), unix.F_SETPIPE_SZ, os.Getpagesize())
	require.NoError(t, err)
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	revert := f.newRevertProcess(asOf)
	revert.Stderr = writer
	require.NoError(t, errors.Join(revert.Start(), writer.Close()))
	lines := bufio.NewScanner(reader)
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "validated 2 of 2 shards") {
	}
	f.waitUntil(func() bool { return len(f.readKeys(f.store, "")) == 200 })
	require.NoError(t, revert.Process.Signal(os.Interrupt))
	time.Sleep(time.Second) // The command handles the signal while it is blocked.
	var output string
	for lines.Scan() {
		output += lines.Text() + "\n"
	}
	require.EqualError(t, revert.Wait(), "exit status 1", output)
	match := regexp.MustCompile(`the cluster reverts all shards or none: .* (--as-of=\S+)`).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	require.Contains(t, output, "highest_state_id=")
	f.RunCommand("revert", "--all-keys", confirmFlag, match[1])
	require.Empty(t, f.RunCommand("export"))
}
