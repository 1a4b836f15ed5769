package disks

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The floor has covered the write through a voter that is in no surviving configuration. No later sync state is listed.
func TestReportNamesUnlistedVoterBelowFloor(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		newVoter, heal := simtest.ReplaceSecondaryMembers(s.Cluster)
		s.RunOperations(time.Minute, s.NewPut(0, 0).RequireBothSites())
		evidence := s.DestroySite(simtest.East)
		newVoter.HoldDown()
		s.RunFor(sim.MaxRetransmissionTime)
		heal()
		report, lost := s.Promote(evidence)
		require.Len(t, lost, 1)
		simtest.RequireVerdict(t, report, 2)
		require.Equal(t, []string{newVoter.Spec.Name}, report.Shards[0].MissingMembers)
	})
}

// The only reachable member in the configuration of the damaged partner has deleted its replica.
func TestDamagedPartnerCopiesFromLeaderOutsideItsConfig(t *testing.T) {
	settings := topology.MakeDefaultSettings()
	settings.RepairAfter = 3 * time.Second
	simtest.RunReconcileTest(t, sim.Options{Settings: settings}, func(s *simtest.ReconciledShard) {
		s.RunOperations(time.Second, s.NewPut(0, 1))
		s.CheckReplicas()
		layout := s.GetLayout(0)
		partner, learner := layout[2], layout[3]
		newVoter := simtest.FindSpareSecondary(s.Cluster, partner, learner)
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(s.Cluster, 2)
		learner.HoldDown()
		s.RunOperations(time.Minute, s.NewPut(0, 0))
		s.RunFor(time.Second)
		heal := s.Network.Block([]*sim.Process{partner}, s.GetNodes())
		s.PollUntil("the swap", time.Minute, func() bool { return simtest.IsVoterIn(layout[0].GetGroup(0), newVoter) })
		s.DestroySite(simtest.East)
		simtest.Release(learner)
		partner.DamageValue(0, 1)
		partner.Storage.State.StartScrub()
		s.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		require.Nil(t, partner.GetGroup(0).GetConfig().FindNode(newVoter.Spec.ID))
		require.False(t, s.RepairSite(simtest.West))
		s.CheckSalvagedShards(simtest.West)
	})
}

// The salvage plan commits the forced configuration. No epoch has started since the partner's last entry, so the history
// does not show that the promotion has retained that entry.
func TestSalvageUsesLaggingPartnerAcrossPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		put := s.NewPut(0, 1)
		s.RunOperations(time.Second, put)
		s.RunFor(3 * time.Second)
		s.WaitBetweenSnapshotRounds()
		layout := s.GetLayout(0)
		for range 3 {
			s.RunOperations(time.Second, s.NewPut(0, 0))
			s.RunFor(50 * time.Millisecond)
		}
		heal := s.Network.Block(layout[3:], s.GetNodes())
		simtest.WriteBulkKeys(s.Cluster, 0, 30, 4000) // The archive cannot hold these entries.
		s.RunFor(10 * time.Second)
		s.DestroySite(simtest.East)
		layout[2].DamageValue(0, 1)
		layout[2].Storage.State.StartScrub()
		s.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		s.RunFor(sim.RepairRoundDuration)
		losses := layout[2].FindLosses()
		require.NoError(t, losses[0].Refusal)
		require.Empty(t, losses[0].Plan.Loss)
		require.NoError(t, s.NewSalvageCoordinator().SalvageShards(losses))
		require.Equal(t, put.Command.Writes[0].Value, getStoredItems(t, layout[2].GetNode().GetStore(), 0, s.GetKey(0, 1))[0].Value)
	})
}

// The only exported replica with data ends before the promoted log. The third voter has the entries in between.
func TestExportExtendsLaggingReplicaWithThirdVoterLog(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 8 << 20}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		layout[1].HoldDown()
		thirdVoter := simtest.WaitForThirdVoter(s.Cluster)
		simtest.Release(layout[1]) // It gets the entries before the third voter's first one.
		s.RunFor(time.Second)
		layout[1].HoldDown()
		s.CommitTransaction(s.MakeAddition("balance0", 1))
		s.RunFor(time.Second)
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitPayments(5)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		s.RequireFullRecovery(layout[1], thirdVoter)
	})
}

// The promotion has dropped only the first entry of a new leader.
func TestExportOfNoCommandNeedsNoKeys(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		layout[1].HoldDown()
		thirdVoter := simtest.WaitForThirdVoter(s.Cluster)
		s.RunFor(time.Second)
		simtest.CutLinkUntilAsync(s.Cluster)
		retained := thirdVoter.GetGroup(0).GetLastID()
		layout[0].Kill()
		layout[0].Start()
		s.PollUntil("an election", time.Minute, func() bool { return retained.IsBehind(thirdVoter.GetGroup(0).GetLastID()) })
		s.RunFor(time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		_, summary := s.ExportDisks(thirdVoter)
		require.Empty(t, summary.Unreadable)
	})
}

// runOutdatedReplicaTest replaces both secondary replicas of a shard while their nodes are down, and then stops their
// successors, which have later writes.
func runOutdatedReplicaTest(t *testing.T, script func(c *sim.Cluster, outdated []*sim.Process, successorNames []string)) {
	runPreparedOutdatedReplicaTest(t, func(*sim.Cluster) {}, script)
}

// runPreparedOutdatedReplicaTest is runOutdatedReplicaTest that calls prepareNodes before the first write.
func runPreparedOutdatedReplicaTest(t *testing.T, prepareNodes func(*sim.Cluster), script func(c *sim.Cluster, outdated []*sim.Process, successorNames []string)) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 9, ShardCount: 1}, func(c *sim.Cluster) {
		c.AllowsRebuilds = true
		c.WaitUntilSettled()
		prepareNodes(c)
		simtest.RunPuts(c, 1)
		c.RunFor(time.Second)
		outdated := c.GetLayout(0)
		for _, name := range simtest.HoldDownNodes(outdated[2:]...) {
			c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: name})
		}
		c.PollUntil("the repair", time.Minute, func() bool { return c.GetLayout(0)[2].IsRunning() && c.GetLayout(0)[3].IsRunning() })
		c.WaitUntilSettled()
		simtest.RunPuts(c, 3)
		c.RunFor(3 * time.Second)
		current := c.GetLayout(0)
		script(c, outdated[2:], simtest.HoldDownNodes(current[2:]...))
	})
}

func TestOutdatedLateReplicasDoNotResumeShard(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *sim.Cluster, outdated []*sim.Process, _ []string) {
		c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
		c.RunFor(sim.RecordDelay)
		simtest.Release(outdated[0])
		simtest.Release(outdated[1])
		c.RunResumers(10*time.Second, nil)
		require.Nil(t, c.FindLeader(0))
		c.RestoreSite(simtest.West)
		c.RunResumers(10*time.Second, nil)
		require.Empty(t, c.CheckPromotion(c.ReadPlan().Report))
	})
}

func TestPromotionOfOutdatedReplicaNeedsConfirmation(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *sim.Cluster, outdated []*sim.Process, successorNames []string) {
		c.DestroySite(simtest.East)
		for _, p := range c.GetSiteNodes(simtest.West) {
			if p.IsRunning() {
				p.Kill()
				p.Start()
			}
		}
		simtest.Release(outdated[0])
		c.RunFor(time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.ErrorIs(t, err, promotion.ErrReplicasOutdated)
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), promotion.FenceOptions{ClusterName: sim.ClusterName, ConfirmDataLoss: sim.ClusterName})
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.ErrorIs(t, err, promotion.ErrReplicasOutdated)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		require.NoError(t, err)
		require.Subset(t, report.Shards[0].MissingMembers, successorNames)
		require.Len(t, c.CheckPromotion(report), 3)
	})
}

// The shard leaves the late node before that reports its import.
func TestLateNodeImportsDrainedShardOnce(t *testing.T) {
	simtest.RunLateNodeTest(t, func(c *sim.Cluster, voter, learner *sim.Process) {
		simtest.Release(voter)
		simtest.Release(learner)
		for voter.GetGroup(0) == nil || voter.GetGroup(0).GetTerm().GetRecoveryNumber() == 0 {
			c.RunResumers(time.Millisecond, nil)
		}
		c.RunAdmin(&twinkvv1.DrainNodeRequest{Name: voter.Spec.Name})
		c.PollUntil("the drain", time.Minute, func() bool { return voter.GetGroup(0) == nil })
		c.RunFor(time.Second)
		voter.Kill()
		voter.Start()
		c.RunResumers(5*time.Second, func(request *failoverpb.Request) bool {
			logs, _ := lineage.DecodeLogs(request.GetImport().GetLog(), c.Options.ShardCount)
			require.False(t, len(logs) > 0 && logs[0].Shard == 0, "shard 0 is imported again")
			return false
		})
	}, 0)
}

// PromoteAfterRefusal fails if its prediction differs from the refusals.
func TestRefusalOfOutdatedReplicaIsPredicted(t *testing.T) {
	runOutdatedReplicaTest(t, func(c *sim.Cluster, outdated []*sim.Process, _ []string) {
		evidence := c.DestroySite(simtest.East)
		require.Zero(t, c.CountOutdatedShards(simtest.West))
		simtest.Release(outdated[0])
		c.RunFor(time.Second)
		require.Equal(t, 1, c.CountOutdatedShards(simtest.West))
		c.PromoteAfterRefusal(simtest.West, evidence)
		require.Equal(t, []int{1, 1}, []int{c.Counts["fence refused"], c.Counts["promote refused"]})
	})
}

func TestLossOfEarlierSurvivorListsNoEarlierRecovery(t *testing.T) {
	simtest.RunRecoveryTest(t, func(c *sim.Cluster, layout simtest.ShardLayout) {
		deadNodes := simtest.HoldDownNodes(layout[:2]...)
		c.RunFor(3 * time.Second)
		simtest.RecoverShards(c, t, deadNodes)
		c.RestoreSite(simtest.East)
		c.Converge()

		deadNodes = simtest.HoldDownNodes(layout[2])
		for range 2 { // Before and after the retirement of its disk.
			c.RunFor(10 * time.Second)
			report, err := shardrecovery.RecoverShards(c.NewCoordinator(nil), c.MakeRecoverOptions(deadNodes...))
			require.NoError(t, err)
			require.Equal(t, verdict.NoDataLoss, report.Verdict)
			c.RunAdmin(&twinkvv1.RetireNodesRequest{Names: deadNodes})
		}
	})
}

// A reboots as S loses its disk. The empty directory waits for a leader, and A waits for the disk of S.
func TestStatusNamesWaiverBeforeForcedRecovery(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, a, _, s, _ *sim.Process) {
		a.CutPower()
		s.WipeDisk()
		simtest.StartAllExcept(c)
		waitForDegradedReason(c, "empty data directory", "first resolve any disk-unverified alarm")
		waitForDegradedReason(c, "twinkv node trust-disk "+a.Spec.Name)
		require.Nil(t, c.FindLeader(0))
		c.RunAdmin(&twinkvv1.TrustDiskRequest{Name: a.Spec.Name, ClusterName: sim.ClusterName})
	})
}

// Two controllers have become voters on empty directories, one after the other. Mounting both disks hides a majority.
func TestControllersRecoverAfterMountsHideMajority(t *testing.T) {
	simtest.RunSchedule(t, func(c *sim.Cluster, _, _, _, _ *sim.Process) {
		followers := slices.DeleteFunc(slices.Clone(c.GetControllers()[:sim.ControllerCount]), func(p *sim.Process) bool {
			return p == c.GetControllerLeader()
		})
		var mounts []func()
		for _, p := range followers {
			mounts = append(mounts, p.UnmountDisk())
			p.Start()
			c.RunFor(3 * time.Second)
			require.True(t, p.Storage.IsAdmitted)
		}
		hidden := followers[0].Storage
		for _, mount := range mounts {
			mount()
		}
		simtest.StartAllExcept(c)
		c.RunFor(3 * time.Second)
		require.ErrorContains(t, c.TryAdmin(&twinkvv1.SetMaintenanceRequest{}), "no controller leader")
		followers[0].Kill()
		followers[0].ReplaceStorage(hidden)
		followers[0].Start()
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
	})
}

// The log of A reaches the first retained entry, but only with entries that never committed.
func TestSalvageWhileIntactReplicaHasDivergentLog(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		layout := c.GetLayout(0)
		a, b, s := layout[0], layout[1], layout[2]
		layout[3].Kill()
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.From != a }
		for range 100 {
			c.StartAttempt(a, c.NewPut(0, 1), nil)
		}
		c.RunFor(100 * time.Millisecond)
		a.Kill()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		simtest.WriteBulkKeys(c, 0, 200, 400)
		b.DamageValue(0, 0)
		s.DamageValue(0, 0)
		c.Network.Filter = nil
		sim.MakeGroupStart(layout[:])()
		require.GreaterOrEqual(t, a.GetGroup(0).GetLastID().Index, b.GetGroup(0).GetFirstIndex())
		c.Operations = nil // The history's model has no bulk keys.
		require.True(t, c.SalvageLostCopies())
	})
}

// The running nodes of the secondary site know only the earlier addresses, so the controllers must dial them.
func TestBootstrapAfterPrimaryAddressesChanged(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 1}, func(c *sim.Cluster) {
		heal := c.Network.CutLink()
		c.RunFor(time.Second)
		for _, p := range c.GetSite(simtest.East) {
			p.ChangeAddresses()
		}
		c.RunFor(2 * sim.MaxRetransmissionTime)
		heal()
		c.RunFor(2 * sim.MaxRetransmissionTime)
		c.RestoreSite(simtest.East)
		c.Converge()
	})
}

// The link is fast, but one shard's writes alone are twice the budget.
func TestCatchUpFinishesWhileWritesExceedBudget(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1, Settings: topology.MakeDefaultSettings()}
	options.Settings.LinkBitsPerSecond, options.Settings.LinkBudgetPercent = 7e6, 10
	options.Settings.RecoverAfter = time.Second
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		heal := simtest.CutLinkUntilAsync(c)
		c.Schedule(5*time.Second, heal)
		c.PollUntil("sync", 30*time.Second, func() bool {
			c.StartAttempt(c.FindLeader(0), simtest.NewLargePut(c, 18_000), c.CompleteOperation)
			return c.IsSettled()
		})
	})
}
