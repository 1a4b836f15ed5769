package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const healthy = Reachable | Steady | Stable

// testShard executes steps instantly. Nodes 1 to 9 are in site 0, and nodes from 10 in site 1.
type testShard struct {
	leader       base.ReplicaID
	config       *raft.Config
	layout       topology.Layout
	health       map[base.NodeID]Health
	storeSerials map[base.NodeID]base.StoreSerial
	isTwoSite    bool
	// isolated cannot reach the other site.
	isolated base.NodeID
	// hosts may take a log-only member. The log-only member on filled has copied the data.
	hosts            []base.NodeID
	filled, draining base.NodeID
}

func getSite(node base.NodeID) base.SiteID { return base.SiteID(node / 10) }

func newTestShard() *testShard {
	s := &testShard{
		layout: topology.Layout{1, 2, 10, 11}, isTwoSite: true, config: &raft.Config{NextSerial: 5},
		health: map[base.NodeID]Health{}, storeSerials: map[base.NodeID]base.StoreSerial{},
	}
	for slot, node := range s.layout {
		s.config.Members = append(s.config.Members,
			raft.Member{ID: base.MakeReplicaID(s.getStore(node), uint32(slot+1)), Site: getSite(node), Voter: slot != topology.SlotLearner})
	}
	s.leader = s.config.Members[0].ID
	return s
}

func (s *testShard) getStore(node base.NodeID) base.StoreID {
	return base.MakeStoreID(node, s.storeSerials[node]+1)
}

func (s *testShard) getHealth(store base.StoreID) Health {
	if store != s.getStore(store.GetNode()) {
		return Replaced
	}
	if health, found := s.health[store.GetNode()]; found {
		return health
	}
	return healthy
}

func (s *testShard) buildView() *View {
	view := &View{Leader: s.leader, NextSerial: s.config.NextSerial, IsTwoSite: s.isTwoSite, IsAsync: !s.isTwoSite}
	view.HasBareMajority = len(s.hosts) > 0 && s.countReachableVoters() < voterCount
	for _, node := range slices.Backward(s.hosts) {
		if s.getHealth(s.getStore(node)).isUsable() && s.config.FindNode(node) == nil && node != s.draining {
			view.Host = s.getStore(node)
		}
	}
	for _, member := range s.config.Members {
		health := s.getHealth(member.ID.GetStore())
		node := member.ID.GetNode()
		view.Members = append(view.Members, Member{
			Member: member, Health: health, IsCurrent: health.Has(Reachable), ReachesOtherSite: node != s.isolated,
			LacksData: member.LogOnly && node != s.filled, IsDraining: node == s.draining,
		})
	}
	for slot, node := range s.layout {
		if node != 0 {
			view.Targets[slot] = Target{Store: s.getStore(node), Site: getSite(node), Health: s.getHealth(s.getStore(node))}
		}
	}
	return view
}

// describe lists the members: * marks the leader, parentheses mark learners, brackets suspended ones, and ~
// log-only members.
func (s *testShard) describe() string {
	var names []string
	for _, member := range s.config.Members {
		format := "%d"
		switch {
		case member.ID == s.leader:
			format = "%d*"
		case member.Suspended:
			format = "[%d]"
		case !member.Voter:
			format = "(%d)"
		}
		if member.LogOnly {
			format += "~"
		}
		names = append(names, fmt.Sprintf(format, member.ID.GetNode()))
	}
	return strings.Join(names, " ")
}

func (s *testShard) countReachableVoters() (count int) {
	for _, member := range s.config.Members {
		if member.Voter && s.getHealth(member.ID.GetStore()).Has(Reachable) {
			count++
		}
	}
	return count
}

// runSteps plans until there is nothing to do, and returns the state after each step.
func (s *testShard) runSteps(t require.TestingT) (states []string) {
	for {
		step := PlanStep(s.buildView())
		if step.IsEmpty() {
			return states
		}
		require.Less(t, len(states), 30, "no convergence: %v", states)
		reachableCount := s.countReachableVoters()
		if step.Config != nil {
			s.config = step.Config
		} else {
			s.leader = step.TransferTo
		}
		require.NoError(t, s.config.Validate())
		require.True(t, s.config.FindMember(s.leader).Voter)
		require.GreaterOrEqual(t, s.countReachableVoters(), min(reachableCount, 2), s.describe())
		states = append(states, s.describe())
	}
}

func TestPlanStep(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testShard)
		expected []string
	}{
		"settled":                       {func(*testShard) {}, nil},
		"dead secondary voter":          {func(s *testShard) { s.health[10] = 0 }, []string{"1* 2 (10) 11"}},
		"slow secondary voter":          {func(s *testShard) { s.health[10] = Reachable | Steady | Degraded }, []string{"1* 2 (10) 11"}},
		"link cut seen by voter first":  {func(s *testShard) { s.health[10], s.health[11] = 0, Reachable }, nil},
		"absent secondary voter":        {func(s *testShard) { s.health[10] = Absent }, []string{"1* 2 (10) 11", "1* 2 [10] 11"}},
		"absent secondary site":         {func(s *testShard) { s.health[10], s.health[11] = Absent, Absent }, nil},
		"dead primary voter":            {func(s *testShard) { s.health[2] = 0 }, nil},
		"stopping leader":               {func(s *testShard) { s.health[1] = Reachable | Steady | Degraded }, []string{"1 2* 10 (11)"}},
		"leader alone lost the link":    {func(s *testShard) { s.isolated = 1 }, []string{"1 2* 10 (11)"}},
		"secondary leader":              {func(s *testShard) { s.leader, s.health[1] = s.config.Members[2].ID, 0 }, []string{"1 2* 10 (11)"}},
		"returned leader is not stable": {func(s *testShard) { s.leader, s.health[1] = s.config.Members[1].ID, Reachable|Steady }, nil},
		"wiped primary voter": {func(s *testShard) { s.storeSerials[2]++ }, []string{
			"1* (2) 10 (11)", "1* 10 (11)", "1* 10 (11) (2)", "1* 10 (11) 2",
		}},
		"suspended learner replaces voter": {func(s *testShard) { s.config.Members[3].Suspended, s.health[10] = true, 0 }, []string{
			"1* 2 10 (11)", "1* 2 (10) 11",
		}},
		"switchover": {func(s *testShard) { s.layout = topology.Layout{10, 11, 1, 2} }, []string{
			"1* 2 10 11", "1* (2) 10 11", "1 (2) 10* 11",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard()
			test.change(shard)
			require.Equal(t, test.expected, shard.runSteps(t))
		})
	}
}

func TestPlanStepConvergesToAnyLayout(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newTestShard()
		for range 4 {
			sites := [][]base.NodeID{
				rapid.Permutation([]base.NodeID{1, 2, 3, 4}).Draw(t, "east"), rapid.Permutation([]base.NodeID{10, 11, 12, 13}).Draw(t, "west"),
			}
			if rapid.Bool().Draw(t, "isWestPrimary") {
				slices.Reverse(sites)
			}
			shard.layout = topology.Layout{sites[0][0], sites[0][1], sites[1][0], sites[1][1]}
			if failed := rapid.SampledFrom(shard.config.Members).Draw(t, "failed").ID; failed != shard.leader {
				shard.health[failed.GetNode()] = rapid.SampledFrom([]Health{0, Absent}).Draw(t, "health")
				shard.runSteps(t)
				if rapid.Bool().Draw(t, "isWiped") {
					shard.storeSerials[failed.GetNode()]++
				}
				clear(shard.health)
			}
			states := shard.runSteps(t)
			require.True(t, IsSettled(shard.buildView()), "layout=%v states=%q", shard.layout, states)
		}
	})
}
