package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestRunningClientFollowsMaxWriteStall(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	connected := cluster.Connect(client.Options{})
	cluster.MaxWriteStall.Store(int64(100 * time.Second))
	require.NoError(t, <-submitPut(connected, 0))
	require.Equal(t, 90*time.Second, connected.GetMaxTimeout())

	// The first refusal shortens the running call.
	cluster.MaxWriteStall.Store(int64(time.Second))
	for _, node := range cluster.Nodes {
		node.RefuseAll(command.CodeNotLeader)
	}
	start := time.Now()
	require.Error(t, <-submitPut(connected, 0))
	require.Less(t, time.Since(start), 30*time.Second)
}

func TestConnectRetriesUntilConnectTimeout(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	admitted := node.Topology.Swap(nil)
	defer time.AfterFunc(10500*time.Millisecond, func() { node.Topology.Store(admitted) }).Stop()
	connected, err := client.Connect(t.Context(), client.Options{Endpoints: []string{node.Addresses.GRPC}, ConnectTimeout: time.Minute})
	require.NoError(t, err)
	connected.Close()
}

func TestLongContextDoesNotExtendConnect(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	node.Topology.Store(nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Connect(ctx, client.Options{Endpoints: []string{node.Addresses.GRPC}})
	require.Equal(t, client.CodeUnavailable, client.GetCode(err))
	require.NoError(t, ctx.Err())
}

func TestNoCallOutlivesItsRequestID(t *testing.T) {
	cluster := servertest.Start(t)
	cluster.MaxWriteStall.Store(int64(30 * time.Minute))
	var timeout atomic.Int64
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		timeout.Store(int64(request.Timeout))
		return execute()
	})
	_, err := cluster.Connect(client.Options{}).Put(t.Context(), []byte("key"), nil)
	require.NoError(t, err)
	require.InDelta(t, 3*time.Minute, timeout.Load(), float64(30*time.Second))
}
