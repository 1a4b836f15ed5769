package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// newInterruptedMove returns a shard whose link failed during a move from nodes 10 and 11 to nodes 12 and 13.
func newInterruptedMove(t *testing.T) *testShard {
	shard := newTestShard()
	shard.hosts, shard.layout = []base.NodeID{3}, topology.Layout{1, 2, 12, 13}
	shard.config = PlanStep(shard.buildView()).Config
	shard.cutLink()
	shard.health[12], shard.health[13] = Absent, Absent
	shard.runSteps(t)
	require.Equal(t, "1* 2 (10) (11) (12) 3~", shard.describe())
	return shard
}

func TestUnreachableLearnerStaysUntilItsSiteHasCopy(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(learner, successor *Member)
		isRemoved bool
	}{
		"copying successor":          {func(_, m *Member) { m.Health = healthy }, false},
		"successor presumed current": {func(_, m *Member) { m.Health, m.IsCurrent, m.LacksConfig = healthy, true, true }, false},
		"current successor":          {func(_, m *Member) { m.Health, m.IsCurrent = healthy, true }, true},
		"replaced disk":              {func(m, _ *Member) { m.Health = Replaced }, true},
		"removed node":               {func(m, _ *Member) { m.IsRetired = true }, true},
		"surveyed node":              {func(m, _ *Member) { m.MayBeRetired = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newInterruptedMove(t)
			view := shard.buildView()
			test.change(view.findMember(shard.config.FindNode(10).ID), view.findMember(shard.config.FindNode(12).ID))
			step := view.planRemoval()
			require.Equal(t, test.isRemoved, !step.IsEmpty())
			require.True(t, step.IsEmpty() || step.Config.FindNode(10) == nil)
		})
	}
}

func TestSecondPrimaryCopyStaysWhileSuccessorIsLogOnly(t *testing.T) {
	shard := newTestShard()
	shard.hosts = []base.NodeID{3}
	shard.health[2] = Absent
	shard.runSteps(t)
	shard.cutLink()
	shard.layout = topology.Layout{1, 3, 10, 11}
	shard.runSteps(t)
	require.Equal(t, "1* (2) 10 (11) 3~", shard.describe())
	shard.filled = 3
	shard.runSteps(t)
	require.Equal(t, "1* 10 (11) 3", shard.describe())
}

func TestFullConfigurationDropsNewestSurplusLearner(t *testing.T) {
	shard := newInterruptedMove(t)
	node := base.NodeID(19)
	for len(shard.config.Members) < raft.MaxMemberCount {
		node++
		shard.config, shard.health[node] = shard.buildView().addLearner(shard.getStore(node), 1), Absent
	}
	require.Len(t, shard.runSteps(t), 1)
	require.Nil(t, shard.config.FindNode(node))
	shard.health[13] = healthy
	shard.runSteps(t)
	require.Equal(t, "1* 2 [12] 13", shard.describe())
}
