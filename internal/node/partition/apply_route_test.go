package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/storage/kv"
)

func TestLedShardsHaveTheirOwnApplyQueue(t *testing.T) {
	c := newTestCluster(t)
	require.True(t, c.leader.getApplyQueue(0).isForeground)
	require.False(t, c.secondary.getApplyQueue(0).isForeground)
}

func TestShardChangesApplyQueueOnlyWithoutUnfinishedOperations(t *testing.T) {
	c := newTestCluster(t)
	m := c.secondary
	r, followerQueue := m.findReplica(0), m.getApplyQueue(0)
	followerQueue.addUpdate(func(*kv.Batch) error { return nil })
	r.setLed(true)
	require.Same(t, followerQueue, r.getApplyQueue(), "an operation waits")

	followerQueue.addBarrier(nil, nil)
	m.SubmitApplyTasks()
	m.getApplyQueue(1).addUpdate(func(*kv.Batch) error { return nil })
	require.Same(t, followerQueue, r.getApplyQueue(), "an operation runs")

	c.runFor(2 * lazyDelay)
	require.True(t, r.getApplyQueue().isForeground)
}
