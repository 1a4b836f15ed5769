package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/test/e2e"
)

// TestIdleConnectionsExhaustNoDescriptors holds more idle connections than the descriptor limit on every listener of a
// node. New clients, a restarted peer and the node's checkpoints must all still get descriptors.
func TestIdleConnectionsExhaustNoDescriptors(t *testing.T) {
	t.Parallel()
	const nodeName, descriptorLimit, idleCount = "east-1", 1024, 1100
	binaryPath := filepath.Join(t.TempDir(), "twinkv")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", descriptorLimit, devtest.GetBinaryPath(t))
	// A child that another test forks during the write would hold the file open, and so prevent its execution.
	syscall.ForkLock.RLock()
	err := os.WriteFile(binaryPath, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	f := e2e.Start(t, devcluster.Options{BinaryPath: binaryPath, ControllersPerSite: 1, CacheSize: 16 << 20})
	file := f.LoadConfig()
	addresses := file.FindNode(nodeName).Addresses
	for _, address := range []string{addresses.HTTP, addresses.GRPC, addresses.Stream, addresses.Peer} {
		for range idleCount {
			conn, err := new(net.Dialer).DialContext(f.Context, "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			if address == addresses.HTTP {
				// After a request the connection has a timeout of minutes. The write fails if it is evicted already.
				_, _ = conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
			}
		}
	}

	process := f.FindServer(nodeName)
	start := time.Now()
	writer, err := client.Connect(f.Context, client.Options{Endpoints: []string{addresses.GRPC}})
	require.NoError(t, err)
	defer writer.Close()
	metrics, err := f.Cluster.Fetch(f.Context, process, "/metrics")
	require.NoError(t, err)
	require.Regexp(t, `\ntwinkv_evicted_connections_total [1-9]`, string(metrics))
	descriptorCount, err := strconv.Atoi(regexp.MustCompile(`\nprocess_open_fds (\d+)\n`).FindStringSubmatch(string(metrics))[1])
	require.NoError(t, err)
	require.Less(t, descriptorCount, descriptorLimit*3/4)
	t.Logf("descriptor count=%d; new gRPC and HTTP clients were served in %s", descriptorCount, time.Since(start))

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-2"))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-2"))
	for index := range 100 { // Enough for a checkpoint.
		_, err := writer.Put(f.Context, fmt.Append(nil, "key", index), make([]byte, 256<<10))
		require.NoError(t, err)
	}
	require.NoError(t, f.Cluster.WaitUntilReady(f.Context))
	require.NotContains(t, f.Cluster.ReadLogTail(nodeName, 1000), "too many open files")
}
