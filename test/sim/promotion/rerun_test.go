package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The last request of an interrupted promotion arrives after the rerun has probed the nodes.
func TestPromotionRerunToleratesLateRequest(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]func(*failoverpb.Request) bool{
		"prepare":  func(request *failoverpb.Request) bool { return request.GetPrepare() != nil },
		"accept":   func(request *failoverpb.Request) bool { return request.GetAccept() != nil },
		"activate": func(request *failoverpb.Request) bool { return request.GetActivate() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
				written := u.RunOperation(u.NewPut(u.CurrentShard, 0))
				u.FencePrimary()
				var late *failoverpb.Request
				interrupted := u.NewCoordinator(nil)
				caller := interrupted.Caller
				interrupted.Caller = interruptingCaller{caller, isLate, &late}
				_, err := promotion.PromoteSecondary(interrupted, promotion.PromoteOptions{})
				require.Error(t, err)
				_, err = promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
					if request.Step != nil && late != nil {
						for _, p := range u.GetSiteNodes(simtest.West) {
							require.NoError(t, caller.CallNodes([]topology.Node{p.Spec}, late, time.Second)[0].Err)
						}
						late = nil
					}
					return false
				}), promotion.PromoteOptions{})

				require.NoError(t, err)
				require.Equal(t, written.Response.Result.Version, u.GetVersion(0))
			})
		})
	}
}

// interruptingCaller stores the first request for which isLate holds in *late, and sends no request from that one on.
type interruptingCaller struct {
	failover.Caller
	isLate func(*failoverpb.Request) bool
	late   **failoverpb.Request
}

func (c interruptingCaller) CallNodes(nodes []topology.Node, request *failoverpb.Request, timeout time.Duration) []failoverpb.Reply {
	if *c.late == nil && c.isLate(request) {
		*c.late = request
	}
	if *c.late != nil {
		return slices.Repeat([]failoverpb.Reply{{Err: sim.ErrCommandKilled}}, len(nodes))
	}
	return c.Caller.CallNodes(nodes, request, timeout)
}

func runHungDiskTest(t *testing.T, name string, script func(t *testing.T, c *sim.Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			simtest.OverwriteAllShards(c)
			script(t, c)
		})
	})
}

func hangAllQueues(p *sim.Process) {
	for queue := range sim.QueueCount {
		p.HungQueues[queue] = true
	}
}

// promoteDespiteHungDisk is Promote with at most one step timeout in each of the two commands.
func promoteDespiteHungDisk(t *testing.T, c *sim.Cluster) *twinkvv1.PromotionReport {
	startedAt := c.GetWallTime()
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
	require.NoError(t, err)
	fencedAt := c.GetWallTime()
	require.Less(t, fencedAt.Sub(startedAt), 2*timing.PromotionStepTimeout)
	report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
	require.NoError(t, err)
	require.Less(t, c.GetWallTime().Sub(fencedAt), 2*timing.PromotionStepTimeout)
	c.CheckPromotion(report)
	return report
}

func TestPromotionWithHungDisk(t *testing.T) {
	t.Parallel()
	for name, isPrimaryLost := range map[string]bool{"secondary node, lost primary": true, "secondary node, running primary": false} {
		runHungDiskTest(t, name, func(t *testing.T, c *sim.Cluster) {
			hung := c.GetSiteNodes(simtest.West)[0]
			hangAllQueues(hung)
			if isPrimaryLost {
				c.DestroySite(simtest.East)
			}
			report := promoteDespiteHungDisk(t, c)
			require.Equal(t, []string{hung.Spec.Name}, report.Fence.MissingNodes)
			require.Equal(t, []string{hung.Spec.Name}, report.MissingNodes)
		})
	}
	runHungDiskTest(t, "primary node", func(t *testing.T, c *sim.Cluster) {
		hangAllQueues(c.GetSiteNodes(simtest.East)[0])
		report := promoteDespiteHungDisk(t, c)
		require.False(t, report.Fence.PrimaryComplete)
	})
	for name, allowsMissing := range map[string]bool{"after the fence": false, "after the fence, missing nodes allowed": true} {
		runHungDiskTest(t, name, func(t *testing.T, c *sim.Cluster) {
			_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
			require.NoError(t, err)
			hangAllQueues(c.GetSiteNodes(simtest.West)[0])
			report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{AllowMissingNodes: allowsMissing})
			if !allowsMissing {
				require.ErrorIs(t, err, promotion.ErrNodesMissing)
				return
			}
			require.NoError(t, err)
			c.CheckPromotion(report)
		})
	}
}

func TestFenceCountsNoReplicaOnHungDisk(t *testing.T) {
	t.Parallel()
	for name, isPrimaryLost := range map[string]bool{"lost primary": true, "running primary": false} {
		runHungDiskTest(t, name, func(t *testing.T, c *sim.Cluster) {
			layout := c.GetLayout(0)
			hangAllQueues(layout[topology.SlotSecondaryVoter])
			layout[topology.SlotLearner].HoldDown()
			c.Network.Filter = func(frame *sim.Frame) bool { return frame.From.Spec.Site == frame.To.Spec.Site }
			if isPrimaryLost {
				c.DestroySite(simtest.East)
			}
			_, err := promotion.FencePrimary(c.NewCoordinator(func(request *failoverpb.Request) bool {
				require.Nil(t, request.GetFence())
				return false
			}), simtest.NoEvidence)

			require.ErrorIs(t, err, promotion.ErrShardsUncovered)
			require.ErrorContains(t, err, "node "+layout[topology.SlotSecondaryVoter].Spec.Name+": "+sim.ErrNoReply.Error())
		})
	}
}

func TestFenceIncludesNodeReservedByConcurrentFence(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.DestroySite(simtest.East)
		fence, err := promotion.FencePrimary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetObserve().GetFenceRevision() != 0 {
				replies := c.NewCoordinator(nil).Caller.CallNodes([]topology.Node{c.GetSiteNodes(simtest.West)[0].Spec}, request, timing.PromotionStepTimeout)
				require.NoError(t, replies[0].Err)
			}
			return false
		}), simtest.NoEvidence)

		require.NoError(t, err)
		require.Empty(t, fence.MissingNodes)
		c.Promote(simtest.NoEvidence)
	})
}

func TestFenceListsNodeThatFailsLastStep(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.DestroySite(simtest.East)
		failed := c.GetSiteNodes(simtest.West)[0]
		fence, err := promotion.FencePrimary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetFence() != nil {
				failed.HoldDown()
			}
			return false
		}), simtest.NoEvidence)

		require.NoError(t, err)
		require.Equal(t, []string{failed.Spec.Name}, fence.MissingNodes)
	})
}

// Only the new controller itself has heard that it was added, so it has the longest audit log and is not in the plan.
func TestControllerOutsidePlanDoesNotBlockPromotedGroup(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer c.Network.CutLink()()
		added := c.AddProcess(topology.RoleController, simtest.West)
		require.NoError(t, c.TryAdmin(&twinkvv1.AddNodeRequest{Node: controlpb.EncodeSpec(&added.Spec)}))
		added.Start()
		c.RunFor(3 * time.Second)
		c.DestroySite(simtest.East)
		for _, p := range c.GetControllers() { // They read the new cluster file.
			p.Kill()
			p.Start()
		}
		c.RunFor(time.Second)
		c.Promote(simtest.NoEvidence)
		c.WaitUntil("a controller leader", 10*time.Second, func() bool { return c.GetSummary() != nil })
	})
}

func TestPlannedNodeStartsPromotionAfterRejoin(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteAllKeys(c, 100)
		c.RunFor(time.Second)
		absent := c.GetLayout(0)[topology.SlotSecondaryVoter]
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetAccept() != nil && absent.IsRunning() {
				absent.Kill()
			}
			return false
		}), promotion.PromoteOptions{AllowMissingNodes: true})

		require.NoError(t, err)
		c.RunFor(5 * time.Second)
		c.Rejoin(simtest.East)

		absent.Start()
		c.RunFor(10 * time.Second)
		require.Empty(t, absent.Quarantined)
		require.Contains(t, c.GetSummary().GetWaitingFor(), "`twinkv dr promote`, which has not finished on "+absent.Spec.Name)
		repeated, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.Equal(t, report.PlannedAt.AsTime(), repeated.PlannedAt.AsTime())
		c.Converge()
		require.Empty(t, absent.Quarantined)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrNotFenced)
	})
}

// The delayed request of an interrupted run takes the rerun's ballot on one node.
func TestNodeThatRefusesBallotIsNotMissing(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		isDelivered := false
		report, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetPrepare() != nil && !isDelivered {
				isDelivered = true
				require.NoError(t, c.NewCoordinator(nil).Caller.CallNodes([]topology.Node{c.GetLayout(0)[2].Spec}, request, time.Second)[0].Err)
			}
			return false
		}), promotion.PromoteOptions{AllowMissingNodes: true})
		require.NoError(t, err)
		require.Empty(t, report.MissingNodes)
		require.Empty(t, c.CheckPromotion(report))
	})
}
