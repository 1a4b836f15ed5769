package availability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The draining node stays the second copy in its site until the repair has replaced the dead node.
func TestDrainBesideDeadPartnerEndsWithRepair(t *testing.T) {
	t.Parallel()
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 30 * time.Second
	for _, slot := range []int{topology.SlotLeader, topology.SlotSecondaryVoter} {
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1, Settings: settings}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			drained, dead := c.GetLayout(0)[slot], c.GetLayout(0)[slot+1]
			countCopies := func() int {
				return len(slices.DeleteFunc(c.GetSiteNodes(dead.Spec.Site), func(p *sim.Process) bool { return p.GetGroup(0) == nil }))
			}
			dead.HoldDown()
			c.RunFor(5 * time.Second)
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name})
			c.RunFor(15 * time.Second)
			require.Equal(t, 2, countCopies())
			c.WaitUntil("the drain", time.Minute, func() bool { return drained.GetGroup(0) == nil })
			require.Equal(t, 2, countCopies())
		})
	}
}

// Each test below is the schedule of a random seed that once failed, reduced to its cause. They are
// scripts because any change to a machine changes what a seed does.

func TestReplacedVoterIsDeletedAfterItReturns(t *testing.T) {
	t.Parallel()
	options := sim.DrawOptions(0)
	options.NodeCount, options.ShardCount, options.Settings.RepairAfter = 3, 1, 3*time.Second
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[1]
		voter.CutPower()
		c.PollUntil("the repair", time.Minute, func() bool { return c.GetLayout(0)[1] != voter && c.IsSettled() })
		voter.Start()
		c.Converge()
	})
}

func TestLearnerOfOverwrittenConfigIsDeleted(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		spare := simtest.FindSpareNode(c, a, b)
		heal := c.Network.Block([]*sim.Process{a, spare}, []*sim.Process{b, s, l})
		config := a.GetGroup(0).GetConfig()
		learner := raft.Member{ID: base.MakeReplicaID(spare.Spec.GetStore(), config.NextSerial), Site: spare.Spec.Site}
		orphan := &raft.Config{Members: append(slices.Clone(config.Members), learner), NextSerial: config.NextSerial + 1}
		a.Call(func() { require.NoError(t, a.GetGroup(0).ProposeConfig(orphan)) })
		c.SubmitAttempt(a, c.NewPut(0, 0)) // Makes the node send the entry.
		c.WaitUntil("the learner", 2*time.Second, func() bool { return spare.GetGroup(0) != nil })
		c.WaitUntil("a successor", 2*time.Second, b.GetGroup(0).HasCommittedInTerm)
		heal()
		c.WaitUntil("the deletion", 10*time.Second, func() bool { return spare.GetGroup(0) == nil })
	})
}

func TestRemovedNodeStopsServing(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, l *sim.Process) {
		l.Pause()
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name})
		l.Resume()
		c.WaitUntil("the removed node to stop", 5*time.Second, func() bool { return !l.GetNode().IsServing() })
	})
}

func TestNodeFindsControllerLeaderAddedInItsAbsence(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, s, _ *sim.Process) {
		added := c.AddProcess(topology.RoleController, simtest.East)
		heal := c.Network.Block([]*sim.Process{s}, c.Processes)
		c.RunAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)})
		added.Start()
		for _, p := range c.GetControllers()[:sim.ControllerCount] {
			c.RunFor(3 * time.Second)
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
		}
		c.WaitUntil("the new leader", time.Minute, func() bool { return c.GetControllerLeader() == added })
		heal()
		c.WaitUntil("the new topology", 5*time.Second, func() bool { return s.GetNode().GetTopology().FindNode(added.Spec.ID) != nil })
	})
}

func TestIdleNodeRecoversFromSlowDisk(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, _, _ *sim.Process) {
		spare := simtest.FindSpareNode(c, a, b)
		spare.Kill()
		spare.DiskLatency = 550 * time.Millisecond
		spare.Start()
		c.RunFor(4 * time.Second)
		spare.DiskLatency = 0
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: b.Spec.Name})
		c.PollUntil("the replacement", time.Minute, func() bool { return c.GetLayout(0)[1] == spare && c.IsSettled() })
	})
}

func TestQueuedReadPrecedesDeletionOfItsReplica(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		a.HungQueues[env.QueueApply] = true
		for range 2 { // The first read occupies the worker, and the second joins the next task.
			c.SubmitAttempt(a, c.NewGet(0, 0))
			c.RunFor(100 * time.Millisecond)
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: a.Spec.Name})
		c.WaitUntil("the removal", time.Minute, func() bool { return a.GetGroup(0) == nil })
		c.RunFor(100 * time.Millisecond)
		clear(a.HungQueues)
	})
}

// writeWithoutWitness runs a put while the heartbeats from and to p and its reports, which carry its log sequence, are lost.
func writeWithoutWitness(c *sim.Cluster, p *sim.Process) {
	c.Network.Filter = func(frame *sim.Frame) bool {
		return (frame.From != p || frame.Header.Kind == wire.KindShardMessages) && (frame.To != p || frame.Header.Kind != wire.KindHeartbeat)
	}
	leader, isDone := c.FindLeader(0), false
	commitIndex := leader.GetGroup(0).GetCommitIndex()
	c.NewClient().RetryOperation(c.NewPut(0, 0), func() bool { return true }, func() { isDone = true })
	c.WaitUntil("the put to succeed", time.Second, func() bool {
		// Any later batch, such as one with a new topology, would store the leader's witness of p.
		leader.HungQueues[env.QueueLog] = leader.GetGroup(0).GetCommitIndex() > commitIndex
		return isDone
	})
	clear(leader.HungQueues)
	c.Network.Filter = nil
}

// A leader sends an entry before its own sync, so no frame shows that its disk held the entry.
func TestLeaderThatLostItsLastBatchDefersToLongerLog(t *testing.T) {
	for name, areFollowersConnected := range map[string]bool{"connected followers": true, "separated followers": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
				c.WaitBetweenSnapshotRounds() // The log writes of a round would leave witnesses.
				backup := a.CopyDisk()
				writeWithoutWitness(c, a)
				require.Less(t, b.GetGroup(0).GetLastID().Index, s.GetGroup(0).GetLastID().Index, "only A and S must hold the write")
				a.RestoreDisk(backup)
				heal := func() {}
				if !areFollowersConnected {
					heal = c.Network.Block([]*sim.Process{b}, []*sim.Process{s})
				}
				a.Start()
				c.RunOperations(2*time.Second, c.NewGet(0, 0), c.NewPut(0, 1))
				require.Empty(t, a.Quarantined, "no witness must expose the rollback")
				heal()
				c.Converge()
			})
		})
	}
}

// A leader saves its witness of a follower with its next batch, so a crash can erase the only one.
func TestFollowerThatLostItsLastBatchDefersToLongerLog(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
		c.WaitBetweenSnapshotRounds() // The log writes of a round would leave witnesses.
		backup := s.CopyDisk()
		writeWithoutWitness(c, s)
		require.Less(t, b.GetGroup(0).GetLastID().Index, s.GetGroup(0).GetLastID().Index, "only A and S must hold the write")
		a.Run.Queues[env.QueueLog] = nil // The crash precedes the write of the next batch.
		a.Kill()
		s.RestoreDisk(backup)
		heal := c.Network.Block([]*sim.Process{a}, []*sim.Process{b})
		c.RunFor(time.Second)                  // B suspects A, and is campaigning when S starts.
		a.DiskLatency = 200 * time.Millisecond // B campaigns before A can win.
		a.Start()
		s.Start()
		c.RunOperations(5*time.Second, c.NewGet(0, 0), c.NewPut(0, 1))
		require.Empty(t, s.Quarantined, "no witness must expose the rollback")
		a.DiskLatency = 0
		heal()
	})
}

// storeWrongSite gives leader a configuration that lists member in the other site, and demoted, if any, as a learner.
func storeWrongSite(leader, member, demoted *sim.Process) {
	group := leader.GetGroup(0)
	config := group.GetConfig().Clone()
	config.FindNode(member.Spec.ID).Site = member.Spec.Site.GetOther()
	if demoted != nil {
		config.FindNode(demoted.Spec.ID).Voter = false
	}
	leader.Call(func() {
		group.ForceConfig(group.GetTerm()+1, config, nil)
		group.StartElectionInTerm(group.GetTerm() + 1)
	})
}

// B is recorded in the secondary site, so A and B alone would satisfy the two-site rule behind a cut link.
func TestMemberInWrongSiteIsCorrected(t *testing.T) {
	for name, hasSecondaryVoter := range map[string]bool{"secondary voter": true, "no secondary voter": false} {
		t.Run(name, func(t *testing.T) {
			simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
				heal := c.Network.CutLink()
				if hasSecondaryVoter {
					storeWrongSite(a, b, nil)
				} else {
					storeWrongSite(a, b, s)
				}
				commit := a.GetGroup(0).GetCommitIndex()
				c.RunFor(time.Second)
				require.Same(t, a, c.FindLeader(0))
				require.Equal(t, commit, a.GetGroup(0).GetCommitIndex(), "one site committed in sync mode")
				heal()
				c.RunOperations(10*time.Second, c.NewPut(0, 1))
				c.WaitUntilSettled()
				c.RunFor(time.Second)
				require.Equal(t, b.Spec.Site, s.InspectDisk().RecoverGroup(0).GetConfig().FindNode(b.Spec.ID).Site)
			})
		})
	}
}

func TestRemovalInAsyncKeepsLastSecondaryCopy(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		simtest.HoldDownNodes(layout[topology.SlotLearner])
		simtest.RunPuts(c, 1)
		heal := c.Network.CutLink()
		c.RunFor(30 * time.Second)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		request := &twinkvv1.RemoveNodeRequest{Name: voter.Spec.Name}
		require.ErrorContains(t, c.TryAdmin(request), "--confirm-data-loss")

		voter.HoldDown()
		heal()
		learner.IsHeldDown = false
		learner.Start()
		c.RunFor(20 * time.Second)
		require.NoError(t, c.TryAdmin(request), "the learner has caught up")
	})
}
