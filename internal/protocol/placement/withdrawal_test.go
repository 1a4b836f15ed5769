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
	getActionAfter := func(delay time.Duration, index int) FullDiskAction {
		now = now.Add(delay)
		policy.Update(now, layouts, nodes, func(base.ShardID) bool { return isServed })
		return policy.GetAction(nodes[index].ID)
	}
	require.Equal(t, FullDiskWithdraw, getActionAfter(time.Second, 0))
	require.Equal(t, FullDiskRefuse, getActionAfter(0, 3), "the secondary site has two nodes")

	nodes[1].IsUp = false
	require.Equal(t, FullDiskAccept, getActionAfter(0, 0), "its mate is down")
	nodes[0].IsUp, nodes[0].IsWithdrawn, isServed = false, true, false
	require.Equal(t, FullDiskWithdraw, getActionAfter(0, 0), "the shards may still elect leaders")
	require.Equal(t, FullDiskAccept, getActionAfter(timing.WithdrawalTimeout, 0))
	nodes[0].IsUp, nodes[0].IsWithdrawn, nodes[1].IsUp, isServed = true, false, true, true
	require.Equal(t, FullDiskAccept, getActionAfter(timing.WithdrawalRetryInterval/2, 0))
	require.Equal(t, FullDiskWithdraw, getActionAfter(timing.WithdrawalRetryInterval/2, 0))

	for index := range nodes {
		nodes[index].HasReplicaLimit, nodes[index].ReplicaLimit = true, sharedShardCount-1
	}
	require.Equal(t, FullDiskRefuse, getActionAfter(0, 0), "the other disks cannot hold its replicas")
}
