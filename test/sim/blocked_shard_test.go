package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// isServedByAnyNode sends a result of makeOperation to each running storage node, and reports whether one succeeds.
func (c *Cluster) isServedByAnyNode(makeOperation func() *Operation) bool {
	var attempts []*Attempt
	for _, p := range c.GetNodes() {
		if p.IsRunning() {
			attempts = append(attempts, c.SubmitAttempt(p, makeOperation()))
		}
	}
	return c.RunUntil(c.Options.Settings.MaxWriteStall, func() bool {
		return slices.ContainsFunc(attempts, func(a *Attempt) bool { return a.Response != nil && a.Response.Code == command.CodeOK })
	})
}

// restartLeaderOfBlockedShard leaves shard 0 with a leader that the two-site rule keeps from committing in its term.
func (c *Cluster) restartLeaderOfBlockedShard(t *testing.T) {
	c.RunFor(2 * time.Second)
	leader := c.FindLeader(0)
	leader.Kill()
	leader.Start()
	c.RunFor(10 * time.Second)
	require.Equal(t, base.InitialStateID, c.GetStateID())
	require.False(t, c.FindLeader(0).GetGroup(0).HasCommittedInTerm())
}

func TestNewLeaderOfBlockedShardServesReads(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		heal := c.Network.CutLink()
		for range 2 {
			c.restartLeaderOfBlockedShard(t)
			c.RunOperations(time.Second, c.NewGet(0, 0), c.NewScan(0))
		}
		c.SubmitAttempt(c.FindLeader(0), c.NewPut(0, 0))
		c.RunOperations(time.Second, c.NewGet(0, 0))
		heal()
		c.Converge()
	})
}

// The leader has acknowledged a write, and its successor holds the entry without knowing that it committed.
func TestNewLeaderOfBlockedShardServesNoStaleRead(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		layout := c.GetLayout(0)
		leader, successor := layout[topology.SlotLeader], layout[topology.SlotPrimaryVoter]
		heal := c.Network.CutLink()
		attempt := c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.RunFor(300 * time.Millisecond)
		c.dropEntriesTo(successor)
		heal()
		c.waitForResponse(attempt)
		require.GreaterOrEqual(t, leader.GetGroup(0).GetCommitIndex(), attempt.Entry.Index)
		require.Equal(t, attempt.Entry, successor.GetGroup(0).GetLastID())
		heal = c.Network.CutLink()
		leader.Kill()
		c.Network.Filter = nil
		leader.Start()
		c.RunFor(10 * time.Second)
		require.Less(t, c.FindLeader(0).GetGroup(0).GetCommitIndex(), attempt.Entry.Index)
		require.False(t, c.isServedByAnyNode(func() *Operation { return c.NewGet(0, 0) }))
		heal()
		c.Converge()
	})
}

func TestUncommittedWriteBlocksOnlyReadsOfItsKey(t *testing.T) {
	runGuardTest(t, manualSettings, func(t *testing.T, c *Cluster) {
		heal := c.Network.CutLink()
		c.SubmitAttempt(c.FindLeader(0), c.NewPut(0, 1))
		c.restartLeaderOfBlockedShard(t)
		c.requireOnlyReadsBlocked(t, c.NewGet(0, 1), c.NewScan(0))
		heal()
		c.Converge()
	})
}

// requireOnlyReadsBlocked requires that reads time out, and delay no get of key 0.
func (c *Cluster) requireOnlyReadsBlocked(t *testing.T, reads ...*Operation) {
	var blocked []*Attempt
	for _, read := range reads {
		blocked = append(blocked, c.SubmitAttempt(c.FindLeader(0), read))
	}
	for range 2 {
		c.RunOperations(time.Second, c.NewGet(0, 0))
	}
	c.RunFor(c.Options.Settings.MaxWriteStall)
	for _, attempt := range blocked {
		require.NotNil(t, attempt.Response, "I10")
		require.Equal(t, command.CodeTimeout, attempt.Response.Code)
	}
}
