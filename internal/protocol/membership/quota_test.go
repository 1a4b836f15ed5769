package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Behind a cut link, node 2 has returned with a new disk before the shard's bare majority has timed out.
func TestSuccessorOfReplacedVoterJoinsLogOnlyVoter(t *testing.T) {
	view := &View{IsAsync: true, NextSerial: 6}
	for slot, node := range []base.NodeID{1, 2, 10, 11, 3} {
		store := base.MakeStoreID(node, 1)
		member := Member{Member: raft.Member{ID: base.MakeReplicaID(store, uint32(slot+1)), Site: 1}, Health: Absent}
		if node < 10 {
			member.Site, member.Health, member.IsCurrent = 0, Reachable|Steady|Stable, true
			member.Voter, member.LogOnly, member.LacksData = node != 2, node == 3, node == 3
		}
		if slot < len(view.Targets) {
			view.Targets[slot] = Target{Store: store, Site: member.Site, Health: member.Health}
		}
		view.Members = append(view.Members, member)
	}
	view.Leader = view.Members[0].ID
	config := PlanStep(view).Config
	for _, node := range []base.NodeID{1, 2, 3} {
		require.True(t, config.FindNode(node).Voter, "node=%d", node)
	}
}
