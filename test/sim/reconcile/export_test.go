package reconcile

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/space"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestExportOfRebuiltReplicaHasWholeTransactions(t *testing.T) {
	for name, isAlone := range map[string]bool{"all disks": false, "rebuilt disk alone": true} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				s.CreateHolds()
				rebuilt, partner := s.GetLayout(0)[0], s.GetLayout(0)[1]
				simtest.CutLinkUntilAsync(s.Cluster)
				simtest.WaitForThirdVoter(s.Cluster)
				s.CommitPayments(50)
				last := s.CommitTransaction(s.MakeAddition("balance0", 1))
				rebuildNode(s, rebuilt)
				disks := []*sim.Process{rebuilt, simtest.WaitForThirdVoter(s.Cluster), partner}
				partner.HoldDown() // The rebuilt replica gets the longer log.
				s.CommitPayments(5)
				s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
				if isAlone {
					disks = disks[:2]
				}
				require.Equal(t, isAlone, len(s.RequireFullRecovery(disks...).MergedShards) > 0)
				s.ResumeWrites()
				require.True(t, s.RetryTransaction(last).Replayed)
			})
		})
	}
}

func TestExportHasWritesOfThirdVoter(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		follower := s.GetLayout(0)[1]
		simtest.CutLinkUntilAsync(s.Cluster)
		third := simtest.WaitForThirdVoter(s.Cluster)
		s.CommitPayments(10)
		s.CommitTransaction(s.MakePut("last0", 0)) // Unlike a payment, it cannot fail. The follower does not see it commit.
		s.WaitUntil("the follower's acknowledgment", time.Second, func() bool {
			leader := s.FindLeader(0).GetGroup(0)
			progress, _ := leader.GetProgress(follower.GetGroup(0).GetID())
			return progress.Match == leader.GetLastID().Index
		})
		follower.HoldDown()
		s.CommitPayments(80)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)

		file, summary := s.ExportDisks(third)
		require.ErrorAs(t, errors.Join(summary.Unreadable...), new(*reconcile.PartialShardError))
		require.Empty(t, summary.ExportedStores)
		reasons := s.ApplyExport(file)
		require.GreaterOrEqual(t, len(reasons), 80)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, slices.Compact(reasons))
		require.Equal(t, 1, requireWholeState(s))

		file, summary = s.ExportDisks(follower)
		require.Equal(t, []base.ShardID{0}, summary.UncoveredShards)
		require.ErrorIs(t, errors.Join(summary.Unreadable...), reconcile.ErrCommitUnproven)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, slices.Compact(s.ApplyExport(file)))
		require.Greater(t, requireWholeState(s), 1)

		require.Empty(t, s.RequireFullRecovery(follower, third).MergedShards)
	})
}

// outliveLogAndHistory commits payments behind a cut link, of which only the resulting keys remain.
func outliveLogAndHistory(s *simtest.ReconciledShard) {
	s.CreateHolds()
	simtest.CutLinkUntilAsync(s.Cluster)
	s.CommitPayments(200)
	simtest.ExpireHistory(s.Cluster)
}

// The history has expired beyond the last retained entry, but not beyond the first dropped one.
func TestExportOfIdleShardUsesItsHistory(t *testing.T) {
	simtest.RunReconcileTest(t, simtest.MakeForgetfulOptions(), func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		s.RunFor(30 * time.Second)
		simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitPayments(200)
		s.RunFor(30 * time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.NotContains(t, string(file), "compared_at")
		require.NotEmpty(t, s.RequireFullRecovery(s.GetSiteNodes(simtest.East)...).MergedShards)
	})
}

func TestExportWithoutLogAndHistoryHasDeletes(t *testing.T) {
	simtest.RunReconcileTest(t, simtest.MakeForgetfulOptions(), func(s *simtest.ReconciledShard) {
		outliveLogAndHistory(s)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Contains(t, string(file), "compared_at")
		require.NotEmpty(t, s.RequireFullRecovery(s.GetSiteNodes(simtest.East)...).MergedShards)
		s.RequireFullRecovery(s.GetSiteNodes(simtest.East)...)
	})
}

// A client may have consumed a key that the export would have to delete, and the comparison cannot see that.
func TestComparedExportConflictsWithAnyClientWrite(t *testing.T) {
	simtest.RunReconcileTest(t, simtest.MakeForgetfulOptions(), func(s *simtest.ReconciledShard) {
		outliveLogAndHistory(s)
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		s.States = s.States[:2]
		s.CommitTransaction(s.MakePut("other0", 0))
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, reconcile.ReasonWritesNotHeld, s.ApplyExport(file)[0])
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

// injectOutageFaults commits payments behind a cut link, while one primary node at a time is stopped or rebuilt.
func injectOutageFaults(s *simtest.ReconciledShard) {
	s.CreateHolds()
	s.RunFor(s.DrawDuration(0, 30*time.Second))
	simtest.CutLinkUntilAsync(s.Cluster)
	for remainingCount := s.Random.IntN(4); remainingCount >= 0; remainingCount-- {
		s.CommitPayments(s.Random.IntN(60))
		s.RunFor(s.DrawDuration(15*time.Second, 40*time.Second))
		if s.DrawChance(0.4) {
			rebuildNode(s, s.GetLayout(0)[s.Random.IntN(2)])
			continue
		}
		stopped := sim.DrawItem(s.Cluster, s.GetSiteNodes(simtest.East))
		stopped.HoldDown()
		s.CommitPayments(s.Random.IntN(60))
		if remainingCount > 0 {
			simtest.Release(stopped)
		}
	}
	s.CommitPayments(s.Random.IntN(5))
}

// damageDisks makes a few records of the old primary site unreadable.
func damageDisks(s *simtest.ReconciledShard) {
	for range 1 + s.Random.IntN(6) {
		p := sim.DrawItem(s.Cluster, s.GetSiteNodes(simtest.East))
		if keys := p.ListStateKeys([]byte{sim.DrawItem(s.Cluster, []byte("aacddnru"))}); len(keys) > 0 {
			p.Storage.State.DamageValue(sim.DrawItem(s.Cluster, keys))
		}
	}
}

// TestRandomExports applies the export of some disks and then that of all. The shard must have a whole state after each,
// and every transaction unless the summary names a reason.
func TestRandomExports(t *testing.T) {
	drawOptions := func(seed uint64) (options sim.Options) {
		if seed%3 > 0 {
			options = simtest.MakeForgetfulOptions()
			options.MaxArchiveSize *= int64(seed % 2)
		}
		options.Seed, options.ShardCount = seed, 1
		return options
	}
	simtest.RunSeedsWithOptions(t, func(c *sim.Cluster) {
		s, isDamaged := simtest.NewReconciledShard(t, c), c.DrawChance(0.4)
		if injectOutageFaults(s); c.DrawChance(0.5) {
			simtest.ExpireHistory(c)
		} else if c.DrawChance(0.5) { // The archive shrinks, and the history above the floor stays.
			simtest.SetTemporaryDiskLevel(c, space.LevelLow)
		}
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		if isDamaged {
			damageDisks(s)
		}
		all := s.GetSiteNodes(simtest.East)
		s.Random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		// A comparison with the promoted shard needs the preceding export applied, so each gap can take another run.
		for _, disks := range [][]*sim.Process{all[:1+s.Random.IntN(len(all))], all, all, all} {
			file, summary := s.ExportDisks(disks...)
			reasons, isComplete := s.ApplyExport(file), len(summary.Unreadable)+len(summary.UncoveredShards) == 0
			isExpected := func(reason reconcile.Reason) bool { return reason == reconcile.ReasonUnproven && !isComplete }
			if count := requireWholeState(s); isComplete && count < len(s.States)-1 || len(slices.DeleteFunc(reasons, isExpected)) > 0 {
				s.Failf("%d of %d transactions are back, with conflicts=%v and summary=%+v", count, len(s.States)-1, reasons, summary)
			}
			s.Counts["partial export"] += len(summary.Unreadable)
			s.Counts["merged export"] += len(summary.MergedShards)
		}
		if count := requireWholeState(s); count < len(s.States)-1 && !isDamaged {
			s.Failf("%d of %d transactions are back, although every disk is readable", count, len(s.States)-1)
		}
	}, drawOptions)
}

// The secondary site never learns that its last entry committed, and the old site keeps no entry of that term.
func TestMergedExportProvesRetainedTail(t *testing.T) {
	simtest.RunReconcileTest(t, simtest.MakeForgetfulOptions(), func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		layout := s.GetLayout(0)
		s.CommitTransaction(s.MakeAddition("balance0", 1))
		simtest.CutLinkUntilAsync(s.Cluster)
		require.Less(t, layout[2].GetGroup(0).GetCommitIndex(), layout[2].GetGroup(0).GetLastID().Index)
		layout[0].HoldDown()
		s.RunFor(2 * time.Second)
		simtest.Release(layout[0])
		s.CommitPayments(200)
		s.RunFor(30 * time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		require.NotEmpty(t, s.RequireFullRecovery(layout[:2]...).MergedShards)
	})
}

func TestMergedShardWithoutRemainingKeyIsNamed(t *testing.T) {
	simtest.RunReconcileTest(t, simtest.MakeForgetfulOptions(), func(s *simtest.ReconciledShard) {
		s.CreateHolds()
		s.RunFor(30 * time.Second)
		simtest.CutLinkUntilAsync(s.Cluster)
		for range 100 {
			s.CommitTransaction(s.MakePut("temporary0", 1000), command.Write{Key: s.MakeKey("temporary0"), Delete: true})
		}
		s.RunFor(30 * time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		require.NotEmpty(t, s.RequireFullRecovery(s.GetSiteNodes(simtest.East)...).MergedShards)
	})
}

// loseHistoryAfterGap promotes and returns the old layout. Its follower has the first payments as entries. Its leader has
// only the keys after later ones, and a damaged history.
func loseHistoryAfterGap(s *simtest.ReconciledShard) simtest.ShardLayout {
	s.CreateHolds()
	layout := s.GetLayout(0)
	simtest.CutLinkUntilAsync(s.Cluster)
	simtest.WaitForThirdVoter(s.Cluster)
	s.CommitPayments(40)
	early := layout[1].CopyDisk()
	s.CommitPayments(100)
	rebuildNode(s, layout[0])
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
	layout[1].RestoreDisk(early)
	for _, key := range layout[0].ListStateKeys([]byte{'c'}) {
		layout[0].Storage.State.DamageValue(key)
	}
	return layout
}

func TestRepeatedExportOfSimulationRestoresEveryTransaction(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		layout := loseHistoryAfterGap(s)
		export := s.RepeatExport(s.ReadPlan(), []offline.Source{layout[0].MakeSource(layout[0].Storage), layout[1].MakeSource(layout[1].Storage)})
		require.Equal(t, 1, s.Counts["export after an apply"])
		require.Empty(t, s.ApplyExport(export.Files[0].Bytes()))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

func TestSecondExportFindsDeletesOfReappliedKeys(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		layout := loseHistoryAfterGap(s)
		file, summary := s.ExportDisks(layout[:2]...)
		require.ErrorIs(t, errors.Join(summary.Unreadable...), reconcile.ErrApplyFirst)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, s.ApplyExport(file))
		requireWholeState(s)
		s.RequireFullRecovery(layout[:2]...)
	})
}

func replacePromotedDisks(s *simtest.ReconciledShard) {
	s.Rejoin(simtest.East)
	for _, p := range s.GetSiteNodes(simtest.West) {
		s.WaitUntilSettled()
		p.WipeDisk()
		p.Start()
		s.RunFor(20 * time.Second)
	}
	s.WaitUntilSettled()
}

func TestExportAfterPromotedDisksAreReplaced(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		dropTransactions(s, promotion.PromoteOptions{})
		replacePromotedDisks(s)
		for _, p := range s.GetSite(simtest.West) {
			p.CutPower()
			p.Start()
		}
		s.WaitUntilSettled()
		file, summary := s.ExportSources(s.ListFormerStores())
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, s.GetLastState(), s.ReadContents())

		const unrecordedStore = 99 // The rejoin has recorded the real ones.
		summary.ExportedStores = append(summary.ExportedStores, unrecordedStore)
		_, err := reconcile.RecordExport(s.NewCoordinator(nil), s.ReadPlan(), summary)
		require.NoError(t, err)
		response, err := s.CallLeader(&controlpb.PromotionRecord{})
		require.NoError(t, err)
		require.Contains(t, response.(*controlpb.PromotionRecord).ExportedStores, uint32(unrecordedStore))
	})
}

// The controllers of cluster version 3 stored no plan. Here they never receive it.
func TestExportWithoutPlanIsUnproven(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		zstdMagic := []byte{0x28, 0xb5, 0x2f, 0xfd}
		s.Network.Filter = func(frame *sim.Frame) bool {
			return frame.To.Spec.Role != topology.RoleController || !bytes.Contains(frame.Payload, zstdMagic)
		}
		dropTransactions(s, promotion.PromoteOptions{})
		replacePromotedDisks(s)
		s.Network.Filter = nil
		s.RunFor(time.Minute)
		_, err := s.NewCoordinator(nil).ReadPlan() // This is the first step of `dr reconcile`.
		require.ErrorIs(t, err, failover.ErrPlanNotStored)

		plan, err := s.NewCoordinator(nil).ReadPlanOrMembership()
		require.NoError(t, err)
		var file bytes.Buffer
		writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(plan))
		summary, err := reconcile.ExportWrites(plan, s.ListFormerStores(), s.NewReapplier(plan), writer.WriteDropped)
		require.NoError(t, cmp.Or(err, writer.Flush()))
		require.Empty(t, summary.ExportedStores)
		retained := s.ReadContents()
		require.NotEqual(t, s.GetLastState(), retained)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, slices.Compact(s.ApplyExport(file.Bytes())))
		require.Equal(t, retained, s.ReadContents())

		list, err := reconcile.OpenWorkList(s.NewCoordinator(nil), plan, s.WaitForLeaders)
		require.NoError(t, err)
		items, err := list.ListItems(func(*reconcile.WorkItem) bool { return true })
		require.NoError(t, err)
		_, err = list.Resolve(items, command.ReapplyForce, command.Resolution{Actor: "test", Reason: "checked"})
		require.NoError(t, err)
		require.Equal(t, []string{"30", "5"}, []string{readValue(s, "balance0"), readValue(s, "retried0")})
	})
}

// The plan is larger than an admin request and than a frame. The node that sends it and the controller leader restart meanwhile.
func TestControllersStoreLargePlan(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 2}, func(s *simtest.ReconciledShard) {
		_, err := promotion.FencePrimary(s.NewCoordinator(nil), s.DestroySite(simtest.East))
		require.NoError(t, err)
		padding := make([]byte, wire.MaxFrameSize+1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
		unknownField := protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), padding)
		acceptPaddedPlan(t, s.Cluster, unknownField)
		report, err := promotion.PromoteSecondary(s.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		s.CheckPromotion(report)
		for _, p := range slices.Concat(s.GetSiteNodes(simtest.West), simtest.ListSiteControllers(s.Cluster, simtest.West)) {
			s.RunFor(2 * time.Second)
			p.CutPower()
			p.Start()
		}
		replacePromotedDisks(s)
		require.True(t, bytes.Equal(unknownField, s.ReadPlan().ProtoReflect().GetUnknown()))
	})
}

// acceptPaddedPlan has the fenced secondary nodes accept the plan of an interrupted promotion, extended by unknownField.
func acceptPaddedPlan(t *testing.T, c *sim.Cluster, unknownField []byte) {
	var proposal *failoverpb.Proposal
	_, err := promotion.PromoteSecondary(c.NewCoordinator(func(request *failoverpb.Request) bool {
		proposal = request.GetAccept()
		return proposal != nil
	}), promotion.PromoteOptions{})
	require.Error(t, err)
	c.RunFor(time.Second)
	plan, err := proposal.UnpackPlan()
	require.NoError(t, err)
	plan.ProtoReflect().SetUnknown(unknownField)
	coordinator := c.NewCoordinator(nil)
	view, err := coordinator.ProbeCluster()
	require.NoError(t, err)
	accept := &failoverpb.Request_Accept{Accept: failoverpb.NewProposal(proposal.Ballot, plan)}
	_, err = coordinator.RunStep(view, view.ListSurvivors(), &failoverpb.Request{Step: accept})
	require.NoError(t, err)
}

// Without the plan, `apply` put the second transfer back, whose balance includes the first one that the recovery dropped.
func TestExportIsOutdatedAfterPromotedDisksAreReplaced(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		layout := s.GetLayout(0)
		s.CommitTransaction(s.MakeAddition("source0", 100))
		s.RunFor(time.Second)
		simtest.DropEntriesTo(s.Cluster, layout[3])
		s.CommitTransaction(s.MakeAddition("source0", -10), s.MakeAddition("first0", 10))
		restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakeAddition("source0", -10), s.MakeAddition("second0", 10))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		earlierFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		layout[2].HoldDown()
		s.RunFor(time.Second)
		s.Network.Filter = nil
		recoverWithout(s, layout[2].Spec.Name)
		layout[2].IsHeldDown = false
		layout[2].WipeDisk()
		layout[2].Start()
		restoreLink()
		replacePromotedDisks(s)

		require.Equal(t, []reconcile.Reason{reconcile.ReasonExportOutdated}, s.ApplyExport(earlierFile))
		file, _ := s.ExportSources(s.ListFormerStores())
		require.Empty(t, s.ApplyExport(slices.Concat(earlierFile, file)))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

func TestShorterImportAmendsReport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 4}, func(s *simtest.ReconciledShard) {
		require.Equal(t, verdict.PossibleDataLoss, importShorterLog(s, true).Verdict)
	})
}

func TestShorterImportAmendsReportWithoutPromotedDisk(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{NodeCount: 4}, func(s *simtest.ReconciledShard) {
		require.Equal(t, verdict.PossibleDataLoss, importShorterLog(s, false).Verdict)
	})
}

// importShorterLog loses every replica after a promotion without loss, and imports a store that lacks the last sync write.
// keepsPromotedDisk concerns the promoted site's only surviving node. It returns the promotion's report.
func importShorterLog(s *simtest.ReconciledShard, keepsPromotedDisk bool) *twinkvv1.PromotionReport {
	s.CommitTransaction(s.MakePut("first0", 0))
	outdated := s.GetLayout(0)[1]
	outdated.HoldDown()
	s.RunFor(3 * time.Second)
	s.CommitTransaction(s.MakePut("second0", 0))
	s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
	s.RunFor(30 * time.Second)
	require.Equal(s.T, verdict.NoDataLoss, s.ReadPlan().Report.Verdict)

	var members []*sim.Process
	for _, member := range simtest.GetLeaderConfig(s.Cluster).Members {
		members = append(members, s.GetProcess(member.ID.GetNode()))
	}
	for _, p := range s.GetSiteNodes(simtest.West) {
		if !keepsPromotedDisk && !slices.Contains(members, p) {
			p.WipeDisk()
			p.Start()
		}
	}
	s.RunFor(20 * time.Second)
	for _, p := range members {
		p.HoldDown()
	}
	s.RunFor(10 * time.Second)
	options := s.MakeImportOptions()
	options.Stores = slices.DeleteFunc(options.Stores, func(store shardrecovery.StoppedStore) bool { return s.GetProcess(store.ID.GetNode()) != outdated })
	options.ConfirmDataLoss = options.ClusterName
	imported, err := shardrecovery.ImportShards(s.NewCoordinator(nil), options)
	require.NoError(s.T, err)
	require.Len(s.T, imported.Shards, 1)
	s.RunFor(10 * time.Second)
	return s.ReadPlan().Report
}
