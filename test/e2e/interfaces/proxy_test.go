package interfaces_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/test/e2e"
)

func connectProxyDrivers(t testing.TB, proxy e2e.Proxy) []namedDriver {
	return []namedDriver{{newGRPCDriver(t, proxy.GRPCAddress), "grpc"}, {httpDriver{"http://" + proxy.HTTPAddress}, "http"}}
}

// requireResponse sends a GET request to proxy, and returns the body. An empty host selects the default Host header.
func requireResponse(t *testing.T, expectedStatus int, proxy e2e.Proxy, host, path string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+proxy.HTTPAddress+path, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "path=%s: %s", path, body)
	return string(body)
}

func TestProxyOperationsAndEvidence(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{Settings: topology.Settings{AsyncAfter: 2 * time.Second}})
	proxy := f.StartProxy()
	drivers := connectProxyDrivers(t, proxy)
	runChecks(t, drivers, map[string]func(checker){
		"single key": checkSingleKey, "conditions": checkConditions, "request ID": checkRequestID, "transaction": checkTransaction,
		"batch": checkBatch, "scan": checkScan, "limits": checkLimits, "counters": checkCounters, "expiry": checkExpiry,
	})
	for _, path := range []string{"/healthz", "/readyz", "/v1/status"} {
		requireResponse(t, http.StatusOK, proxy, "", path)
	}

	metrics := requireResponse(t, http.StatusOK, proxy, "", "/metrics")
	require.Contains(t, metrics, `twinkv_proxy_request_duration_seconds_count{method="Scan"}`)
	require.Contains(t, metrics, `twinkv_proxy_request_errors_total{code="condition_failed",method="Commit"}`)

	// Only the proxy can tell the secondary site of the async state.
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	// The status shows the state before the leaders activate it. Ordinary writes wait until they have.
	runChecks(t, drivers, map[string]func(checker){"async batch": checkBatch})
	runChecks(t, drivers, map[string]func(checker){"link cut": checkWritesWithoutSecondary})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	requireAnswersDuringOutage(t, drivers[0])
	requireResponse(t, http.StatusServiceUnavailable, proxy, "", "/readyz")
	requireResponse(t, http.StatusOK, proxy, "", "/healthz")
	require.Contains(t, requireResponse(t, http.StatusOK, proxy, "", "/metrics"), "\ntwinkv_proxy_highest_state_id 2\n")
	f.RequireRefusal(1, "a client has told node", "dr", "fence", "--confirm-primary-fenced", "dev", "--highest-acked-state-id=1")
}

// requireAnswersDuringOutage makes more calls on one connection than a node admits. The proxy answers each after 9 s,
// so a call that had to wait for another would be canceled.
func requireAnswersDuringOutage(t *testing.T, through driver) {
	// A deadline would reach the proxy, and shorten its timeout.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(16*time.Second, cancel).Stop()
	failures := make([]error, 1500)
	var calls sync.WaitGroup
	for index := range failures {
		calls.Go(func() { _, failures[index] = through.WriteKey(ctx, client.NewPut([]byte("key"), nil)) })
	}
	calls.Wait()
	require.NoError(t, ctx.Err())
	for _, err := range failures {
		require.NotEmpty(t, client.GetCode(err), err)
	}
}

func TestProxyCallsSucceedWhileNodeHangs(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{})
	proxy := f.StartProxy()
	loads := map[string]*e2e.Load{
		workload.InterfaceGRPC: f.StartInterfaceLoad(300, workload.InterfaceGRPC, proxy.GRPCAddress),
		workload.InterfaceHTTP: f.StartInterfaceLoad(300, workload.InterfaceHTTP, proxy.HTTPAddress),
	}
	runChecks(t, connectProxyDrivers(t, proxy), map[string]func(checker){"batch": checkBatch})
	require.NoError(t, f.Cluster.PauseProcesses(f.Context, "east-1"))
	f.WaitForNode("east-1", func(node *twinkvv1.NodeStatus) bool { return node.Health != "up" })
	for name, load := range loads {
		report, _ := load.VerifyHistory()
		require.Zero(t, report.ErrorCount, name)
		t.Logf("interface=%s: write_count=%d max_stall_ms=%.0f", name, report.WriteCount, report.MaxStall)
	}
}

func TestProxyKeepsRoleLimits(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true})
	f.RunCommand("put", "key", "value")
	f.RunWithClusterFile("cert", "issue", "reader", "--role", "read")
	reader, operator := f.StartProxy("--identity", "reader"), f.StartProxy()
	for _, named := range connectProxyDrivers(t, reader) {
		checker{named, t}.requireRefusedWrite(client.CodeForbidden, client.NewDelete([]byte("key")))
		results, err := named.RunBatch(f.Context, []client.Operation{{Transaction: client.NewDelete([]byte("key"))}})
		require.NoError(t, err)
		checker{named, t}.requireRefusal(client.CodeForbidden, results[0].Err)
		item, err := named.Get(f.Context, []byte("key"))
		require.NoError(t, err)
		require.Equal(t, "value", string(item.Value))
	}
	requireResponse(t, http.StatusForbidden, reader, "", "/debug/pprof/")
	requireResponse(t, http.StatusOK, operator, "", "/debug/pprof/")
	requireResponse(t, http.StatusOK, reader, "localhost:7411", "/v1/kv/key")
	requireResponse(t, http.StatusForbidden, reader, "other.invalid:7411", "/v1/kv/key")

	result := devtest.RunCommand(t, nil, "history", "--endpoints", operator.GRPCAddress)
	require.Contains(t, result.Stderr, "unknown service twinkv.v1.Admin")
}

// The command has no endpoints, so it could not listen even if it accepted an address.
func TestProxyRefusesNonLoopbackAddress(t *testing.T) {
	for _, flag := range []string{"--grpc-address", "--http-address"} {
		for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "127.0.0.1"} {
			result := devtest.RunCommand(t, nil, "proxy", "--config", "", flag, address)
			require.Equal(t, 2, result.ExitCode)
			require.Contains(t, result.Stderr, "expected a loopback host:port")
		}
	}
}

func TestExpiryOfProxyCertificateIsExportedAndNamed(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true, ShardCount: 1, ControllersPerSite: 1})
	f.RunWithClusterFile("cert", "issue", "ledger", "--role=write", "--lifetime=15s")
	proxy := f.StartProxy("--identity=ledger")
	requireResponse(t, http.StatusNotFound, proxy, "", "/v1/kv/key")
	require.Contains(t, requireResponse(t, http.StatusOK, proxy, "", "/metrics"), "\ntwinkv_certificate_expiry_timestamp_seconds ")
	var nodeMetrics []byte
	for _, node := range f.LoadConfig().Nodes {
		metrics, err := f.Cluster.Fetch(t.Context(), f.FindServer(node.Name), "/metrics")
		require.NoError(t, err)
		nodeMetrics = append(nodeMetrics, metrics...)
	}
	require.Contains(t, string(nodeMetrics), `twinkv_client_certificate_expiry_timestamp_seconds{name="ledger"}`)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		response, err := http.Get("http://" + proxy.HTTPAddress + "/v1/kv/key")
		require.NoError(collector, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collector, err)
		assert.Regexp(collector, "no replica of the shard is reachable.*expired certificate", string(body))
	}, time.Minute, time.Second)
}
