package upgrade

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/test/e2e"
)

var releasedBinaryDirectory = flag.String("released-binaries", "", "absolute path of a directory with twinkv-vN for each earlier cluster version N")

// getReleasedBinary returns the path of an earlier executable, or skips the test.
func getReleasedBinary(t *testing.T, release version.Version) string {
	if *releasedBinaryDirectory == "" {
		t.Skip("-released-binaries is not set")
	}
	return filepath.Join(*releasedBinaryDirectory, fmt.Sprint("twinkv-v", release))
}

// runForEachRelease runs test for each earlier cluster version from 2 on.
func runForEachRelease(t *testing.T, test func(*testing.T, version.Version)) {
	runForReleases(t, version.Negotiated, version.Latest-1, test)
}

// runForEachRollingRelease runs test for each earlier cluster version that upgrades node by node.
func runForEachRollingRelease(t *testing.T, test func(*testing.T, version.Version)) {
	runForReleases(t, version.GetSupported().Min, version.Latest-1, test)
}

func runForReleases(t *testing.T, first, last version.Version, test func(*testing.T, version.Version)) {
	t.Parallel()
	for oldVersion := first; oldVersion <= last; oldVersion++ {
		t.Run(fmt.Sprint("version ", oldVersion), func(t *testing.T) { test(t, oldVersion) })
	}
}

// mixedCluster was created by the binary of an earlier release. The commands and clients of its Fixture are this release's.
type mixedCluster struct {
	*e2e.Fixture
	t             *testing.T
	oldBinaryPath string
	// oldRelease and newRelease differ only in the binary with which they start a process.
	oldRelease, newRelease *devcluster.Cluster
}

// startReleasedCluster returns an empty cluster whose processes all run the binary of oldVersion.
func startReleasedCluster(t *testing.T, oldVersion version.Version, options devcluster.Options) *mixedCluster {
	options.BinaryPath, options.Directory = getReleasedBinary(t, oldVersion), t.TempDir()
	t.Parallel()
	f := e2e.Start(t, options)
	newRelease, err := devcluster.Open(options.Directory, devtest.GetBinaryPath(t))
	require.NoError(t, err)
	return &mixedCluster{Fixture: f, t: t, oldBinaryPath: options.BinaryPath, oldRelease: f.Cluster, newRelease: newRelease}
}

// startMixedCluster returns a cluster with round 0 of the writes. At version 2 it has enough others that each node has
// flushed tables to convert.
func startMixedCluster(t *testing.T, oldVersion version.Version, nodeCount int) *mixedCluster {
	c := startReleasedCluster(t, oldVersion, devcluster.Options{
		NodeCount: nodeCount, ShardCount: 16, CacheSize: 32 << 20, Settings: topology.Settings{RecoverAfter: time.Second},
	})
	writeRound(t, c.Fixture, 0)
	for _, name := range c.listNames(devcluster.RoleStorage) {
		for oldVersion == version.Negotiated && len(c.listStateFiles(name, "*.blob")) == 0 {
			c.runOldCommand("bench", "--workload=unique-records", "--rate=2000", "--value-size=4000", "--duration=1s", "--verify=values")
		}
	}
	c.WaitUntilSettled()
	return c
}

func (c *mixedCluster) listNames(role devcluster.Role) (names []string) {
	processes, err := c.Cluster.ListProcesses(devcluster.TargetAll)
	require.NoError(c.t, err)
	for _, process := range processes {
		if process.Role == role {
			names = append(names, process.Name)
		}
	}
	return names
}

func (c *mixedCluster) getNodePath(name string) string {
	return filepath.Join(getDataPath(c.Fixture), name)
}

func (c *mixedCluster) listStateFiles(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getNodePath(name), "store", "state", pattern))
	require.NoError(c.t, err)
	return paths
}

func (c *mixedCluster) runOldCommand(arguments ...string) string {
	return string(runBinary(c.t, c.oldBinaryPath, c.Cluster.GetDirectory(), arguments...))
}

// restartProcesses restarts one process at a time, with the binary of release.
func (c *mixedCluster) restartProcesses(release *devcluster.Cluster, names ...string) {
	for _, name := range names {
		require.NoError(c.t, release.TerminateProcesses(c.Context, name))
		c.startAndSettle(release, name)
	}
}

// restartTogether stops the named processes or sites, and then starts them with the new binary.
func (c *mixedCluster) restartTogether(targets ...string) {
	require.NoError(c.t, c.Cluster.KillProcesses(c.Context, targets...))
	require.NoError(c.t, c.newRelease.StartProcesses(c.Context, targets...))
}

// requireExit starts a process with the binary of release, and requires that it stops itself with cause in its log.
func (c *mixedCluster) requireExit(release *devcluster.Cluster, name, cause string) {
	_ = release.StartProcesses(c.Context, name) // The process may exit before it listens.
	c.waitForExit(name, cause)
}

func (c *mixedCluster) waitForExit(name, cause string) {
	c.WaitForLogText(name, cause)
	require.NoError(c.t, c.Cluster.WaitForExit(c.Context, name))
}

func (c *mixedCluster) startAndSettle(release *devcluster.Cluster, name string) {
	c.WaitForNode(name, func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" })
	require.NoError(c.t, release.StartProcesses(c.Context, name))
	c.WaitForStatus(func(status *twinkvv1.Status) bool { return !status.Degraded })
}

// startBothLoads runs the mixed workload with the Go client of each release. The result stops them, and requires that
// no operation has failed, no answer was wrong, and no write is missing.
func (c *mixedCluster) startBothLoads() (verifyLoads func()) {
	oldLoad := exec.CommandContext(c.Context, c.oldBinaryPath, "bench", "--config", c.Cluster.GetClientConfigPath(),
		"--workload=mixed", "--rate=200", "--duration=0", "--quiet", "-o", "json")
	var stdout, stderr bytes.Buffer
	oldLoad.Stdout, oldLoad.Stderr = &stdout, &stderr
	require.NoError(c.t, oldLoad.Start())
	newLoad := c.StartLoad(200)
	return func() {
		require.NoError(c.t, oldLoad.Process.Signal(os.Interrupt))
		newReport, _ := newLoad.VerifyHistory()
		require.NoError(c.t, oldLoad.Wait(), "%s", &stderr)
		var oldReport workload.Report
		require.NoError(c.t, json.Unmarshal(stdout.Bytes(), &oldReport))
		for _, report := range []*workload.Report{&oldReport, newReport} {
			c.t.Logf("write count=%d", report.WriteCount)
			require.Positive(c.t, report.WriteCount)
			require.Zero(c.t, report.ErrorCount, "%v", report.Errors)
		}
	}
}

var finalizableNotice = fmt.Sprint("every process supports cluster version ", version.Latest)

func waitForNotice(f *e2e.Fixture, text string) {
	require.Eventually(f.T, func() bool { return strings.Contains(f.TryCommand("status").Stdout, text) },
		time.Minute, 100*time.Millisecond, "the status lacks %q", text)
}

func finalizeUpgrade(f *e2e.Fixture) {
	waitForNotice(f, finalizableNotice)
	require.Regexp(f.T, fmt.Sprint("raised the cluster version from . to ", version.Latest), f.RunCommand("upgrade", "finalize"))
}

// requireLatestVersion finalizes a cluster that this binary serves. An earlier one must have finalized itself.
func requireLatestVersion(f *e2e.Fixture, oldVersion version.Version) {
	if !version.GetSupported().NeedsFullStop(oldVersion) {
		finalizeUpgrade(f)
	}
	require.EqualValues(f.T, version.Latest, f.WaitForStatus(func(*twinkvv1.Status) bool { return true }).ClusterVersion)
}
