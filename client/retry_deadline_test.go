package client_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/stream"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// runWithSimulatedClock is for calls that retry until their deadline. Every answer arrives in zero time. On a real
// clock, the last retry can be unanswered at the deadline, and the call then correctly fails with CodeTimeout.
func runWithSimulatedClock(t *testing.T, test func(*testing.T, *servertest.Cluster, *client.Client)) {
	t.Parallel()
	cluster := servertest.Start(t)
	synctest.Test(t, func(t *testing.T) {
		servers := map[base.NodeID]*stream.Server{}
		for _, node := range cluster.Nodes {
			servers[node.ID] = stream.NewServer(node, semaphore.NewWeighted(1<<30))
			t.Cleanup(servers[node.ID].Close)
		}
		requestRouter := router.New(router.Options{
			Environment: streamdriver.New(func(_ context.Context, node topology.Node) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				servers[node.ID].AddConnection(serverEnd)
				return clientEnd, nil
			}),
			RequestRefresh: func(base.NodeID) {}, ConnectionsPerNode: 1, MaxPendingSize: 1 << 30,
		})
		requestRouter.SetTopology(cluster.Nodes[0].GetTopology(), cluster.Nodes[0].GetSettings().MaxWriteStall)
		connected := client.NewEmbedded(requestRouter)
		t.Cleanup(connected.Close)
		test(t, cluster, connected)
	})
}

func TestBlockedShardIsRetried(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T, cluster *servertest.Cluster, connected *client.Client) {
		cluster.Nodes[0].RefuseAll(command.CodeSecondaryUnavailable)
		requireFailure(t, <-submitPut(connected, time.Second), client.CodeSecondaryUnavailable, client.OutcomeNotApplied)
		require.Greater(t, int(cluster.Nodes[0].RequestCount.Load()), 1)
	})
}

func TestUnansweredRetryOfBlockedShardIsUnknown(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T, cluster *servertest.Cluster, connected *client.Client) {
		cluster.Nodes[0].RefuseAll(command.CodeSecondaryUnavailable)
		pending := submitPut(connected, time.Second)
		time.Sleep(500 * time.Millisecond)
		cluster.Nodes[0].Intercept(leaveUnanswered)
		requireFailure(t, <-pending, client.CodeTimeout, client.OutcomeUnknown)
	})
}

func TestAppendedAttemptMakesLaterFailureUnknown(t *testing.T) {
	rejection := command.Response{Result: command.Result{Status: command.StatusConditionFailed}}
	replicatedRejection := rejection
	replicatedRejection.BothSites = true
	for name, test := range map[string]struct {
		later   command.Response
		code    client.Code
		outcome client.Outcome
	}{
		"no majority":             {command.Response{Code: command.CodeNoMajority}, client.CodeNoMajority, client.OutcomeUnknown},
		"overloaded":              {command.Response{Code: command.CodeOverloaded}, client.CodeUnavailable, client.OutcomeUnknown},
		"secondary unavailable":   {command.Response{Code: command.CodeSecondaryUnavailable}, client.CodeSecondaryUnavailable, client.OutcomeUnknown},
		"rejection in one site":   {rejection, client.CodeConditionFailed, client.OutcomeUnknown},
		"rejection in both sites": {replicatedRejection, client.CodeConditionFailed, client.OutcomeNotApplied},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T, cluster *servertest.Cluster, connected *client.Client) {
				cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response {
					if cluster.Nodes[0].RequestCount.Load() == 1 {
						return &command.Response{Code: command.CodeLeadershipLost}
					}
					return new(test.later)
				})
				failure := requireFailure(t, <-submitPut(connected, time.Second, client.WithRequestID([]byte("id"))), test.code, test.outcome)
				require.Equal(t, "id", string(failure.RequestID))
			})
		})
	}
}

func TestOldGenerationCannotAcknowledge(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T, cluster *servertest.Cluster, connected *client.Client) {
		original := cluster.Nodes[0].GetTopology()
		promoted := *original
		promoted.Generation = 2
		cluster.Nodes[0].Topology.Store(&promoted)
		require.NoError(t, <-submitPut(connected, time.Second))
		cluster.Nodes[0].Topology.Store(original)
		requireFailure(t, <-submitPut(connected, time.Second), client.CodeUnavailable, client.OutcomeUnknown)
	})
}
