package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
)

func TestIdleFollowerRecoversLostCommitMessage(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		for _, follower := range []*Process{b, s, l} {
			group, index := follower.GetGroup(0), a.GetGroup(0).GetLastID().Index+1
			c.Network.Filter = func(frame *Frame) bool {
				return frame.Header.Kind != wire.KindShardMessages || frame.To != follower || group.GetLastID().Index < index
			}
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.RunFor(300 * time.Millisecond)
			c.Network.Filter = nil
			require.Less(t, group.GetCommitIndex(), group.GetLastID().Index)
			c.CheckReplicas()
		}
	})
}
