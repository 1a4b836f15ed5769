package promotion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// TestRandomPromotions runs RunRandomPromotion for each seed. It takes the flags of TestRandomFaults.
func TestRandomPromotions(t *testing.T) { simtest.RunSeeds(t, sim.RunRandomPromotion) }

func TestPromotionInSyncLosesNothing(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		evidence := c.DestroySite(simtest.East)
		c.RunFor(time.Minute)
		_, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrNotFenced)
		require.EqualValues(t, 1, c.GetStateID())
		report, lost := c.Promote(evidence)
		simtest.RequireVerdict(t, report)
		require.Empty(t, lost)
		require.EqualValues(t, 5, report.StateId)
		require.Empty(t, report.RestartedNodes)
	})
}

func TestPromotionAtFirstInstantOfSync(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		heal()
		c.WaitUntil("status to show sync", time.Minute, func() bool { return c.GetSummary().StateId == 4 })
		report, _ := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report)
	})
}

func TestPromotionWithoutEvidenceProvesNothing(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		c.DestroySite(simtest.East)
		report, _ := c.Promote(simtest.NoEvidence)
		simtest.RequireVerdict(t, report, 2)
	})
}

func TestPromotionAfterAsyncNamesItsState(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		defer c.Network.CutLink()()
		simtest.WaitForState(c, 2)
		c.RunFor(time.Minute) // Several checkpoints move the entries to the archive.
		report, lost := c.Promote(c.DestroySite(simtest.East))
		simtest.RequireVerdict(t, report, 2)
		require.Equal(t, "sync", report.LastMode)
		require.Greater(t, len(lost), 100)
		c.CheckExport(simtest.East, lost)
		require.Zero(t, c.Counts["export from a compacted log"])
	})
}

func TestFenceRefusesContradictedEvidence(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		tooEarly := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime()}
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), tooEarly)
		require.ErrorContains(t, err, "is serving")
		c.RunFor(3 * time.Second)
		evidence := c.DestroySite(simtest.East)
		for _, refused := range []promotion.FenceOptions{tooEarly, {ClusterName: sim.ClusterName, HighestAckedStateID: 3}} {
			_, err = promotion.FencePrimary(c.NewCoordinator(nil), refused)
			require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		}
		require.False(t, slices.ContainsFunc(c.GetNodes(), func(p *sim.Process) bool { return p.InspectDisk().Identity.Fenced }))
		c.Promote(evidence)
	})
}

func TestFenceStopsReachablePrimary(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		report, _ := c.Promote(simtest.NoEvidence)
		simtest.RequireVerdict(t, report)
		require.True(t, report.Fence.PrimaryComplete)
	})
}

func TestFencedSiteMarksItsStatusStale(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		heal := c.Network.CutLink()
		c.Promote(simtest.NoEvidence)
		for range 2 { // Before and after the controllers learn of the fence.
			var status *twinkvv1.Status
			c.GetSiteNodes(simtest.East)[0].SubmitAdmin(&twinkvv1.GetStatusRequest{}, func(response proto.Message, _ error) { status, _ = response.(*twinkvv1.Status) })
			c.RunFor(2 * time.Second)
			require.True(t, status.GetStale(), "status=%v", status)
		}
		heal()
	})
}

// Each fan-out of fence and promote is hit in turn by the death of the command, of one node and of the site.
func TestPromotionSurvivesCrashAtEveryStep(t *testing.T) {
	for _, victim := range []string{"command", "node", "site"} {
		for step := range 9 {
			t.Run(fmt.Sprint(victim, step), func(t *testing.T) {
				t.Parallel()
				simtest.RunScenario(t, sim.Options{Seed: uint64(step)}, func(c *sim.Cluster) {
					c.WaitUntilSettled()
					c.StartClients(3, 50*time.Millisecond)
					c.RunFor(time.Second)
					evidence, stepCount := c.DestroySite(simtest.East), 0
					coordinator := c.NewCoordinator(func(*failoverpb.Request) bool {
						if stepCount++; stepCount-1 != step {
							return false
						}
						for _, p := range map[string][]*sim.Process{"node": c.GetSiteNodes(simtest.West)[:1], "site": c.GetSite(simtest.West)}[victim] {
							c.Schedule(c.DrawDuration(0, 2*time.Millisecond), p.CutPower)
						}
						return victim == "command"
					})
					if _, err := promotion.FencePrimary(coordinator, evidence); err == nil && c.GetSiteNodes(simtest.West)[0].IsRunning() {
						_, _ = promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
					}
					require.Greater(t, stepCount, step)
					c.RunFor(time.Second)
					c.RestoreSite(simtest.West)
					_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
					require.NoError(t, err)
					// From step 5 on, the stored fence proves that a rebooted node's disk is current.
					options := promotion.PromoteOptions{ConfirmDisksIntact: victim != "command" && step < 5}
					report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), options)
					require.NoError(t, err)
					c.CheckPromotion(report)
					simtest.RequireVerdict(t, report)
					require.EqualValues(t, 2, report.Generation)
				})
			})
		}
	}
}

func TestPromotionFailsIfNoNodeStartsPlan(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetActivate() != nil {
				c.DestroySite(simtest.West)
			}
			return false
		}), promotion.PromoteOptions{AllowMissingNodes: true})

		require.ErrorIs(t, err, promotion.ErrNodesMissing)
	})
}

// A majority has accepted a plan that no node has started. A rerun that reaches fewer nodes must keep it.
func TestAcceptedPlanIsFinal(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(time.Second) // A new cluster has no leases yet, so a stop time would prove nothing.
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		absent := c.GetSiteNodes(simtest.West)[0]
		absent.CutPower()
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrNodesMissing)
		absent.Start()
		_, err = promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
			if request.GetActivate() != nil {
				c.DestroySite(simtest.West)
			}
			return false
		}), promotion.PromoteOptions{})

		require.ErrorIs(t, err, promotion.ErrNodesMissing)
		c.RunFor(time.Second) // The requests in flight are lost.
		c.RestoreSite(simtest.West)
		absent.CutPower()
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{AllowMissingNodes: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		absent.Start()
		c.Promote(simtest.NoEvidence)
		c.Rejoin(simtest.East)
		c.Converge()
	})
}

// A secondary node restarts from an old copy of its disk while no controller can check it.
func TestRolledBackNodeCountsAsMissing(t *testing.T) {
	simtest.RunDisasterTest(t, func(c *sim.Cluster) {
		p := c.GetLayout(0)[2]
		backup := p.CopyDisk()
		c.RunFor(2 * time.Second)
		evidence := c.DestroySite(simtest.East)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		p.RestoreDisk(backup)
		p.Start()
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{AllowMissingNodes: true})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report, 1)
		require.Equal(t, []string{p.Spec.Name}, report.RolledBackNodes)
		c.CheckPromotion(report)
	})
}

// In async, a new member replaces L without S or L hearing of it. The cluster returns to sync through the
// new member, which dies with the primary. S and L must not prove no-data-loss from their configuration.
func TestUnknownVoterDiesWithPrimary(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, l *sim.Process) {
		spare, heal := simtest.ReplaceSecondaryMembers(c)
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: l.Spec.Name, Cancel: true})
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntil("status to show sync", time.Minute, func() bool { return c.GetSummary().StateId == 4 })
		c.RunOperations(time.Second, c.NewPut(0, 0))
		evidence := c.DestroySite(simtest.East)
		spare.HoldDown()
		require.Nil(t, s.GetGroup(0).GetConfig().FindNode(spare.Spec.ID))
		heal()
		report, lost := c.Promote(evidence)
		simtest.RequireVerdict(t, report, 2, 3, 4)
		require.Equal(t, []string{spare.Spec.Name}, report.Shards[0].MissingMembers)
		require.Len(t, lost, 1)
	})
}

// L is swapped in without S hearing of it, and dies with the primary. S alone must not prove no-data-loss.
func TestSwappedLearnerDiesWithPrimary(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, _, s, l *sim.Process) {
		heal := c.Network.Block([]*sim.Process{s}, c.GetNodes())
		write := c.NewPut(0, 0)
		c.RunOperations(3*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		require.True(t, simtest.IsVoterIn(a.GetGroup(0), l))
		evidence := c.DestroySite(simtest.East)
		l.HoldDown()
		c.RunFor(sim.MaxRetransmissionTime) // Otherwise a retransmission may still bring the write to S.
		heal()
		report, lost := c.Promote(evidence)
		simtest.RequireVerdict(t, report, 1)
		require.Equal(t, []string{l.Spec.Name}, report.Shards[0].MissingMembers)
		require.Len(t, lost, 1)
	})
}

// S, a stale leader, appends the removal of L while its successor swaps L in. L dies with the primary. The
// newest configuration on S omits L, and must not prove no-data-loss.
func TestStaleLeaderRemovesSwappedLearner(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, _, s, l *sim.Process) {
		stale := s.GetGroup(0)
		a.Call(func() { require.NoError(t, a.GetGroup(0).TransferLeadership(stale.GetID())) })
		c.WaitUntil("the transfer", time.Second, stale.HasCommittedInTerm)
		heal := c.Network.Block([]*sim.Process{s}, c.GetNodes())
		removal := *stale.GetConfig()
		removal.Members = slices.DeleteFunc(slices.Clone(removal.Members), func(member raft.Member) bool { return member.IsLearner() })
		s.Call(func() { require.NoError(t, stale.ProposeConfig(&removal)) })
		c.SubmitAttempt(s, c.NewPut(0, 0)) // Makes the node write the log.
		c.WaitUntil("the swap", 3*time.Second, func() bool { return simtest.IsVoterIn(a.GetGroup(0), l) })
		write := c.NewPut(0, 0)
		c.RunOperations(3*time.Second, write)
		require.EqualValues(t, 1, write.Response.StateID)
		evidence := c.DestroySite(simtest.East)
		l.HoldDown()
		require.Nil(t, stale.GetConfig().FindNode(l.Spec.ID))
		heal()
		report, lost := c.Promote(evidence)
		simtest.RequireVerdict(t, report, 1)
		require.Equal(t, []string{l.Spec.Name}, report.Shards[0].MissingMembers)
		require.Len(t, lost, 1)
	})
}

// The secondary sees state 3. The primary activates 4, loses the link and commits under 5.
func TestReportNamesStateAfterUnseenSync(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		heal := c.Network.CutLink()
		simtest.WaitForState(c, 2)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.StateID < 4 || frame.To.Spec.Site == simtest.East }
		heal()
		simtest.WaitForState(c, 4)
		defer c.Network.CutLink()()
		simtest.WaitForState(c, 5)
		write := c.NewPut(0, 0)
		c.RunOperations(10*time.Second, write)
		require.EqualValues(t, 5, write.Response.StateID)
		evidence := c.DestroySite(simtest.East)
		c.Network.Filter = nil
		report, lost := c.Promote(evidence)
		require.EqualValues(t, 3, report.LastStateId)
		require.Contains(t, report.PossiblyMissingStateIds, uint64(5))
		require.NotContains(t, report.PossiblyMissingStateIds, uint64(4))
		require.EqualValues(t, 8, report.StateId)
		require.Len(t, lost, 1)
	})
}

// An entry reaches only L, B overwrites it in async, and then L is promoted. The write takes effect, so
// its client must have been told that its outcome is unknown.
func TestPromotionRevivesOverwrittenEntry(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		simtest.EndRelay(a)
		healVoters := c.Network.Block([]*sim.Process{a}, []*sim.Process{b, s})
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.Header.Kind != wire.KindShardMessages || (frame.From == a) == (frame.To == l)
		}
		write := c.SubmitAttempt(a, c.NewPut(0, 1))
		c.WaitUntil("B to lead", 5*time.Second, func() bool { return b.GetGroup(0).HasCommittedInTerm() })
		healLink := c.Network.CutLink()
		healVoters()
		simtest.WaitForResponse(c, write)
		simtest.WaitForState(c, 2)
		evidence := c.DestroySite(simtest.East)
		s.HoldDown()
		c.Network.Filter = nil
		c.Promote(evidence)
		healLink()
		read := c.NewGet(0, 1)
		c.RunOperations(5*time.Second, read)
		require.Len(t, read.Response.Page.Items, 1)
		require.True(t, write.Response.Code.IsOutcomeUnknown())
	})
}

// The old primary restarts and reaches only the one secondary node that missed the fence.
func TestRestartedPrimaryAcknowledgesNothing(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, a, b, s, _ *sim.Process) {
		s.HoldDown()
		c.Promote(c.DestroySite(simtest.East))
		defer c.Network.Block(append(c.GetSite(simtest.East), s), c.SelectProcesses(func(p *sim.Process) bool { return p.Spec.Site == simtest.West && p != s }))()
		c.RestoreSite(simtest.East)
		c.RestoreSite(simtest.West)
		for range 30 {
			c.RunFor(time.Second)
			for _, p := range []*sim.Process{a, b, s} {
				require.Equal(t, command.CodeNotServing, c.SubmitAttempt(p, c.NewPut(0, 0)).Response.Code)
			}
		}
	})
}

func TestRecoverShardsWithoutMajority(t *testing.T) {
	for name, slots := range map[string][]int{"both primary voters": {0, 1}, "one voter in each site": {0, 2}, "all voters": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.StartClients(3, 50*time.Millisecond)
				c.RunFor(time.Second)
				options := c.MakeRecoverOptions()
				layout := c.GetLayout(0)
				options.DeadNodes = []string{layout[0].Spec.Name}
				_, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
				require.ErrorContains(t, err, "answers with an intact disk")
				for _, slot := range slots {
					layout[slot].HoldDown()
				}
				_, err = shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
				require.ErrorContains(t, err, "not named as dead")
				for _, slot := range slots {
					options.DeadNodes = append(options.DeadNodes, layout[slot].Spec.Name)
				}
				c.RunFor(3 * time.Second)
				earlier := map[*command.Response]bool{}
				for _, operation := range c.Operations {
					earlier[operation.Response] = true
				}
				report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), options)
				require.NoError(t, err)
				require.NotNil(t, sim.FindAffectedShard(report.Shards, 0))
				for _, write := range c.FindLostWrites(report.Shards, func(response *command.Response) bool { return earlier[response] }) {
					require.NotNil(t, sim.FindAffectedShard(report.Shards, write.Operation.Shard))
				}
				rerun, err := shardrecovery.RecoverShards(c.NewCoordinator(func(request *failoverpb.Request) bool {
					require.Nil(t, request.GetForce())
					return false
				}), options)

				require.NoError(t, err)
				require.Len(t, rerun.Shards, len(report.Shards))
				c.AllowsRebuilds = true
				c.RestoreSite(simtest.East)
				c.RestoreSite(simtest.West)
				c.Converge()
			})
		})
	}
}

func TestEmptySiteReplacesSecondary(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		simtest.RunScenario(t, sim.Options{Seed: seed, NodeCount: 4, ShardCount: 8}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.StartClients(3, 100*time.Millisecond)
			c.RunFor(time.Second)
			for _, p := range c.GetSite(simtest.West) {
				p.WipeDisk()
			}
			c.RunFor(time.Duration(seed) * 3 * time.Second)
			c.RestoreSite(simtest.West)
			c.Converge()
		})
	}
}
