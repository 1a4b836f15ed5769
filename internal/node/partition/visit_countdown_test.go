package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/shardstatus"
)

// runByMillisecond is runFor with steps that are shorter than lazyDelay.
func (c *testCluster) runByMillisecond(duration time.Duration) {
	for elapsed := time.Millisecond; elapsed <= duration; elapsed += time.Millisecond {
		for _, m := range c.members {
			m.driver.Now = m.driver.Now.Add(time.Millisecond)
			m.SetInstant(m.driver.Now)
			if elapsed%timing.TickInterval == 0 {
				m.RunTick(false, false)
			}
		}
		c.runUntilIdle()
	}
}

func TestAcknowledgedWriteNeedsNoVisit(t *testing.T) {
	c := newTestCluster(t)
	l := c.leader.findReplica(0).leadership
	visitedAt := l.retriedAt
	c.submitWrite(c.leader, 0)
	c.runByMillisecond(time.Second)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
	require.Equal(t, visitedAt, l.retriedAt)
}

func startUnacknowledgedWrite(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.secondary.isDisconnected = true
	c.submitWrite(c.leader, 0)
	c.runUntilIdle()
	require.False(t, c.leader.findReplica(0).isWatched)
	return c
}

func TestCountdownDelaysNoBlockedReport(t *testing.T) {
	c := startUnacknowledgedWrite(t)
	c.runByMillisecond(timing.BlockedAfter)
	require.Equal(t, 1, c.leader.statuses.GetCount(shardstatus.Blocked))
	c.secondary.isDisconnected = false
	c.runFor(time.Second)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}

func TestModeSwitchCommitsDuringCountdown(t *testing.T) {
	c := startUnacknowledgedWrite(t)
	c.runByMillisecond(3 * lazyDelay)
	require.Empty(t, c.responses)
	identity := c.leader.identity
	identity.StateID = identity.StateID.GetNextAsync()
	c.members[1].isDisconnected = true
	c.leader.SetIdentity(identity)
	c.runUntilIdle()
	group := c.leader.GetGroup(0)
	require.Equal(t, group.GetLastID().Index, group.GetCommitIndex())
}

func TestPullingMemberCausesNoVisitsUntilItFinishes(t *testing.T) {
	c := newClusterOf(t, &topology.Topology{
		Nodes:   append(slices.Clone(testTopology.Nodes), topology.Node{ID: 4, StoreSerial: 1, Role: topology.RoleStorage, Site: 1}),
		Layouts: []topology.Layout{{1, 2, 3, 4}},
	})
	r, learner, state := c.leader.findReplica(0), c.members[3], c.leader.findPeer(4).PeerState
	c.leader.SetPeer(4, PeerState{Store: state.Store})
	for range 500 {
		c.submitWrite(c.leader, 0)
	}
	c.runFor(time.Second)
	c.leader.SetPeer(4, state)
	c.runFor(time.Second)
	require.NotZero(t, r.group.GetPullingMembers())

	const tickCount = 40
	visitCount := 0
	for range tickCount {
		visitedAt := r.leadership.retriedAt
		c.submitWrite(c.leader, 0)
		c.runByMillisecond(timing.TickInterval)
		if r.leadership.retriedAt != visitedAt {
			visitCount++
		}
	}
	require.Positive(t, visitCount, "slow retries continue")
	require.LessOrEqual(t, visitCount, int(tickCount*timing.TickInterval/timing.ProbeRetryInterval))

	follower := learner.findReplica(0)
	previous := follower.group.GetLastID()
	require.NoError(t, follower.group.AppendCommitted(r.group.GetTerm(), 0, previous, r.group.GetEntries(previous.Index+1, r.group.GetCommitIndex(), 1<<20)))
	catchUpHost{learner.Partition}.FinishCatchUp(0)
	c.runFor(4 * timing.TickInterval)
	require.False(t, r.leadership.status.Has(shardstatus.UnderReplicated))
}

func TestWriteBehindBusyMemberIsVisitedOncePerCountdown(t *testing.T) {
	c := startUnacknowledgedWrite(t)
	r, watchedCount := c.leader.findReplica(0), 0
	for range 2 * time.Second / timing.TickInterval {
		c.leader.findPeer(3).acknowledgedAt = c.leader.now // The member acknowledges the entries of other shards.
		c.runFor(timing.TickInterval)
		if r.isWatched && !r.leadership.isRoutine {
			watchedCount++
		}
	}
	require.Less(t, watchedCount, 20)
	c.runFor(c.leader.settings.MaxWriteStall - 2*time.Second)
	require.Equal(t, command.CodeTimeout, c.takeResponse().Code)
}
