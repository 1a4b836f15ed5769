package reconcile

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// exportUncommittedCommand is exportTwoPromotions with clients' writes between the promotions.
func exportUncommittedCommand(s *simtest.ReconciledShard, commitDropped func() (uncommitted *sim.Operation), steps ...func()) (file, secondFile []byte) {
	commitWrite := func() { s.CommitTransaction(s.MakePut("committed0", 0)) }
	return exportTwoPromotions(s, commitDropped, func() []byte { return exportBeforeClientWrite(s) }, append([]func(){commitWrite}, steps...)...)
}

// exportFromIdleShard is exportTwoPromotions without a committed write between the promotions.
func exportFromIdleShard(s *simtest.ReconciledShard, commitDropped func() (uncommitted *sim.Operation)) (file, secondFile []byte) {
	return exportTwoPromotions(s, commitDropped, func() []byte {
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		exported, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		return exported
	})
}

// exportTwoPromotions returns the exports of two promotions. The first drops the writes of commitDropped. The second
// is in sync, and drops only uncommitted. The steps run between the promotions.
func exportTwoPromotions(s *simtest.ReconciledShard,
	commitDropped func() (uncommitted *sim.Operation), exportFirst func() []byte, steps ...func(),
) (file, secondFile []byte) {
	restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
	uncommitted := commitDropped()
	file = exportFirst()
	restoreLink()
	s.Rejoin(simtest.East)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	for _, runStep := range steps {
		runStep()
	}
	restoreLink = s.Network.CutLink()
	s.SubmitAttempt(s.FindLeader(0), uncommitted)
	s.RunFor(300 * time.Millisecond)
	s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
	restoreLink()
	secondFile, _ = s.ExportDisks(s.GetSiteNodes(simtest.West)...)
	require.NotEmpty(s.T, secondFile)
	return file, secondFile
}

// exportRedemptions returns two exports that each require and delete the same version of a key.
func exportRedemptions(s *simtest.ReconciledShard) (file, secondFile []byte) {
	key, version := s.MakeKey("voucher0"), s.CommitTransaction(s.MakePut("voucher0", 0)).Response.Result.Version
	makeRedemption := func(name string) *sim.Operation {
		return s.NewWrite(0, command.Command{
			Conditions: []command.Condition{{Key: key, Version: version}},
			Writes:     []command.Write{{Key: key, Delete: true}, s.MakePut(name, 0)},
		})
	}
	return exportUncommittedCommand(s, func() *sim.Operation {
		first := makeRedemption("first0")
		s.RunOperations(time.Minute, first)
		require.Equal(s.T, command.StatusApplied, first.Response.Result.Status)
		return makeRedemption("second0")
	})
}

func TestEarlierExportConflictsWithReappliedDelete(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportRedemptions(s)
		require.Empty(t, s.ApplyExport(secondFile))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Empty(t, readValue(s, "first0"))
		require.NotEmpty(t, readValue(s, "second0"))
	})
}

// The first export makes a key with a ttl permanent. The second requires that the key has expired.
func TestEarlierExportConflictsWithReappliedCondition(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		hold := s.MakePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(30*time.Second, time.Time{})
		version := s.CommitTransaction(hold).Response.Result.Version
		file, secondFile := exportUncommittedCommand(s, func() *sim.Operation {
			first := s.NewWrite(0, command.Command{
				Conditions: []command.Condition{{Key: hold.Key, Version: version}},
				Writes:     []command.Write{s.MakePut("hold0", 0), s.MakePut("first0", 0)},
			})
			s.RunOperations(time.Minute, first)
			require.Equal(t, command.StatusApplied, first.Response.Result.Status)
			return s.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: hold.Key}}, Writes: []command.Write{s.MakePut("second0", 0)}})
		}, func() {
			s.RunFor(time.Minute)
			require.Empty(t, readValue(s, "hold0"))
		})
		require.Empty(t, s.ApplyExport(secondFile))
		require.NotEmpty(t, readValue(s, "second0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyInCondition}, s.ApplyExport(file))
		require.Empty(t, readValue(s, "first0"))
	})
}

func TestEarlierExportFollowsUnrelatedLaterExport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakeAddition("counter0", 1))
		file, secondFile := exportUncommittedCommand(s, func() *sim.Operation {
			for range 2 {
				s.CommitTransaction(s.MakeAddition("counter0", 1), s.MakeAddition("created0", 1))
			}
			s.CommitTransaction(command.Write{Key: s.MakeKey("absent0"), Delete: true})
			return makeWriteUnlessPresent(s, "second0", "unwritten0")
		})
		require.Empty(t, s.ApplyExport(secondFile))
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, []string{"3", "2"}, []string{readValue(s, "counter0"), readValue(s, "created0")})
	})
}

func makeWriteUnlessPresent(s *simtest.ReconciledShard, writtenName, absentName string) *sim.Operation {
	conditions := []command.Condition{{Key: s.MakeKey(absentName)}}
	return s.NewWrite(0, command.Command{Conditions: conditions, Writes: []command.Write{s.MakePut(writtenName, 0)}})
}

// The later export writes, or has a condition on, the key of the second command of a revert.
func TestLaterExportDoesNotSplitRevertOfEarlierExport(t *testing.T) {
	for _, names := range [][]string{{"reverted-last0", "unrelated0"}, {"unrelated0", "reverted-last0"}} {
		t.Run("written="+names[0], func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				first := s.CreateSnapshot(time.Minute).Epoch
				file, secondFile := exportFromIdleShard(s, func() *sim.Operation {
					commitRewind(s, "reverted", first, true, s.MakePut("reverted-first0", 0), s.MakePut("reverted-last0", 0))
					return makeWriteUnlessPresent(s, names[0], names[1])
				})
				require.Empty(t, s.ApplyExport(secondFile))
				expected := s.ReadContents()
				require.Contains(t, s.ApplyExport(file), reconcile.ReasonRestoreDropped)
				require.Equal(t, expected, s.ReadContents())
			})
		})
	}
}

func TestEarlierExportWithoutConditionsIsRefusedAfterLaterExport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakeAddition("counter0", 1))
		file, secondFile := exportFromIdleShard(s, func() *sim.Operation {
			s.CommitTransaction(s.MakeAddition("counter0", 1))
			return s.NewWrite(0, command.Command{Writes: []command.Write{s.MakePut("second0", 0)}})
		})
		file = bytes.ReplaceAll(file, []byte(`"lists_conditions":true`), []byte(`"lists_conditions":false`))
		_, err := s.TryApply(file, true)
		require.NoError(t, err)
		require.Empty(t, s.ApplyExport(secondFile))
		_, err = s.TryApply(file, false)
		require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
		require.Equal(t, "1", readValue(s, "counter0"))
	})
}

// The value of the later export has expired, so the key has no version that shows it.
func TestEarlierExportConflictsWithExpiredReappliedValue(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportFromIdleShard(s, func() *sim.Operation {
			s.CommitTransaction(s.MakePut("hold0", 0))
			hold := s.MakePut("hold0", 0)
			hold.Expiry = command.MakeExpiry(30*time.Second, time.Time{})
			return s.NewWrite(0, command.Command{Writes: []command.Write{hold}})
		})
		require.Empty(t, s.ApplyExport(secondFile))
		s.ResumeWrites()
		s.RunFor(time.Minute)
		require.Empty(t, readValue(s, "hold0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(file))
	})
}

// The first export requires that a key has expired. The second makes that key permanent.
func TestLaterExportConflictsWithRequiredExpiry(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		hold := s.MakePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(2*time.Minute, time.Time{})
		version := s.CommitTransaction(hold).Response.Result.Version
		file, secondFile := exportUncommittedCommand(s, func() *sim.Operation {
			s.RunFor(130 * time.Second)
			first := makeWriteUnlessPresent(s, "first0", "hold0")
			s.RunOperations(time.Minute, first)
			require.Equal(t, command.StatusApplied, first.Response.Result.Status)
			for _, node := range s.GetSiteNodes(simtest.West) { // A restarted node does not count the outage against the ttl.
				node.Kill()
				node.Start()
			}
			s.RunFor(time.Second)
			return s.NewWrite(0, command.Command{
				Conditions: []command.Condition{{Key: hold.Key, Version: version}},
				Writes:     []command.Write{s.MakePut("hold0", 0), s.MakePut("second0", 0)},
			})
		}, func() { require.NotEmpty(t, readValue(s, "hold0")) })
		require.Empty(t, s.ApplyExport(file))
		require.NotEmpty(t, readValue(s, "first0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(secondFile))
		require.Empty(t, readValue(s, "second0"))
	})
}

// This is TestLaterExportConflictsWithRequiredExpiry with a promotion between the two runs of apply.
func TestRequiredExpiryOutlastsThirdPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportExpiryAndRenewal(s)
		require.Empty(t, s.ApplyExport(file))
		require.NotEmpty(t, readValue(s, "first0"))
		s.Rejoin(simtest.West)
		s.WaitUntilSettled()
		s.RunFor(5 * time.Second)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		s.ApplyExport(secondFile)
		require.Empty(t, readValue(s, "second0"))
	})
}

// exportExpiryAndRenewal returns an export that requires the expiry of hold0, and a later one that renews that key.
func exportExpiryAndRenewal(s *simtest.ReconciledShard) (file, secondFile []byte) {
	hold := s.MakePut("hold0", 0)
	hold.Expiry = command.MakeExpiry(2*time.Minute, time.Time{})
	version := s.CommitTransaction(hold).Response.Result.Version
	return exportUncommittedCommand(s, func() *sim.Operation {
		s.RunFor(130 * time.Second)
		s.RunOperations(time.Minute, makeWriteUnlessPresent(s, "first0", "hold0"))
		for _, node := range s.GetSiteNodes(simtest.West) {
			node.Kill()
			node.Start()
		}
		s.RunFor(time.Second)
		return s.NewWrite(0, command.Command{
			Conditions: []command.Condition{{Key: hold.Key, Version: version}},
			Writes:     []command.Write{s.MakePut("hold0", 0), s.MakePut("second0", 0)},
		})
	})
}

// exportUncommittedApply returns the export of a third promotion, which drops the command of file that contains keyName.
func exportUncommittedApply(s *simtest.ReconciledShard, file []byte, keyName string) []byte {
	s.Rejoin(simtest.West)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	var evidence promotion.FenceOptions
	var restoreLink func()
	s.BeforeStep = func(request *failoverpb.Request) bool {
		commands := request.GetReapply().GetCommands()
		if restoreLink == nil && len(commands) > 0 && bytes.Contains(commands[0].Data, []byte(keyName)) {
			restoreLink = s.Network.CutLink()
			s.Schedule(300*time.Millisecond, func() { evidence = s.DestroySite(simtest.East) })
			return false
		}
		return restoreLink != nil
	}
	_, err := s.TryApply(file, false)
	require.Error(s.T, err)
	s.BeforeStep = nil
	_, err = promotion.FencePrimary(s.NewCoordinator(nil), evidence)
	require.NoError(s.T, err)
	_, err = promotion.PromoteSecondary(s.NewCoordinator(nil), simtest.HeldPromotion)
	require.NoError(s.T, err)
	restoreLink()
	thirdFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	return thirdFile
}

func TestReexportedAbsenceIsRecorded(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportExpiryAndRenewal(s)
		thirdFile := exportUncommittedApply(s, file, "first0")
		require.Empty(t, s.ApplyExport(thirdFile))
		require.NotEmpty(t, readValue(s, "first0"))
		require.NotEmpty(t, s.ApplyExport(secondFile))
		require.Empty(t, readValue(s, "second0"))
	})
}

// recordLaterAccess may skip a re-exported write, because no export that would read its record is accepted.
func TestFirstExportIsRefusedAfterThirdPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportRedemptions(s)
		require.Empty(t, s.ApplyExport(exportUncommittedApply(s, secondFile, "second0")))
		require.NotEmpty(t, readValue(s, "second0"))
		plan := s.ReadPlan()
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
		require.ErrorContains(t, index.AddFile("export", bytes.NewReader(file)), "generation=1, expected")
	})
}
