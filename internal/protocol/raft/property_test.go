package raft

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// TestCommitRuleMatchesBruteForce tries every index against a rule that counts holders.
func TestCommitRuleMatchesBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := drawConfig(t)
		for range 20 {
			var matches memberValues
			for i := range config.Members {
				matches[i] = rapid.Uint64Range(0, 6).Draw(t, "match")
			}
			for _, isTwoSite := range []bool{false, true} {
				var expected base.LogIndex
				for index := range uint64(8) {
					if isCommittedBy(config, func(member Member) bool { return matches[config.findIndex(member.ID)] >= index }, isTwoSite) {
						expected = base.LogIndex(index)
					}
				}
				require.Equal(t, expected, config.computeCommitIndex(&matches, commitRule{isTwoSite: isTwoSite}))
			}
		}
	})
}

func drawConfig(t *rapid.T) *Config {
	config := &Config{NextSerial: rapid.Uint32().Draw(t, "nextSerial")}
	isJoint := rapid.Bool().Draw(t, "isJoint")
	for i := range rapid.IntRange(1, 8).Draw(t, "memberCount") {
		config.Members = append(config.Members, Member{
			ID: makeTestID(i), Site: base.SiteID(rapid.IntRange(0, 1).Draw(t, "site")),
			Voter: i == 0 || rapid.Bool().Draw(t, "voter"), OutgoingVoter: isJoint && rapid.Bool().Draw(t, "outgoing"),
		})
	}
	return config
}

// TestRandomSchedules checks the invariants of testCluster under random faults, then checks convergence.
func TestRandomSchedules(t *testing.T) {
	var commitCount, configCount, readCount, termCount int
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		cluster := newTestCluster(t, base.StateID(random.IntN(4)))
		actions := makeActions(cluster, random)
		for range 4000 {
			actions[random.IntN(len(actions))](cluster.replicas[random.IntN(len(cluster.replicas))])
		}
		commitCount, readCount, termCount = commitCount+len(cluster.committed), readCount+cluster.confirmedReadCount, termCount+len(cluster.leaders)
		for _, entry := range cluster.committed {
			if entry.Kind == EntryConfig {
				configCount++
			}
		}
		checkConvergence(cluster, random)
	})
	t.Logf("commitCount=%d configCount=%d readCount=%d termCount=%d", commitCount, configCount, readCount, termCount)
	require.Positive(t, min(commitCount, configCount, readCount, termCount))
}

// makeActions returns a table in which each action appears in proportion to a random weight.
func makeActions(c *testCluster, random *rand.Rand) (actions []func(*testReplica)) {
	add := func(minWeight, maxWeight int, action func(*testReplica)) {
		for range minWeight + random.IntN(maxWeight-minWeight+1) {
			actions = append(actions, action)
		}
	}
	pickReplica := func() *testReplica { return c.replicas[random.IntN(len(c.replicas))] }
	takeMessage := func(window int, consume func(Message)) {
		if len(c.network) > 0 {
			index := random.IntN(min(window, len(c.network)))
			message := c.network[index]
			c.network = slices.Delete(c.network, index, index+1)
			consume(message)
		}
	}
	var delayed []Message
	add(60, 120, func(*testReplica) { takeMessage(2, c.deliverMessage) })
	add(0, 10, func(*testReplica) { takeMessage(1000, c.deliverMessage) })
	add(0, 6, func(*testReplica) { takeMessage(1000, func(m Message) { delayed = append(delayed, m) }) })
	add(0, 6, func(*testReplica) {
		if len(delayed) > 0 { // The message stays in delayed, so it is also duplicated.
			c.deliverMessage(delayed[random.IntN(len(delayed))])
		}
	})
	add(40, 120, (*testReplica).syncDisk)
	add(5, 20, func(r *testReplica) {
		if r.group.GetLeader() == 0 || random.IntN(10) == 0 {
			r.runInput(r.group.Campaign)
		}
	})
	add(0, 6, func(r *testReplica) { r.group.ForgetLeader() })
	add(0, 1, func(r *testReplica) { r.runInput(r.group.StepDown) })
	add(0, 3, func(r *testReplica) { r.syncWrites(random.IntN(len(r.unsyncedWrites) + 1)); r.restart() })
	add(0, 6, func(r *testReplica) { r.isIsolated, r.isSuspected = random.IntN(5) == 0, random.IntN(5) == 0 })
	add(5, 30, func(r *testReplica) {
		r.runInput(func() { _, _ = r.group.Propose(codec.AppendUint64(nil, random.Uint64()), 0) })
	})
	add(2, 10, func(r *testReplica) { _ = r.requestRead() })
	add(5, 15, func(r *testReplica) { r.runInput(r.group.Retry) })
	add(1, 5, func(r *testReplica) { r.runInput(func() { r.group.ProbeMember(pickReplica().id) }) })
	add(0, 4, func(r *testReplica) { r.runInput(func() { _ = r.group.TransferLeadership(pickReplica().id) }) })
	add(2, 4, func(r *testReplica) { r.group.AbortTransfer() })
	add(0, 10, func(r *testReplica) { r.runInput(func() { r.group.SetRelay(makeTestID(random.IntN(3))) }) })
	add(0, 15, func(r *testReplica) {
		r.runInput(func() { _ = r.group.ProposeConfig(mutateConfig(r.group.GetConfig(), random)) })
	})
	add(0, 30, func(r *testReplica) { r.runInput(r.group.RevertBlockedJointConfig) })
	add(0, 2, func(r *testReplica) { r.runInput(func() { _ = r.group.ProposeMarker(r.stateID) }) })
	add(0, 3, func(r *testReplica) { r.stateID++; r.runInput(r.group.RefreshCommit) })
	add(0, 8, func(r *testReplica) {
		r.group.TakeCommitted(random.IntN(9))
		r.group.Compact(base.LogIndex(random.IntN(len(c.committed))))
	})
	add(0, 3, func(r *testReplica) { r.durable.Applied = r.group.GetAppliedMeta() })
	add(0, 2, func(r *testReplica) { r.pullImage(pickReplica()) })
	add(0, 4, func(r *testReplica) {
		err := r.pullEntries(pickReplica(), base.LogIndex(random.IntN(int(r.group.GetLastID().Index)+1)), random.IntN(9))
		require.NotErrorIs(c.t, err, ErrLogConflict)
	})
	add(5, 20, func(r *testReplica) {
		if r.needsCatchUp {
			r.catchUp(pickReplica())
		}
	})
	return actions
}

// mutateConfig toggles the voter status of up to two members, or adds or removes a learner.
func mutateConfig(config *Config, random *rand.Rand) *Config {
	next := config.Clone()
	for range 1 + random.IntN(2) {
		index := random.IntN(len(replicaNames))
		position := next.findIndex(makeTestID(index))
		switch {
		case position < 0:
			next.Members = append(next.Members, Member{ID: makeTestID(index), Site: replicaSites[index], LogOnly: random.IntN(2) == 0})
			next.NextSerial = max(next.NextSerial, uint32(index+2))
		case random.IntN(8) == 0:
			next.Members = slices.Delete(next.Members, position, position+1)
		default:
			next.Members[position].Voter = !next.Members[position].Voter
		}
	}
	return next
}

// checkConvergence ends the faults and drives the replicas only as a Host would.
func checkConvergence(c *testCluster, random *rand.Rand) {
	for _, r := range c.replicas {
		r.isIsolated, r.isSuspected, r.stateID = false, false, 0
		r.runInput(r.group.RefreshCommit)
		r.group.AbortTransfer()
		r.group.ForgetLeader()
	}
	for _, r := range c.replicas {
		for _, other := range c.replicas {
			r.runInput(func() { r.group.ProbeMember(other.id) })
		}
	}
	for range 60 {
		for _, index := range random.Perm(len(c.replicas)) {
			r := c.replicas[index]
			if r.group.GetLeader() == 0 {
				r.runInput(r.group.Campaign)
			}
			if r.group.NeedsRetry() {
				r.runInput(r.group.Retry)
			}
			if r.needsCatchUp && r.group.GetLeader() != 0 {
				source := c.getReplica(r.group.GetLeader())
				if source.group.IsLogOnly() { // Only another replica can provide an image with data.
					source = c.replicas[random.IntN(len(c.replicas))]
				}
				r.catchUp(source)
			}
			c.runUntilIdle()
		}
		if slices.ContainsFunc(c.replicas, (*testReplica).isConvergedLeader) {
			return
		}
	}
	var descriptions []string
	for _, r := range c.replicas {
		descriptions = append(descriptions, describeGroup(r.group))
	}
	require.Fail(c.t, "no convergence", "%q", descriptions)
}

func (r *testReplica) isConvergedLeader() bool {
	if !r.group.HasCommittedInTerm() || r.group.NeedsRetry() || r.group.GetConfig().IsJoint() {
		return false
	}
	return !slices.ContainsFunc(r.group.GetConfig().Members, func(member Member) bool {
		group := r.cluster.getReplica(member.ID).group
		return group.GetCommitIndex() != r.cluster.getCommitIndex() || group.GetLastID() != r.group.GetLastID() || group.GetLeader() != r.id
	})
}

// TestFlowControlBoundsUnacknowledgedBytes withholds one member's acknowledgments.
func TestFlowControlBoundsUnacknowledgedBytes(t *testing.T) {
	cluster := newTestCluster(t, 0)
	leader := cluster.replicas[0]
	leader.runInput(leader.group.Campaign)
	cluster.runUntilIdle()
	for range 100 {
		leader.runInput(func() {
			_, err := leader.group.Propose(make([]byte, 64<<10), 0)
			require.NoError(t, err)
		})
	}
	sentSize := 0
	for _, message := range cluster.network {
		if message.To == makeTestID(1) {
			sentSize += sumDataSize(message.Entries)
		}
	}
	require.LessOrEqual(t, sentSize, 2*(windowSize+maxMessageSize))
	cluster.runUntilIdle()
	require.True(t, leader.isConvergedLeader())
}

// TestTakenEntriesStayValid truncates, appends and compacts after TakeCommitted.
func TestTakenEntriesStayValid(t *testing.T) {
	replica := newTestCluster(t, 0).replicas[1]
	group := replica.group
	header := Message{From: makeTestID(0), To: replica.id, Term: 2, Index: 1, LogTerm: 1, Commit: 2}
	header.Entries = []Entry{{Index: 2, Term: 2, Data: []byte("a")}, {Index: 3, Term: 2}}
	group.Step(&header)
	taken := group.TakeCommitted(10)
	require.NoError(t, group.AppendCommitted(3, 0, EntryID{Index: 2, Term: 2}, []Entry{{Index: 3, Term: 3}}))
	replica.compactLog()
	require.NoError(t, group.AppendCommitted(3, 0, EntryID{Index: 3, Term: 3}, []Entry{{Index: 4, Term: 3}}))
	require.Equal(t, header.Entries[:1], taken)
	require.ErrorIs(t, group.AppendCommitted(3, 0, EntryID{Index: 9, Term: 3}, nil), ErrLogGap)
	require.ErrorIs(t, group.AppendCommitted(3, 0, EntryID{Index: 4, Term: 2}, nil), ErrLogConflict)
	require.ErrorIs(t, (&InitialState{Previous: EntryID{Index: 5, Term: 1}}).Validate(), ErrLogGap)
}

// TestRelayForwardsOnlyLeadersEntries gives the relay a deposed leader's entry at the index that it is asked for.
func TestRelayForwardsOnlyLeadersEntries(t *testing.T) {
	cluster := newTestCluster(t, 0)
	relay := cluster.replicas[2]
	relay.group.Step(&Message{From: makeTestID(0), To: relay.id, Term: 2, Index: 1, LogTerm: 1, Entries: []Entry{{Index: 2, Term: 2}}})
	relay.group.Step(&Message{From: makeTestID(1), To: relay.id, Term: 3, Index: 2, LogTerm: 3, Commit: 2, Context: 1})
	require.Empty(t, cluster.network)
}
