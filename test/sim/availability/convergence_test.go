package availability

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A repair has removed A from the layout, and the replicas that know it as a voter are down.
func TestEmptyDirectoryWaitsAfterRepairChangedLayout(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.RepairAfter = 3 * time.Second
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		a := layout[0]
		a.Kill()
		layout[2].Kill()
		c.PollUntil("the repair", time.Minute, func() bool {
			return !slices.Contains(c.GetTopology().Layouts[0][:], a.Spec.ID)
		})
		layout[1].Kill()
		layout[3].Kill()
		mount := a.UnmountDisk()
		a.Start()
		c.RunFor(5 * time.Second)
		require.EqualValues(t, 1, c.GetTopology().FindNode(a.Spec.ID).StoreSerial)
		mount()
		sim.MakeGroupStart(layout[:])()
		c.Converge()
	})
}

// The shard fits in one chunk, and its applied index advances between any two steps of the delta exchange.
func TestIncrementalRejoinFinishesUnderWrites(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		simtest.WriteBulkKeys(c, 0, 100, 200)
		simtest.DivergeSites(c, simtest.East, 0)
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration {
			if frame.Header.Kind == wire.KindCatchUp {
				return 300 * time.Millisecond
			}
			return 0
		}
		c.StartClients(4, 15*time.Millisecond)
		c.Rejoin(simtest.East)
		c.PollUntil("the snapshot", 10*time.Second, func() bool {
			return slices.ContainsFunc(c.GetSiteNodes(simtest.East), func(p *sim.Process) bool {
				return len(p.Quarantined) > 0 && p.IsRunning() && p.GetShardState(0).Applied.Index > 0
			})
		})
		c.Network.GetExtraDelay = nil
		c.WaitUntilSettled()
	})
}

func TestSwitchoverDirectlyAfterRemovalFinishes(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, _, _ *sim.Process) {
		a.HoldDown()
		c.RunFor(2 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: a.Spec.Name})
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
	})
}

func TestRemovedNodeLearnsOfRemovalFromControllerFollower(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, l *sim.Process) {
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != l && frame.To != l }
		c.RunFor(2 * time.Second)
		c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: l.Spec.Name})
		for _, p := range c.GetControllers() {
			if p.Spec.Site == simtest.East {
				p.ChangeAddresses()
			}
		}
		c.RestoreSite(simtest.East)
		c.Network.Filter = nil
		c.WaitUntil("the removed node to stop", 5*time.Second, func() bool { return !l.GetNode().IsServing() })
	})
}

// A node is restored from a copy that precedes its replica. The controllers have no witness of that, and admit it
// while it hears no peer.
func TestDiskWithoutAssignedReplicaIsUnverified(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, s, l *sim.Process) {
		spare := simtest.FindSpareSecondary(c, s, l)
		healNodes := c.Network.Block([]*sim.Process{spare}, c.GetNodes())
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: s.Spec.Name})
		c.RunFor(3 * time.Second)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != spare || frame.Header.Kind != wire.KindControl }
		backup := spare.CopyDisk()
		healNodes()
		c.WaitUntil("the deletion", time.Minute, func() bool { return s.GetGroup(0) == nil })
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != spare || frame.Header.Kind == wire.KindControl }
		c.RunFor(10 * time.Millisecond)
		spare.RestoreDisk(backup)
		spare.Start()
		c.WaitUntil("the admission", time.Minute, spare.GetNode().IsServing)
		c.RunFor(time.Second)
		require.False(t, spare.GetNode().IsDiskVerified())
		c.Promote(c.DestroySite(simtest.East))
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: s.Spec.Name, Cancel: true})
	})
}

// The whole secondary site is restored from copies that are four outages old, and the operator has no evidence.
func TestReportCoversForgottenStates(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		var backups []sim.Backup
		for _, p := range c.GetSite(simtest.West) {
			backups = append(backups, p.CopyDisk())
		}
		for outage := range base.StateID(4) {
			c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
			simtest.WaitForState(c, 3*outage+2)
			c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
			c.WaitUntilSettled()
		}
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.DestroySite(simtest.East)
		c.DestroySite(simtest.West)
		c.RunFor(2 * sim.MaxRetransmissionTime)
		for index, p := range c.GetSite(simtest.West) {
			p.RestoreDisk(backups[index])
		}
		c.RestoreSite(simtest.West)
		report, lost := c.Promote(simtest.NoEvidence)
		require.Len(t, lost, 1)
		require.True(t, report.LaterStatesPossiblyMissing)
		require.Contains(t, report.Summary, "or any higher one")
		c.RestoreSite(simtest.East)
		c.RunFor(2 * sim.RecordDelay)
		require.Contains(t, c.ReadPlan().Report.PossiblyMissingStateIds, uint64(13))
		c.Rejoin(simtest.East)
		c.Converge()
	})
}

func TestSalvageWhileIntactReplicasLackTrimmedEntries(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		simtest.TrimLogWithTwoReplicasDown(c)
		layout[0].DamageValue(0, 0)
		sim.MakeGroupStart(layout[:])()
		require.False(t, c.LacksIntactCopy(0))
		layout[2].DamageValue(0, 0)
		c.Operations = nil // The history's model has no bulk keys.
		require.True(t, c.SalvageLostCopies())
	})
}

// The sites have exchanged their roles, but the controllers' voters have not moved. The surviving site therefore
// starts async state 2 after the true stop time.
func TestStopTimeIsAcceptedBeforeControllerVotersMove(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(2, 100*time.Millisecond)
		c.RunFor(2 * time.Second)
		simtest.StartSwitchoverWithoutWestControllers(c)
		c.RunFor(300 * time.Millisecond)
		evidence := c.DestroySite(simtest.West)
		simtest.WaitForState(c, 2)
		c.RunFor(time.Second)
		c.RecoverFromSiteLoss(simtest.West, evidence)
		c.Converge()
	})
}

// Only a node that missed the fence knows that another one, which took part in it, was removed.
func TestPromotionExpectsNoRemovedNode(t *testing.T) {
	runPromotionAfterUnknownRemoval(t, func(c *sim.Cluster, name string) { c.RunAdmin(&twinkvv1.RemoveNodeRequest{Name: name}) })
}

func TestPromotionExpectsNoRetiredDisk(t *testing.T) {
	runPromotionAfterUnknownRemoval(t, func(c *sim.Cluster, name string) {
		c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: []string{name}})
	})
}

func TestPromotionSkipsEpochsOfMissingNode(t *testing.T) {
	simtest.RunPromotionSchedule(t, func(c *sim.Cluster, _, _, _, l *sim.Process) {
		l.HoldDown()
		c.Promote(c.DestroySite(simtest.East))
		require.Greater(t, c.GetTopology().FindNode(l.Spec.ID).StoreSerial, base.StoreSerialGap)
	})
}

func runPromotionAfterUnknownRemoval(t *testing.T, removeNode func(c *sim.Cluster, name string)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		s, l := c.GetLayout(0)[topology.SlotSecondaryVoter], c.GetLayout(0)[topology.SlotLearner]
		removed := simtest.FindSpareSecondary(c, s, l)
		removed.Kill()
		c.RunFor(2 * time.Second)
		s.Kill()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.To != s && frame.To != removed }
		removeNode(c, removed.Spec.Name)
		c.RunFor(500 * time.Millisecond)
		c.DestroySite(simtest.East)
		l.Kill()
		c.Network.Filter = nil
		sim.MakeGroupStart([]*sim.Process{s, removed})()
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		l.Start()
		c.Promote(simtest.NoEvidence)
	})
}

// S is the layout's voter, but L holds the vote. L answers no pull for a while, so S starts to cross the slow link.
func TestLayoutVoterReturnsToInSiteSource(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 256 << 10, Settings: topology.MakeDefaultSettings()}
	options.Settings.LinkBitsPerSecond = 1e6
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		s, l := c.GetLayout(0)[topology.SlotSecondaryVoter], c.GetLayout(0)[topology.SlotLearner]
		s.Kill()
		c.RunFor(2 * time.Second)
		simtest.WriteBulkKeys(c, 0, 1000, simtest.BulkValueSize)
		hasCrossed := false
		c.Network.Filter = func(frame *sim.Frame) bool {
			if frame.From != s || frame.Header.Kind != wire.KindCatchUp {
				return true
			}
			hasCrossed = hasCrossed || frame.To != l
			return hasCrossed
		}
		s.Start()
		c.WaitUntil("a pull across the link", time.Minute, func() bool { return hasCrossed })
		c.PollUntil("the catch-up", 20*time.Second, c.IsSettled)
	})
}

// S fails before it receives the configuration that adds its successor. Only L can be swapped in to commit that.
func TestSwapIgnoresUncommittedLearner(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: simtest.ManualSettings})
		layout := c.GetLayout(0)
		a, s, l := layout[0], layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		heal := c.Network.BlockOneWay(c.GetControllers(), []*sim.Process{a}) // A learns of both drains at once.
		for _, drained := range []*sim.Process{s, l} {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: drained.Spec.Name})
		}
		c.PollUntil("a layout with a new voter", time.Minute, func() bool {
			return !slices.Contains(layout[:], c.GetLayout(0)[topology.SlotSecondaryVoter])
		})
		heal()
		c.WaitUntil("the new learner", time.Minute, a.GetGroup(0).HasPendingConfig)
		s.Kill()
		l.Kill()
		c.RunFor(10 * time.Second)
		require.True(t, a.GetGroup(0).HasPendingConfig())
		l.Start()
		c.RunOperations(10*time.Second, c.NewPut(0, 0))
		require.Equal(t, base.InitialStateID, c.GetStateID())
		s.Start()
	})
}

// Rare large writes exceed the link budget, on a shard that catches up and on two that are current.
func TestCatchUpEndsUnderBurstsAboveLinkBudget(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 3, CheckpointSize: 32 << 10, Settings: topology.MakeDefaultSettings()}
	options.Settings.LinkBitsPerSecond, options.Settings.LinkBudgetPercent = 7e7, 1
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal, random := simtest.CutLinkUntilAsync(c), rand.NewChaCha8([32]byte{})
		writeValue := func(shard base.ShardID) {
			write := command.Write{Key: c.GetKey(shard, 0), Value: make([]byte, 400<<10)}
			_, _ = random.Read(write.Value) // It never fails.
			c.RunOperations(time.Minute, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}))
		}
		for range 5 {
			writeValue(0)
		}
		heal()
		for round := 0; !c.IsSettled(); round++ {
			require.Less(t, round, 15, "twice the write rate copies the backlog in 5 rounds")
			for shard, pause := range []time.Duration{700 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
				writeValue(base.ShardID(shard))
				c.RunFor(pause)
			}
		}
	})
}

// One log write of each voter lasts two minutes. The next election loses its candidate, and must be repeated promptly.
func TestLongWriteDoesNotDelayLaterElection(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		l.Kill() // It would take the vote of S.
		voters := []*sim.Process{a, b, s}
		for _, p := range voters {
			p.HungQueues[env.QueueLog] = true
		}
		c.SubmitAttempt(a, c.NewPut(0, 0))
		c.RunFor(2 * time.Minute)
		for _, p := range voters {
			clear(p.HungQueues)
		}
		c.RunFor(time.Second)
		c.WaitUntil("the first leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		leader := c.FindLeader(0)
		candidate, term := voters[(slices.Index(voters, leader)+1)%len(voters)], leader.GetGroup(0).GetTerm()
		leader.Call(func() {
			if err := leader.GetGroup(0).TransferLeadership(candidate.GetGroup(0).GetID()); err != nil {
				c.Failf("transfer the leadership to %s: %v", candidate, err)
			}
		})
		c.WaitUntil("the new term on every voter", time.Second, func() bool {
			return !slices.ContainsFunc(voters, func(p *sim.Process) bool { return p.GetGroup(0).GetTerm() == term })
		})
		candidate.Kill()
		c.WaitUntil("the next leader", 5*time.Second, func() bool { return c.FindLeader(0) != nil })
		sim.MakeGroupStart([]*sim.Process{candidate, l})()
	})
}
