package sim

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
	"github.com/puvela/twinkv/internal/storage/space"
)

func makeWriteStep(expected pointOutcome) pointStep {
	return pointStep{"A and B", (*pointCluster).writeBoth, expected}
}

func makeWaitStep(duration time.Duration, expected pointOutcome) pointStep {
	return pointStep{"wait " + duration.String(), func(s *pointCluster) { s.RunFor(duration) }, expected}
}

// makeStateStep ends once the nodes that hear the controller have activated stateID.
func makeStateStep(stateID base.StateID, expected pointOutcome) pointStep {
	return pointStep{stateID.GetMode().String(), func(s *pointCluster) {
		s.waitForState(stateID)
		s.RunFor(100 * time.Millisecond)
	}, expected}
}

var (
	cutLinkStep = pointStep{"cut", func(s *pointCluster) { s.heal = s.Network.CutLink() }, succeedsWithWholeSite}
	// catchUpStep heals the network, and waits in async for a complete snapshot.
	catchUpStep = pointStep{"catch up", func(s *pointCluster) {
		s.Network.Filter = nil
		s.heal()
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(15 * time.Second)
	}, succeedsWithoutAnyNode}
	connectedAsyncStep = pointStep{"maintenance", func(s *pointCluster) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.waitForState(2)
		s.RunFor(3 * time.Second)
	}, succeedsWithoutAnyNode}
)

// B is a sync write that depends on an async one, so no consistent point keeps every sync write until A has arrived.
func TestPointWithNodeThatStaysInSync(t *testing.T) {
	runPointSchedule(t,
		pointStep{"partition", func(s *pointCluster) {
			s.heal = s.Network.Block(s.listPrimaryWithout(s.leaderB), append(s.GetSite(west), s.leaderB))
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode),
		pointStep{"A", (*pointCluster).exposeA, succeedsWithoutAnyNode},
		pointStep{"B", func(s *pointCluster) { require.True(s.t, s.sendB().Response.BothSites) }, lacksOrderProof},
		catchUpStep)
}

func TestPointWithDeadPrimaryNode(t *testing.T) {
	for name, isDeadBeforeSwitch := range map[string]bool{"before the switch": true, "during the barrier": false} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep,
				pointStep{"A", func(s *pointCluster) {
					maxDelay := timing.BarrierTimeout + 100*time.Millisecond
					if isDeadBeforeSwitch {
						s.leaderB.CutPower()
						maxDelay -= timing.BarrierTimeout
					}
					s.waitForState(2)
					s.leaderB.CutPower()
					activatedAt := s.now
					s.exposeA()
					require.Less(s.t, s.now-activatedAt, maxDelay)
				}, succeedsWithWholeSite},
				catchUpStep)
		})
	}
}

// A removed node that reaches no controller still appends in the sync state, so the barrier must not complete.
func TestBarrierWithRemovedLeader(t *testing.T) {
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 6}, func(c *Cluster) {
		s := newPointCluster(t, c, exposeByWrite)
		c.Network.Block(c.GetControllers(), []*Process{s.leaderB})
		c.Network.CutLink()
		c.RunFor(2500 * time.Millisecond) // The last echoes of leaderB must still be recent at the switch.
		c.Network.Block([]*Process{s.leaderB}, c.Processes)
		s.leaderB.Pause()
		c.HasChangedNodes = true
		_, err := s.leaderA.CallAdmin(&twinkvv1.RemoveNodeRequest{Name: s.leaderB.Spec.Name, ConfirmDataLoss: ClusterName})
		require.NoError(t, err)
		s.waitForState(2)
		s.exposeA()
		s.leaderB.Resume()
		s.sendB()
		c.RunFor(timing.BarrierReportTimeout)
		require.Zero(t, c.getPointRecord(c.generation).completeBarrierID)
	})
}

// removeLeaderBAndCutLink requires that leaderB is unreachable. It returns in async state 2.
func (s *pointCluster) removeLeaderBAndCutLink() {
	s.RunFor(5 * time.Second)
	s.HasChangedNodes = true
	s.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: s.leaderB.Spec.Name})
	s.RunFor(10 * time.Second)
	s.Network.CutLink()
	s.waitForState(2)
}

func TestBarrierAfterReplacementOfRemovedNode(t *testing.T) {
	runScenario(t, Options{Seed: *firstSeed, ShardCount: 6}, func(c *Cluster) {
		s := newPointCluster(t, c, exposeByWrite)
		s.leaderB.CutPower()
		s.removeLeaderBAndCutLink()
		c.RunFor(timing.BarrierReportTimeout)
		require.Equal(t, base.StateID(2), c.getPointRecord(c.generation).completeBarrierID)
	})
}

// makeSlowNodesStep switches to async with the link up. The primary nodes except leaderA persist that only after delay.
func makeSlowNodesStep(delay time.Duration) pointStep {
	return pointStep{"switch", func(s *pointCluster) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.waitForState(2)
		for _, p := range s.GetSiteNodes(east) {
			p.HungQueues[env.QueueLog] = p != s.leaderA
			s.Schedule(delay, func() { clear(p.HungQueues) })
		}
		s.WaitUntil("leaderA to activate async", time.Second, func() bool { return s.leaderA.GetNode().GetIdentity().StateID == 2 })
	}, succeedsWithoutAnyNode}
}

func TestPointWithSlowerLeader(t *testing.T) {
	runPointSchedule(t, makeSlowNodesStep(timing.BarrierTimeout/2), makeWriteStep(succeedsWithoutAnyNode),
		makeWaitStep(timing.BarrierTimeout/2, succeedsWithoutAnyNode), makeWaitStep(3*time.Second, succeedsWithoutAnyNode))
}

func TestPointWithFailedBarrier(t *testing.T) {
	for name, fault := range map[string]func(*pointCluster){
		"timeout": func(*pointCluster) {},
		"restart": func(s *pointCluster) {
			s.leaderA.Kill()
			s.leaderA.Start()
		},
		"controller failover": func(s *pointCluster) { s.GetControllerLeader().Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, makeSlowNodesStep(timing.BarrierTimeout+200*time.Millisecond), makeWriteStep(lacksOrderProof),
				pointStep{name, func(s *pointCluster) {
					s.dropReplicationTo(s.GetSiteNodes(west)...) // They would still hear of a complete barrier.
					fault(s)
					s.RunFor(3 * time.Second)
					s.heal = func() {}
				}, lacksOrderProof},
				catchUpStep)
		})
	}
}

// Without controllers the leases expire, and the secondary site cannot tell that from a switch.
func TestPointWithAbandonedSwitch(t *testing.T) {
	runPointSchedule(t,
		pointStep{"leases expire", func(s *pointCluster) {
			for _, p := range s.GetControllers() {
				p.Pause()
			}
			s.RunFor(s.Options.Settings.AsyncAfter)
			s.WaitBetweenSnapshotRounds()
			s.Network.Filter = func(frame *Frame) bool { // No further round starts.
				return frame.From != s.leaderA || frame.To != s.leaderB || frame.Header.Kind != wire.KindShardMessages
			}
		}, succeedsWithoutAnyNode},
		makeWriteStep(lacksOrderProof),
		pointStep{"leases resume", func(s *pointCluster) {
			for _, p := range s.GetControllers() {
				p.Resume()
			}
			s.RunFor(2 * time.Second)
			require.Equal(s.t, base.InitialStateID, s.GetStateID())
		}, succeedsWithWholeSite})
}

func TestPointWithDeposedLeader(t *testing.T) {
	// isolateLeader lets leaderB reach only its learner. Once hasHeartbeats, it also believes that it reaches a majority.
	isolateLeader := func(s *pointCluster, hasHeartbeats bool) {
		layout := s.GetLayout(s.shardB)
		s.Network.Filter = func(frame *Frame) bool {
			ends := []*Process{frame.From, frame.To}
			return !slices.Contains(ends, s.leaderB) || slices.Contains(ends, layout[topology.SlotLearner]) ||
				hasHeartbeats && frame.IsLivenessCheck() && slices.Contains(ends, layout[topology.SlotSecondaryVoter])
		}
	}
	runPointSchedule(t,
		pointStep{"election", func(s *pointCluster) {
			healLearner := s.Network.Block(s.listPrimaryWithout(s.leaderB), []*Process{s.GetLayout(s.shardB)[topology.SlotLearner]})
			isolateLeader(s, false)
			s.WaitUntil("another leader", time.Minute, func() bool { return s.FindLeader(s.shardB) != s.leaderB })
			// The voter does not receive the first entry of the new term.
			healLink := s.Network.Block(s.listPrimaryWithout(s.leaderB), s.GetSite(west))
			s.heal = func() { healLearner(); healLink() }
			isolateLeader(s, true)
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode), makeWriteStep(lacksOrderProof), catchUpStep)
}

func TestPointWithElectionByThirdVoters(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep, makeWaitStep(20*time.Second, succeedsWithWholeSite),
		pointStep{"election", func(s *pointCluster) {
			healLeader := s.Network.Block(s.listPrimaryWithout(s.leaderB), append(s.GetSite(west), s.leaderB))
			s.writeBoth()
			s.WaitUntil("another leader", time.Minute, func() bool { return s.FindLeader(s.shardB) != s.leaderB })
			s.heal()
			s.heal = healLeader
		}, succeedsWithWholeSite},
		makeWaitStep(3*time.Second, succeedsWithWholeSite), catchUpStep)
}

// The write that stalls at the cut has an epoch of the sync state, and arrives long after the leases.
func TestPointWithPlainLinkCut(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), cutLinkStep,
		pointStep{"stalled write", func(s *pointCluster) { s.sendB() }, succeedsWithWholeSite},
		makeStateStep(2, succeedsWithWholeSite), makeWriteStep(succeedsWithWholeSite),
		pointStep{"only B catches up", func(s *pointCluster) {
			s.Network.Filter = func(frame *Frame) bool {
				return frame.From.Spec.Site == frame.To.Spec.Site || frame.From.Spec.Site == west || frame.From == s.leaderB ||
					frame.Header.Kind == wire.KindControl
			}
			s.heal()
			last, voter := s.leaderB.GetGroup(s.shardB).GetLastID(), s.GetLayout(s.shardB)[topology.SlotSecondaryVoter]
			s.PollUntil("B to arrive", time.Minute, func() bool { return voter.holdsEntry(s.shardB, last) })
			s.RunFor(time.Second)
		}, succeedsWithWholeSite},
		catchUpStep)
}

// The image of a repair arrives without a lease, but has no entry that the replica lacked.
func TestPointWithRepairBehindCutLink(t *testing.T) {
	runPointSchedule(t, makeWriteStep(succeedsWithWholeSite), pointStep{"repairs", func(s *pointCluster) {
		s.RunFor(200 * time.Millisecond)
		layout := s.GetLayout(s.shardA)
		s.cutLinkUntilAsync()
		for _, p := range layout[topology.SlotSecondaryVoter:] {
			p.DamageValue(s.shardA, 0)
			p.Storage.State.StartScrub()
			s.waitForRepairs(1, p)
		}
	}, succeedsWithWholeSite})
}

func TestPointWithSnapshotOnOneReplica(t *testing.T) {
	runPointSchedule(t, connectedAsyncStep,
		pointStep{"learner lags", func(s *pointCluster) {
			s.dropReplicationTo(s.GetLayout(s.shardA)[topology.SlotLearner])
		}, succeedsWithoutAnyNode},
		makeWriteStep(succeedsWithoutAnyNode), makeWaitStep(3*time.Second, succeedsWithoutAnyNode))
}

func TestPointWithSyncWriteOnOneReplica(t *testing.T) {
	runPointSchedule(t,
		pointStep{"learner lags", func(s *pointCluster) {
			learner := s.GetLayout(s.shardA)[topology.SlotLearner]
			s.heal = s.Network.Block([]*Process{s.leaderA}, []*Process{learner})
		}, succeedsWithoutAnyNode},
		makeWriteStep(succeedsWithWholeSite), catchUpStep)
}

// The floor advances while the learner is down. The learner returns only after the voter is lost.
func TestPointBelowFloorIsRefused(t *testing.T) {
	runScenario(t, Options{Seed: 1, ShardCount: 6}, func(c *Cluster) {
		s := newPointCluster(t, c, exposeByWrite)
		connectedAsyncStep.run(s)
		layout := s.GetLayout(s.shardA)
		layout[topology.SlotLearner].Kill()
		for shard := range base.ShardID(c.Options.ShardCount) {
			c.RunOperations(time.Minute, c.NewPut(shard, 0).RequireBothSites())
		}
		layout[topology.SlotSecondaryVoter].holdDown()
		layout[topology.SlotLearner].Start()
		_, err := c.promoteWithoutEvidence()
		require.ErrorIs(t, err, failover.ErrBelowFloor)
	})
}

func TestConsistentPromotionRefusesEarlierPlan(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()
		_, err := u.NewCoordinator(func(request *failoverpb.Request) bool {
			for _, p := range u.GetSiteNodes(west) {
				if request.GetActivate() != nil {
					p.Kill()
				}
			}
			return false
		}).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNodesMissing)
		u.RestoreSite(west)
		// The nodes activate the plan by themselves, before or during the first run.
		for range 2 {
			_, err = u.NewCoordinator(func(request *failoverpb.Request) bool {
				require.Nil(t, request.GetActivate())
				return false
			}).PromoteSecondary(failover.PromoteOptions{CreateExport: u.removals.createExport})
			require.ErrorIs(t, err, failover.ErrInconsistentPlan)
			_, err = u.NewCoordinator(nil).PromoteSecondary(failover.PromoteOptions{})
			require.NoError(t, err)
		}
	})
}

// Only one node has accepted the earlier plan, so no node activates it by itself.
func TestConsistentPromotionDoesNotChooseEarlierPlan(t *testing.T) {
	runUnevenScenario(t, func(u *unevenCluster) {
		u.startUnevenReplication(west)
		u.runOperation(u.NewPut(u.cutShard, 0))
		u.runOperation(u.NewPut(u.currentShard, 0))
		u.fencePrimary()
		_, err := u.NewCoordinator(func(request *failoverpb.Request) bool {
			for _, p := range u.GetSiteNodes(west)[1:] {
				if request.GetAccept() != nil {
					p.Kill()
				}
			}
			return false
		}).PromoteSecondary(failover.PromoteOptions{})
		require.ErrorIs(t, err, failover.ErrNoMajority)
		u.RestoreSite(west)
		u.RunFor(time.Second)
		_, err = u.NewCoordinator(func(request *failoverpb.Request) bool {
			require.Nil(t, request.GetAccept())
			return false
		}).PromoteSecondary(failover.PromoteOptions{CreateExport: u.removals.createExport})
		require.ErrorIs(t, err, failover.ErrInconsistentPlan)
		require.EqualValues(t, 1, u.GetSiteNodes(west)[0].GetNode().GetIdentity().Generation)
	})
}

func TestPointWithRelapseAroundConsent(t *testing.T) {
	for consentCount := range 3 {
		t.Run(fmt.Sprintf("%d nodes consent", consentCount), func(t *testing.T) {
			runPointSchedule(t, connectedAsyncStep,
				pointStep{"proposal", func(s *pointCluster) {
					isProposed := false
					s.Network.Filter = func(frame *Frame) bool {
						var envelope controlpb.Envelope
						if frame.Header.Kind != wire.KindControl || proto.Unmarshal(frame.Payload, &envelope) != nil ||
							envelope.Directive.GetProposedSyncId() != 4 {
							return true
						}
						isProposed = true
						return !slices.Contains(s.GetSiteNodes(west)[consentCount:], frame.To)
					}
					s.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
					s.WaitUntil("the proposal of sync", time.Minute, func() bool { return isProposed })
					s.RunFor(300 * time.Millisecond)
					require.EqualValues(s.t, 3+consentCount/2, s.GetStateID())
				}, succeedsWithoutAnyNode},
				makeWriteStep(succeedsWithWholeSite), cutLinkStep,
				makeStateStep(5, succeedsWithWholeSite), makeWriteStep(succeedsWithWholeSite), catchUpStep)
		})
	}
}

func TestPointWithFramesDelayedBeyondLease(t *testing.T) {
	runPointSchedule(t,
		pointStep{"delayed B", func(s *pointCluster) {
			s.Network.GetExtraDelay = func(frame *Frame) time.Duration {
				if frame.From.Spec.Site == frame.To.Spec.Site {
					return 0
				}
				return 6 * time.Second
			}
			s.heal = func() { s.Network.GetExtraDelay = nil }
			s.sendB()
		}, succeedsWithoutAnyNode},
		makeStateStep(2, succeedsWithoutAnyNode),
		pointStep{"A", (*pointCluster).exposeA, succeedsWithoutAnyNode},
		pointStep{"B arrives", func(s *pointCluster) {
			voter := s.GetLayout(s.shardB)[topology.SlotSecondaryVoter].GetGroup(s.shardB)
			last := voter.GetLastID()
			s.WaitUntil("B to arrive", time.Minute, func() bool { return voter.GetLastID() != last })
		}, lacksOrderProof},
		pointStep{"restart", func(s *pointCluster) {
			s.RunFor(50 * time.Millisecond)
			for _, p := range s.GetSiteNodes(west) {
				p.Kill()
				p.Start()
			}
		}, lacksOrderProof},
		catchUpStep)
}

func TestPointWithFaultsWhileFloorAdvances(t *testing.T) {
	for name, fault := range map[string]func(s *pointCluster, voter *Process){
		"learner swap": func(s *pointCluster, voter *Process) {
			voter.Kill()
			s.Schedule(2*time.Second, voter.Start)
		},
		"shard copy": func(_ *pointCluster, voter *Process) {
			voter.WipeDisk()
			voter.Start()
		},
		"full disk": func(s *pointCluster, voter *Process) {
			voter.DiskUsage.Level = space.LevelFull
			s.Schedule(2*time.Second, func() { voter.DiskUsage.Level = space.LevelNormal })
		},
		"failed scan": func(s *pointCluster, voter *Process) {
			s.dropReplicationTo(voter)
			s.writeBoth()
			require.NotEqual(s.t, command.CodeOK, s.runSingleAttempt(s.NewScan(s.shardB).RequireBothSites()).Response.Code)
			s.Schedule(time.Second, func() { s.Network.Filter = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPointSchedule(t, connectedAsyncStep,
				pointStep{name, func(s *pointCluster) {
					s.SubmitAttempt(s.leaderA, s.NewPut(s.shardA, 1).RequireBothSites())
					fault(s, s.GetLayout(s.shardA)[topology.SlotSecondaryVoter])
					for startedAt := s.now; s.now < startedAt+8*time.Second; {
						s.RunOperations(time.Minute, s.NewPut(s.shardA, 1).RequireBothSites())
					}
				}, succeedsWithoutAnyNode},
				makeWriteStep(succeedsWithoutAnyNode))
		})
	}
}

// TestRandomOutagePromotions promotes at a random instant of a link outage and its catch-up, under a load that includes
// requests that require both sites. Only just after the link returns can a write precede the news of a lease or barrier.
func TestRandomOutagePromotions(t *testing.T) {
	runSeeds(t, func(c *Cluster) {
		c.WaitUntilSettled()
		c.StartClients(2+c.Random.IntN(5), c.DrawDuration(50*time.Millisecond, 300*time.Millisecond))
		c.StartSnapshotClient(time.Second)
		c.RunFor(c.DrawDuration(time.Second, 3*time.Second))
		outage := c.DrawDuration(time.Second, 10*time.Second)
		c.Schedule(outage, c.Network.CutLink())
		healedAt := c.now + outage
		c.RunFor(DrawItem(c, []time.Duration{
			c.DrawDuration(0, outage), outage + c.DrawDuration(0, time.Second), outage + c.DrawDuration(0, 6*time.Second),
		}))
		c.StopClients()
		sinceHeal := c.now - healedAt
		if report, err := c.promoteWithoutEvidence(); err == nil {
			c.counts[fmt.Sprintf("consistent promotion in %s: snapshot=%t", report.LastMode, report.Snapshot != "")]++
		} else if sinceHeal < -fenceDelay || sinceHeal > timing.ReportTimeout || !errors.Is(err, failover.ErrUnprovenOrder) {
			c.Failf("I14: %s after the end of the outage: %v", sinceHeal, err)
		}
	})
}

func TestPointAfterUpgradeInSync(t *testing.T) {
	options := Options{Seed: 1, ShardCount: 6, Versions: version.Range{Min: version.V4, Max: version.V4}}
	runScenario(t, options, func(c *Cluster) {
		for _, p := range c.Processes {
			c.WaitUntilSettled()
			p.Kill()
			p.Versions = version.GetSupported()
			p.Start()
			c.RunFor(2 * time.Second)
		}
		c.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		c.RunFor(2 * time.Second)
		s := newPointCluster(t, c, exposeByWrite)
		s.writeBoth()
		c.cutLinkUntilAsync()
		s.writeBoth()
		report, err := c.promoteWithoutEvidence()
		require.NoError(t, err)
		require.EqualValues(t, 2, report.ConsistentBeforeStateId)
	})
}
