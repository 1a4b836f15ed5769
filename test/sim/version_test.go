package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Two writes of a key reach only L. B is elected, the link fails, and B acknowledges another write of the key
// at the index of the second. The promotion revives L's entries. A client that still holds the version of
// B's write must not find it on a different value, because its next condition would hold.
func TestRevivedEntryDoesNotReuseVersion(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(time.Second)
		layout := c.GetLayout(0)
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		healVoters := c.Network.Block([]*Process{a}, []*Process{b, s})
		c.Network.Filter = func(frame *Frame) bool {
			isAllowed := frame.From == a && frame.To == l || frame.From == b && frame.To == s || frame.From == s && frame.To == b
			return frame.Header.Kind != wire.KindShardMessages || isAllowed
		}
		revived := []*Attempt{c.SubmitAttempt(a, c.NewPut(0, 0)), c.SubmitAttempt(a, c.NewPut(0, 0))}
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).GetRole() == raft.RoleLeader })
		healLink := c.Network.CutLink()
		c.Network.Filter = nil
		healVoters()
		c.waitForState(2)
		c.WaitUntil("B to commit", time.Second, b.GetGroup(0).HasCommittedInTerm) // A leads again a second later.
		dropped := c.NewPut(0, 0)
		c.RunOperations(time.Second, dropped)
		require.Equal(t, revived[1].Entry.Index, dropped.Attempts[len(dropped.Attempts)-1].Entry.Index)

		evidence := c.DestroySite(east)
		healLink()
		coordinator := c.NewCoordinator(nil)
		_, err := coordinator.FencePrimary(evidence)
		require.NoError(t, err)
		report, err := coordinator.PromoteSecondary(failover.PromoteOptions{})
		require.NoError(t, err)
		read := c.NewGet(0, 0)
		c.RunOperations(5*time.Second, read)
		item := read.Response.Page.Items[0]
		require.Equal(t, revived[1].Operation.Command.Writes[0].Value, item.Value)
		require.NotEqual(t, dropped.Response.Result.Version, item.Version)
		require.Greater(t, uint64(dropped.Response.Result.Version), report.Shards[0].GetLastRetainedVersion())
	})
}
