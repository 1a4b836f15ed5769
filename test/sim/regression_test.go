package sim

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
)

// Each test in this file is the schedule of a random seed that once failed, reduced to its cause. They are
// scripts because any change to a machine changes what a seed does.

func TestReplacedVoterIsDeletedAfterItReturns(t *testing.T) {
	t.Parallel()
	options := DrawOptions(0)
	options.NodeCount, options.ShardCount, options.Settings.RepairAfter = 3, 1, 3*time.Second
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[1]
		voter.CutPower()
		c.PollUntil("the repair", time.Minute, func() bool { return c.GetLayout(0)[1] != voter && c.IsSettled() })
		voter.Start()
		c.Converge()
	})
}

func TestLearnerOfOverwrittenConfigIsDeleted(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, s, l *Process) {
		spare := c.findSpareNode(a, b)
		heal := c.Network.Block([]*Process{a, spare}, []*Process{b, s, l})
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
	runSchedule(t, func(c *Cluster, _, _, _, l *Process) {
		l.Pause()
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name})
		l.Resume()
		c.WaitUntil("the removed node to stop", 5*time.Second, func() bool { return !l.GetNode().IsServing() })
	})
}

func TestNodeFindsControllerLeaderAddedInItsAbsence(t *testing.T) {
	runSchedule(t, func(c *Cluster, _, _, s, _ *Process) {
		added := c.AddProcess(topology.RoleController, east)
		heal := c.Network.Block([]*Process{s}, c.Processes)
		c.RunAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)})
		added.Start()
		for _, p := range c.GetControllers()[:controllerCount] {
			c.RunFor(3 * time.Second)
			c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: p.Spec.Name})
		}
		c.WaitUntil("the new leader", time.Minute, func() bool { return c.GetControllerLeader() == added })
		heal()
		c.WaitUntil("the new topology", 5*time.Second, func() bool { return s.GetNode().GetTopology().FindNode(added.Spec.ID) != nil })
	})
}

func TestIdleNodeRecoversFromSlowDisk(t *testing.T) {
	runSchedule(t, func(c *Cluster, a, b, _, _ *Process) {
		spare := c.findSpareNode(a, b)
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
	runSchedule(t, func(c *Cluster, a, _, _, _ *Process) {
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
func (c *Cluster) writeWithoutWitness(p *Process) {
	c.Network.Filter = func(frame *Frame) bool {
		return (frame.From != p || frame.Header.Kind == wire.KindShardMessages) && (frame.To != p || frame.Header.Kind != wire.KindHeartbeat)
	}
	leader, isDone := c.FindLeader(0), false
	commitIndex := leader.GetGroup(0).GetCommitIndex()
	c.newClient().retryOperation(c.NewPut(0, 0), func() bool { return true }, func() { isDone = true })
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
			runSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
				c.WaitBetweenSnapshotRounds() // The log writes of a round would leave witnesses.
				backup := a.CopyDisk()
				c.writeWithoutWitness(a)
				require.Less(t, b.GetGroup(0).GetLastID().Index, s.GetGroup(0).GetLastID().Index, "only A and S must hold the write")
				a.RestoreDisk(backup)
				heal := func() {}
				if !areFollowersConnected {
					heal = c.Network.Block([]*Process{b}, []*Process{s})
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
	runSchedule(t, func(c *Cluster, a, b, s, _ *Process) {
		c.WaitBetweenSnapshotRounds() // The log writes of a round would leave witnesses.
		backup := s.CopyDisk()
		c.writeWithoutWitness(s)
		require.Less(t, b.GetGroup(0).GetLastID().Index, s.GetGroup(0).GetLastID().Index, "only A and S must hold the write")
		a.run.queues[env.QueueLog] = nil // The crash precedes the write of the next batch.
		a.Kill()
		s.RestoreDisk(backup)
		heal := c.Network.Block([]*Process{a}, []*Process{b})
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
