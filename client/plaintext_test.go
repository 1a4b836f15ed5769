package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/net/router/streamdriver"
	"github.com/puvela/twinkv/internal/net/rpc"
)

func TestShardMapBeyondLoopbackNeedsTLS(t *testing.T) {
	message := &twinkvv1.ShardMap{
		Generation: 1, Layouts: []uint32{1, 0, 0, 0},
		Nodes: []*twinkvv1.ShardMapNode{{Id: 1, StreamAddress: "node.invalid:7402", GrpcAddress: "127.0.0.1:7400"}},
	}
	fetcher := newRefresher(rpc.Endpoints{})
	fetcher.router = router.New(router.Options{Environment: streamdriver.New(nil)}) // It cannot dial.
	defer fetcher.router.Close()
	require.ErrorContains(t, fetcher.adoptShardMap(message), "needs TLS")
	fetcher.endpoints.AllowPlaintext = true
	require.NoError(t, fetcher.adoptShardMap(message))
}
