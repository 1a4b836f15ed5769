package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
)

// newOfflineCaller returns a caller of one shard on one node. Its connections stay idle.
func newOfflineCaller(t *testing.T) *nodeCaller {
	caller, _ := newNodeCaller(t.Context(), Cluster{
		FetchShardMap: func(context.Context) (*twinkvv1.ShardMap, error) { return nil, context.Canceled },
		Dial: func(address string) (*grpc.ClientConn, error) {
			return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		},
	}, Options{RetryTimeout: time.Minute})
	t.Cleanup(caller.closeConnections)
	caller.topology = &topology.Topology{Nodes: []topology.Node{{ID: 1}}, Layouts: []topology.Layout{{1}}}
	return caller
}

func TestCallerFollowsNewAddressOfNode(t *testing.T) {
	caller := newOfflineCaller(t)
	node := &caller.topology.Nodes[0]
	for _, node.Addresses.GRPC = range []string{"old.invalid:1", "new.invalid:1"} {
		connection, err := caller.getConnection(node)
		require.NoError(t, err)
		require.Equal(t, node.Addresses.GRPC, connection.Target())
	}
}

func TestSlowReadGetsLongerTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, newOfflineCaller(t).callReplica(t.Context(), 0, time.Time{}, func(attempt *nodeAttempt) error {
			select {
			case <-attempt.ctx.Done():
			case <-time.After(3 * responseTimeout):
			}
			return status.FromContextError(attempt.ctx.Err()).Err()
		}))
	})
}
