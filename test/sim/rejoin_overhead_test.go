package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
)

// Without compression, the Raft messages of a rejoin have about 1,100 bytes for each shard.
func TestRejoinSendsFewRaftBytesPerShard(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 2, ShardCount: 256}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.Promote(c.DestroySite(east))
		linkSize := 0
		c.Network.Filter = func(frame *Frame) bool {
			if frame.Header.Kind == wire.KindShardMessages && frame.From.Spec.Site != frame.To.Spec.Site {
				linkSize += len(frame.data)
			}
			return true
		}
		c.Rejoin(east)
		c.WaitUntilSettled()
		t.Logf("bytes per shard: %d", linkSize/c.Options.ShardCount)
		require.Less(t, linkSize/c.Options.ShardCount, 450)
		c.CheckReplicas()
	})
}
