package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/server/servertest"
)

var key, value = []byte("key"), []byte("value")

type executeFunc = func() *command.Response

func startCluster(t *testing.T, options client.Options) (*servertest.Cluster, *client.Client) {
	t.Parallel()
	cluster := servertest.Start(t)
	return cluster, cluster.Connect(options)
}

func requireFailure(t *testing.T, err error, code client.Code, outcome client.Outcome) client.Error {
	t.Helper()
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, err)
	require.Equal(t, outcome, failure.Outcome, err)
	return *failure
}

func requireRequestCounts(t *testing.T, cluster *servertest.Cluster, expectedCounts ...int64) {
	t.Helper()
	for index, expected := range expectedCounts {
		require.Equal(t, expected, cluster.Nodes[index].RequestCount.Load(), "node index=%d", index)
	}
}

func leaveUnanswered(*command.Request, executeFunc) *command.Response { return nil }

// submitPut returns the error of an asynchronous put, which only the router's own deadline ends.
func submitPut(connected *client.Client, timeout time.Duration, options ...client.WriteOption) <-chan error {
	done := make(chan error, 1)
	connected.SubmitTransaction(client.NewPut(key, value, options...), timeout, func(_ client.WriteResult, err error) { done <- err })
	return done
}

func TestLeaderHintIsRemembered(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Leader.Store(3)
	for range 5 {
		_, err := connected.Put(t.Context(), key, value)
		require.NoError(t, err)
	}
	requireRequestCounts(t, cluster, 1, 0, 5, 0)
}

func TestLostResponseIsReplayed(t *testing.T) {
	for name, loseResponse := range map[string]func(*servertest.Node) *command.Response{
		"killed":          func(node *servertest.Node) *command.Response { node.Proxy.Kill(); return nil },
		"silent":          func(node *servertest.Node) *command.Response { node.Proxy.Silent.Store(true); return nil },
		"leadership lost": func(*servertest.Node) *command.Response { return &command.Response{Code: command.CodeLeadershipLost} },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, connected := startCluster(t, client.Options{})
			cluster.Nodes[0].Intercept(func(_ *command.Request, execute executeFunc) *command.Response {
				execute()
				cluster.Leader.Store(2)
				return loseResponse(cluster.Nodes[0])
			})
			result, err := connected.Put(t.Context(), key, value, client.IfAbsent())
			require.NoError(t, err)
			require.True(t, result.Replayed)
			require.EqualValues(t, base.ComputeVersion(1, 1), result.Version)
		})
	}
}

func TestSlowLeaderIsNotAbandoned(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Intercept(leaveUnanswered)
	failure := requireFailure(t, <-submitPut(connected, 2*time.Second), client.CodeTimeout, client.OutcomeUnknown)
	require.NotEmpty(t, failure.RequestID)
	require.Equal(t, int64(1), cluster.Nodes[0].RequestCount.Load())
}

func TestSlowCallbackIsNotSilence(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	second := make(chan (<-chan error))
	connected.SubmitTransaction(client.NewPut(key, value), 0, func(client.WriteResult, error) {
		done := submitPut(connected, 0)
		time.Sleep(2 * time.Second) // The second response waits in the socket for three times the silence limit.
		second <- done
	})
	require.NoError(t, <-<-second)
	requireRequestCounts(t, cluster, 2, 0, 0, 0)
}

func TestSilenceIsNoticedDespiteShortTimeouts(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	require.NoError(t, <-submitPut(connected, 0))
	cluster.Nodes[0].Proxy.Silent.Store(true)
	cluster.Leader.Store(2)
	require.Eventually(t, func() bool { return <-submitPut(connected, 100*time.Millisecond) == nil }, 20*time.Second, time.Millisecond)

	cluster.Nodes[0].Proxy.Silent.Store(false)
	cluster.Leader.Store(1)
	require.NoError(t, <-submitPut(connected, 0), "the node is used again once it answers")
}

func TestSlowHandshakeSucceeds(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Proxy.ConnectDelay.Store(int64(time.Second))
	require.NoError(t, <-submitPut(connected, 0), "a handshake that is slower than the silence limit must finish in a later attempt")
}

func TestRefusalsAreNotApplied(t *testing.T) {
	for refusal, expected := range map[command.Code]client.Code{
		command.CodeOverloaded:           client.CodeOverloaded,
		command.CodeSecondaryUnavailable: client.CodeSecondaryUnavailable,
		command.CodeNoMajority:           client.CodeNoMajority,
		command.CodeNotServing:           client.CodeUnavailable,
	} {
		t.Run(string(expected), func(t *testing.T) {
			cluster, connected := startCluster(t, client.Options{})
			cluster.Nodes[0].RefuseAll(refusal)
			requireFailure(t, <-submitPut(connected, time.Second, client.RequireBothSites()), expected, client.OutcomeNotApplied)
			isFinal := refusal == command.CodeOverloaded || refusal == command.CodeSecondaryUnavailable
			require.Equal(t, isFinal, cluster.Nodes[0].RequestCount.Load() == 1)
		})
	}
}

func TestUnsentRequestIsNotApplied(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	cluster.Nodes[0].Proxy.Silent.Store(true)
	for _, node := range cluster.Nodes[1:] {
		node.Proxy.Kill()
	}
	requireFailure(t, <-submitPut(connected, 3*time.Second), client.CodeUnavailable, client.OutcomeNotApplied)
}

func TestClientFollowsPromotion(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	require.NoError(t, <-submitPut(connected, 0))
	promoted := *cluster.Nodes[0].GetTopology()
	promoted.Generation, promoted.Layouts = 2, slices.Repeat([]topology.Layout{{3, 4}}, servertest.ShardCount)
	cluster.Nodes[2].Topology.Store(&promoted)
	cluster.Nodes[3].Topology.Store(&promoted)
	cluster.Nodes[0].RefuseAll(command.CodeNotServing)
	cluster.Nodes[1].RefuseAll(command.CodeNotServing)
	cluster.Nodes[2].Intercept(func(_ *command.Request, execute executeFunc) *command.Response {
		response := execute()
		response.StateID = 5
		return response
	})
	result, err := connected.Put(t.Context(), key, value)
	require.NoError(t, err)
	require.Equal(t, client.ModeAsync, result.Mode)
	require.Equal(t, uint32(2), connected.GetGeneration())
	require.Equal(t, uint64(5), connected.GetHighestStateID())

	// The old primary answers again, and every other node points to it.
	cluster.Nodes[0].Intercept(nil)
	cluster.Nodes[2].Intercept(nil)
	// The code depends on whether a retry is in flight at the deadline. TestOldGenerationCannotAcknowledge checks it.
	require.True(t, client.IsOutcomeUnknown(<-submitPut(connected, time.Second)))
	_, err = connected.Get(withTimeout(t, time.Second), key)
	require.Error(t, err)
	require.Equal(t, uint64(5), connected.GetHighestStateID())
}

func withTimeout(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestNewerTopologyIsFetched(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	complete := *cluster.Nodes[0].GetTopology()
	partial := complete
	partial.Nodes = complete.Nodes[:3]
	cluster.Nodes[0].Topology.Store(&partial)
	connected := cluster.Connect(client.Options{})
	complete.Version++
	cluster.Nodes[0].Topology.Store(&complete)
	cluster.Leader.Store(4)
	require.NoError(t, <-submitPut(connected, 0))
}

func TestCancellation(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	cluster.Nodes[0].Intercept(func(*command.Request, executeFunc) *command.Response { cancel(); return nil })
	for _, expected := range []client.Outcome{client.OutcomeUnknown, client.OutcomeNotApplied} {
		_, err := connected.Put(ctx, key, value)
		requireFailure(t, err, client.CodeCanceled, expected)
		require.ErrorIs(t, err, context.Canceled)
	}
	require.Equal(t, int64(1), cluster.Nodes[0].RequestCount.Load())
}

func TestPendingSizeAndClose(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{MaxPendingSize: 600})
	require.NoError(t, <-submitPut(connected, 0))
	cluster.Nodes[0].Intercept(leaveUnanswered)
	pending := submitPut(connected, 0)
	requireFailure(t, <-submitPut(connected, 0), client.CodeOverloaded, client.OutcomeNotApplied)
	connected.Close()
	requireFailure(t, <-pending, client.CodeClosed, client.OutcomeUnknown)
	requireFailure(t, <-submitPut(connected, 0), client.CodeClosed, client.OutcomeNotApplied)
}

func TestConnectNeedsOneAdmittedEndpoint(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	cluster.Nodes[0].Topology.Store(nil)
	endpoints := []string{cluster.Nodes[0].Addresses.GRPC, cluster.Nodes[0].Addresses.Stream}
	_, err := client.Connect(withTimeout(t, 500*time.Millisecond), client.Options{Endpoints: endpoints})
	requireFailure(t, err, client.CodeUnavailable, client.OutcomeNotApplied)
	connected := cluster.Connect(client.Options{Endpoints: append(endpoints, cluster.Nodes[3].Addresses.GRPC)})
	require.Equal(t, servertest.ShardCount, connected.GetShardCount())
}

// TestOutcomesAreTruthfulUnderChurn writes unique keys with short deadlines while leadership moves and
// responses are lost, and compares every outcome with the store.
func TestOutcomesAreTruthfulUnderChurn(t *testing.T) {
	cluster, connected := startCluster(t, client.Options{ConnectionsPerNode: 3})
	var attemptCount atomic.Uint32
	for _, node := range cluster.Nodes {
		node.Intercept(func(_ *command.Request, execute executeFunc) *command.Response {
			switch attemptCount.Add(1) % 7 {
			case 0:
				execute()
				return &command.Response{Code: command.CodeLeadershipLost}
			case 1, 2:
				return &command.Response{Code: command.CodeNotLeader, Leader: node.ID%4 + 1}
			case 3:
				return &command.Response{Code: command.CodeOverloaded}
			default:
				return execute()
			}
		})
	}
	outcomes := make([]error, 4000)
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for index := writer; index < len(outcomes); index += 8 {
				ctx := withTimeout(t, 10*time.Microsecond<<(index/8%16))
				_, outcomes[index] = connected.Put(ctx, fmt.Append(nil, index), value, client.IfAbsent())
			}
		})
	}
	writers.Wait()
	for _, node := range cluster.Nodes {
		node.Intercept(nil)
	}
	for index, outcome := range outcomes {
		_, err := connected.Get(t.Context(), fmt.Append(nil, index))
		assert.NotEqual(t, client.CodeConditionFailed, client.GetCode(outcome), "index=%d was applied twice", index)
		if outcome == nil {
			require.NoError(t, err)
		} else if !client.IsOutcomeUnknown(outcome) {
			require.Equal(t, client.CodeNotFound, client.GetCode(err), "index=%d failed with %v", index, outcome)
		}
	}
	require.Contains(t, outcomes, nil)
	require.True(t, slices.ContainsFunc(outcomes, client.IsOutcomeUnknown))
}
