package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

// A new secondary voter exchanges frames only with the primary replicas, and holds a sync write alone. It is rolled back
// to before its replica existed, and no layout names it when it restarts, so its disk counts as current.
func TestVerdictNamesErasedReplicaOutsideLayout(t *testing.T) {
	runErasedReplicaSchedule(t, false, false)
}

func TestVerdictNamesErasedReplicaAfterEarlierRemoval(t *testing.T) {
	runErasedReplicaSchedule(t, true, false)
}

func TestVerdictNamesErasedReplicaAfterReassignment(t *testing.T) {
	runErasedReplicaSchedule(t, false, true)
}

// drainSecondaryVoter returns the node that the layout of shard 0 gains.
func (c *Cluster) drainSecondaryVoter() *Process {
	layout := c.GetLayout(0)
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotSecondaryVoter].Spec.Name})
	c.WaitUntil("the new layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
	moved := c.GetLayout(0)
	return moved[slices.IndexFunc(moved[:], func(p *Process) bool { return !slices.Contains(layout[:], p) })]
}

// With hasEarlierRemoval, the node has removed an earlier replica of the shard. With isReassigned, a layout names it again
// after its restart.
func runErasedReplicaSchedule(t *testing.T, hasEarlierRemoval, isReassigned bool) {
	t.Parallel()
	options := Options{Seed: 1, NodeCount: 4, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncPolicy = topology.AsyncManual
	runScenario(t, options, func(c *Cluster) {
		c.WaitUntilSettled()
		if hasEarlierRemoval {
			var drained []*Process
			for range 2 {
				voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
				c.drainSecondaryVoter()
				c.PollUntil("the removal", time.Minute, func() bool { return voter.GetGroup(0) == nil })
				drained = append(drained, voter)
			}
			for _, p := range drained {
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name, Cancel: true})
			}
			c.WaitUntilSettled()
		}
		layout := c.GetLayout(0)
		erased := c.drainSecondaryVoter()
		moved := c.GetLayout(0)
		healErased := c.Network.Block([]*Process{erased}, c.SelectProcesses(func(p *Process) bool { return !slices.Contains(layout[:2], p) }))
		require.Nil(t, erased.GetGroup(0))
		backup := erased.CopyDisk()
		c.PollUntil("the image", time.Minute, func() bool { return erased.GetGroup(0) != nil && erased.GetGroup(0).GetCommitIndex() > 0 })
		c.Network.Block(layout[:2], slices.DeleteFunc(slices.Clone(c.GetSiteNodes(west)), func(p *Process) bool { return p == erased }))
		c.requireSyncWrite(t)

		c.Network.Block(layout[:2], c.GetNodes())
		healControllers := c.Network.Block(layout[:2], c.GetControllers()) // They would relay the witnesses.
		erased.RestoreDisk(backup)
		layout[topology.SlotLearner].SubmitAdmin(&twinkvv1.DrainNodeRequest{Name: erased.Spec.Name}, func(proto.Message, error) {})
		c.RunFor(2 * maxRetransmissionTime) // A delayed frame would be a witness.
		c.PollUntil("a layout without the node", time.Minute, func() bool { return c.GetLayout(0) != moved })
		healErased()
		erased.Start()
		c.PollUntil("the verification", time.Minute, func() bool { return erased.IsRunning() && erased.GetNode().IsDiskVerified() })
		if isReassigned {
			unassigned := c.GetLayout(0)
			healControllers()
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: erased.Spec.Name, Cancel: true})
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: unassigned[topology.SlotLearner].Spec.Name})
			c.PollUntil("a layout with the node", time.Minute, func() bool {
				return slices.Contains(erased.GetNode().GetTopology().Layouts[0][:], erased.Spec.ID)
			})
		}
		require.Empty(t, erased.Quarantined, "no witness must expose the rollback")
		report, lost := c.Promote(c.DestroySite(east))
		require.Len(t, lost, 1)
		require.Contains(t, report.Shards[0].MissingMembers, erased.Spec.Name)
	})
}

// A restarted node has the empty replica of a new member, which has never held a write.
func TestMemberWithoutImageKeepsVerdict(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *Cluster) {
		c.WaitUntilSettled()
		for _, p := range c.GetSiteNodes(west) {
			p.CutPower()
			p.Start()
			c.RunFor(2 * time.Second)
		}
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		added := c.drainSecondaryVoter()
		c.Network.Filter = func(frame *Frame) bool { return frame.To != added || frame.Lane != env.LaneBulk }
		c.RunFor(2 * time.Second)
		require.NotNil(t, voter.GetGroup(0).GetConfig().FindNode(added.Spec.ID))
		require.Zero(t, added.GetGroup(0).GetCommitIndex())
		report, _ := c.Promote(c.DestroySite(east))
		require.Equal(t, failover.VerdictNoDataLoss, report.Verdict)
		c.Network.Filter = nil
	})
}

// restartControllersWithoutWitnesses stops the controller leader and both primary replicas, and reboots the rest of their
// site. With hidesAsyncState, only those three and one follower have used async state 2, and that follower is rolled back.
// The survivors have the same disks in both cases.
func (c *Cluster) restartControllersWithoutWitnesses(t *testing.T, hidesAsyncState bool) (deadNodes []string) {
	c.WaitUntilSettled()
	holder, layout := c.GetControllerLeader(), c.GetLayout(0)
	followers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *Process) bool { return p == holder || p.Spec.Site != east })
	spare := c.findSpareNode(layout[0], layout[1])
	cutPowerOfAll([]*Process{followers[1], spare})
	heal := c.dropCrossSiteFrames()
	c.RunFor(100 * time.Millisecond)
	followers[0].CutPower()
	backup := followers[0].CopyDisk()
	if hidesAsyncState {
		followers[0].Start()
		write := c.NewPut(0, 0)
		c.RunOperations(20*time.Second, write)
		require.EqualValues(t, 2, write.Response.StateID)
		followers[0].RestoreDisk(backup)
	}
	holder.holdDown()
	deadNodes = holdDownNodes(layout[:2]...)
	c.RunFor(2 * maxRetransmissionTime)
	heal()
	makeGroupStart(append(followers, spare))()
	c.RunFor(15 * time.Second)
	return deadNodes
}

func TestKnownIssueRolledBackControllerForgetsAsyncState(t *testing.T) {
	t.Parallel()
	_, err := Run(Options{Seed: 1, ShardCount: 1}, func(c *Cluster) { c.restartControllersWithoutWitnesses(t, true) })
	if err != nil {
		require.ErrorContains(t, err, "announces stateID=1 after 2")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

// The survivors cannot tell this schedule from the one above, in which a write of state 2 is on the dead nodes alone.
func TestControllersWithoutWitnessesProveNoSync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.restartControllersWithoutWitnesses(t, false)
		report, _ := c.Promote(c.DestroySite(east))
		require.Equal(t, []uint64{2}, report.PossiblyMissingStateIds)
	})
}

// No disk is rolled back here, but the leader cannot know that.
func TestKnownIssueShortCutWithoutLeasesStartsAsync(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.restartControllersWithoutWitnesses(t, false)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		heal := c.Network.CutLink()
		c.RunFor(2500 * time.Millisecond)
		heal()
		c.RunFor(5 * time.Second)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, base.InitialStateID, c.GetStateID()) })
	})
}

func TestLeasesResumeWithoutAbsentController(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.restartControllersWithoutWitnesses(t, false)
		for _, p := range c.GetSiteNodes(east) {
			p.release()
		}
		c.RunFor(10 * time.Second)
		report, _ := c.Promote(c.DestroySite(east))
		require.Equal(t, failover.VerdictNoDataLoss, report.Verdict)
	})
}

// Controllers that waited for a witness in the schedule above would prevent this recovery.
func TestRecoveryNeedsControllersWithoutWitnesses(t *testing.T) {
	t.Parallel()
	runScenario(t, Options{Seed: 1, ShardCount: 1}, func(c *Cluster) {
		c.AllowsRebuilds = true
		c.recoverShards(t, c.restartControllersWithoutWitnesses(t, false))
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}
