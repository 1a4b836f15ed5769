package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// startPromotedGeneration gives the nodes the topology of generation 2, and the leader the check of claims that follows it.
func startPromotedGeneration(cluster *servertest.Cluster) {
	promoted, promotedAt := *cluster.Nodes[0].GetTopology(), time.Now()
	promoted.Generation, promoted.ClusterVersion = 2, version.V6
	cluster.Nodes[0].Intercept(func(request *command.Request, execute func() *command.Response) *command.Response {
		if request.Command != nil && request.Claim.Token.GetGeneration() < promoted.Generation {
			return &command.Response{Code: command.CodeNotServing, ClaimRefusal: recoverytoken.Refusal{Age: time.Since(promotedAt)}}
		}
		return execute()
	})
	for _, node := range cluster.Nodes {
		node.Topology.Store(&promoted)
	}
}

// A request follows the promotion on each connection. The server cannot tell whether TCP has delayed it.
func TestWriteWithoutTokenIsAsOldAsItsHTTPConnection(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	openConnection := func() net.Conn {
		connection, err := net.Dial("tcp", cluster.Nodes[1].Addresses.HTTP)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	sendPut := func(connection net.Conn, header string) (status int, isLast bool) {
		_, err := fmt.Fprintf(connection, "PUT /v1/kv/key HTTP/1.1\r\nHost: localhost\r\n%s\r\n", header)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode, response.Close
	}
	withID, withoutID, idle := openConnection(), openConnection(), openConnection()
	status, isLast := sendPut(idle, "")
	require.Equal(t, []any{http.StatusOK, false}, []any{status, isLast})
	time.Sleep(1500 * time.Millisecond)
	startPromotedGeneration(cluster)

	require.NoError(t, idle.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	status, isLast = sendPut(withID, "Idempotency-Key: late\r\n")
	require.Equal(t, []any{http.StatusServiceUnavailable, true}, []any{status, isLast})
	status, isLast = sendPut(withoutID, "")
	require.Equal(t, []any{http.StatusOK, true}, []any{status, isLast})
	time.Sleep(50 * time.Millisecond) // The kernel dates a connection to within its tick.
	status, isLast = sendPut(openConnection(), "Idempotency-Key: late\r\n")
	require.Equal(t, []any{http.StatusOK, false}, []any{status, isLast})
}

func TestRecoveryMovesGRPCCallsToNewConnection(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	connection, err := rpc.Endpoints{}.Dial(cluster.Nodes[1].Addresses.GRPC)
	require.NoError(t, err)
	defer connection.Close()
	service := twinkvv1.NewKVClient(connection)
	_, err = service.Put(t.Context(), &twinkvv1.PutRequest{Key: []byte("key")})
	require.NoError(t, err)
	delayed, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, twinkvv1.KV_Put_FullMethodName)
	require.NoError(t, err)
	time.Sleep(50 * time.Millisecond)
	startPromotedGeneration(cluster)

	require.Eventually(t, func() bool { return connection.GetState() != connectivity.Ready }, time.Minute, 10*time.Millisecond)
	put := &twinkvv1.PutRequest{Key: []byte("key"), RequestId: []byte("late")}
	require.NoError(t, delayed.SendMsg(put))
	require.ErrorContains(t, delayed.RecvMsg(&twinkvv1.WriteResponse{}), "before a promotion")
	time.Sleep(50 * time.Millisecond)
	_, err = service.Put(t.Context(), put)
	require.NoError(t, err)
}
