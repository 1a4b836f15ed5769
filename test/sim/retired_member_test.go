package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// L hears no controller, so it replicates after its removal. It stops as soon as it learns of that.
func TestRemovedLearnerTakesNoVote(t *testing.T) {
	for name, delay := range map[string]time.Duration{"leader knows the survey": 0, "leader knows the removal": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
				a, s, l := layout[0], layout[2], layout[3]
				c.HasChangedNodes = true
				defer c.blockSpareNodes(layout)()
				defer c.Network.Block([]*Process{l}, c.GetControllers())()
				c.RunFor(2 * time.Second)
				require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name}))
				c.RunFor(delay)
				defer c.Network.Block([]*Process{a}, c.GetControllers())()
				s.Kill()
				defer s.Start()
				require.False(t, c.RunUntil(time.Second, func() bool { return isVoterIn(a.GetGroup(0), l) }))
			})
		})
	}
}

// B still runs after its removal, but A and B are no majority that outlasts the removal of S.
func TestRemovedVoterDoesNotJustifyNextRemoval(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		b, s := layout[1], layout[2]
		c.HasChangedNodes = true
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		defer c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		defer c.blockSpareNodes(layout)()
		defer c.Network.Block([]*Process{b}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: b.Spec.Name}))
		defer c.Network.Block([]*Process{s}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: s.Spec.Name}), "no majority without")
	})
}

// blockSpareNodes keeps the storage nodes outside layout from joining the shard.
func (c *Cluster) blockSpareNodes(layout shardLayout) (heal func()) {
	spareNodes := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return slices.Contains(layout[:], p) })
	return c.Network.Block(layout[:], spareNodes)
}

// B hears no controller, and succeeds A after the removal of L. Only its peers' heartbeats can tell it of that.
func TestUninformedLeaderDoesNotPromoteRemovedLearner(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		a, b, s, l := layout[0], layout[1], layout[2], layout[3]
		c.HasChangedNodes = true
		defer c.blockSpareNodes(layout)()
		defer c.Network.Block([]*Process{l}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		defer c.Network.Block([]*Process{b}, c.GetControllers())()
		// A learns of the removal only after its restart. As the leader, it would remove L from the configuration.
		reconnectA := c.Network.Block([]*Process{a}, c.GetControllers())
		members := slices.Clone(a.GetGroup(0).GetConfig().Members)
		defer c.Network.Block([]*Process{a, s}, []*Process{l})() // They would tell L of its removal.
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name, ConfirmDataLoss: ClusterName})
		a.Kill()
		reconnectA()
		c.Network.Filter = func(frame *Frame) bool { // B receives no vote request before its own campaign.
			return frame.Header.Kind != wire.KindShardMessages || frame.From != s || b.GetGroup(0).GetRole() != raft.RoleFollower
		}
		c.PollUntil("B to lead", 2*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		c.Network.Filter = nil
		a.Start()
		c.RunFor(time.Second)
		require.Equal(t, members, b.GetGroup(0).GetConfig().Members)
		s.Kill()
		defer s.Start()
		require.False(t, c.RunUntil(2*time.Second, func() bool { return isVoterIn(b.GetGroup(0), l) }))
		require.Same(t, b, c.FindLeader(0))
	})
}

// B and S are a majority that could elect a leader, and neither could tell it of the removal.
func TestRemovalNeedsInformedMajority(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		c.HasChangedNodes = true
		removal := &twinkvv1.RemoveNodeRequest{Name: layout[3].Spec.Name}
		defer c.blockSpareNodes(layout)()
		defer c.Network.Block(layout[2:], c.GetControllers())()
		heal := c.Network.Block(layout[1:2], c.GetControllers())
		c.RunFor(2 * time.Second)
		require.ErrorContains(t, c.TryAdmin(removal), "no majority without")
		heal()
		c.RunFor(2 * time.Second)
		require.NoError(t, c.TryAdmin(removal))
	})
}
