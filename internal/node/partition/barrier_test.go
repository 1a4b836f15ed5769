package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/responsegate"
	"github.com/puvela/twinkv/internal/protocol/mode"
)

const testAsyncID = base.InitialStateID + 1

func (c *testCluster) activateAsync() {
	for _, m := range c.members {
		identity := m.identity
		identity.StateID = testAsyncID
		m.SetIdentity(identity)
	}
}

// transferToSecondary makes the secondary member lead shard 0 until its next tick.
func (c *testCluster) transferToSecondary() {
	r := c.leader.findReplica(0)
	require.NoError(c.t, r.group.TransferLeadership(c.secondary.GetGroup(0).GetID()))
	c.runUntilIdle()
	require.NotNil(c.t, c.secondary.findReplica(0).leadership)
}

// runWrite returns once the write has applied or failed. It runs no tick.
func (c *testCluster) runWrite(m *testMember) {
	c.submitWrite(m, 0)
	for range 10 {
		for _, member := range c.members {
			member.SetInstant(member.now.Add(10 * time.Millisecond))
		}
		c.runUntilIdle()
	}
}

func (m *testMember) expireBarrier() {
	m.SetInstant(m.now.Add(timing.BarrierTimeout))
	m.AdvanceSnapshots()
}

func TestBarrierTimeoutAnswersAndIsNotReportedAsHold(t *testing.T) {
	c := newTestCluster(t)
	c.activateAsync()
	c.runWrite(c.leader)
	require.Empty(t, c.responses)
	c.leader.expireBarrier()
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
	require.False(t, c.leader.gate.SetBarrierPhase(testAsyncID, mode.BarrierRelease))
}

func TestBarrierHoldsNoResponseBeyondItsDeadline(t *testing.T) {
	c := newTestCluster(t)
	c.activateAsync()
	c.runWrite(c.leader)
	c.runFor(c.leader.settings.MaxWriteStall)
	require.Equal(t, command.CodeTimeout, c.takeResponse().Code)
}

// An earlier process of a node that is admitted in async may have answered in that state.
func TestBarrierIsNotReportedAsHoldAfterAdmission(t *testing.T) {
	c := newTestCluster(t)
	c.leader.SetServing(false)
	c.activateAsync()
	c.leader.SetServing(true)
	require.False(t, c.leader.gate.SetBarrierPhase(testAsyncID, mode.BarrierRelease))
}

func TestBarrierTimeoutFailsResponsesInSecondarySite(t *testing.T) {
	c := newTestCluster(t)
	c.transferToSecondary()
	c.activateAsync()
	c.runWrite(c.secondary)
	c.secondary.expireBarrier()
	require.Equal(t, command.CodeLeadershipLost, c.takeResponse().Code)
	c.runWrite(c.secondary)
	require.Empty(t, c.responses)
	c.secondary.gate.SetBarrierPhase(testAsyncID, mode.BarrierNone)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}

func TestSecondaryLeaderAppendsOnlyUnderLease(t *testing.T) {
	c := newTestCluster(t)
	c.transferToSecondary()
	c.runWrite(c.secondary)
	require.Equal(t, command.CodeNotLeader, c.takeResponse().Code)
	c.secondary.SetLease(base.InitialStateID, c.secondary.now.Add(time.Second), base.InitialStateID)
	c.runWrite(c.secondary)
	require.Equal(t, command.CodeOK, c.takeResponse().Code)
}

func TestHeldResponseCarriesStateIDOfRelease(t *testing.T) {
	for stateCount, expectedMode := range []base.Mode{base.ModeAsync, base.ModeSyncRecover, base.ModeSync} {
		c := newTestCluster(t)
		m := c.leader
		response := *m.makeResponse(command.CodeOK)
		c.activateAsync()
		m.gate.SendResponse(&responsegate.Waiter{Responder: c}, &response, 0)
		identity := m.identity
		identity.StateID += base.StateID(stateCount)
		m.SetIdentity(identity)
		require.Empty(t, c.responses)
		m.gate.SetBarrierPhase(identity.StateID, mode.BarrierNone)
		response = c.takeResponse()
		require.Equal(t, command.CodeOK, response.Code)
		require.Equal(t, identity.StateID, response.StateID)
		require.Equal(t, expectedMode == base.ModeSync, response.BothSites)
	}
}
