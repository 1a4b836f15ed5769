package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A and B confirm snapshots that no entry and no other process reflects. A forgets them, and is elected by S.
func TestRolledBackVoterSkipsForgottenEpochs(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, _ *sim.Process) {
		pair := []*sim.Process{a, b}
		heal := c.Network.Block(pair, c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(pair, p) }))
		backup := a.CopyDisk()
		c.RunFor(2500 * time.Millisecond)
		published := a.GetNode().GetSnapshotCatalog().GetNewest()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		a.Start()
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.GreaterOrEqual(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch, "a write would change the snapshot")
	})
}

// electRebootedVoter lets A reach only B. B reboots, skips terms and epochs, and is elected with the vote of A. No frame
// from the election on reaches S. It returns the disk of A from before the reboot.
func electRebootedVoter(c *sim.Cluster, a, b, s, l *sim.Process) sim.Backup {
	c.Network.Filter = func(frame *sim.Frame) bool {
		hasA, hasB := frame.From == a || frame.To == a, frame.From == b || frame.To == b
		if frame.From == b && frame.To == s && b.GetGroup(0).GetHardState().Vote == b.GetGroup(0).GetID() {
			return false
		}
		return hasA == hasB || hasB && frame.From != l && frame.To != l
	}
	backup := a.CopyDisk()
	b.CutPower()
	b.Start()
	c.WaitUntil("the election of B", 5*time.Second, func() bool { return c.FindLeader(0) == b })
	return backup
}

// B's skip of epochs reaches S, but the snapshots after it do not. A forgets both, and S elects it.
func TestRolledBackVoterSkipsBeyondForgottenEpochSkip(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		backup := electRebootedVoter(c, a, b, s, l)
		pair := []*sim.Process{a, b}
		others := c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(pair, p) })
		healA := c.Network.Block(pair[:1], others)
		c.Network.Filter = nil
		c.WaitUntil("a commit of B", 5*time.Second, b.GetGroup(0).HasCommittedInTerm)
		healB := c.Network.Block(pair[1:], others)
		c.RunFor(2500 * time.Millisecond)
		published := b.GetNode().GetSnapshotCatalog().GetNewest()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
		healA()
		healB()
		a.Start()
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.GreaterOrEqual(t, c.FindLeader(0).GetGroup(0).GetEpoch(), published.Epoch, "a write would change the snapshot")
	})
}

// A forgets its vote for B, in a term after B's skip. L, which knows of no skip, answers before S does.
func TestRolledBackVoterSkipsBeyondForgottenTermSkip(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		backup := electRebootedVoter(c, a, b, s, l)
		forgottenTerm := b.GetGroup(0).GetTerm()
		b.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != s || frame.Header.Kind != wire.KindShardMessages }
		a.Start()
		startTerm := a.GetGroup(0).GetTerm()
		c.WaitUntil("the first skip", 5*time.Second, func() bool { return a.GetGroup(0).GetTerm() > startTerm })
		c.Network.Filter = nil
		c.WaitUntil("a leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
		require.Greater(t, c.FindLeader(0).GetGroup(0).GetTerm(), forgottenTerm)
	})
}

// startUnwitnessedInterval leaves holder as the only witness of victim's disk. The result stops holder, and restarts
// victim without the batches that it has written since.
func startUnwitnessedInterval(c *sim.Cluster, victim, holder *sim.Process) (rollBack func()) {
	heal := c.Network.Block([]*sim.Process{victim}, c.SelectProcesses(func(p *sim.Process) bool { return p != victim && p != holder }))
	backup := victim.CopyDisk()
	return func() {
		holder.CutPower()
		victim.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		victim.Start()
	}
}

// runForgottenVoterSchedule moves the replica in drainedSlot to a new voter, which then leads and commits a write with S
// alone. It stops, and S is rolled back to before the move. check receives the primary voter that lacks the write.
func runForgottenVoterSchedule(t *testing.T, drainedSlot int, check func(t *testing.T, c *sim.Cluster, partner *sim.Process)) {
	for name, knowsLearner := range map[string]bool{"lost addition": false, "lost promotion": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
				primaryVoters, newVoter := []*sim.Process{a, b}, simtest.FindSpareNode(c, a, b)
				drained, partner := primaryVoters[drainedSlot], primaryVoters[1-drainedSlot]
				c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				defer c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
				simtest.WaitForState(c, 2)
				l.CutPower() // Otherwise it would take the vote of S.
				c.RunFor(3 * time.Second)
				// A request through S would be lost when S is cut off.
				partner.SubmitAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name}, func(proto.Message, error) {})
				defer c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name, Cancel: true})
				if knowsLearner {
					healNewVoter := c.Network.Block([]*sim.Process{newVoter}, []*sim.Process{s})
					simtest.DropEntriesTo(c, newVoter)
					c.PollUntil("the addition", 5*time.Second, func() bool { return s.GetGroup(0).GetConfig().FindNode(newVoter.Spec.ID) != nil })
					c.RunFor(100 * time.Millisecond)
					c.Network.Filter = nil
					healNewVoter()
				}
				require.False(t, simtest.IsVoterIn(s.GetGroup(0), newVoter))
				rollBack := startUnwitnessedInterval(c, s, newVoter)
				c.PollUntil("the move", 10*time.Second, func() bool { return partner.GetGroup(0).GetConfig().FindNode(drained.Spec.ID) == nil })
				defer c.Network.Block([]*sim.Process{drained}, []*sim.Process{partner, newVoter})() // It would pass the new term on.
				defer commitWithoutPartner(c, newVoter, partner)()
				rollBack()
				check(t, c, partner)
				require.Empty(t, s.Quarantined, "no witness must expose the rollback")
			})
		})
	}
}

// commitWithoutPartner cuts partner off from leader, which then wins an election if necessary, and commits a write.
func commitWithoutPartner(c *sim.Cluster, leader, partner *sim.Process) (heal func()) {
	heal = c.Network.Block([]*sim.Process{leader}, []*sim.Process{partner})
	c.WaitUntil("the new leader", 5*time.Second, func() bool { return c.FindLeader(0) == leader })
	attempt := c.StartAttempt(leader, c.NewPut(0, 0), nil)
	simtest.WaitForResponse(c, attempt)
	if attempt.Response.Code != command.CodeOK {
		c.Failf("the write failed with code=%v", attempt.Response.Code)
	}
	return heal
}

// requireDeposedLeader sends requests to a leader of an old term at the instant at which it reaches a majority again.
func requireDeposedLeader(t *testing.T, c *sim.Cluster, stale *sim.Process) {
	require.Same(t, stale, c.FindLeader(0), "%s must still lead its old term", stale)
	c.WaitUntil("a reachable majority", 5*time.Second, stale.GetGroup(0).HasReachableQuorum)
	for _, attempt := range []*sim.Attempt{c.StartAttempt(stale, c.NewGet(0, 0), nil), c.StartAttempt(stale, c.NewPut(0, 0), nil)} {
		simtest.WaitForResponse(c, attempt)
		require.NotEqual(t, command.CodeOK, attempt.Response.Code, "%s", attempt.Operation)
	}
}

func TestRolledBackVoterWaitsForVotersOfCandidate(t *testing.T) {
	runForgottenVoterSchedule(t, topology.SlotLeader, func(t *testing.T, c *sim.Cluster, partner *sim.Process) {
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
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, _ *sim.Process) {
		defer c.Network.CutLink()()
		simtest.WaitForState(c, 2)
		host := simtest.FindSpareNode(c, a, b)
		rollBack := startUnwitnessedInterval(c, host, a)
		c.PollUntil("the promotion", simtest.ProtectionTimeout, func() bool { return simtest.IsVoterIn(b.GetGroup(0), host) })
		c.RunFor(time.Second)
		a.Call(func() { require.NoError(t, a.GetGroup(0).TransferLeadership(b.GetGroup(0).GetID())) })
		c.WaitUntil("the transfer", time.Second, func() bool { return c.FindLeader(0) == b })
		defer commitWithoutPartner(c, a, b)()
		rollBack()
		verifiedAt := c.GetTime() + 2*timing.DiskCheckTimeout // Until then, the node may skip the terms of any replica.
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.To != host || frame.Header.Kind != wire.KindShardMessages || c.GetTime() >= verifiedAt
		}
		requireDeposedLeader(t, c, b)
		require.Empty(t, host.Quarantined, "no witness must expose the rollback")
	})
}

// A forgets that it promoted the third voter and committed with it. B learned of the promotion from that voter, so it
// has no witness of A's lost batches.
func TestRolledBackVoterWaitsForPromotedThirdVoter(t *testing.T) {
	simtest.RunSchedule(t, makeThirdVoterRollbackScript(t))
}

func makeThirdVoterRollbackScript(t *testing.T) func(c *sim.Cluster, a, b, s, l *sim.Process) {
	return func(c *sim.Cluster, a, b, _, _ *sim.Process) {
		defer c.Network.CutLink()()
		host := simtest.FindSpareNode(c, a, b)
		c.WaitUntil("a log-only learner", simtest.ProtectionTimeout, func() bool { return host.GetGroup(0) != nil })
		require.False(t, simtest.IsVoterIn(a.GetGroup(0), host))
		heal := c.Network.Block([]*sim.Process{a}, c.SelectProcesses(func(p *sim.Process) bool { return p != a && p != host }))
		backup := a.CopyDisk()
		c.WaitUntil("the promotion in B's log", 5*time.Second, func() bool { return simtest.IsVoterIn(b.GetGroup(0), host) })
		c.RunFor(2 * time.Second)
		simtest.WaitForResponse(c, c.StartAttempt(a, c.NewPut(0, 1), nil))
		require.Less(t, b.GetGroup(0).GetLastID().Index, a.GetGroup(0).GetCommitIndex(), "B must lack a committed entry")
		host.CutPower()
		a.RestoreDisk(backup)
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
		heal()
		a.Start()
		c.RunAdmin(&twinkvv1.ConfirmNoPromotionRequest{ClusterName: sim.ClusterName}) // The site had no shard majority.
		c.WaitUntil("the admission of A", 5*time.Second, func() bool { return a.GetNode().IsServing() })
		hasLeader := c.RunUntil(5*time.Second, func() bool { return c.FindLeader(0) != nil })
		require.False(t, hasLeader, "a log without the committed entry won an election")
		require.Empty(t, a.Quarantined, "no witness must expose the rollback")
	}
}

// The rebooted follower knows the learner as a voter. The learner has the longest log, but cannot campaign.
func TestRebootedVoterIgnoresUncommittedEntriesOfLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		leader, follower, voter, learner := layout[0], layout[1], layout[2], layout[3]
		voter.Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.RunFor(time.Second)
		require.True(t, learner.GetGroup(0).CanCampaign())
		heal := c.Network.Block([]*sim.Process{leader}, []*sim.Process{follower})
		voter.Start()
		c.PollUntil("the demotion", time.Minute, func() bool { return !learner.GetGroup(0).CanCampaign() })
		healVoter := c.Network.Block([]*sim.Process{leader}, []*sim.Process{voter})
		simtest.EndRelay(leader)
		c.SubmitAttempt(leader, c.NewPut(0, 0))
		c.RunFor(50 * time.Millisecond)
		require.True(t, voter.GetGroup(0).GetLastID().IsBehind(learner.GetGroup(0).GetLastID()))
		leader.CutPower()
		follower.CutPower()
		follower.Start()
		c.RunFor(2 * sim.MaxRetransmissionTime)
		require.False(t, learner.GetGroup(0).CanCampaign())
		heal()
		healVoter()
		c.RunFor(10 * time.Second)
		require.True(t, voter.GetGroup(0).CanCampaign())
		// The request is refused if the follower does not wait for the leader.
		_ = c.TryAdmin(&twinkvv1.TrustDiskRequest{Name: follower.Spec.Name, ClusterName: sim.ClusterName})
		c.RunOperations(time.Minute, c.NewPut(0, 1))
		leader.Start()
		c.Converge()
	})
}
