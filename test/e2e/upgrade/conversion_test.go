package upgrade

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

var mountsVolumes = flag.Bool("power-loss", false, "also run the tests that mount a file system as root")

const convertedName = "east-1"

// makeNodeCommand returns the process of convertedName, for a test that ends it before it listens.
func (c *mixedCluster) makeNodeCommand(release *devcluster.Cluster) *exec.Cmd {
	command := exec.CommandContext(c.Context, release.GetBinaryPath(), "node", "--config", release.GetClusterConfigPath(), "--name", convertedName)
	command.Env = append(command.Environ(), "RUNTIME_DIRECTORY="+filepath.Join(release.GetDirectory(), "run"))
	return command
}

func (c *mixedCluster) requireStartRefusal(release *devcluster.Cluster, cause string) {
	output, err := c.makeNodeCommand(release).CombinedOutput()
	require.Error(c.t, err)
	require.Regexp(c.t, cause, string(output))
}

// interruptConversions calls interrupt, and then kills the node, after each file that marks a step of the conversion.
func (c *mixedCluster) interruptConversions(interrupt func(), afterExit func()) {
	for _, pattern := range []string{"state.converting", "state.converting/*.values", "state.converting/*5.keys", "state/engine.manifest"} {
		command := c.makeNodeCommand(c.newRelease)
		require.NoError(c.t, command.Start())
		require.Eventually(c.t, func() bool {
			return len(c.listStateFiles(convertedName, "../"+pattern))+len(c.listStateFiles(convertedName, "*.keys")) > 0
		}, e2e.Timeout, time.Millisecond)
		interrupt()
		_ = command.Process.Kill() // It may have exited.
		require.Error(c.t, command.Wait())
		afterExit()
	}
}

// finishConversion requires that the node keeps its store, and then equals the other replicas.
func (c *mixedCluster) finishConversion() {
	c.restartTogether(devcluster.SiteEast, devcluster.SiteWest)
	c.WaitUntilSettled()
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return len(status.Alarms) == 0 })
	c.RunCommand("verify")
	requireNoQuarantine(c.t, c.Fixture)
	require.Empty(c.t, slices.Concat(c.listStateFiles(convertedName, "MANIFEST-*"), c.listStateFiles(convertedName, "../state.converting")))
}

func TestConversionSurvivesKillsAndOldBinary(t *testing.T) {
	c := startMixedCluster(t, version.Negotiated, 4)
	require.NoError(t, c.Cluster.KillProcesses(c.Context, convertedName))
	c.interruptConversions(func() {}, func() {})
	c.requireStartRefusal(c.oldRelease, "wal.manifest has format version 2")
	c.RunCommand("inspect", c.getNodePath(convertedName), "--verify")
	c.finishConversion()
}

func TestConversionSurvivesFullDiskAndPowerLoss(t *testing.T) {
	if !*mountsVolumes {
		t.Skip("-power-loss is not set")
	}
	c := startMixedCluster(t, version.Negotiated, 4)
	volume, err := c.Cluster.MoveToVolume(c.Context, convertedName)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, volume.Remove()) })
	require.NoError(t, volume.FillSpace(c.Context))
	c.requireStartRefusal(c.newRelease, `needs [\d.]+ [kM]?B of free space, and the disk has`)
	require.NoError(t, volume.FreeSpace(c.Context))
	c.startAndSettle(c.oldRelease, convertedName)
	require.NoError(t, c.Cluster.KillProcesses(c.Context, convertedName))
	c.interruptConversions(func() { require.NoError(t, volume.FailWrites(c.Context)) }, func() { require.NoError(t, volume.RemountImage(c.Context)) })
	c.finishConversion()
}

func TestConversionOfDamagedFileKeepsStore(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.blob", "*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			c := startMixedCluster(t, version.Negotiated, 4)
			require.NoError(t, c.Cluster.TerminateProcesses(c.Context, convertedName))
			var largestPath string
			var largest []byte
			for _, path := range c.listStateFiles(convertedName, pattern) {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				if len(data) > len(largest) {
					largestPath, largest = path, data
				}
			}
			copy(largest[100:], "damage in the first block")
			require.NoError(t, os.WriteFile(largestPath, largest, 0o600))
			c.finishConversion()
			c.WaitForLogText(convertedName, "the applied state has unreadable records")
		})
	}
}

// A named pipe in the place of a file that Pebble reads makes the conversion wait.
func TestConvertingNodeIsHealthyButNotReady(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getFailedBackPath(version.Negotiated), failedBackOptions)
	c := &mixedCluster{Fixture: f, t: t}
	pipePath := slices.Max(c.listStateFiles(convertedName, "OPTIONS-*"))
	require.NoError(t, errors.Join(os.Remove(pipePath), syscall.Mkfifo(pipePath, 0o600)))
	command := c.makeNodeCommand(f.Cluster)
	require.NoError(t, command.Start())
	isProbePassed := func(path string) bool {
		_, err := f.Cluster.Fetch(f.Context, f.FindServer(convertedName), path)
		return err == nil
	}
	require.Eventually(t, func() bool { return isProbePassed("/healthz") }, time.Minute, 20*time.Millisecond)
	require.False(t, isProbePassed("/readyz"))
	require.Empty(t, c.listStateFiles(convertedName, "engine.manifest"))
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, os.WriteFile(pipePath, nil, 0o600))
	require.NoError(t, command.Wait())
	requireNoQuarantine(t, f)
}

func TestProcessOnWrongVolumeConvertsNothing(t *testing.T) {
	t.Parallel()
	f := extractCluster(t, getFailedBackPath(version.Negotiated), failedBackOptions)
	c := &mixedCluster{Fixture: f, t: t}
	require.NoError(t, f.Cluster.ExchangeDisks(f.Context, convertedName, "east-2"))
	expectedPaths := c.listStateFiles(convertedName, "../*/*")
	c.requireStartRefusal(f.Cluster, "belongs to another process: it has the file")
	require.NoError(t, os.Remove(c.listStateFiles(convertedName, "../owner.*")[0])) // Version 1 wrote none.
	c.requireStartRefusal(f.Cluster, "belongs to another process: its log has")
	require.Equal(t, expectedPaths, c.listStateFiles(convertedName, "../*/*"))
}
