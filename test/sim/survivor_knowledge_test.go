package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// These tests compare a consistent promotion with CheckRefusal where the survivors know less than the simulation.

func (p *Process) hasUncommittedMarker() bool {
	group := p.GetGroup(0)
	if group == nil {
		return false
	}
	log, _ := failover.DescribeLog(0, group)
	return slices.ContainsFunc(log.Tail, func(entry raft.Entry) bool { return entry.Kind == raft.EntryMarker })
}

// runSurvivorTest runs script on a settled cluster with one shard, whose leader appends a write every 20 ms.
func runSurvivorTest(t *testing.T, script func(c *Cluster, voter, learner *Process)) {
	t.Parallel()
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 1}, func(c *Cluster) {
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
func (c *Cluster) startRecoveryWithoutLearner(learner *Process) {
	learner.holdDown()
	c.PollUntil("the suspension", time.Minute, func() bool {
		return c.FindLeader(0).GetGroup(0).GetAppliedMeta().Config.FindNode(learner.Spec.ID).Suspended
	})
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	c.waitForState(2)
	c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	c.waitForState(3)
}

// The voter cannot exclude that another leader has replaced the marker, after it has given the vote to the learner.
func TestUncommittedMarkerDoesNotProveSuspension(t *testing.T) {
	runSurvivorTest(t, func(c *Cluster, voter, learner *Process) {
		c.startRecoveryWithoutLearner(learner)
		c.Network.Filter = func(frame *Frame) bool {
			return frame.Header.Kind == wire.KindControl || frame.To != voter || !voter.hasUncommittedMarker()
		}
		c.waitForState(4)
		require.True(t, voter.hasUncommittedMarker())
		_, err := c.promoteWithoutEvidence()
		require.ErrorIs(t, err, failover.ErrMissingSyncWrite)
	})
}

// A member without a replica may have voted, and may have been replaced by a member on the disk that was wiped.
func TestReplacedDiskJustifiesRefusalForMemberWithoutReplica(t *testing.T) {
	runSurvivorTest(t, func(c *Cluster, voter, learner *Process) {
		spare := c.findSpareSecondary(voter, learner)
		spare.WipeDisk()
		spare.Start()
		c.PollUntil("the new store", time.Minute, func() bool { return spare.store != nil && !spare.store.isDamaged })
		spare.isDamaged = false
		c.WaitBetweenSnapshotRounds()
		leader := c.FindLeader(0)
		hasSpare := func(p *Process) bool { return p.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil }
		c.Network.Filter = func(frame *Frame) bool { return frame.To != spare || !hasSpare(leader) }
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: learner.Spec.Name})
		c.WaitUntil("the new member", time.Minute, func() bool { return hasSpare(voter) })
		_, err := c.promoteWithoutEvidence()
		require.ErrorIs(t, err, failover.ErrMissingSyncWrite)
	})
}

// Old disks may have forgotten a consent to state 4, for whose end no proof exists. The order in state 2 is proven, so
// the refusal must name the disks, which the operator can confirm.
func TestRefusalNamesDisksThatMayHaveForgottenConsent(t *testing.T) {
	runSurvivorTest(t, func(c *Cluster, voter, learner *Process) {
		c.startRecoveryWithoutLearner(learner)
		c.Network.Filter = func(frame *Frame) bool {
			var envelope controlpb.Envelope
			if frame.Header.Kind == wire.KindControl && frame.To.Spec.Site == west {
				require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
			}
			return envelope.Directive.GetProposedSyncId() < 4
		}
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntil("the marker", time.Minute, func() bool { return voter.GetGroup(0).GetAppliedMeta().Marker == 3 })
		c.DestroySite(east)
		spare := c.findSpareSecondary(voter, learner)
		spare.CutPower()
		spare.Start()
		_, err := c.promoteWithoutEvidence()
		require.ErrorContains(t, err, "--confirm-disks-intact")
	})
}
