// Package devtest gives end-to-end tests the twinkv binary and a running local cluster.
package devtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

const (
	startTimeout = 2 * time.Minute
	// cacheSize is the cache of a test's storage node, and so the size of the ballast that the node preallocates.
	cacheSize = 32 << 20
	// binaryVariable is the environment variable in which test/run names the executable that it has built.
	binaryVariable = "TWINKV_TEST_BINARY"
)

// buildBinary leaves the executable in the Go build cache, where the tests of all packages share it. It locks the
// module's directory, or each concurrent test process would compile every package.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	modulePath, err := runGo("list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	directory, err := os.Open(modulePath)
	if err != nil {
		return "", err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", modulePath, err)
	}
	return runGo("tool", "-n", "twinkv")
})

func runGo(arguments ...string) (string, error) {
	output, err := exec.Command("go", arguments...).Output()
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, exitError.Stderr)
	}
	return strings.TrimSpace(string(output)), err
}

// GetBinaryPath builds the twinkv executable, once per test process.
func GetBinaryPath(tb testing.TB) string {
	tb.Helper()
	path, err := buildBinary()
	require.NoError(tb, err, "build twinkv")
	return path
}

// StartCluster starts a cluster that stops with the test, and logs the end of each process's output
// if the test fails. It defaults to 4 storage nodes, 64 shards and cacheSize, and skips the test under -short.
func StartCluster(tb testing.TB, options devcluster.Options) *devcluster.Cluster {
	tb.Helper()
	if testing.Short() {
		tb.Skip("-short excludes tests that start a cluster")
	}
	options.BinaryPath = cmp.Or(options.BinaryPath, GetBinaryPath(tb))
	options.NodeCount = cmp.Or(options.NodeCount, 4)
	options.ShardCount = cmp.Or(options.ShardCount, 64)
	options.CacheSize = cmp.Or(options.CacheSize, cacheSize)
	ctx, cancel := context.WithTimeout(tb.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	require.NoError(tb, err)
	tb.Cleanup(func() {
		if tb.Failed() {
			processes, _ := cluster.ListProcesses()
			for _, process := range processes {
				tb.Logf("%s is %s; its log ends with:\n%s", process.Name, process.State, cluster.ReadLogTail(process.Name, 25))
			}
		}
		require.NoError(tb, cluster.Stop())
	})
	return cluster
}

// ConnectClient returns a client with the cluster's client file, which closes with the test.
func ConnectClient(tb testing.TB, cluster *devcluster.Cluster) *client.Client {
	tb.Helper()
	options, err := client.LoadOptions(cluster.GetClientConfigPath())
	require.NoError(tb, err)
	connected, err := client.Connect(tb.Context(), options)
	require.NoError(tb, err)
	tb.Cleanup(connected.Close)
	return connected
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs twinkv with arguments. If cluster is not nil, TWINKV_CONFIG names its client file.
func RunCommand(tb testing.TB, cluster *devcluster.Cluster, arguments ...string) Result {
	tb.Helper()
	command := exec.CommandContext(tb.Context(), GetBinaryPath(tb), arguments...)
	if cluster != nil {
		command.Env = append(command.Environ(), "TWINKV_CONFIG="+cluster.GetClientConfigPath())
	}
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(tb, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}
