package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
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
func drainSecondaryVoter(c *sim.Cluster) *sim.Process {
	layout := c.GetLayout(0)
	c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: layout[topology.SlotSecondaryVoter].Spec.Name})
	c.WaitUntil("the new layout", time.Minute, func() bool { return c.GetLayout(0) != layout })
	moved := c.GetLayout(0)
	return moved[slices.IndexFunc(moved[:], func(p *sim.Process) bool { return !slices.Contains(layout[:], p) })]
}

// With hasEarlierRemoval, the node has removed an earlier replica of the shard. With isReassigned, a layout names it again
// after its restart.
func runErasedReplicaSchedule(t *testing.T, hasEarlierRemoval, isReassigned bool) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.AsyncPolicy = topology.AsyncManual
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		if hasEarlierRemoval {
			var drained []*sim.Process
			for range 2 {
				voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
				drainSecondaryVoter(c)
				c.PollUntil("the removal", time.Minute, func() bool { return voter.GetGroup(0) == nil })
				drained = append(drained, voter)
			}
			for _, p := range drained {
				c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: p.Spec.Name, Cancel: true})
			}
			c.WaitUntilSettled()
		}
		layout := c.GetLayout(0)
		erased := drainSecondaryVoter(c)
		moved := c.GetLayout(0)
		healErased := c.Network.Block([]*sim.Process{erased}, c.SelectProcesses(func(p *sim.Process) bool { return !slices.Contains(layout[:2], p) }))
		require.Nil(t, erased.GetGroup(0))
		backup := erased.CopyDisk()
		c.PollUntil("the image", time.Minute, func() bool { return erased.GetGroup(0) != nil && erased.GetGroup(0).GetCommitIndex() > 0 })
		c.Network.Block(layout[:2], slices.DeleteFunc(slices.Clone(c.GetSiteNodes(simtest.West)), func(p *sim.Process) bool { return p == erased }))
		simtest.RequireSyncWrite(c, t)

		c.Network.Block(layout[:2], c.GetNodes())
		healControllers := c.Network.Block(layout[:2], c.GetControllers()) // They would relay the witnesses.
		erased.RestoreDisk(backup)
		layout[topology.SlotLearner].SubmitAdmin(&twinkvv1.DrainNodeRequest{Name: erased.Spec.Name}, func(proto.Message, error) {})
		c.RunFor(2 * sim.MaxRetransmissionTime) // A delayed frame would be a witness.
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
		report, lost := c.Promote(c.DestroySite(simtest.East))
		require.Len(t, lost, 1)
		require.Contains(t, report.Shards[0].MissingMembers, erased.Spec.Name)
	})
}

// A restarted node has the empty replica of a new member, which has never held a write.
func TestMemberWithoutImageKeepsVerdict(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		for _, p := range c.GetSiteNodes(simtest.West) {
			p.CutPower()
			p.Start()
			c.RunFor(2 * time.Second)
		}
		c.WaitUntilSettled()
		voter := c.GetLayout(0)[topology.SlotSecondaryVoter]
		added := drainSecondaryVoter(c)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != added || frame.Lane != env.LaneBulk }
		c.RunFor(2 * time.Second)
		require.NotNil(t, voter.GetGroup(0).GetConfig().FindNode(added.Spec.ID))
		require.Zero(t, added.GetGroup(0).GetCommitIndex())
		report, _ := c.Promote(c.DestroySite(simtest.East))
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
		c.Network.Filter = nil
	})
}

// restartControllersWithoutWitnesses stops the controller leader and both primary replicas, and reboots the rest of their
// site. With hidesAsyncState, only those three and one follower have used async state 2, and that follower is rolled back.
// The survivors have the same disks in both cases.
func restartControllersWithoutWitnesses(c *sim.Cluster, t *testing.T, hidesAsyncState bool) (deadNodes []string) {
	c.WaitUntilSettled()
	holder, layout := c.GetControllerLeader(), c.GetLayout(0)
	followers := slices.DeleteFunc(slices.Clone(c.GetControllers()), func(p *sim.Process) bool { return p == holder || p.Spec.Site != simtest.East })
	spare := simtest.FindSpareNode(c, layout[0], layout[1])
	simtest.CutPowerOfAll([]*sim.Process{followers[1], spare})
	heal := c.DropCrossSiteFrames()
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
	holder.HoldDown()
	deadNodes = simtest.HoldDownNodes(layout[:2]...)
	c.RunFor(2 * sim.MaxRetransmissionTime)
	heal()
	sim.MakeGroupStart(append(followers, spare))()
	c.RunFor(15 * time.Second)
	return deadNodes
}

// recoverControllersWithoutWitnesses requires that the survivors of the schedule above elect no leader until an operator's recovery.
func recoverControllersWithoutWitnesses(c *sim.Cluster, t *testing.T) {
	require.False(t, c.GetControllerLeader().IsRunning())
	request := &twinkvv1.RecoverControllersRequest{ClusterName: sim.ClusterName}
	response, err := c.GetSiteNodes(simtest.West)[0].CallAdmin(request)
	require.NoError(t, err)
	require.True(t, response.(*twinkvv1.OperationResponse).Changed)
}

func TestRolledBackControllerWaitsForWitness(t *testing.T) {
	for name, isHolderReplaced := range map[string]bool{"the holder is down": false, "the holder has an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
				deadNodes := restartControllersWithoutWitnesses(c, t, true)
				holder := c.GetControllerLeader()
				require.False(t, holder.IsRunning())
				c.AllowsRebuilds = true
				if isHolderReplaced {
					holder.WipeDisk()
					simtest.Release(holder)
					c.RunFor(15 * time.Second) // The simulation fails at any announcement of state 1.
					holder.HoldDown()
					c.RunFor(2 * time.Second)
				}
				c.ForgetDirectives() // The new group continues state 2 once the leases have expired.
				recoverControllersWithoutWitnesses(c, t)
				c.PollUntil("the end of state 2", time.Minute, func() bool {
					require.NotEqualValues(t, base.InitialStateID, c.GetSummary().GetStateId())
					return c.GetStateID() == 3
				})
				require.False(t, simtest.RecoverShards(c, t, deadNodes).Complete)
			})
		})
	}
}

// No primary node has an admitted disk that could forward `dr recover-controllers`, so the wait must end without it.
func TestWaitForWitnessEndsOnceAllHaveEmptyDisks(t *testing.T) {
	for lastIndex, name := range []string{"the controller is last", "the leader is last", "the follower is last"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				simtest.RunPuts(c, 3)
				c.AllowsRebuilds = true
				holder, layout := c.GetControllerLeader(), c.GetLayout(0)
				followers := slices.DeleteFunc(simtest.ListSiteControllers(c, simtest.East), func(p *sim.Process) bool { return p == holder })
				holder.HoldDown()
				deadNodes := simtest.HoldDownNodes(layout[:2]...)
				simtest.CutPowerOfAll(followers)
				c.RunFor(2 * sim.MaxRetransmissionTime)
				sim.MakeGroupStart(followers)()
				lost := []*sim.Process{holder, layout[0], layout[1]}
				for index, p := range lost {
					p.WipeDisk()
					if index != lastIndex {
						simtest.Release(p)
					}
				}
				c.RunFor(15 * time.Second)
				require.Same(t, holder, c.GetControllerLeader(), "a possible witness is silent")
				simtest.Release(lost[lastIndex])
				c.WaitUntil("another leader", time.Minute, func() bool { return c.GetControllerLeader() != holder })
				c.RunFor(5 * time.Second)
				require.True(t, simtest.RecoverShards(c, t, deadNodes).Complete)
				c.RunOperations(time.Minute, c.NewPut(0, 0))
			})
		})
	}
}

// Only the shard's leader learns of state 2, and answers a write that its follower has stored before. That write survives.
func TestKnownIssueAsyncStateOfOneNodeIsForgotten(t *testing.T) {
	t.Parallel()
	_, err := sim.Run(sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		holder, layout := c.GetControllerLeader(), c.GetLayout(0)
		followers := slices.DeleteFunc(simtest.ListSiteControllers(c, simtest.East), func(p *sim.Process) bool { return p == holder })
		followers[1].CutPower()
		backup := followers[0].CopyDisk()
		c.Network.Filter = func(frame *sim.Frame) bool {
			isWitness := slices.Contains([]*sim.Process{holder, followers[0], layout[0]}, frame.To)
			isUninformative := frame.Header.StateID < 2 && frame.From.Spec.Role == topology.RoleStorage
			return frame.From.Spec.Site == frame.To.Spec.Site && (isWitness || isUninformative)
		}
		write := c.NewPut(0, 0)
		c.RunOperations(20*time.Second, write)
		require.EqualValues(t, 2, write.Response.StateID)
		followers[0].RestoreDisk(backup)
		simtest.HoldDownNodes(holder, layout[0])
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.Network.Filter = nil
		sim.MakeGroupStart(followers)()
		c.RunFor(15 * time.Second)
	})
	if err != nil {
		require.ErrorContains(t, err, "announces stateID=1 after 2")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

// A wait for the single witness of the schedule above would stop the whole cluster here.
func TestSiteRestartsWithoutOneControllerAndOneNode(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		lost := []*sim.Process{c.GetControllerLeader(), c.GetLayout(0)[0]}
		simtest.CutPowerOfAll(c.GetSite(simtest.East))
		simtest.HoldDownNodes(lost...)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		sim.MakeGroupStart(slices.DeleteFunc(c.GetSite(simtest.East), func(p *sim.Process) bool { return slices.Contains(lost, p) }))()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// loseShardBesideUncheckedControllers has two restarted controllers elect a leader without the third, and then stops both primary replicas.
func loseShardBesideUncheckedControllers(c *sim.Cluster) {
	c.WaitUntilSettled()
	holder, layout := c.GetControllerLeader(), c.GetLayout(0)
	followers := slices.DeleteFunc(simtest.ListSiteControllers(c, simtest.East), func(p *sim.Process) bool { return p == holder })
	holder.HoldDown()
	simtest.CutPowerOfAll(followers)
	c.RunFor(2 * sim.MaxRetransmissionTime)
	sim.MakeGroupStart(followers)()
	c.WaitUntil("another leader", time.Minute, func() bool { return c.GetControllerLeader() != holder })
	simtest.HoldDownNodes(layout[:2]...)
	c.RunFor(15 * time.Second)
}

// The leader cannot exclude an async state that only the dead machines know.
func TestControllersWithoutWitnessesProveNoSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		loseShardBesideUncheckedControllers(c)
		report, _ := c.Promote(c.DestroySite(simtest.East))
		require.Equal(t, []uint64{2}, report.PossiblyMissingStateIds)
	})
}

// No disk is rolled back here, but the leader cannot know that.
func TestShortCutWithoutLeasesStaysInSync(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		loseShardBesideUncheckedControllers(c)
		require.Equal(t, base.InitialStateID, c.GetStateID())
		heal := c.Network.CutLink()
		c.RunFor(2500 * time.Millisecond)
		heal()
		c.RunFor(5 * time.Second)
		require.Equal(t, base.InitialStateID, c.GetStateID())
	})
}

func TestLeasesResumeWithoutAbsentController(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		restartControllersWithoutWitnesses(c, t, false)
		for _, p := range c.GetSiteNodes(simtest.East) {
			simtest.Release(p)
		}
		c.RunFor(10 * time.Second)
		report, _ := c.Promote(c.DestroySite(simtest.East))
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
	})
}

// The operator can end the wait for a witness, and then recover the shard.
func TestRecoveryNeedsControllersWithoutWitnesses(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		deadNodes := restartControllersWithoutWitnesses(c, t, false)
		recoverControllersWithoutWitnesses(c, t)
		simtest.RecoverShards(c, t, deadNodes)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
	})
}

// These tests compare a consistent promotion with CheckRefusal where the survivors know less than the simulation.

func hasUncommittedMarker(p *sim.Process) bool {
	group := p.GetGroup(0)
	if group == nil {
		return false
	}
	log, _ := lineage.DescribeLog(0, group)
	return slices.ContainsFunc(log.Tail, func(entry raft.Entry) bool { return entry.Kind == raft.EntryMarker })
}

// runSurvivorTest runs script on a settled cluster with one shard, whose leader appends a write every 20 ms.
func runSurvivorTest(t *testing.T, script func(c *sim.Cluster, voter, learner *sim.Process)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		var submitWrite func()
		submitWrite = func() {
			if leader := layout[topology.SlotLeader]; leader.IsRunning() {
				c.SubmitAttempt(leader, c.NewPut(0, 0))
				c.Schedule(20*time.Millisecond, submitWrite)
			}
		}
		submitWrite()
		script(c, layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner])
	})
}

// startRecoveryWithoutLearner suspends learner, and then starts async state 2 and sync-recover state 3.
func startRecoveryWithoutLearner(c *sim.Cluster, learner *sim.Process) {
	learner.HoldDown()
	c.PollUntil("the suspension", time.Minute, func() bool {
		return c.FindLeader(0).GetGroup(0).GetAppliedMeta().Config.FindNode(learner.Spec.ID).Suspended
	})
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	simtest.WaitForState(c, 2)
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	simtest.WaitForState(c, 3)
}

// The voter cannot exclude that another leader has replaced the marker, after it has given the vote to the learner.
func TestUncommittedMarkerDoesNotProveSuspension(t *testing.T) {
	runSurvivorTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		startRecoveryWithoutLearner(c, learner)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind == wire.KindControl || frame.To != voter || !hasUncommittedMarker(voter)
		}
		simtest.WaitForState(c, 4)
		require.True(t, hasUncommittedMarker(voter))
		_, err := promoteWithoutEvidence(c)
		require.ErrorIs(t, err, proof.ErrMissingSyncWrite)
	})
}

// A member without a replica may have voted, and may have been replaced by a member on the disk that was wiped.
func TestReplacedDiskJustifiesRefusalForMemberWithoutReplica(t *testing.T) {
	runSurvivorTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		spare := simtest.FindSpareSecondary(c, voter, learner)
		spare.WipeDisk()
		spare.Start()
		c.PollUntil("the new store", time.Minute, func() bool { return spare.Store != nil && !spare.Store.IsDamaged })
		spare.IsDamaged = false
		c.WaitBetweenSnapshotRounds()
		leader := c.FindLeader(0)
		hasSpare := func(p *sim.Process) bool { return p.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil }
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != spare || !hasSpare(leader) }
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: learner.Spec.Name})
		c.WaitUntil("the new member", time.Minute, func() bool { return hasSpare(voter) })
		_, err := promoteWithoutEvidence(c)
		require.ErrorIs(t, err, proof.ErrMissingSyncWrite)
	})
}

// Old disks may have forgotten a consent to state 4, for whose end no proof exists. The order in state 2 is proven, so
// the refusal must name the disks, which the operator can confirm.
func TestRefusalNamesDisksThatMayHaveForgottenConsent(t *testing.T) {
	runSurvivorTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		startRecoveryWithoutLearner(c, learner)
		c.Network.Filter = func(frame *sim.Frame) bool {
			var envelope controlpb.Envelope
			if frame.Header.Kind == wire.KindControl && frame.To.Spec.Site == simtest.West {
				require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
			}
			return envelope.Directive.GetProposedSyncId() < 4
		}
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntil("the marker", time.Minute, func() bool { return voter.GetGroup(0).GetAppliedMeta().Marker == 3 })
		c.DestroySite(simtest.East)
		spare := simtest.FindSpareSecondary(c, voter, learner)
		spare.CutPower()
		spare.Start()
		_, err := promoteWithoutEvidence(c)
		require.ErrorContains(t, err, "--confirm-disks-intact")
	})
}
