package promotion

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func makeWriteStep(expected pointOutcome) pointStep {
	return pointStep{"A and B", writeBoth, expected}
}

func makeWaitStep(duration time.Duration, expected pointOutcome) pointStep {
	return pointStep{"wait " + duration.String(), func(s *simtest.PointCluster) { s.RunFor(duration) }, expected}
}

// makeStateStep ends once the nodes that hear the controller have activated stateID.
func makeStateStep(stateID base.StateID, expected pointOutcome) pointStep {
	return pointStep{stateID.GetMode().String(), func(s *simtest.PointCluster) {
		s.WaitForState(stateID)
		s.RunFor(100 * time.Millisecond)
	}, expected}
}

var (
	cutLinkStep = pointStep{"cut", func(s *simtest.PointCluster) { s.Heal = s.Network.CutLink() }, succeedsWithWholeSite}
	// catchUpStep heals the network, and waits in async for a complete snapshot.
	catchUpStep = pointStep{"catch up", func(s *simtest.PointCluster) {
		s.Network.Filter = nil
		s.Heal()
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(15 * time.Second)
	}, succeedsWithoutAnyNode}
	connectedAsyncStep = pointStep{"maintenance", func(s *simtest.PointCluster) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.WaitForState(2)
		s.RunFor(3 * time.Second)
	}, succeedsWithoutAnyNode}
)

// B is a sync write that depends on an async one, so no consistent point keeps every sync write until A has arrived.
func TestPointWithNodeThatStaysInSync(t *testing.T) {
	runPointSchedule(t,
		pointStep{"partition", func(s *simtest.PointCluster) {
			s.Heal = s.Network.Block(listPrimaryWithout(s, s.LeaderB), append(s.GetSite(simtest.West), s.LeaderB))
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode),
		pointStep{"A", (*simtest.PointCluster).ExposeA, succeedsWithoutAnyNode},
		pointStep{"B", func(s *simtest.PointCluster) { require.True(s.T, sendB(s).Response.BothSites) }, lacksOrderProof},
		catchUpStep)
}

func TestPointWithDeadPrimaryNode(t *testing.T) {
	for name, isDeadBeforeSwitch := range map[string]bool{"before the switch": true, "during the barrier": false} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep,
				pointStep{"A", func(s *simtest.PointCluster) {
					maxDelay := timing.BarrierTimeout + 100*time.Millisecond
					if isDeadBeforeSwitch {
						s.LeaderB.CutPower()
						maxDelay -= timing.BarrierTimeout
					}
					s.WaitForState(2)
					s.LeaderB.CutPower()
					activatedAt := s.GetTime()
					s.ExposeA()
					require.Less(s.T, s.GetTime()-activatedAt, maxDelay)
				}, succeedsWithWholeSite},
				catchUpStep)
		})
	}
}

// A removed node that reaches no controller still appends in the sync state, so the barrier must not complete.
func TestBarrierWithRemovedLeader(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 6}, func(c *sim.Cluster) {
		s := simtest.NewPointCluster(t, c, simtest.ExposeByWrite)
		c.Network.Block(c.GetControllers(), []*sim.Process{s.LeaderB})
		c.Network.CutLink()
		c.RunFor(2500 * time.Millisecond) // The last echoes of leaderB must still be recent at the switch.
		c.Network.Block([]*sim.Process{s.LeaderB}, c.Processes)
		s.LeaderB.Pause()
		c.HasChangedNodes = true
		_, err := s.LeaderA.CallAdmin(&twinkvv1.RemoveNodeRequest{Name: s.LeaderB.Spec.Name, ConfirmDataLoss: sim.ClusterName})
		require.NoError(t, err)
		s.WaitForState(2)
		s.ExposeA()
		s.LeaderB.Resume()
		sendB(s)
		c.RunFor(timing.BarrierReportTimeout)
		require.Zero(t, c.GetPointRecord(c.Generation).CompleteBarrierID)
	})
}

func TestBarrierAfterReplacementOfRemovedNode(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 6}, func(c *sim.Cluster) {
		s := simtest.NewPointCluster(t, c, simtest.ExposeByWrite)
		s.LeaderB.CutPower()
		s.RemoveLeaderBAndCutLink()
		c.RunFor(timing.BarrierReportTimeout)
		require.Equal(t, base.StateID(2), c.GetPointRecord(c.Generation).CompleteBarrierID)
	})
}

// makeSlowNodesStep switches to async with the link up. The primary nodes except leaderA persist that only after delay.
func makeSlowNodesStep(delay time.Duration) pointStep {
	return pointStep{"switch", func(s *simtest.PointCluster) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.WaitForState(2)
		for _, p := range s.GetSiteNodes(simtest.East) {
			p.HungQueues[env.QueueLog] = p != s.LeaderA
			s.Schedule(delay, func() { clear(p.HungQueues) })
		}
		s.WaitUntil("leaderA to activate async", time.Second, func() bool { return s.LeaderA.GetNode().GetIdentity().StateID == 2 })
	}, succeedsWithoutAnyNode}
}

func TestPointWithSlowerLeader(t *testing.T) {
	runPointSchedule(t, makeSlowNodesStep(timing.BarrierTimeout/2), makeWriteStep(succeedsWithoutAnyNode),
		makeWaitStep(timing.BarrierTimeout/2, succeedsWithoutAnyNode), makeWaitStep(3*time.Second, succeedsWithoutAnyNode))
}

func TestPointWithFailedBarrier(t *testing.T) {
	for name, fault := range map[string]func(*simtest.PointCluster){
		"timeout": func(*simtest.PointCluster) {},
		"restart": func(s *simtest.PointCluster) {
			s.LeaderA.Kill()
			s.LeaderA.Start()
		},
		"controller failover": func(s *simtest.PointCluster) { s.GetControllerLeader().Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, makeSlowNodesStep(timing.BarrierTimeout+200*time.Millisecond), makeWriteStep(lacksOrderProof),
				pointStep{name, func(s *simtest.PointCluster) {
					simtest.DropReplicationTo(s.Cluster, s.GetSiteNodes(simtest.West)...) // They would still hear of a complete barrier.
					fault(s)
					s.RunFor(3 * time.Second)
					s.Heal = func() {}
				}, lacksOrderProof},
				catchUpStep)
		})
	}
}

// Without controllers the leases expire, and the secondary site cannot tell that from a switch.
func TestPointWithAbandonedSwitch(t *testing.T) {
	runPointSchedule(t,
		pointStep{"leases expire", func(s *simtest.PointCluster) {
			for _, p := range s.GetControllers() {
				p.Pause()
			}
			s.RunFor(s.Options.Settings.AsyncAfter)
			s.WaitBetweenSnapshotRounds()
			s.Network.Filter = func(frame *sim.Frame) bool { // No further round starts.
				return frame.From != s.LeaderA || frame.To != s.LeaderB || frame.Header.Kind != wire.KindShardMessages
			}
		}, succeedsWithoutAnyNode},
		makeWriteStep(lacksOrderProof),
		pointStep{"leases resume", func(s *simtest.PointCluster) {
			for _, p := range s.GetControllers() {
				p.Resume()
			}
			s.RunFor(2 * time.Second)
			require.Equal(s.T, base.InitialStateID, s.GetStateID())
		}, succeedsWithWholeSite})
}

func TestPointWithDeposedLeader(t *testing.T) {
	// isolateLeader lets leaderB reach only its learner. Once hasHeartbeats, it also believes that it reaches a majority.
	isolateLeader := func(s *simtest.PointCluster, hasHeartbeats bool) {
		layout := s.GetLayout(s.ShardB)
		s.Network.Filter = func(frame *sim.Frame) bool {
			ends := []*sim.Process{frame.From, frame.To}
			return !slices.Contains(ends, s.LeaderB) || slices.Contains(ends, layout[topology.SlotLearner]) ||
				hasHeartbeats && frame.IsLivenessCheck() && slices.Contains(ends, layout[topology.SlotSecondaryVoter])
		}
	}
	runPointSchedule(t,
		pointStep{"election", func(s *simtest.PointCluster) {
			healLearner := s.Network.Block(listPrimaryWithout(s, s.LeaderB), []*sim.Process{s.GetLayout(s.ShardB)[topology.SlotLearner]})
			isolateLeader(s, false)
			s.WaitUntil("another leader", time.Minute, func() bool { return s.FindLeader(s.ShardB) != s.LeaderB })
			// The voter does not receive the first entry of the new term.
			healLink := s.Network.Block(listPrimaryWithout(s, s.LeaderB), s.GetSite(simtest.West))
			s.Heal = func() { healLearner(); healLink() }
			isolateLeader(s, true)
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode), makeWriteStep(lacksOrderProof), catchUpStep)
}

func TestPointWithElectionByThirdVoters(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep, makeWaitStep(20*time.Second, succeedsWithWholeSite),
		pointStep{"election", func(s *simtest.PointCluster) {
			healLeader := s.Network.Block(listPrimaryWithout(s, s.LeaderB), append(s.GetSite(simtest.West), s.LeaderB))
			writeBoth(s)
			s.WaitUntil("another leader", time.Minute, func() bool { return s.FindLeader(s.ShardB) != s.LeaderB })
			s.Heal()
			s.Heal = healLeader
		}, succeedsWithWholeSite},
		makeWaitStep(3*time.Second, succeedsWithWholeSite), catchUpStep)
}

// The write that stalls at the cut has an epoch of the sync state, and arrives long after the leases.
func TestPointWithPlainLinkCut(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep,
		pointStep{"stalled write", func(s *simtest.PointCluster) { sendB(s) }, succeedsWithWholeSite},
		makeStateStep(2, succeedsWithWholeSite), makeWriteStep(succeedsWithWholeSite),
		pointStep{"only B catches up", func(s *simtest.PointCluster) {
			s.Network.Filter = func(frame *sim.Frame) bool {
				return frame.From.Spec.Site == frame.To.Spec.Site || frame.From.Spec.Site == simtest.West || frame.From == s.LeaderB ||
					frame.Header.Kind == wire.KindControl
			}
			s.Heal()
			last, voter := s.LeaderB.GetGroup(s.ShardB).GetLastID(), s.GetLayout(s.ShardB)[topology.SlotSecondaryVoter]
			s.PollUntil("B to arrive", time.Minute, func() bool { return voter.HoldsEntry(s.ShardB, last) })
			s.RunFor(time.Second)
		}, succeedsWithWholeSite},
		catchUpStep)
}

// The image of a repair arrives without a lease, but has no entry that the replica lacked.
func TestPointWithRepairBehindCutLink(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), pointStep{"repairs", func(s *simtest.PointCluster) {
		s.RunFor(200 * time.Millisecond)
		layout := s.GetLayout(s.ShardA)
		simtest.CutLinkUntilAsync(s.Cluster)
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			p.DamageValue(s.ShardA, 0)
			p.Storage.State.StartScrub()
			simtest.WaitForRepairs(s.Cluster, 1, p)
		}
	}, succeedsWithWholeSite})
}

func TestPointWithSnapshotOnOneReplica(t *testing.T) {
	runPointSchedule(t, connectedAsyncStep,
		pointStep{"learner lags", func(s *simtest.PointCluster) {
			simtest.DropReplicationTo(s.Cluster, s.GetLayout(s.ShardA)[topology.SlotLearner])
		}, succeedsWithoutAnyNode},
		makeWriteStep(succeedsWithoutAnyNode), makeWaitStep(3*time.Second, succeedsWithoutAnyNode))
}

func TestPointWithSyncWriteOnOneReplica(t *testing.T) {
	runPointSchedule(t,
		pointStep{"learner lags", func(s *simtest.PointCluster) {
			learner := s.GetLayout(s.ShardA)[topology.SlotLearner]
			heal, voter := s.Network.Block([]*sim.Process{s.LeaderA}, []*sim.Process{learner}), s.GetLayout(s.ShardA)[topology.SlotSecondaryVoter]
			s.Network.Filter = func(frame *sim.Frame) bool { // The voter would relay the entries.
				return frame.From != voter || frame.To != learner || frame.IsLivenessCheck()
			}
			s.Heal = func() {
				heal()
				s.Network.Filter = nil
			}
		}, succeedsWithoutAnyNode},
		makeWriteStep(succeedsWithWholeSite), catchUpStep)
}

// The floor advances while the learner is down. The learner returns only after the voter is lost.
func TestPointBelowFloorIsRefused(t *testing.T) {
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 6}, func(c *sim.Cluster) {
		s := simtest.NewPointCluster(t, c, simtest.ExposeByWrite)
		connectedAsyncStep.run(s)
		layout := s.GetLayout(s.ShardA)
		layout[topology.SlotLearner].Kill()
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.RunOperations(time.Minute, c.NewPut(shard, 0).RequireBothSites())
		}
		layout[topology.SlotSecondaryVoter].HoldDown()
		layout[topology.SlotLearner].Start()
		_, err := promoteWithoutEvidence(c)
		require.ErrorIs(t, err, proof.ErrBelowFloor)
	})
}

func TestConsistentPromotionRefusesEarlierPlan(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.FencePrimary()
		_, err := promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
			for _, p := range u.GetSiteNodes(simtest.West) {
				if request.GetActivate() != nil {
					p.Kill()
				}
			}
			return false
		}), promotion.PromoteOptions{})

		require.ErrorIs(t, err, promotion.ErrNodesMissing)
		u.RestoreSite(simtest.West)
		// The nodes activate the plan by themselves, before or during the first run.
		for range 2 {
			_, err = promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
				require.Nil(t, request.GetActivate())
				return false
			}), promotion.PromoteOptions{CreateExport: u.Removals.CreateExport})

			require.ErrorIs(t, err, proof.ErrInconsistentPlan)
			_, err = promotion.PromoteSecondary(u.NewCoordinator(nil), promotion.PromoteOptions{})
			require.NoError(t, err)
		}
	})
}

// Only one node has accepted the earlier plan, so no node activates it by itself.
func TestConsistentPromotionDoesNotChooseEarlierPlan(t *testing.T) {
	simtest.RunUnevenScenario(t, func(u *simtest.UnevenCluster) {
		u.StartUnevenReplication(simtest.West)
		u.RunOperation(u.NewPut(u.CutShard, 0))
		u.RunOperation(u.NewPut(u.CurrentShard, 0))
		u.FencePrimary()
		_, err := promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
			for _, p := range u.GetSiteNodes(simtest.West)[1:] {
				if request.GetAccept() != nil {
					p.Kill()
				}
			}
			return false
		}), promotion.PromoteOptions{})

		require.ErrorIs(t, err, failover.ErrNoMajority)
		u.RestoreSite(simtest.West)
		u.RunFor(time.Second)
		_, err = promotion.PromoteSecondary(u.NewCoordinator(func(request *failoverpb.Request) bool {
			require.Nil(t, request.GetAccept())
			return false
		}), promotion.PromoteOptions{CreateExport: u.Removals.CreateExport})

		require.ErrorIs(t, err, proof.ErrInconsistentPlan)
		require.EqualValues(t, 1, u.GetSiteNodes(simtest.West)[0].GetNode().GetIdentity().Generation)
	})
}

func TestPointWithRelapseAroundConsent(t *testing.T) {
	for consentCount := range 3 {
		t.Run(fmt.Sprintf("%d nodes consent", consentCount), func(t *testing.T) {
			runPointSchedule(t, connectedAsyncStep,
				pointStep{"proposal", func(s *simtest.PointCluster) {
					isProposed := false
					s.Network.Filter = func(frame *sim.Frame) bool {
						var envelope controlpb.Envelope
						if frame.Header.Kind != wire.KindControl || proto.Unmarshal(frame.Payload, &envelope) != nil ||
							envelope.Directive.GetProposedSyncId() != 4 {
							return true
						}
						isProposed = true
						return !slices.Contains(s.GetSiteNodes(simtest.West)[consentCount:], frame.To)
					}
					s.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
					s.WaitUntil("the proposal of sync", time.Minute, func() bool { return isProposed })
					s.RunFor(300 * time.Millisecond)
					require.EqualValues(s.T, 3+consentCount/2, s.GetStateID())
				}, succeedsWithoutAnyNode},
				makeWriteStep(succeedsWithWholeSite), cutLinkStep,
				makeStateStep(5, succeedsWithWholeSite), makeWriteStep(succeedsWithWholeSite), catchUpStep)
		})
	}
}

func TestPointWithFramesDelayedBeyondLease(t *testing.T) {
	runPointSchedule(t,
		pointStep{"delayed B", func(s *simtest.PointCluster) {
			s.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
				if frame.From.Spec.Site == frame.To.Spec.Site {
					return 0
				}
				return 6 * time.Second
			}
			s.Heal = func() { s.Network.GetExtraDelay = nil }
			sendB(s)
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode),
		pointStep{"A", (*simtest.PointCluster).ExposeA, succeedsWithoutAnyNode},
		pointStep{"B arrives", func(s *simtest.PointCluster) {
			voter := s.GetLayout(s.ShardB)[topology.SlotSecondaryVoter].GetGroup(s.ShardB)
			last := voter.GetLastID()
			s.WaitUntil("B to arrive", time.Minute, func() bool { return voter.GetLastID() != last })
		}, lacksOrderProof},
		pointStep{"restart", func(s *simtest.PointCluster) {
			s.RunFor(50 * time.Millisecond)
			for _, p := range s.GetSiteNodes(simtest.West) {
				p.Kill()
				p.Start()
			}
		}, lacksOrderProof},
		catchUpStep)
}

func TestPointWithFaultsWhileFloorAdvances(t *testing.T) {
	for name, fault := range map[string]func(s *simtest.PointCluster, voter *sim.Process){
		"learner swap": func(s *simtest.PointCluster, voter *sim.Process) {
			voter.Kill()
			s.Schedule(2*time.Second, voter.Start)
		},
		"shard copy": func(_ *simtest.PointCluster, voter *sim.Process) {
			voter.WipeDisk()
			voter.Start()
		},
		"full disk": func(s *simtest.PointCluster, voter *sim.Process) {
			voter.DiskUsage.Level = space.LevelFull
			s.Schedule(2*time.Second, func() { voter.DiskUsage.Level = space.LevelNormal })
		},
		"failed scan": func(s *simtest.PointCluster, voter *sim.Process) {
			simtest.DropReplicationTo(s.Cluster, voter)
			writeBoth(s)
			require.NotEqual(s.T, command.CodeOK, simtest.RunSingleAttempt(s.Cluster, s.NewScan(s.ShardB).RequireBothSites()).Response.Code)
			s.Schedule(time.Second, func() { s.Network.Filter = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, connectedAsyncStep,
				pointStep{name, func(s *simtest.PointCluster) {
					s.SubmitAttempt(s.LeaderA, s.NewPut(s.ShardA, 1).RequireBothSites())
					fault(s, s.GetLayout(s.ShardA)[topology.SlotSecondaryVoter])
					for startedAt := s.GetTime(); s.GetTime() < startedAt+8*time.Second; {
						s.RunOperations(time.Minute, s.NewPut(s.ShardA, 1).RequireBothSites())
					}
				}, succeedsWithoutAnyNode},
				makeWriteStep(succeedsWithoutAnyNode))
		})
	}
}

// TestRandomOutagePromotions promotes at a random instant of a link outage and its catch-up, under a load that includes
// requests that require both sites. Only just after the link returns can a write precede the news of a lease or barrier.
func TestRandomOutagePromotions(t *testing.T) {
	simtest.RunSeeds(t, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(2+c.Random.IntN(5), c.DrawDuration(50*time.Millisecond, 300*time.Millisecond))
		c.StartSnapshotClient(time.Second)
		c.StartBank()
		c.RunFor(c.DrawDuration(time.Second, 3*time.Second))
		outage := c.DrawDuration(time.Second, 10*time.Second)
		c.Schedule(outage, c.Network.CutLink())
		healedAt := c.GetTime() + outage
		c.RunFor(sim.DrawItem(c, []time.Duration{
			c.DrawDuration(0, outage), outage + c.DrawDuration(0, time.Second), outage + c.DrawDuration(0, 6*time.Second),
		}))
		c.Bank.RunIntoBurst()
		c.StopClients()
		stoppedAt := c.GetTime()
		sinceHeal := stoppedAt - healedAt
		if report, err := promoteWithoutEvidence(c); err == nil {
			c.Bank.CheckPromotion(report, stoppedAt, false)
			c.Counts[fmt.Sprintf("consistent promotion in %s: snapshot=%t", report.LastMode, report.Snapshot != "")]++
		} else if sinceHeal < -fenceDelay || sinceHeal > timing.ReportTimeout || !errors.Is(err, proof.ErrUnprovenOrder) {
			c.Failf("I14: %s after the end of the outage: %v", sinceHeal, err)
		}
	})
}

func TestPointAfterUpgradeInSync(t *testing.T) {
	options := sim.Options{Seed: 1, ShardCount: 6, Versions: version.Range{Min: version.V4, Max: version.V4}}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		for _, p := range c.Processes {
			c.WaitUntilSettled()
			p.Kill()
			p.Versions = version.GetSupported()
			p.Start()
			c.RunFor(2 * time.Second)
		}
		c.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		c.RunFor(2 * time.Second)
		s := simtest.NewPointCluster(t, c, simtest.ExposeByWrite)
		writeBoth(s)
		simtest.CutLinkUntilAsync(c)
		writeBoth(s)
		report, err := promoteWithoutEvidence(c)
		require.NoError(t, err)
		require.EqualValues(t, 2, report.ConsistentBeforeStateId)
	})
}
