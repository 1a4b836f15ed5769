// Package e2e is the fixture of the tests in its subdirectories, which run real server processes.
package e2e

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

// Timeout bounds the calls of one test that use Fixture.Context.
const Timeout = 3 * time.Minute

// Fixture is a local cluster. Its methods fail the test on any error.
type Fixture struct {
	T       testing.TB
	Context context.Context
	Cluster *devcluster.Cluster
}

// Start returns a Fixture with a new cluster from devtest.StartCluster.
func Start(tb testing.TB, options devcluster.Options) *Fixture {
	tb.Helper()
	return NewFixture(tb, devtest.StartCluster(tb, options))
}

// NewFixture returns a Fixture with a cluster that the caller stops.
func NewFixture(tb testing.TB, cluster *devcluster.Cluster) *Fixture {
	ctx, cancel := context.WithTimeout(tb.Context(), Timeout)
	tb.Cleanup(cancel)
	return &Fixture{T: tb, Context: ctx, Cluster: cluster}
}

// TryCommand runs twinkv with the cluster's client file, whatever its exit code.
func (f *Fixture) TryCommand(arguments ...string) devtest.Result {
	f.T.Helper()
	return devtest.RunCommand(f.T, f.Cluster, arguments...)
}

// RunCommand returns the stdout of a command that must succeed.
func (f *Fixture) RunCommand(arguments ...string) string {
	f.T.Helper()
	result := f.TryCommand(arguments...)
	require.Zero(f.T, result.ExitCode, "%v: %s%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}

// RunWithClusterFile is RunCommand with the cluster file instead of the client file.
func (f *Fixture) RunWithClusterFile(arguments ...string) string {
	f.T.Helper()
	return f.RunCommand(slices.Concat(arguments, []string{"--config", f.Cluster.GetClusterConfigPath()})...)
}

// RunJSON decodes the JSON output of a command that must succeed.
func RunJSON[T any](f *Fixture, arguments ...string) (result T) {
	f.T.Helper()
	output := f.RunCommand(slices.Concat(arguments, []string{"-o", "json"})...)
	require.NoError(f.T, json.Unmarshal([]byte(output), &result))
	return result
}

// RequireRefusal runs a command that must end with exitCode, and name cause on stderr.
func (f *Fixture) RequireRefusal(exitCode int, cause string, arguments ...string) {
	f.T.Helper()
	result := f.TryCommand(arguments...)
	require.Equal(f.T, exitCode, result.ExitCode, result.Stderr)
	require.Contains(f.T, result.Stderr, cause)
}

// ConnectClient returns a client that closes with the test.
func (f *Fixture) ConnectClient() *client.Client { return devtest.ConnectClient(f.T, f.Cluster) }

// LoadConfig reads the cluster file.
func (f *Fixture) LoadConfig() *config.Cluster {
	f.T.Helper()
	file, err := f.Cluster.LoadConfig()
	require.NoError(f.T, err)
	return file
}

// FindServer returns the storage node or controller called name.
func (f *Fixture) FindServer(name string) devcluster.Process {
	f.T.Helper()
	process, err := f.Cluster.FindServer(name)
	require.NoError(f.T, err)
	return process
}

// WaitForStatus returns the first status that is not stale and that accept returns true for.
func (f *Fixture) WaitForStatus(accept func(*twinkvv1.Status) bool) *twinkvv1.Status {
	f.T.Helper()
	status, err := f.Cluster.WaitForStatus(f.Context, accept)
	require.NoError(f.T, err)
	return status
}

// WaitForMode waits until the status shows mode.
func (f *Fixture) WaitForMode(mode string) {
	f.T.Helper()
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.Mode == mode })
}

// WaitForMissingWrites waits until the recoveries in the status have expectedStates, the oldest first.
func (f *Fixture) WaitForMissingWrites(expectedStates ...string) *twinkvv1.Status {
	f.T.Helper()
	return f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return slices.EqualFunc(status.MissingWrites, expectedStates, func(missing *twinkvv1.MissingWrites, state string) bool { return missing.State == state })
	})
}

// WaitForNode waits until accept returns true for the status of the process called name.
func (f *Fixture) WaitForNode(name string, accept func(*twinkvv1.NodeStatus) bool) {
	f.T.Helper()
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node *twinkvv1.NodeStatus) bool { return node.Name == name && accept(node) })
	})
}

// WaitUntilSettled waits for sync, with every member up and every shard in its intended layout.
func (f *Fixture) WaitUntilSettled() {
	f.T.Helper()
	isAbsent := func(node *twinkvv1.NodeStatus) bool { return node.State != "removed" && node.Health != "up" }
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.Operation == "" && status.UnsettledShardCount == 0 &&
			status.ServingShardCount == status.ShardCount && !slices.ContainsFunc(status.Nodes, isAbsent)
	})
}

// WaitForLogText waits until the log of the process called name contains text.
func (f *Fixture) WaitForLogText(name, text string) {
	f.T.Helper()
	require.NoError(f.T, devcluster.WaitForLogText(f.Context, f.Cluster.GetLogPath(name), text))
}
