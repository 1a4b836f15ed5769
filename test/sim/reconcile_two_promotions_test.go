package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
)

// exportUncommittedCommand is exportTwoPromotions with clients' writes between the promotions.
func (s *reconciledShard) exportUncommittedCommand(commitDropped func() (uncommitted *Operation), steps ...func()) (file, secondFile []byte) {
	commitWrite := func() { s.commitTransaction(s.makePut("committed0", 0)) }
	return s.exportTwoPromotions(commitDropped, s.exportBeforeClientWrite, append([]func(){commitWrite}, steps...)...)
}

// exportFromIdleShard is exportTwoPromotions without a committed write between the promotions.
func (s *reconciledShard) exportFromIdleShard(commitDropped func() (uncommitted *Operation)) (file, secondFile []byte) {
	return s.exportTwoPromotions(commitDropped, func() []byte {
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		exported, _ := s.exportDisks(s.GetSiteNodes(east)...)
		return exported
	})
}

// exportTwoPromotions returns the exports of two promotions. The first drops the writes of commitDropped. The second
// is in sync, and drops only uncommitted. The steps run between the promotions.
func (s *reconciledShard) exportTwoPromotions(
	commitDropped func() (uncommitted *Operation), exportFirst func() []byte, steps ...func(),
) (file, secondFile []byte) {
	restoreLink := s.cutLinkUntilAsync()
	uncommitted := commitDropped()
	file = exportFirst()
	restoreLink()
	s.Rejoin(east)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	for _, runStep := range steps {
		runStep()
	}
	restoreLink = s.Network.CutLink()
	s.SubmitAttempt(s.FindLeader(0), uncommitted)
	s.RunFor(300 * time.Millisecond)
	s.promoteAfterLoss(west, heldPromotion)
	restoreLink()
	secondFile, _ = s.exportDisks(s.GetSiteNodes(west)...)
	require.NotEmpty(s.t, secondFile)
	return file, secondFile
}

// exportRedemptions returns two exports that each require and delete the same version of a key.
func (s *reconciledShard) exportRedemptions() (file, secondFile []byte) {
	key, version := s.makeKey("voucher0"), s.commitTransaction(s.makePut("voucher0", 0)).Response.Result.Version
	makeRedemption := func(name string) *Operation {
		return s.NewWrite(0, command.Command{
			Conditions: []command.Condition{{Key: key, Version: version}},
			Writes:     []command.Write{{Key: key, Delete: true}, s.makePut(name, 0)},
		})
	}
	return s.exportUncommittedCommand(func() *Operation {
		first := makeRedemption("first0")
		s.RunOperations(time.Minute, first)
		require.Equal(s.t, command.StatusApplied, first.Response.Result.Status)
		return makeRedemption("second0")
	})
}

func TestEarlierExportConflictsWithReappliedDelete(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportRedemptions()
		require.Empty(t, s.applyExport(secondFile))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(file))
		require.Empty(t, s.readValue("first0"))
		require.NotEmpty(t, s.readValue("second0"))
	})
}

// The first export makes a key with a ttl permanent. The second requires that the key has expired.
func TestEarlierExportConflictsWithReappliedCondition(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		hold := s.makePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(30*time.Second, time.Time{})
		version := s.commitTransaction(hold).Response.Result.Version
		file, secondFile := s.exportUncommittedCommand(func() *Operation {
			first := s.NewWrite(0, command.Command{
				Conditions: []command.Condition{{Key: hold.Key, Version: version}},
				Writes:     []command.Write{s.makePut("hold0", 0), s.makePut("first0", 0)},
			})
			s.RunOperations(time.Minute, first)
			require.Equal(t, command.StatusApplied, first.Response.Result.Status)
			return s.NewWrite(0, command.Command{Conditions: []command.Condition{{Key: hold.Key}}, Writes: []command.Write{s.makePut("second0", 0)}})
		}, func() {
			s.RunFor(time.Minute)
			require.Empty(t, s.readValue("hold0"))
		})
		require.Empty(t, s.applyExport(secondFile))
		require.NotEmpty(t, s.readValue("second0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyInCondition}, s.applyExport(file))
		require.Empty(t, s.readValue("first0"))
	})
}

func TestEarlierExportFollowsUnrelatedLaterExport(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makeAddition("counter0", 1))
		file, secondFile := s.exportUncommittedCommand(func() *Operation {
			for range 2 {
				s.commitTransaction(s.makeAddition("counter0", 1), s.makeAddition("created0", 1))
			}
			s.commitTransaction(command.Write{Key: s.makeKey("absent0"), Delete: true})
			return s.makeWriteUnlessPresent("second0", "unwritten0")
		})
		require.Empty(t, s.applyExport(secondFile))
		require.Empty(t, s.applyExport(file))
		require.Equal(t, []string{"3", "2"}, []string{s.readValue("counter0"), s.readValue("created0")})
	})
}

func (s *reconciledShard) makeWriteUnlessPresent(writtenName, absentName string) *Operation {
	conditions := []command.Condition{{Key: s.makeKey(absentName)}}
	return s.NewWrite(0, command.Command{Conditions: conditions, Writes: []command.Write{s.makePut(writtenName, 0)}})
}

// The later export writes, or has a condition on, the key of the second command of a revert.
func TestLaterExportDoesNotSplitRevertOfEarlierExport(t *testing.T) {
	for _, names := range [][]string{{"reverted-last0", "unrelated0"}, {"unrelated0", "reverted-last0"}} {
		t.Run("written="+names[0], func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				first := s.CreateSnapshot(time.Minute).Epoch
				file, secondFile := s.exportFromIdleShard(func() *Operation {
					s.commitRewind("reverted", first, true, s.makePut("reverted-first0", 0), s.makePut("reverted-last0", 0))
					return s.makeWriteUnlessPresent(names[0], names[1])
				})
				require.Empty(t, s.applyExport(secondFile))
				expected := s.readContents()
				require.Contains(t, s.applyExport(file), reconcile.ReasonRestoreDropped)
				require.Equal(t, expected, s.readContents())
			})
		})
	}
}

func TestEarlierExportWithoutConditionsIsRefusedAfterLaterExport(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makeAddition("counter0", 1))
		file, secondFile := s.exportFromIdleShard(func() *Operation {
			s.commitTransaction(s.makeAddition("counter0", 1))
			return s.NewWrite(0, command.Command{Writes: []command.Write{s.makePut("second0", 0)}})
		})
		file = bytes.ReplaceAll(file, []byte(`"lists_conditions":true`), []byte(`"lists_conditions":false`))
		_, err := s.tryApply(file, true)
		require.NoError(t, err)
		require.Empty(t, s.applyExport(secondFile))
		_, err = s.tryApply(file, false)
		require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
		require.Equal(t, "1", s.readValue("counter0"))
	})
}

// The value of the later export has expired, so the key has no version that shows it.
func TestEarlierExportConflictsWithExpiredReappliedValue(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportFromIdleShard(func() *Operation {
			s.commitTransaction(s.makePut("hold0", 0))
			hold := s.makePut("hold0", 0)
			hold.Expiry = command.MakeExpiry(30*time.Second, time.Time{})
			return s.NewWrite(0, command.Command{Writes: []command.Write{hold}})
		})
		require.Empty(t, s.applyExport(secondFile))
		s.ResumeWrites()
		s.RunFor(time.Minute)
		require.Empty(t, s.readValue("hold0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(file))
	})
}

// The first export requires that a key has expired. The second makes that key permanent.
func TestLaterExportConflictsWithRequiredExpiry(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		hold := s.makePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(2*time.Minute, time.Time{})
		version := s.commitTransaction(hold).Response.Result.Version
		file, secondFile := s.exportUncommittedCommand(func() *Operation {
			s.RunFor(130 * time.Second)
			first := s.makeWriteUnlessPresent("first0", "hold0")
			s.RunOperations(time.Minute, first)
			require.Equal(t, command.StatusApplied, first.Response.Result.Status)
			for _, node := range s.GetSiteNodes(west) { // A restarted node does not count the outage against the ttl.
				node.Kill()
				node.Start()
			}
			s.RunFor(time.Second)
			return s.NewWrite(0, command.Command{
				Conditions: []command.Condition{{Key: hold.Key, Version: version}},
				Writes:     []command.Write{s.makePut("hold0", 0), s.makePut("second0", 0)},
			})
		}, func() { require.NotEmpty(t, s.readValue("hold0")) })
		require.Empty(t, s.applyExport(file))
		require.NotEmpty(t, s.readValue("first0"))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(secondFile))
		require.Empty(t, s.readValue("second0"))
	})
}

// This is TestLaterExportConflictsWithRequiredExpiry with a promotion between the two runs of apply.
func TestRequiredExpiryOutlastsThirdPromotion(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportExpiryAndRenewal()
		require.Empty(t, s.applyExport(file))
		require.NotEmpty(t, s.readValue("first0"))
		s.Rejoin(west)
		s.WaitUntilSettled()
		s.RunFor(5 * time.Second)
		s.promoteAfterLoss(east, heldPromotion)
		s.applyExport(secondFile)
		require.Empty(t, s.readValue("second0"))
	})
}

// exportExpiryAndRenewal returns an export that requires the expiry of hold0, and a later one that renews that key.
func (s *reconciledShard) exportExpiryAndRenewal() (file, secondFile []byte) {
	hold := s.makePut("hold0", 0)
	hold.Expiry = command.MakeExpiry(2*time.Minute, time.Time{})
	version := s.commitTransaction(hold).Response.Result.Version
	return s.exportUncommittedCommand(func() *Operation {
		s.RunFor(130 * time.Second)
		s.RunOperations(time.Minute, s.makeWriteUnlessPresent("first0", "hold0"))
		for _, node := range s.GetSiteNodes(west) {
			node.Kill()
			node.Start()
		}
		s.RunFor(time.Second)
		return s.NewWrite(0, command.Command{
			Conditions: []command.Condition{{Key: hold.Key, Version: version}},
			Writes:     []command.Write{s.makePut("hold0", 0), s.makePut("second0", 0)},
		})
	})
}

// exportUncommittedApply returns the export of a third promotion, which drops the command of file that contains keyName.
func (s *reconciledShard) exportUncommittedApply(file []byte, keyName string) []byte {
	s.Rejoin(west)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	var evidence failover.FenceOptions
	var restoreLink func()
	s.beforeStep = func(request *failoverpb.Request) bool {
		commands := request.GetReapply().GetCommands()
		if restoreLink == nil && len(commands) > 0 && bytes.Contains(commands[0].Data, []byte(keyName)) {
			restoreLink = s.Network.CutLink()
			s.Schedule(300*time.Millisecond, func() { evidence = s.DestroySite(east) })
			return false
		}
		return restoreLink != nil
	}
	_, err := s.tryApply(file, false)
	require.Error(s.t, err)
	s.beforeStep = nil
	_, err = s.NewCoordinator(nil).FencePrimary(evidence)
	require.NoError(s.t, err)
	_, err = s.NewCoordinator(nil).PromoteSecondary(heldPromotion)
	require.NoError(s.t, err)
	restoreLink()
	thirdFile, _ := s.exportDisks(s.GetSiteNodes(east)...)
	return thirdFile
}

func TestReexportedAbsenceIsRecorded(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportExpiryAndRenewal()
		thirdFile := s.exportUncommittedApply(file, "first0")
		require.Empty(t, s.applyExport(thirdFile))
		require.NotEmpty(t, s.readValue("first0"))
		require.NotEmpty(t, s.applyExport(secondFile))
		require.Empty(t, s.readValue("second0"))
	})
}

// recordLaterAccess may skip a re-exported write, because no export that would read its record is accepted.
func TestFirstExportIsRefusedAfterThirdPromotion(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportRedemptions()
		require.Empty(t, s.applyExport(s.exportUncommittedApply(secondFile, "second0")))
		require.NotEmpty(t, s.readValue("second0"))
		plan := s.ReadPlan()
		index := exportfile.NewIndex(exportfile.MakeOrigin(plan), plan.GetShardCount())
		require.ErrorContains(t, index.AddFile("export", bytes.NewReader(file)), "generation=1, expected")
	})
}
