package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

func TestLaggingReplicaRefusesSnapshotThatItsNodeKnows(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, NodeCount: 2, ShardCount: 2}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.overwriteAllShards()
		coordinator, learner := c.FindLeader(0), c.GetLayout(1)[topology.SlotLearner]
		require.NotSame(t, coordinator, c.FindLeader(1))
		c.Network.Block([]*Process{learner}, slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool {
			return p == learner || p == coordinator
		}))
		c.overwriteAllShards()
		snapshot := c.CreateSnapshot(time.Minute)
		c.WaitUntil("the learner's node to know the snapshot", time.Minute, func() bool {
			return learner.GetNode().GetSnapshotLineage().HasSnapshot(snapshot)
		})
		learner.WaitForSnapshotCode(snapshot, 1, command.CodeSnapshotUnavailable)
		learner.WaitForSnapshotCode(snapshot, 0, command.CodeOK)
	})
}
