package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

const relayedValueSize = 2000

// countLinkCopies returns a function that converts the bytes of the frames that have reached the secondary site to copies of one value.
func countLinkCopies(c *sim.Cluster) (getCopyCount func() int) {
	size := 0
	c.Network.Filter = func(frame *sim.Frame) bool {
		isReplication := frame.Header.Kind == wire.KindShardMessages || frame.Header.Kind == wire.KindCatchUp
		if isReplication && frame.From.Spec.Site == simtest.East && frame.To.Spec.Site == simtest.West {
			size += len(frame.Data) / relayedValueSize * relayedValueSize
		}
		return true
	}
	return func() int { return size / relayedValueSize }
}

// runRelayTest has no checkpoints, each of which repeats the entries that the learner has not acknowledged.
func runRelayTest(t *testing.T, script func(c *sim.Cluster, leader, voter, learner *sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1, CheckpointSize: 16 << 20}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		script(c, layout[topology.SlotLeader], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner])
	})
}

func requireCurrentLearner(t *testing.T, leader, learner *sim.Process) {
	require.Equal(t, leader.GetGroup(0).GetLastID().Index, learner.GetGroup(0).GetCommitIndex())
}

func TestWriteCrossesLinkOnce(t *testing.T) {
	runRelayTest(t, func(c *sim.Cluster, a, _, l *sim.Process) {
		const writeCount = 20
		getCopyCount := countLinkCopies(c)
		for range writeCount {
			c.RunOperations(time.Second, simtest.NewIncompressiblePut(c, relayedValueSize))
			c.RunFor(200 * time.Millisecond)
		}
		c.RunFor(time.Second)
		require.Equal(t, writeCount, getCopyCount())
		requireCurrentLearner(t, a, l)
	})
}

func TestLearnerThatItsVoterCannotReachStaysCurrent(t *testing.T) {
	runRelayTest(t, func(c *sim.Cluster, a, s, l *sim.Process) {
		heal := c.Network.Block([]*sim.Process{s}, []*sim.Process{l})
		defer heal()
		for range 5 {
			c.RunOperations(time.Second, c.NewPut(0, 1))
			c.RunFor(4 * timing.ProbeRetryInterval)
			require.Equal(t, a.GetGroup(0).GetLastID(), l.GetGroup(0).GetLastID())
		}
	})
}

// The voter dies with a committed entry that it has not forwarded, and misses a second one.
func TestRelayFailureStallsWritesOnlyUntilItsDetection(t *testing.T) {
	runRelayTest(t, func(c *sim.Cluster, a, s, l *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From != s || frame.To != l || frame.Header.Kind != wire.KindShardMessages
		}
		c.RunOperations(time.Second, simtest.NewIncompressiblePut(c, 5*relayedValueSize))
		require.True(t, l.GetGroup(0).GetLastID().IsBehind(a.GetGroup(0).GetLastID()))
		s.CutPower()
		startedAt := c.GetTime()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		require.Less(t, c.GetTime()-startedAt, timing.SuspectTimeout+2*timing.TickInterval)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}
