package raft

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that forgets its term in a crash can still help an earlier leader to leave the joint configuration.
func TestUnsyncedRejectionAllowsNoRevert(t *testing.T) {
	c := newTestCluster(t, 0)
	a, b, s, l := c.replicas[0], c.replicas[1], c.replicas[2], c.replicas[3]
	exchangeMessages := func(connectedNames, syncedNames string, dropsAppendsTo *testReplica) {
		for range 20 {
			for _, r := range c.replicas {
				if strings.Contains(syncedNames, getName(r.id)) {
					r.syncDisk()
				}
			}
			messages := c.network
			c.network = nil
			for _, m := range messages {
				isDropped := dropsAppendsTo != nil && m.To == dropsAppendsTo.id && m.Type == MessageAppend
				if !isDropped && strings.Contains(connectedNames, getName(m.From)) && strings.Contains(connectedNames, getName(m.To)) {
					c.deliverMessage(m)
				}
			}
		}
	}
	a.runInput(a.group.Campaign)
	c.runUntilIdle()
	a.runInput(func() { _, _ = a.group.Propose([]byte("x"), 0) })
	exchangeMessages("AS", "AS", nil)
	a.compactLog()
	target := a.group.GetConfig().Clone()
	target.Members[2].Voter, target.Members[3].Voter = false, true
	a.runInput(func() { require.NoError(t, a.group.ProposeConfig(target)) })
	exchangeMessages("AS", "AS", nil)
	a.runInput(a.group.StepDown)
	b.group.ForgetLeader()
	s.runInput(s.group.Campaign)
	exchangeMessages("ABS", "ABS", b)
	a.runInput(a.group.Campaign)
	exchangeMessages("ABL", "AB", nil)
	joint := a.group.GetConfig().Clone()
	a.runInput(a.group.RevertBlockedJointConfig)
	require.Equal(t, joint.Members, a.group.GetConfig().Members)

	// The cluster checks that each leader holds every committed entry.
	l.restart()
	s.runInput(func() { s.group.ProbeMember(l.id) })
	exchangeMessages("SL", "SL", nil)
	a.runInput(func() { a.group.ProbeMember(s.id) })
	exchangeMessages("AS", "AS", nil)
	b.group.ForgetLeader()
	for range 2 {
		l.runInput(l.group.Campaign)
		exchangeMessages("BL", "BL", nil)
	}
}
