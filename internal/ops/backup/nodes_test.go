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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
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

func TestCallerFindsShardOutsideLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const layoutNode, removedNode, secondaryNode, silentNode, leader base.NodeID = 1, 2, 3, 4, 5
		caller := newOfflineCaller(t)
		caller.topology.Nodes = []topology.Node{
			{ID: layoutNode, Role: topology.RoleStorage},
			{ID: removedNode, Role: topology.RoleStorage, State: topology.NodeRemoved},
			{ID: secondaryNode, Role: topology.RoleStorage, Site: 1},
			{ID: silentNode, Role: topology.RoleStorage},
			{ID: leader, Role: topology.RoleStorage},
		}
		caller.failedAt[silentNode] = time.Now()
		var calledNodes []base.NodeID
		call := func(attempt *nodeAttempt) error {
			if calledNodes = append(calledNodes, attempt.node); attempt.node != leader {
				return status.Error(codes.Unavailable, "node has no replica")
			}
			return nil
		}
		require.NoError(t, caller.callReplica(t.Context(), 0, time.Time{}, call))
		require.Contains(t, calledNodes, secondaryNode, "a replica outside the layout may have the secondary site's only copy")
		require.Subset(t, []base.NodeID{layoutNode, secondaryNode, leader}, calledNodes)

		calledNodes = nil
		require.NoError(t, caller.callLeader(t.Context(), 0, call))
		require.Subset(t, []base.NodeID{layoutNode, leader}, calledNodes)

		calledNodes = nil
		require.NoError(t, caller.callLeader(t.Context(), 0, call))
		require.Equal(t, []base.NodeID{leader}, calledNodes)

		calledNodes, caller.topology.Layouts[0][0] = nil, silentNode
		require.NoError(t, caller.callReplica(t.Context(), 0, time.Time{}, call))
		require.NotContains(t, calledNodes, silentNode)
	})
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
