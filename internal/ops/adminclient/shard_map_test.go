package adminclient

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/net/rpc"
)

type shardMapServer struct {
	twinkvv1.UnimplementedKVServer
	version       uint64
	mayBeOutdated bool
}

func (s shardMapServer) GetShardMap(context.Context, *twinkvv1.GetShardMapRequest) (*twinkvv1.ShardMap, error) {
	return &twinkvv1.ShardMap{Generation: 1, Version: s.version, MayBeOutdated: s.mayBeOutdated}, nil
}

func TestBackupUsesNewestShardMap(t *testing.T) { checkNewestShardMap(t, false) }

func TestBackupUsesNewestUnconfirmedShardMap(t *testing.T) { checkNewestShardMap(t, true) }

func checkNewestShardMap(t *testing.T, mayBeOutdated bool) {
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]*bufconn.Listener{}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return listeners[address].DialContext(ctx)
		}
		endpoints := rpc.Endpoints{
			Addresses: []string{"outdated:1", "silent:1", "newest:1"}, AllowPlaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		}
		for index, address := range endpoints.Addresses {
			listener, server := bufconn.Listen(1<<16), grpc.NewServer()
			twinkvv1.RegisterKVServer(server, shardMapServer{version: uint64(index), mayBeOutdated: mayBeOutdated})
			if listeners[address] = listener; address != "silent:1" {
				go func() { _ = server.Serve(listener) }()
			}
			t.Cleanup(server.Stop)
		}
		shardMap, err := Client{DialTimeout: time.Minute}.FetchShardMap(t.Context(), endpoints)
		require.NoError(t, err)
		require.EqualValues(t, 2, shardMap.Version)
	})
}
