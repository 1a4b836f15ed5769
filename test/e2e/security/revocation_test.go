package security

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/arbiterrpc"
	"github.com/puvela/twinkv/test/e2e"
)

// countServedPuts repeats a put over one connection until the returned function is called.
func (f *privilegeFixture) countServedPuts(identity, nodeName string) (stop func() int64) {
	transport := &http.Transport{TLSClientConfig: f.loadSource(identity)()}
	ctx, cancel := context.WithCancel(f.Context)
	var servedCount atomic.Int64
	var callers sync.WaitGroup
	callers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+f.file.FindNode(nodeName).Addresses.HTTP+"/v1/kv/"+ownKey, strings.NewReader(identity))
			assert.NoError(f.T, err)
			if response, err := transport.RoundTrip(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
					servedCount.Add(1)
				}
			}
		}
	})
	return func() int64 {
		cancel()
		callers.Wait()
		return servedCount.Load()
	}
}

func TestRestartedNodeServesNoCertificateWhoseRevocationItMissed(t *testing.T) {
	f := startPrivilegeFixture(t)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1"))
	f.RequireRefusal(1, "have not confirmed it", "cert", "revoke", "limited")
	stopPuts := f.countServedPuts("limited", "west-1")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-1"))
	f.RunCommand("cert", "revoke", "limited")
	time.Sleep(reloadDelay)
	require.Zero(t, stopPuts())
	require.Equal(t, "200 own", f.sendRequest(f.loadSource(config.DefaultIdentity), f.node.Addresses.HTTP, "GET /v1/kv/"+ownKey, ""))
}

// Without west-2, the peers are too few to admit west-1. It serves snapshots, and forwards other requests.
// Both controllers stop, because one without a quorum still sends the revoked names.
func TestRestartedNodeLearnsMissedRevocationFromPeers(t *testing.T) {
	f := startPrivilegeFixture(t)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1", "west-2"))
	f.RequireRefusal(1, "have not confirmed it", "cert", "revoke", "limited")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-controller-1", "west-controller-1"))
	stopPuts := f.countServedPuts("limited", "west-1")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-1"))
	f.WaitForLogText("west-1", "serves only snapshots")
	time.Sleep(2 * reloadDelay)
	require.Zero(t, stopPuts())
}

func TestOpenConnectionIsRefusedOnceRevocationReturns(t *testing.T) {
	f := startPrivilegeFixture(t)
	connected, err := client.Connect(f.Context, client.Options{Endpoints: f.file.GetEndpoints(), GetTLSConfig: f.loadSource("limited"), Timeout: time.Second})
	require.NoError(t, err)
	defer connected.Close()
	_, err = connected.Get(f.Context, []byte(ownKey))
	require.NoError(t, err)
	f.RunCommand("cert", "revoke", "limited")
	_, err = connected.Put(f.Context, []byte(ownKey), []byte("revoked"))
	require.Error(t, err)
	require.Equal(t, "200 own", f.sendRequest(f.loadSource(config.DefaultIdentity), f.node.Addresses.HTTP, "GET /v1/kv/"+ownKey, ""))
}

func TestArbiterRefusesRevokedOperator(t *testing.T) {
	t.Parallel()
	f := &privilegeFixture{Fixture: e2e.Start(t, devcluster.Options{TLS: true, HasArbiter: true, ControllersPerSite: 1})}
	f.file = f.LoadConfig()
	sendRequest := func(identity string, request *arbiterpb.Request) (*arbiterpb.State, error) {
		return arbiterrpc.SendRequest(f.Context, rpc.Endpoints{TLS: f.loadSource(identity)}, f.file.Arbiter.Addresses.GRPC, request)
	}
	f.RunWithClusterFile("cert", "issue", "former", "--role=operator")
	f.WaitForStatus((*twinkvv1.Status).GetSyncProvable)
	state, err := sendRequest("former", &arbiterpb.Request{IsQuery: true})
	require.NoError(t, err)
	fence := &arbiterpb.Request{ClusterId: state.ClusterId, Generation: state.Generation, Fence: true}

	require.NoError(t, f.Cluster.KillProcesses(f.Context, config.ArbiterName))
	f.RequireRefusal(1, "have not confirmed it: the arbiter\n", "cert", "revoke", "former")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, config.ArbiterName))
	f.RunCommand("cert", "revoke", "former")
	_, err = sendRequest("former", fence)
	require.Error(t, err)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast, config.ArbiterName))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, config.ArbiterName))
	_, err = sendRequest("former", fence)
	require.Error(t, err)
	state, err = sendRequest(config.DefaultIdentity, &arbiterpb.Request{IsQuery: true})
	require.NoError(t, err)
	require.False(t, state.Fenced)
}

func TestRemovedNodeForwardsNothingAndRefusesRevokedCertificate(t *testing.T) {
	t.Parallel()
	f := &privilegeFixture{Fixture: e2e.Start(t, devcluster.Options{TLS: true, NodeCount: 6, ShardCount: 4, ControllersPerSite: 1})}
	f.file = f.LoadConfig()
	removed := f.file.FindNode("west-3")
	waitForResponse := func(identity, requestLine string, accept func(response string) bool) {
		require.Eventually(t, func() bool {
			return accept(f.sendRequest(f.loadSource(identity), removed.Addresses.HTTP, requestLine, ""))
		}, time.Minute, 50*time.Millisecond, "identity=%s request=%s", identity, requestLine)
	}
	isServed := func(response string) bool { return strings.HasPrefix(response, "200 ") }
	f.RunWithClusterFile("cert", "issue", "former", "--role=operator")
	f.RunCommand("put", ownKey, "own")
	f.RunCommand("node", "drain", removed.Name)
	f.RunCommand("node", "remove", removed.Name)
	waitForResponse("former", "GET /v1/kv/"+ownKey, func(response string) bool { return strings.Contains(response, "the node was removed") })
	waitForResponse("former", "GET /healthz", isServed)
	// A node that reaches no controller does not know of its removal, and forwards with its own certificate.
	forwarder, err := client.Connect(f.Context, client.Options{
		Endpoints: []string{f.file.FindNode("east-1").Addresses.GRPC}, GetTLSConfig: f.loadSource(removed.Name), Timeout: time.Second,
	})
	require.NoError(t, err)
	defer forwarder.Close()
	require.Eventually(t, func() bool {
		_, err := forwarder.Get(f.Context, []byte(ownKey))
		return err != nil && strings.Contains(err.Error(), "the node is not admitted")
	}, time.Minute, 50*time.Millisecond, "the members serve a removed node")
	f.RunCommand("cert", "revoke", "former")
	waitForResponse("former", "GET /healthz", func(response string) bool { return !isServed(response) })

	f.RunCommand("cert", "revoke", removed.Name)
	waitForResponse(config.DefaultIdentity, "GET /v1/status", func(response string) bool {
		return strings.Contains(strings.ReplaceAll(response, " ", ""), `"stale":true`)
	})
}

func TestArbiterLogsFenceAndRefusal(t *testing.T) {
	t.Parallel()
	f := &privilegeFixture{Fixture: e2e.Start(t, devcluster.Options{TLS: true, HasArbiter: true, ControllersPerSite: 1})}
	f.file = f.LoadConfig()
	f.RunWithClusterFile("cert", "issue", "reader", "--role=read")
	for identity, expectedError := range map[string]string{"reader": "permission denied", config.DefaultIdentity: "neither may be zero"} {
		_, err := arbiterrpc.SendRequest(f.Context, rpc.Endpoints{TLS: f.loadSource(identity)}, f.file.Arbiter.Addresses.GRPC, &arbiterpb.Request{Fence: true})
		require.ErrorContains(t, err, expectedError)
	}
	f.file.Nodes = []config.Node{*f.file.Arbiter}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, f.sumAccessLog(), map[string]float64{
			"reader arbiter.fence refused - request_count": 1, "operator arbiter.fence permitted - request_count": 1,
		})
	}, time.Minute, 200*time.Millisecond)
}
