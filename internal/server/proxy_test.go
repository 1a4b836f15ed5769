package server_test

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/server"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// The proxy's client keeps its first cluster ID, and takes the mismatch for an outage. A proxy must serve, exit or log it.
func TestKnownIssueProxyFailsSilentlyAfterRestore(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "proxy.log"))
	require.NoError(t, err)
	defer logFile.Close()
	logger := slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelWarn}))
	proxy, err := server.StartProxy(server.ProxyOptions{
		Addresses: topology.Addresses{GRPC: "127.0.0.1:0", HTTP: "127.0.0.1:0"}, Client: cluster.Connect(client.Options{}),
		Logger: logger, HandleFailure: func(err error) { logger.Error("the proxy exits", "error", err) },
	})
	require.NoError(t, err)
	defer proxy.Close()
	replacement := *cluster.Nodes[0].Topology.Load()
	replacement.ClusterID++
	for _, node := range cluster.Nodes {
		node.Topology.Store(&replacement)
	}

	request, err := http.NewRequest(http.MethodGet, "http://"+proxy.GetAddresses().HTTP+"/v1/kv/absent", nil)
	require.NoError(t, err)
	request.Header.Set("Twinkv-Timeout", "2s")
	var isServing bool
	var log []byte
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		response, err := http.DefaultClient.Do(request)
		require.NoError(collector, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collector, err)
		log, err = os.ReadFile(logFile.Name())
		require.NoError(collector, err)
		if isServing = response.StatusCode == http.StatusNotFound; !isServing {
			assert.Contains(collector, string(body), "cluster ID mismatch")
		}
	}, time.Minute, time.Millisecond)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.True(t, isServing || len(log) > 0, "the proxy neither serves nor logs")
	})
}
