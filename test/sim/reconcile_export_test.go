package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/storage/offline"
)

var heldPromotion = failover.PromoteOptions{HoldWrites: true}

// makeForgetfulOptions returns a cluster that soon trims its archives and expires its history.
func makeForgetfulOptions() Options {
	settings := topology.MakeDefaultSettings()
	settings.HistoryRetention, settings.RecoverAfter = 10*time.Second, 2*time.Second
	return Options{Settings: settings, CheckpointSize: 8 << 10, MaxArchiveSize: 8 << 10}
}

func TestExportOfRebuiltReplicaHasWholeTransactions(t *testing.T) {
	for name, isAlone := range map[string]bool{"all disks": false, "rebuilt disk alone": true} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				s.createHolds()
				rebuilt, partner := s.GetLayout(0)[0], s.GetLayout(0)[1]
				s.cutLinkUntilAsync()
				s.waitForThirdVoter()
				s.commitPayments(50)
				last := s.commitTransaction(s.makeAddition("balance0", 1))
				s.rebuildNode(rebuilt)
				disks := []*Process{rebuilt, s.waitForThirdVoter(), partner}
				partner.holdDown() // The rebuilt replica gets the longer log.
				s.commitPayments(5)
				s.promoteAfterLoss(east, heldPromotion)
				if isAlone {
					disks = disks[:2]
				}
				require.Equal(t, isAlone, len(s.requireFullRecovery(disks...).MergedShards) > 0)
				s.ResumeWrites()
				require.True(t, s.retryTransaction(last).Replayed)
			})
		})
	}
}

func TestExportHasWritesOfThirdVoter(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.createHolds()
		follower := s.GetLayout(0)[1]
		s.cutLinkUntilAsync()
		third := s.waitForThirdVoter()
		s.commitPayments(10)
		s.commitTransaction(s.makePut("last0", 0)) // Unlike a payment, it cannot fail. The follower does not see it commit.
		s.WaitUntil("the follower's acknowledgment", time.Second, func() bool {
			leader := s.FindLeader(0).GetGroup(0)
			progress, _ := leader.GetProgress(follower.GetGroup(0).GetID())
			return progress.Match == leader.GetLastID().Index
		})
		follower.holdDown()
		s.commitPayments(80)
		s.promoteAfterLoss(east, heldPromotion)

		file, summary := s.exportDisks(third)
		require.ErrorAs(t, errors.Join(summary.Unreadable...), new(*reconcile.PartialShardError))
		require.Empty(t, summary.ExportedStores)
		reasons := s.applyExport(file)
		require.GreaterOrEqual(t, len(reasons), 80)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, slices.Compact(reasons))
		require.Equal(t, 1, s.requireWholeState())

		file, summary = s.exportDisks(follower)
		require.Equal(t, []base.ShardID{0}, summary.UncoveredShards)
		require.ErrorIs(t, errors.Join(summary.Unreadable...), reconcile.ErrCommitUnproven)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, slices.Compact(s.applyExport(file)))
		require.Greater(t, s.requireWholeState(), 1)

		require.Empty(t, s.requireFullRecovery(follower, third).MergedShards)
	})
}

// outliveLogAndHistory commits payments behind a cut link, of which only the resulting keys remain.
func (s *reconciledShard) outliveLogAndHistory() {
	s.createHolds()
	s.RunFor(30 * time.Second) // Behind a cut link, the history expires only on a full disk.
	s.cutLinkUntilAsync()
	s.commitPayments(200)
	s.RunFor(30 * time.Second)
}

func TestExportWithoutLogAndHistoryHasDeletes(t *testing.T) {
	runReconcileTest(t, makeForgetfulOptions(), func(s *reconciledShard) {
		s.outliveLogAndHistory()
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Contains(t, string(file), "compared_at")
		require.NotEmpty(t, s.requireFullRecovery(s.GetSiteNodes(east)...).MergedShards)
		s.requireFullRecovery(s.GetSiteNodes(east)...)
	})
}

// A client may have consumed a key that the export would have to delete, and the comparison cannot see that.
func TestComparedExportConflictsWithAnyClientWrite(t *testing.T) {
	runReconcileTest(t, makeForgetfulOptions(), func(s *reconciledShard) {
		s.outliveLogAndHistory()
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		s.states = s.states[:2]
		s.commitTransaction(s.makePut("other0", 0))
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, reconcile.ReasonWritesNotHeld, s.applyExport(file)[0])
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

// injectOutageFaults commits payments behind a cut link, while one primary node at a time is stopped or rebuilt.
func (s *reconciledShard) injectOutageFaults() {
	s.createHolds()
	s.RunFor(s.DrawDuration(0, 30*time.Second))
	s.cutLinkUntilAsync()
	for remainingCount := s.Random.IntN(4); remainingCount >= 0; remainingCount-- {
		s.commitPayments(s.Random.IntN(60))
		s.RunFor(s.DrawDuration(15*time.Second, 40*time.Second))
		if s.DrawChance(0.4) {
			s.rebuildNode(s.GetLayout(0)[s.Random.IntN(2)])
			continue
		}
		stopped := DrawItem(s.Cluster, s.GetSiteNodes(east))
		stopped.holdDown()
		s.commitPayments(s.Random.IntN(60))
		if remainingCount > 0 {
			stopped.release()
		}
	}
	s.commitPayments(s.Random.IntN(5))
}

// damageDisks makes a few records of the old primary site unreadable.
func (s *reconciledShard) damageDisks() {
	for range 1 + s.Random.IntN(6) {
		p := DrawItem(s.Cluster, s.GetSiteNodes(east))
		if keys := p.listStateKeys([]byte{DrawItem(s.Cluster, []byte("aacddnru"))}); len(keys) > 0 {
			p.Storage.State.DamageValue(DrawItem(s.Cluster, keys))
		}
	}
}

// TestRandomExports applies the export of some disks and then that of all. The shard must have a whole state after each,
// and every transaction unless the summary names a reason.
func TestRandomExports(t *testing.T) {
	drawOptions := func(seed uint64) (options Options) {
		if seed%3 > 0 {
			options = makeForgetfulOptions()
			options.MaxArchiveSize *= int64(seed % 2)
		}
		options.Seed, options.ShardCount = seed, 1
		return options
	}
	runSeedsWithOptions(t, func(c *Cluster) {
		s, isDamaged := newReconciledShard(t, c), c.DrawChance(0.4)
		s.injectOutageFaults()
		s.promoteAfterLoss(east, heldPromotion)
		if isDamaged {
			s.damageDisks()
		}
		all := s.GetSiteNodes(east)
		s.Random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		// A comparison with the promoted shard needs the preceding export applied, so each gap can take another run.
		for _, disks := range [][]*Process{all[:1+s.Random.IntN(len(all))], all, all, all} {
			file, summary := s.exportDisks(disks...)
			reasons, isComplete := s.applyExport(file), len(summary.Unreadable)+len(summary.UncoveredShards) == 0
			isExpected := func(reason reconcile.Reason) bool { return reason == reconcile.ReasonUnproven && !isComplete }
			if count := s.requireWholeState(); isComplete && count < len(s.states)-1 || len(slices.DeleteFunc(reasons, isExpected)) > 0 {
				s.Failf("%d of %d transactions are back, with conflicts=%v and summary=%+v", count, len(s.states)-1, reasons, summary)
			}
			s.counts["partial export"] += len(summary.Unreadable)
			s.counts["merged export"] += len(summary.MergedShards)
		}
		if count := s.requireWholeState(); count < len(s.states)-1 && !isDamaged {
			s.Failf("%d of %d transactions are back, although every disk is readable", count, len(s.states)-1)
		}
	}, drawOptions)
}

// The secondary site never learns that its last entry committed, and the old site keeps no entry of that term.
func TestMergedExportProvesRetainedTail(t *testing.T) {
	runReconcileTest(t, makeForgetfulOptions(), func(s *reconciledShard) {
		s.createHolds()
		layout := s.GetLayout(0)
		s.commitTransaction(s.makeAddition("balance0", 1))
		s.cutLinkUntilAsync()
		require.Less(t, layout[2].GetGroup(0).GetCommitIndex(), layout[2].GetGroup(0).GetLastID().Index)
		layout[0].holdDown()
		s.RunFor(2 * time.Second)
		layout[0].release()
		s.commitPayments(200)
		s.RunFor(30 * time.Second)
		s.promoteAfterLoss(east, heldPromotion)
		require.NotEmpty(t, s.requireFullRecovery(layout[:2]...).MergedShards)
	})
}

func TestMergedShardWithoutRemainingKeyIsNamed(t *testing.T) {
	runReconcileTest(t, makeForgetfulOptions(), func(s *reconciledShard) {
		s.createHolds()
		s.RunFor(30 * time.Second)
		s.cutLinkUntilAsync()
		for range 100 {
			s.commitTransaction(s.makePut("temporary0", 1000), command.Write{Key: s.makeKey("temporary0"), Delete: true})
		}
		s.RunFor(30 * time.Second)
		s.promoteAfterLoss(east, heldPromotion)
		require.NotEmpty(t, s.requireFullRecovery(s.GetSiteNodes(east)...).MergedShards)
	})
}

// loseHistoryAfterGap promotes and returns the old layout. Its follower has the first payments as entries. Its leader has
// only the keys after later ones, and a damaged history.
func (s *reconciledShard) loseHistoryAfterGap() shardLayout {
	s.createHolds()
	layout := s.GetLayout(0)
	s.cutLinkUntilAsync()
	s.waitForThirdVoter()
	s.commitPayments(40)
	early := layout[1].CopyDisk()
	s.commitPayments(100)
	s.rebuildNode(layout[0])
	s.promoteAfterLoss(east, heldPromotion)
	layout[1].RestoreDisk(early)
	for _, key := range layout[0].listStateKeys([]byte{'c'}) {
		layout[0].Storage.State.DamageValue(key)
	}
	return layout
}

func TestRepeatedExportOfSimulationRestoresEveryTransaction(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		layout := s.loseHistoryAfterGap()
		export := s.repeatExport(s.ReadPlan(), []offline.Source{layout[0].makeSource(layout[0].Storage), layout[1].makeSource(layout[1].Storage)})
		require.Equal(t, 1, s.counts["export after an apply"])
		require.Empty(t, s.applyExport(export.files[0].Bytes()))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

func TestSecondExportFindsDeletesOfReappliedKeys(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		layout := s.loseHistoryAfterGap()
		file, summary := s.exportDisks(layout[:2]...)
		require.ErrorIs(t, errors.Join(summary.Unreadable...), reconcile.ErrApplyFirst)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, s.applyExport(file))
		s.requireWholeState()
		s.requireFullRecovery(layout[:2]...)
	})
}
