package operations

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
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
	cluster := devtest.StartCluster(t, devcluster.Options{BinaryPath: binaryPath, ControllersPerSite: 1, CacheSize: 16 << 20})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	file, err := cluster.LoadConfig()
	require.NoError(t, err)
	addresses := file.FindNode(nodeName).Addresses
	for _, address := range []string{addresses.HTTP, addresses.GRPC, addresses.Stream, addresses.Peer} {
		for range idleCount {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			if address == addresses.HTTP {
				// After a request the connection has a timeout of minutes. The write fails if it is evicted already.
				_, _ = conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
			}
		}
	}

	processes, err := cluster.ListProcesses(nodeName)
	require.NoError(t, err)
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processes[0].PID))
	require.NoError(t, err)
	require.Less(t, len(descriptors), descriptorLimit*3/4)
	start := time.Now()
	writer, err := client.Connect(ctx, client.Options{Endpoints: []string{addresses.GRPC}})
	require.NoError(t, err)
	defer writer.Close()
	metrics, err := cluster.Fetch(ctx, processes[0], "/metrics")
	require.NoError(t, err)
	require.Regexp(t, `\ntwinkv_evicted_connections_total [1-9]`, string(metrics))
	t.Logf("descriptor count=%d; new gRPC and HTTP clients were served in %s", len(descriptors), time.Since(start))

	require.NoError(t, cluster.KillProcesses(ctx, "east-2"))
	require.NoError(t, cluster.StartProcesses(ctx, "east-2"))
	for index := range 100 { // Enough for a checkpoint.
		_, err := writer.Put(ctx, fmt.Append(nil, "key", index), make([]byte, 256<<10))
		require.NoError(t, err)
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	require.NotContains(t, cluster.ReadLogTail(nodeName, 1000), "too many open files")
}
