package raft

import (
	"fmt"
	"io"
	"log"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
)

// referenceCluster is a group of go.etcd.io/raft nodes with the bootstrap configuration of testCluster.
type referenceCluster struct {
	t          require.TestingT
	nodes      [4]*etcd.RawNode
	storages   [4]*etcd.MemoryStorage
	isIsolated [4]bool
	network    []*raftpb.Message
}

func newReferenceCluster(t require.TestingT) *referenceCluster {
	c := &referenceCluster{t: t}
	for i := range c.nodes {
		c.storages[i] = etcd.NewMemoryStorage()
		require.NoError(t, c.storages[i].ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}},
		}}))
		require.NoError(t, c.storages[i].SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
		c.restartNode(i)
	}
	return c
}

var referenceLogger = &etcd.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (c *referenceCluster) restartNode(index int) {
	var err error
	c.nodes[index], err = etcd.NewRawNode(&etcd.Config{
		ID: uint64(index + 1), ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1, Storage: c.storages[index], PreVote: true,
		MaxSizePerMsg: maxMessageSize, MaxInflightMsgs: 256, DisableProposalForwarding: true, Logger: referenceLogger,
	})
	require.NoError(c.t, err)
}

func (c *referenceCluster) runUntilIdle() {
	for isBusy := true; isBusy; {
		isBusy = false
		for i, node := range c.nodes {
			if !node.HasReady() {
				continue
			}
			isBusy = true
			ready := node.Ready()
			_ = c.storages[i].Append(ready.Entries) // MemoryStorage returns no errors from these two methods.
			if !etcd.IsEmptyHardState(ready.HardState) {
				_ = c.storages[i].SetHardState(ready.HardState)
			}
			c.network = append(c.network, ready.Messages...)
			node.Advance(ready)
		}
		for _, message := range c.network {
			if !c.isIsolated[message.GetFrom()-1] && !c.isIsolated[message.GetTo()-1] {
				_ = c.nodes[message.GetTo()-1].Step(message)
			}
		}
		c.network = c.network[:0]
	}
}

func (c *referenceCluster) describeNode(index int) string {
	status := c.nodes[index].BasicStatus()
	text := fmt.Sprintf("leads=%t term=%d commit=%d log=", status.RaftState == etcd.StateLeader, status.GetTerm(), status.GetCommit())
	if last, _ := c.storages[index].LastIndex(); last > 1 {
		entries, err := c.storages[index].Entries(2, last+1, math.MaxUint64)
		require.NoError(c.t, err)
		for _, entry := range entries {
			text += fmt.Sprintf("%d:%s,", entry.GetTerm(), entry.GetData())
		}
	}
	return text
}

func describeForComparison(group *Group) string {
	text := fmt.Sprintf("leads=%t term=%d commit=%d log=", group.GetRole() == RoleLeader, group.GetTerm(), group.GetCommitIndex())
	for _, entry := range group.GetEntries(2, math.MaxUint64, math.MaxInt) {
		text += fmt.Sprintf("%d:%s,", entry.Term, entry.Data)
	}
	return text
}

// TestMajorityRuleMatchesEtcd gives both implementations the same elections, proposals, partitions and
// restarts. Their messages differ, so it compares leadership, terms, logs and commit indexes whenever both
// are idle. Followers forget their leader before an election, and leaders probe where etcd sends heartbeats.
func TestMajorityRuleMatchesEtcd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual, reference := newTestCluster(t, 0), newReferenceCluster(t)
		replicas := actual.replicas[:4]
		for step := range 80 {
			index := rapid.IntRange(0, 3).Draw(t, "replica")
			r := replicas[index]
			switch rapid.SampledFrom([]string{"campaign", "propose", "propose", "partition", "restart"}).Draw(t, "action") {
			case "campaign":
				for _, other := range replicas {
					other.isSuspected = true
				}
				r.runInput(r.group.Campaign)
				actual.deliverMessages()
				for _, other := range replicas {
					other.isSuspected = false
				}
				require.NoError(t, reference.nodes[index].Campaign())
			case "propose":
				for i, proposer := range replicas {
					data := fmt.Appendf(nil, "%d.%d", step, i)
					proposer.runInput(func() {
						_, err := proposer.group.Propose(data, 0)
						require.Equal(t, reference.nodes[i].Propose(data) == nil, err == nil)
					})
				}
			case "partition":
				r.isIsolated = !r.isIsolated && rapid.Bool().Draw(t, "isIsolated")
				reference.isIsolated[index] = r.isIsolated
				if !r.isIsolated && hasOrderDependentOutcome(r, replicas) {
					restartBoth(r, reference)
				}
			case "restart":
				restartBoth(r, reference)
			}
			settleBoth(actual, reference)
			for i, replica := range replicas {
				require.Equal(t, reference.describeNode(i), describeForComparison(replica.group), "step=%d replica=%d", step, i)
			}
		}
	})
}

// hasOrderDependentOutcome reports whether one replica would depose leader while another would accept its
// entries. Raft allows either to happen first.
func hasOrderDependentOutcome(leader *testReplica, replicas []*testReplica) bool {
	isDeposing := map[bool]bool{}
	for _, other := range replicas {
		if other != leader && !other.isIsolated {
			isDeposing[other.group.GetTerm() > leader.group.GetTerm()] = true
		}
	}
	return leader.group.GetRole() == RoleLeader && len(isDeposing) == 2
}

func restartBoth(r *testReplica, reference *referenceCluster) {
	r.durable.HardState = r.group.GetHardState() // etcd persists every commit index.
	r.restart()
	reference.restartNode(int(r.id.GetNode()) - 1)
}

func settleBoth(actual *testCluster, reference *referenceCluster) {
	actual.runUntilIdle()
	reference.runUntilIdle()
	for i, node := range reference.nodes {
		r := actual.replicas[i]
		for _, other := range actual.replicas {
			r.runInput(func() { r.group.ProbeMember(other.id) })
		}
		actual.runUntilIdle()
		r.runInput(r.group.Retry)
		actual.runUntilIdle()
		node.Tick()
		reference.runUntilIdle()
	}
}

type referenceMatches map[uint64]quorum.Index

func (m referenceMatches) AckedIndex(id uint64) (quorum.Index, bool) { return m[id], true }

func TestJointMajorityMatchesEtcd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := drawConfig(t)
		var matches memberValues
		joint, acknowledged := quorum.JointConfig{{}, {}}, referenceMatches{}
		for i, member := range config.Members {
			matches[i] = rapid.Uint64Range(0, 6).Draw(t, "match")
			acknowledged[uint64(member.ID)] = quorum.Index(matches[i])
			for set, isIncluded := range []bool{member.Voter, member.OutgoingVoter} {
				if isIncluded {
					joint[set][uint64(member.ID)] = struct{}{}
				}
			}
		}
		require.Equal(t, base.LogIndex(joint.CommittedIndex(acknowledged)), config.computeCommitIndex(&matches, commitRule{}))
	})
}
