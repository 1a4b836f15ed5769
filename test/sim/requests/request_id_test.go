package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The leader's wall clock alternates between two offsets that are 30 s apart, once per second, for almost the
// whole deduplication window.
func TestRequestIDSurvivesOscillatingClock(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		original, leader := c.NewPut(0, 0), c.FindLeader(0)
		c.RunOperations(time.Second, original)
		for step := 0; c.GetTime()-original.StartedAt < 598*time.Second; step++ {
			leader.WallOffset = time.Duration(step%2) * 30 * time.Second
			c.RunOperations(time.Second, c.NewPut(0, 1))
			c.RunFor(time.Second)
		}
		repetition := &sim.Operation{Command: original.Command, Request: command.Request{Command: original.Request.Command}}
		c.RunOperations(time.Second, repetition)
		require.True(t, repetition.Response.Result.Replayed)
	})
}

// Each repetition is sent at the end of the deduplication window, and has the longest delay that the servers accept.
// The first calls cover every offset within a period of the shard.
func TestRequestIDSurvivesDelayedRepetition(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		const writeInterval, repetitionCount = 20 * time.Second, 35
		const delayInWrites = int((kv.DefaultDeduplicationWindow + inputage.MaxDelay) / writeInterval)
		c.WaitUntilSettled()
		writes := make([]*sim.Operation, delayInWrites+repetitionCount)
		for index := range writes {
			writes[index] = c.NewPut(0, 0)
			c.RunOperations(time.Second, writes[index])
			if index >= delayInWrites {
				original := writes[index-delayInWrites]
				repetition := &sim.Operation{Command: original.Command, Request: command.Request{Command: original.Request.Command}}
				c.RunOperations(time.Second, repetition)
				require.True(t, repetition.Response.Result.Replayed, "age=%s", c.GetTime()-original.StartedAt)
			}
			c.RunFor(writeInterval)
		}
	})
}

// Two writes of a key reach only L. B is elected, the link fails, and B acknowledges another write of the key
// at the index of the second. The promotion revives L's entries. A client that still holds the version of
// B's write must not find it on a different value, because its next condition would hold.
func TestRevivedEntryDoesNotReuseVersion(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		simtest.EndRelay(a)
		healVoters := c.Network.Block([]*sim.Process{a}, []*sim.Process{b, s})
		c.Network.Filter = func(frame *sim.Frame) bool {
			isAllowed := frame.From == a && frame.To == l || frame.From == b && frame.To == s || frame.From == s && frame.To == b
			return frame.Header.Kind != wire.KindShardMessages || isAllowed
		}
		revived := []*sim.Attempt{c.SubmitAttempt(a, c.NewPut(0, 0)), c.SubmitAttempt(a, c.NewPut(0, 0))}
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).GetRole() == raft.RoleLeader })
		healLink := c.Network.CutLink()
		c.Network.Filter = nil
		healVoters()
		simtest.WaitForState(c, 2)
		c.WaitUntil("B to commit", time.Second, b.GetGroup(0).HasCommittedInTerm) // A leads again a second later.
		dropped := c.NewPut(0, 0)
		c.RunOperations(time.Second, dropped)
		require.Equal(t, revived[1].Entry.Index, dropped.Attempts[len(dropped.Attempts)-1].Entry.Index)

		evidence := c.DestroySite(simtest.East)
		healLink()
		coordinator := c.NewCoordinator(nil)
		_, err := promotion.FencePrimary(coordinator, evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
		require.NoError(t, err)
		read := c.NewGet(0, 0)
		c.RunOperations(5*time.Second, read)
		item := read.Response.Page.Items[0]
		require.Equal(t, revived[1].Operation.Command.Writes[0].Value, item.Value)
		require.NotEqual(t, dropped.Response.Result.Version, item.Version)
		require.Greater(t, uint64(dropped.Response.Result.Version), report.Shards[0].GetLastRetainedVersion())
	})
}
