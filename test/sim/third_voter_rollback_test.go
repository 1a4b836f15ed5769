package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// A forgets that it promoted the third voter and committed with it. B learned of the promotion from that voter, so it
// has no witness of A's lost batches.
func TestRolledBackVoterWaitsForPromotedThirdVoter(t *testing.T) {
	runSchedule(t, makeThirdVoterRollbackScript(t))
}

func makeThirdVoterRollbackScript(t *testing.T) func(c *Cluster, a, b, s, l *Process) {
	return func(c *Cluster, a, b, _, _ *Process) {
		defer c.Network.CutLink()()
		host := c.findSpareNode(a, b)
		c.WaitUntil("a log-only learner", protectionTimeout, func() bool { return host.GetGroup(0) != nil })
		require.False(t, isVoterIn(a.GetGroup(0), host))
		heal := c.Network.Block([]*Process{a}, c.SelectProcesses(func(p *Process) bool { return p != a && p != host }))
		backup := a.CopyDisk()
		c.WaitUntil("the promotion in B's log", 5*time.Second, func() bool { return isVoterIn(b.GetGroup(0), host) })
		c.RunFor(2 * time.Second)
		c.waitForResponse(c.StartAttempt(a, c.NewPut(0, 1), nil))
		require.Less(t, b.GetGroup(0).GetLastID().Index, a.GetGroup(0).GetCommitIndex(), "B must lack a committed entry")
		host.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		a.Start()
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: ClusterName}) // The site had no shard majority.
		c.WaitUntil("the admission of A", 5*time.Second, func() bool { return a.GetNode().IsServing() })
		hasLeader := c.RunUntil(5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.False(t, hasLeader, "a log without the committed entry won an election")
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
	}
}
