package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

func TestWithdrawalNeedsReplacementAndAvailableShards(t *testing.T) {
	layouts, nodes := addLastNode("abc")
	converge(t, layouts, nodes)
	var policy WithdrawalPolicy
	var now env.Instant
	isServed := true
	isPermittedAfter := func(delay time.Duration, index int) bool {
		now = now.Add(delay)
		policy.Update(now, layouts, nodes, func(base.ShardID) bool { return isServed })
		isPermitted, isKnown := policy.GetPermission(nodes[index].ID)
		require.True(t, isKnown)
		return isPermitted
	}
	require.True(t, isPermittedAfter(time.Second, 0))
	require.False(t, isPermittedAfter(0, 3), "the secondary site has two nodes")

	nodes[1].IsUp = false
	require.False(t, isPermittedAfter(0, 0), "its mate is down")
	nodes[0].IsUp, nodes[0].IsWithdrawn, isServed = false, true, false
	require.True(t, isPermittedAfter(0, 0), "the shards may still elect leaders")
	require.False(t, isPermittedAfter(timing.WithdrawalTimeout, 0))
	nodes[0].IsUp, nodes[0].IsWithdrawn, nodes[1].IsUp, isServed = true, false, true, true
	require.False(t, isPermittedAfter(timing.WithdrawalRetryInterval/2, 0))
	require.True(t, isPermittedAfter(timing.WithdrawalRetryInterval/2, 0))

	for index := range nodes {
		nodes[index].HasReplicaLimit, nodes[index].ReplicaLimit = true, sharedShardCount-1
	}
	require.False(t, isPermittedAfter(0, 0), "the other disks cannot hold its replicas")
}
