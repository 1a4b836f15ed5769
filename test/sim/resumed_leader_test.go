package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/wire"
)

// The shard loses its secondary replicas while its leader is paused. The controller still has its earlier list of shards.
func TestResumedLeaderDoesNotRestorePromotionReadiness(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		c.Network.Filter = func(frame *Frame) bool { return frame.To != a || frame.Header.Kind != wire.KindShardMessages }
		a.Pause()
		c.RunFor(2 * time.Second)
		defer c.Network.Block([]*Process{s, l}, c.GetNodes())()
		c.RunFor(1500 * time.Millisecond)
		a.Resume()
		for range 100 {
			c.RunFor(10 * time.Millisecond)
			status, err := b.CallAdmin(&twinkvv1.GetStatusRequest{})
			require.NoError(t, err)
			require.False(t, status.(*twinkvv1.Status).PromotionReady)
		}
	})
}
