package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestSilentNodeDelaysOnlyFirstBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := newOfflineCaller(t)
		caller.topology.Nodes[0].Role = topology.RoleStorage
		var isResumed atomic.Bool
		call := func(attempt *nodeAttempt) error {
			if isResumed.Load() {
				time.Sleep(holdTimeout / 2)
			} else {
				<-attempt.ctx.Done()
			}
			return attempt.ctx.Err()
		}
		stopRenewal := caller.renewLease(t.Context(), call)
		time.Sleep(holdRenewalInterval + time.Millisecond)
		startedAt := time.Now()
		stopRenewal()
		stopRenewal = caller.renewLease(t.Context(), call)
		defer stopRenewal()
		require.Less(t, time.Since(startedAt), time.Second)

		isResumed.Store(true)
		time.Sleep(3 * holdTimeout)
		caller.broadcastCall(t.Context(), func(attempt *nodeAttempt) error {
			assert.NoError(t, call(attempt), "a slow node regains holdTimeout")
			return nil
		})
	})
}
