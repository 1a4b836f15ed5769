package server_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestIdleProxyLogsOutageAndEndsAfterClusterChange(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "proxy.log"))
	require.NoError(t, err)
	defer logFile.Close()
	failures := make(chan error, 1)
	proxy, err := server.StartProxy(server.ProxyOptions{
		Addresses: topology.Addresses{GRPC: "127.0.0.1:0", HTTP: "127.0.0.1:0"}, Client: cluster.Connect(client.Options{}),
		Logger: slog.New(slog.NewTextHandler(logFile, nil)), HandleFailure: func(err error) { failures <- err },
	})
	require.NoError(t, err)
	defer proxy.Close()
	replacement := *cluster.Nodes[0].Topology.Load()
	replacement.ClusterID++
	for _, node := range cluster.Nodes {
		node.Topology.Store(nil)
	}
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(log), "reaches no node")
	}, time.Minute, 10*time.Millisecond)
	require.Empty(t, failures)

	for _, node := range cluster.Nodes {
		node.Topology.Store(&replacement)
	}
	require.Eventually(t, func() bool { return len(failures) > 0 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, client.CodeClusterChanged, client.GetCode(<-failures))
}

func TestWriteForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	for clusterID, expectedStatus := range map[string]int{"7": http.StatusOK, "8": http.StatusPreconditionFailed, "7,8": http.StatusPreconditionFailed} {
		request, err := http.NewRequest(http.MethodDelete, "http://"+node.Addresses.HTTP+"/v1/kv/key", nil)
		require.NoError(t, err)
		request.Header.Set("If-Twinkv-Cluster-Id", clusterID)
		previousCount := node.RequestCount.Load()
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, "7", response.Header.Get("Twinkv-Cluster-Id"))
		require.Equal(t, expectedStatus == http.StatusOK, node.RequestCount.Load() > previousCount)
	}
}
