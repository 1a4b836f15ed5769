package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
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

// B still answers A after its removal, but A and B are no majority that outlasts the removal of S.
func TestRemovedVoterDoesNotJustifyNextRemoval(t *testing.T) {
	runThirdVoterTest(t, Options{}, func(c *Cluster, layout shardLayout) {
		b, s := layout[1], layout[2]
		c.HasChangedNodes = true
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		c.waitForState(2)
		defer c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		defer c.blockSpareNodes(layout)()
		defer c.Network.Block([]*Process{b, s}, c.GetControllers())()
		c.RunFor(2 * time.Second)
		require.NoError(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: b.Spec.Name}))
		c.RunFor(time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.RemoveNodeRequest{Name: s.Spec.Name}), "no majority without")
	})
}

// blockSpareNodes keeps the storage nodes outside layout from joining the shard.
func (c *Cluster) blockSpareNodes(layout shardLayout) (heal func()) {
	spareNodes := slices.DeleteFunc(slices.Clone(c.GetNodes()), func(p *Process) bool { return slices.Contains(layout[:], p) })
	return c.Network.Block(layout[:], spareNodes)
}
