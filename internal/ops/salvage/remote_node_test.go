package salvage

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"

	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// cutConnection drops its writes from cutTime on.
type cutConnection struct {
	net.Conn
	cutTime time.Time
}

func (c cutConnection) Write(data []byte) (int, error) {
	if time.Now().After(c.cutTime) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSurveyFailsOnlyOnceNodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, cutTime := bufconn.Listen(1<<16), time.Now().Add(5*time.Minute)
		server := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				<-stream.Context().Done()
				return stream.Context().Err()
			}))
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		dialInMemory := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			return cutConnection{connection, cutTime}, err
		})
		connection, err := rpc.Endpoints{AllowPlaintext: true, DialOptions: []grpc.DialOption{dialInMemory}}.DialWithKeepalive("node:1")
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err = RemoteNode{ctx, adminpb.NewSalvageClient(connection)}.SurveyReplica(0)
		require.ErrorContains(t, err, "keepalive")
		require.WithinRange(t, time.Now(), cutTime, cutTime.Add(time.Minute))
	})
}
