package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// Only the spare node has the topology without the removed node, and it is down when the plan is chosen.
func TestPromotionAdoptsRemovedNode(t *testing.T) {
	for name, spareReturns := range map[string]bool{"the spare stays down": false, "the spare returns": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 3, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Second, c.NewPut(0, 0))
				nodes := c.GetSiteNodes(simtest.West)
				removed, partner, spare := nodes[0], nodes[1], nodes[2]
				require.Nil(t, spare.GetGroup(0))
				healPartner := c.Network.Block([]*sim.Process{partner}, c.GetSite(simtest.East))
				removed.HoldDown()
				c.RunFor(3 * time.Second)
				c.RunOperations(time.Minute, c.NewPut(0, 2)) // It starts async.
				c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name, ConfirmDataLoss: sim.ClusterName})
				c.WaitUntil("the removal", time.Minute, func() bool {
					return spare.GetNode().GetTopology().FindNode(removed.Spec.ID).State == topology.NodeRemoved
				})
				c.RunFor(50 * time.Millisecond)
				spare.HoldDown()
				evidence := c.DestroySite(simtest.East)
				c.RunFor(2 * sim.MaxRetransmissionTime)
				healPartner()
				removed.IsHeldDown = false
				removed.Start()
				c.RunFor(3 * time.Second)
				if spareReturns {
					_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
					require.NoError(t, err)
					caller := &sim.RecoveryCaller{Cluster: c}
					caller.BeforeStep = func(request *failoverpb.Request) bool {
						caller.IsKilled = request.GetActivate() != nil // No node receives the request.
						return caller.IsKilled
					}
					coordinator := c.NewCoordinator(nil)
					coordinator.Caller = caller
					_, err = promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
					require.ErrorIs(t, err, sim.ErrCommandKilled)
					c.RestoreSite(simtest.West)
					c.RunFor(3 * time.Second)
				}
				c.Promote(evidence)
				require.True(t, removed.GetNode().IsServing())
				c.RunOperations(time.Minute, c.NewPut(0, 1))
			})
		})
	}
}

// The voter has exchanged heartbeats with the learner's second disk, but has no topology that names it.
func TestPromotionAdoptsReplacedDisk(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		c.Network.Block([]*sim.Process{voter}, c.GetSite(simtest.East))
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 2)
		mount := learner.UnmountDisk()
		learner.Start()
		c.PollUntil("the second disk", time.Minute, func() bool { return learner.GetNode().IsServing() })
		c.RunFor(time.Second)
		evidence := c.DestroySite(simtest.East)
		mount()
		learner.Start()
		c.RunFor(3 * time.Second)
		c.Promote(evidence)
		voter.Kill()
		voter.Start()
		c.RunOperations(time.Minute, c.NewPut(0, 1))
	})
}

// A promotion keeps a hold of writes only if no survivor has received its end.
func TestPromotionUsesNewestSurvivingSettings(t *testing.T) {
	for _, informedIndex := range []int{-1, 0, 2} {
		t.Run(fmt.Sprint("informedIndex=", informedIndex), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				s.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(true)}})
				s.RunFor(time.Second)
				for index, p := range s.GetSiteNodes(simtest.West) {
					if index != informedIndex {
						s.Network.Block(s.GetSite(simtest.East), []*sim.Process{p})
					}
				}
				s.ResumeWrites()
				s.RunFor(500 * time.Millisecond)
				s.Network.CutLink()
				for _, p := range s.GetSiteNodes(simtest.West) {
					p.Kill()
					p.Start()
				}
				s.RunFor(time.Second)
				s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
				require.Equal(t, informedIndex < 0, s.ReadPlan().Report.HoldWrites)
				if informedIndex < 0 {
					s.ResumeWrites()
				}
				s.CommitTransaction(s.MakePut("key0", 0))
			})
		})
	}
}

// The secondary site is being refilled when both primary replicas of a shard stop, so no leader reports its lag.
func TestShardWithoutLeaderIsNotReadyForPromotion(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		for _, p := range []*sim.Process{l, s} {
			p.WipeDisk()
			c.RunFor(time.Second)
			defer c.Network.Block([]*sim.Process{p}, c.GetNodes())()
			p.Start()
			c.WaitUntil("the admission", time.Minute, p.GetNode().IsServing)
		}
		a.Kill()
		b.Kill()
		c.RunFor(5 * time.Second)
		require.Equal(t, 1, c.CountUncoveredShards(simtest.West))
		require.False(t, c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status).PromotionReady)
	})
}

// The shard loses its secondary replicas while its leader is paused. The controller still has its earlier list of shards.
func TestResumedLeaderDoesNotRestorePromotionReadiness(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != a || frame.Header.Kind != wire.KindShardMessages }
		a.Pause()
		c.RunFor(2 * time.Second)
		defer c.Network.Block([]*sim.Process{s, l}, c.GetNodes())()
		c.RunFor(1500 * time.Millisecond)
		a.Resume()
		for range 100 {
			c.RunFor(10 * time.Millisecond)
			status, err := b.CallAdmin(&twinkvv1.GetStatusRequest{})
			require.NoError(t, err)
			require.False(t, status.(*twinkvv1.Status).PromotionReady)
		}
	})
}

func TestShardPromotedFromOneReplicaRaisesAlarmAndGainsVoter(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, l *sim.Process) {
		hasAlarm := func() bool {
			status := c.RunAdmin(&twinkvv1.GetStatusRequest{}).(*twinkvv1.Status)
			return slices.ContainsFunc(status.Alarms, func(raised *twinkvv1.Alarm) bool {
				return raised.Kind == "single-disk" && raised.Node == s.Spec.Name
			})
		}
		spare := simtest.FindSpareSecondary(c, s, l)
		l.CutPower()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
		c.Promote(c.DestroySite(simtest.East))
		c.RunOperations(time.Second, c.NewPut(0, 1))
		// The copy must not wait for repair_after.
		c.PollUntil("the new member", 3*time.Second, func() bool { return s.GetGroup(0).GetConfig().FindNode(spare.Spec.ID) != nil })
		require.True(t, hasAlarm())

		c.Network.Filter = nil
		c.PollUntil("the end of the alarm", 20*time.Second, func() bool { return !hasAlarm() })
		require.True(t, spare.GetGroup(0).CanCampaign())
	})
}

func TestRejoinRepeatsNodeChangesOfOutage(t *testing.T) {
	for _, first := range []string{"controllers", "removed node"} {
		t.Run("first="+first, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
				removed := simtest.WaitForThirdVoter(s.Cluster)
				removed.HoldDown()
				s.RunFor(5 * time.Second)
				s.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: removed.Spec.Name})
				require.Equal(t, topology.NodeRemoved, s.GetTopology().FindNode(removed.Spec.ID).State)
				added := s.AddProcess(topology.RoleStorage, simtest.East)
				s.HasChangedNodes = true
				s.RunAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)})
				added.Start()
				s.RunFor(5 * time.Second)
				s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
				s.RunFor(sim.RecordDelay)
				require.Nil(t, s.GetTopology().FindNode(added.Spec.ID))
				restoreLink()
				delayed, delay := []*sim.Process{removed}, time.Second
				if first == "removed node" {
					others := slices.DeleteFunc(slices.Clone(s.GetSiteNodes(simtest.East)), func(p *sim.Process) bool { return p == removed })[1:]
					delayed, delay = append(others, simtest.ListSiteControllers(s.Cluster, simtest.East)...), 30*time.Second
				}
				reconnect := s.Network.Block(delayed, simtest.ListSiteControllers(s.Cluster, simtest.West))
				s.Rejoin(simtest.East)
				s.RunFor(delay)
				require.Equal(t, first == "removed node", removed.GetGroup(0) != nil && removed.GetNode().GetIdentity().Generation == 2)
				reconnect()
				s.RunFor(time.Minute)
				require.Equal(t, topology.NodeRemoved, s.GetTopology().FindNode(removed.Spec.ID).State)
				require.True(t, added.GetNode().IsServing())
				require.EqualValues(t, 2, added.GetNode().GetIdentity().Generation)
				s.WaitUntilSettled()
			})
		})
	}
}
