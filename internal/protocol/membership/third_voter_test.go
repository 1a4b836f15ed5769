package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const stopping = Reachable | Steady | Degraded | Stopping

func (s *testShard) cutLink() { s.health[10], s.health[11], s.isTwoSite = Absent, Absent, false }

func TestPlanThirdVoter(t *testing.T) {
	type phase struct {
		change   func(*testShard)
		expected []string
	}
	cutLink := phase{(*testShard).cutLink, []string{"1* 2 10 (11) (3)~", "1* 2 (10) (11) 3~"}}
	stopPartner := phase{func(s *testShard) { s.health[2] = Absent }, []string{"1* 2 10 (11) (3)~", "1* (2) 10 (11) 3~"}}
	endFaults := phase{func(s *testShard) { clear(s.health) }, []string{"1* 2 10 (11) (3)~", "1* 2 10 (11)"}}
	for name, phases := range map[string][]phase{
		"link cut in sync":  {{func(s *testShard) { s.health[10], s.health[11] = Absent, Absent }, nil}},
		"link returns":      {cutLink, {func(s *testShard) { s.health[10] = Reachable | Steady }, nil}, endFaults},
		"primary node down": {stopPartner, {(*testShard).cutLink, nil}, endFaults},
		"primary node returns behind a cut link": {
			stopPartner, {func(s *testShard) { s.cutLink(); delete(s.health, 2) }, []string{"1* 2 (10) (11) 3~"}},
		},
		"link returns to the other voter first": {cutLink, {func(s *testShard) { s.isolated = 1 }, nil}},
		"planned stop of the leader": {
			{func(s *testShard) { s.health[1] = stopping }, []string{"1 2* 10 (11)", "1 2* 10 (11) (3)~", "(1) 2* 10 (11) 3~"}},
			{func(s *testShard) { s.health[1] = Absent; s.cutLink() }, nil},
			{func(s *testShard) { clear(s.health) }, []string{"1 2* 10 (11) (3)~", "1 2* 10 (11)"}},
		},
		"planned stop of the third voter": {stopPartner, {func(s *testShard) { s.health[3] = stopping }, []string{
			"1* (2) 10 (11) 3~ (4)~", "1* (2) 10 (11) (3)~ 4~", "1* (2) 10 (11) 4~",
		}}},
		"third voter dies": {cutLink, {func(s *testShard) { s.health[3] = Absent }, []string{
			"1* 2 (10) (11) 3~ (4)~", "1* 2 (10) (11) (3)~ 4~", "1* 2 (10) (11) 4~",
		}}},
		"third voter is drained": {cutLink, {func(s *testShard) { s.draining = 3 }, []string{
			"1* 2 (10) (11) 3~ (4)~", "1* 2 (10) (11) (3)~ 4~", "1* 2 (10) (11) 4~",
		}}},
		"third voter is elected, and replaces the dead leader": {
			cutLink,
			{func(s *testShard) { s.leader, s.health[1] = s.config.FindNode(3).ID, Absent }, []string{"1 2* (10) (11) 3~"}},
			{func(s *testShard) { s.layout = topology.Layout{3, 2, 10, 11} }, nil},
			{func(s *testShard) { s.filled = 3 }, []string{
				"1 2* (10) (11) 3", "1 2* (10) (11) 3 (4)~", "(1) 2* (10) (11) 3 4~", "(1) 2 (10) (11) 3* 4~",
				"2 (10) (11) 3* 4~",
			}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard()
			shard.hosts = []base.NodeID{3, 4}
			for _, phase := range phases {
				phase.change(shard)
				require.Equal(t, phase.expected, shard.runSteps(t))
			}
		})
	}
}

// Whichever nodes fail and return, a shard with two replicas and a free primary node ends with three working voters.
func TestThirdVoterRestoresProtection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newTestShard()
		shard.hosts, shard.isTwoSite = []base.NodeID{3, 4, 5}, false
		for range 12 {
			node := rapid.SampledFrom([]base.NodeID{2, 3, 4, 10, 11}).Draw(t, "node")
			member := shard.config.FindNode(node)
			if _, isDown := shard.health[node]; isDown {
				delete(shard.health, node)
			} else if member == nil || !member.Voter || shard.countReachableVoters() == voterCount {
				shard.health[node] = 0
			}
			states := shard.runSteps(t)
			if shard.buildView().countMembers(func(m *Member) bool { return m.IsCurrent && !m.LacksData }) >= 2 {
				require.Equal(t, voterCount, shard.countReachableVoters(), "%s after %q", shard.describe(), states)
			}
		}
		clear(shard.health)
		shard.runSteps(t)
		require.True(t, IsSettled(shard.buildView()), shard.describe())
	})
}

// A lost disk holds no copy, and its member would keep the node from becoming the second replica.
func TestLogOnlyLearnerWithSecondCopyStaysUntilReplaced(t *testing.T) {
	shard := newTestShard()
	shard.hosts = []base.NodeID{3}
	shard.cutLink()
	shard.config = PlanStep(shard.buildView()).Config
	view := shard.buildView()
	for index := 1; index < len(view.Members); index++ {
		view.Members[index].LacksConfig = true
	}
	learner := view.findMember(shard.config.FindNode(3).ID)
	learner.Health = Absent
	require.True(t, view.planRemoval().IsEmpty())
	learner.Health = Replaced
	require.Nil(t, view.planRemoval().Config.FindMember(learner.ID))
}

// With one voter in each site, a majority would need the link.
func TestImportedShardGetsSecondPrimaryVoterFirst(t *testing.T) {
	shard := newTestShard()
	shard.isTwoSite, shard.config.Members = false, []raft.Member{shard.config.Members[0], shard.config.Members[3]}
	shard.layout = topology.Layout{1, 2, 11, 10}
	for shard.countReachableVoters() == 1 {
		view := shard.buildView()
		view.IsImportedAlone = true
		shard.config = PlanStep(view).Config
	}
	require.Equal(t, "1* (11) 2", shard.describe())
}
