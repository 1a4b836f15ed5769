package mode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
)

var (
	voters      = NodeSet{Nodes: []base.NodeID{1, 2, 3}}
	secondaries = []base.NodeID{11, 12, 13}
)

// TestSuccessorKnowsEveryGrant elects leaders at random, loses rounds and restarts followers. No leader may
// consider the leases expired before the latest granted request of any leader is one lease duration old.
func TestSuccessorKnowsEveryGrant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, latestGranted := env.Instant(1), env.Instant(0)
		lastGrants := map[base.NodeID]env.Instant{1: now, 2: now, 3: now}
		leader, grantor := base.NodeID(1), NewGrantor(1, now, voters.HasMajority)
		drawVoter := func(t *rapid.T) base.NodeID { return rapid.SampledFrom(voters.Nodes).Draw(t, "voter") }
		t.Repeat(map[string]func(*rapid.T){
			"request": func(*rapid.T) { grantor.RequestLease(now, Grant{Node: 11, Request: uint64(now)}) },
			"round":   func(*rapid.T) { grantor.StartRound() },
			"deliver": func(t *rapid.T) {
				if follower := drawVoter(t); follower != leader {
					if lastGrant, known := grantor.GetLastGrant(); known {
						lastGrants[follower] = lastGrant
					}
					grantor.Acknowledge(follower, grantor.GetRound(), lastGrants[follower])
				}
			},
			"restart": func(t *rapid.T) {
				if follower := drawVoter(t); follower != leader {
					lastGrants[follower] = now
				}
			},
			"elect": func(t *rapid.T) {
				if lastGrant, known := grantor.GetLastGrant(); known {
					lastGrants[leader] = lastGrant
				}
				leader = drawVoter(t)
				grantor = NewGrantor(leader, lastGrants[leader], voters.HasMajority)
			},
			"": func(t *rapid.T) {
				for _, grant := range grantor.TakeGrants(voters.HasMajority) {
					latestGranted = max(latestGranted, env.Instant(grant.Request))
				}
				require.Greater(t, grantor.GetExpiry(time.Second), latestGranted.Add(time.Second))
				now = now.Add(100 * time.Millisecond)
			},
		})
	})
}

func TestGrantNeedsRoundAfterArrival(t *testing.T) {
	grantor := NewGrantor(1, 1, voters.HasMajority)
	grantor.StartRound()
	grantor.Acknowledge(2, 0, 1)
	grantor.RequestLease(5, Grant{Node: 11})
	grantor.Acknowledge(2, 1, 1)
	require.Empty(t, grantor.TakeGrants(voters.HasMajority))
	grantor.StartRound()
	require.Empty(t, grantor.TakeGrants(voters.HasMajority))
	grantor.Acknowledge(3, 2, 1)
	require.Equal(t, []Grant{{Node: 11}}, grantor.TakeGrants(voters.HasMajority))
}

// testLeader runs a Machine in steps of 50 ms, with one primary node and three secondary nodes.
type testLeader struct {
	Input
	grantor *Grantor
	machine *Machine
	reports map[base.NodeID]Report
}

func newTestLeader(active base.StateID) *testLeader {
	l := &testLeader{Input: Input{Now: 1, State: State{ActiveID: active, ConfirmedID: 1}, Settings: topology.MakeDefaultSettings()}}
	l.Settings.AsyncAfter = 4 * time.Second
	l.State.Sets[1], l.TargetSets[1] = NodeSet{Version: 1, Nodes: secondaries}, secondaries
	l.grantor = NewGrantor(1, l.Now, NodeSet{Nodes: []base.NodeID{1}}.HasMajority)
	l.machine = NewMachine(l.Now, 0, 2, l.grantor)
	l.reports = map[base.NodeID]Report{5: {RemotePeerCount: 2, LiveRemotePeerCount: 2}}
	l.setSecondaries(Report{}, secondaries...)
	return l
}

func (l *testLeader) setSecondaries(report Report, nodes ...base.NodeID) {
	for _, node := range nodes {
		report.Site, report.SetVersion = 1, max(report.SetVersion, 1)
		l.reports[node] = report
	}
}

// runFor returns the active state at the end.
func (l *testLeader) runFor(duration time.Duration) base.StateID {
	for end := l.Now.Add(duration); l.Now < end; l.Now = l.Now.Add(50 * time.Millisecond) {
		for node, report := range l.reports {
			if l.machine.ObserveReport(l.Now, node, report); report.Site == 1 {
				l.RemoteContact = l.Now
				l.machine.RequestLease(l.Now, Grant{Node: node})
			}
		}
		l.grantor.StartRound()
		l.grantor.TakeGrants(l.grantor.electionRule)
		if next, _ := l.machine.Decide(&l.Input); next != nil {
			l.State = *next
		}
	}
	return l.State.ActiveID
}

func (l *testLeader) blockFor(duration time.Duration) base.StateID {
	l.reports[5] = Report{BlockedCount: 1, LiveRemotePeerCount: 1}
	defer func() { l.reports[5] = Report{LiveRemotePeerCount: 1} }()
	return l.runFor(duration)
}

func TestBlockedShardsSuspendGrants(t *testing.T) {
	for active, expected := range map[base.StateID]base.StateID{1: 2, 3: 5} {
		l := newTestLeader(active)
		l.runFor(time.Second)
		for range 5 {
			require.Equal(t, active, l.blockFor(3500*time.Millisecond))
			l.runFor(2 * time.Second)
		}
		require.Equal(t, expected, l.blockFor(4200*time.Millisecond))
	}
}

func TestBriefUnblockingDoesNotPreventAsync(t *testing.T) {
	l := newTestLeader(1)
	for range 7 {
		l.runFor(500 * time.Millisecond)
		l.blockFor(time.Second)
	}
	require.Equal(t, base.StateID(2), l.State.ActiveID)
}

func TestOneAnsweringSecondaryKeepsSync(t *testing.T) {
	l := newTestLeader(1)
	delete(l.reports, 11)
	delete(l.reports, 12)
	require.Equal(t, base.StateID(1), l.runFor(time.Minute))
}

func TestRecoveryNeedsPreparedMajorityAndEveryMarker(t *testing.T) {
	l := newTestLeader(2)
	l.runFor(9 * time.Second)
	require.Zero(t, l.machine.GetPreparedID())
	l.setSecondaries(Report{PreparedID: 3}, 11)
	require.Equal(t, base.StateID(2), l.runFor(5*time.Second))
	require.Equal(t, base.StateID(3), l.machine.GetPreparedID())

	// A node that prepared and then lost its disk does not count.
	delete(l.reports, 11)
	l.machine.ForgetNode(11)
	l.setSecondaries(Report{PreparedID: 3}, 12)
	require.Equal(t, base.StateID(2), l.runFor(time.Second))
	l.setSecondaries(Report{PreparedID: 3}, 13)
	require.Equal(t, base.StateID(3), l.runFor(time.Second))

	l.machine.ObserveRecovered(3, []base.ShardID{0, 0, 7})
	l.machine.ObserveRecovered(0, []base.ShardID{1})
	require.Equal(t, base.StateID(3), l.runFor(time.Second))
	require.Less(t, l.State.ProposedSyncID, base.StateID(4), "sync must not be proposed while a marker is missing")
	l.machine.ObserveRecovered(3, []base.ShardID{1})
	require.Equal(t, base.StateID(3), l.runFor(time.Second), "sync needs the consent of a majority")
	l.setSecondaries(Report{PreparedID: 3, ConsentedSyncID: 4}, 13)
	l.setSecondaries(Report{StateID: 4, ConsentedSyncID: 4}, 12)
	require.Equal(t, base.StateID(4), l.runFor(time.Second))
	require.Equal(t, base.StateID(3), l.State.GetVisibleID())
	l.setSecondaries(Report{StateID: 4}, 13)
	l.runFor(time.Second)
	require.Equal(t, base.StateID(4), l.State.GetVisibleID())
}

func TestNodeSetChangesByOneNodeAfterMajorityPersists(t *testing.T) {
	l := newTestLeader(1)
	l.TargetSets[1] = []base.NodeID{12, 13, 14, 15}
	for _, expected := range [][]base.NodeID{{11, 12, 13, 14}, {11, 12, 13, 14, 15}, {12, 13, 14, 15}} {
		l.runFor(time.Second)
		set := l.State.Sets[1]
		require.Equal(t, expected, set.Nodes)
		l.setSecondaries(Report{SetVersion: set.Version}, 12, 13)
		l.runFor(time.Second)
		require.Equal(t, set, l.State.Sets[1])
		require.False(t, l.machine.AreSetsSettled(&l.Input))
		l.setSecondaries(Report{SetVersion: set.Version}, 14)
	}
	l.runFor(time.Second)
	require.True(t, l.machine.AreSetsSettled(&l.Input))
}

func TestRecoverDelayDoublesAndDecays(t *testing.T) {
	var delays []time.Duration
	for count := range 8 {
		delays = append(delays, (&State{RelapseCount: count}).ComputeRecoverDelay(10*time.Second)/time.Second)
	}
	require.Equal(t, []time.Duration{10, 10, 20, 40, 80, 160, 300, 300}, delays)
	l := newTestLeader(1)
	l.State.RelapseCount = 3
	l.runFor(2*relapseDecay + time.Second)
	require.Equal(t, 1, l.State.RelapseCount)
}

func TestLatencyWindowFollowsTail(t *testing.T) {
	var window LatencyWindow
	for _, sample := range slices.Repeat(append(slices.Repeat([]time.Duration{2 * time.Millisecond}, 49), 40*time.Millisecond), 20) {
		window.AddSample(sample)
	}
	require.True(t, IsDegraded(window.ComputeP99(), time.Millisecond))
	require.False(t, IsDegraded(window.ComputeP99(), 30*time.Millisecond))
	for range latencySampleCount {
		window.AddSample(2 * time.Millisecond)
		window.AddSample(3 * time.Second)
	}
	require.Equal(t, 2*time.Millisecond, window.ComputeP99())
}
