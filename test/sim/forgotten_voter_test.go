package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

// startUnwitnessedInterval leaves holder as the only witness of victim's disk. The result stops holder, and restarts
// victim without the batches that it has written since.
func (c *Cluster) startUnwitnessedInterval(victim, holder *Process) (rollBack func()) {
	heal := c.Network.Block([]*Process{victim}, c.SelectProcesses(func(p *Process) bool { return p != victim && p != holder }))
	backup := victim.CopyDisk()
	return func() {
		holder.CutPower()
		victim.RestoreDisk(backup)
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		victim.Start()
	}
}

// runForgottenVoterSchedule moves the replica in drainedSlot to a new voter, which then leads and commits a write with S
// alone. It stops, and S is rolled back to before the move. check receives the primary voter that lacks the write.
func runForgottenVoterSchedule(t *testing.T, drainedSlot int, check func(t *testing.T, c *Cluster, partner *Process)) {
	for name, knowsLearner := range map[string]bool{"lost addition": false, "lost promotion": true} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
				primaryVoters, newVoter := []*Process{a, b}, c.findSpareNode(a, b)
				drained, partner := primaryVoters[drainedSlot], primaryVoters[1-drainedSlot]
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				defer c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
				c.waitForState(2)
				l.CutPower() // Otherwise it would take the vote of S.
				c.RunFor(3 * time.Second)
				// A request through S would be lost when S is cut off.
				partner.SubmitAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name}, func(proto.Message, error) {})
				defer c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name, Cancel: true})
				if knowsLearner {
					healNewVoter := c.Network.Block([]*Process{newVoter}, []*Process{s})
					c.dropEntriesTo(newVoter)
					c.PollUntil("the addition", 5*time.Second, func() bool { return s.GetGroup(0).GetConfig().FindNode(newVoter.Spec.ID) != nil })
					c.RunFor(100 * time.Millisecond)
					c.Network.Filter = nil
					healNewVoter()
				}
				require.False(t, isVoterIn(s.GetGroup(0), newVoter))
				rollBack := c.startUnwitnessedInterval(s, newVoter)
				c.PollUntil("the move", 10*time.Second, func() bool { return partner.GetGroup(0).GetConfig().FindNode(drained.Spec.ID) == nil })
				defer c.Network.Block([]*Process{drained}, []*Process{partner, newVoter})() // It would pass the new term on.
				defer c.commitWithoutPartner(newVoter, partner)()
				rollBack()
				check(t, c, partner)
				require.Empty(t, s.Quarantined, "no witness must expose the rollback")
			})
		})
	}
}

// commitWithoutPartner cuts partner off from leader, which then wins an election if necessary, and commits a write.
func (c *Cluster) commitWithoutPartner(leader, partner *Process) (heal func()) {
	heal = c.Network.Block([]*Process{leader}, []*Process{partner})
	c.WaitUntil("the new leader", 5*time.Second, func() bool { return c.FindLeader(0) == leader })
	attempt := c.StartAttempt(leader, c.NewPut(0, 0), nil)
	c.waitForResponse(attempt)
	if attempt.Response.Code != command.CodeOK {
		c.Failf("the write failed with code=%v", attempt.Response.Code)
	}
	return heal
}

// requireDeposedLeader sends requests to a leader of an old term at the instant at which it reaches a majority again.
func requireDeposedLeader(t *testing.T, c *Cluster, stale *Process) {
	require.Same(t, stale, c.FindLeader(0), "%s must still lead its old term", stale)
	c.WaitUntil("a reachable majority", 5*time.Second, stale.GetGroup(0).HasReachableQuorum)
	for _, attempt := range []*Attempt{c.StartAttempt(stale, c.NewGet(0, 0), nil), c.StartAttempt(stale, c.NewPut(0, 0), nil)} {
		c.waitForResponse(attempt)
		require.NotEqual(t, command.CodeOK, attempt.Response.Code, "%s", attempt.Operation)
	}
}

func TestRolledBackVoterWaitsForVotersOfCandidate(t *testing.T) {
	runForgottenVoterSchedule(t, topology.SlotLeader, func(t *testing.T, c *Cluster, partner *Process) {
		partner.Kill() // It may still lead an earlier term.
		partner.Start()
		hasLeader := c.RunUntil(5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.False(t, hasLeader, "a log without the committed entry won an election")
		require.Contains(t, c.GetSummary().String(), "disk-unverified")
	})
}

func TestRolledBackVoterSkipsTermOfForgottenVoter(t *testing.T) {
	runForgottenVoterSchedule(t, topology.SlotPrimaryVoter, requireDeposedLeader)
}

// The third voter helps A to depose B, and then loses its whole replica. B has never reached it, and creates it again.
func TestErasedReplicaSkipsForgottenTerm(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, _, _ *Process) {
		defer c.Network.CutLink()()
		c.waitForState(2)
		host := c.findSpareNode(a, b)
		rollBack := c.startUnwitnessedInterval(host, a)
		c.PollUntil("the promotion", protectionTimeout, func() bool { return isVoterIn(b.GetGroup(0), host) })
		c.RunFor(time.Second)
		a.Call(func() { require.NoError(t, a.GetGroup(0).TransferLeadership(b.GetGroup(0).GetID())) })
		c.WaitUntil("the transfer", time.Second, func() bool { return c.FindLeader(0) == b })
		defer c.commitWithoutPartner(a, b)()
		rollBack()
		requireDeposedLeader(t, c, b)
		require.Empty(t, host.Quarantined, "no witness must expose the rollback")
	})
}
