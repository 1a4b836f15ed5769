package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// commitJobs creates and deletes each of largeKeyCount large keys, and adds to a counter. It replaces "lock0" meanwhile.
func (s *reconciledShard) commitJobs() {
	for index := range largeKeyCount {
		s.commitTransaction(s.makePut(fmt.Sprintf("job%d/0", index), command.MaxValueSize-16))
		s.commitTransaction(command.Write{Key: s.makeKey("lock0"), Delete: true})
		for range 2 * (index / 3) { // An interrupted apply of runOverlapTest ends before these.
			s.commitTransaction(s.makeAddition("counter0", 1))
		}
	}
	for index := range largeKeyCount {
		s.commitTransaction(command.Write{Key: s.makeKey(fmt.Sprintf("job%d/0", index)), Delete: true}, s.makeAddition("counter0", 1))
	}
	s.commitTransaction(s.makePut("lock0", 0))
}

// runOverlapTest passes script a shard that has applied the start of a revert in both sites, and some of the jobs within that
// revert behind a cut link. expected has the keys after all of file.
func runOverlapTest(t *testing.T, script func(s *overlappingExports, file []byte, expected shardContents)) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		first := s.CreateSnapshot(time.Minute).Epoch
		restoreLink := s.cutLinkUntilAsync()
		rewind := s.startRewind("reverted", first)
		s.commitRewindWrites(s.makePut("reverted-first0", 0))
		s.commitJobs()
		s.commitRewindWrites(s.makePut("reverted-last0", 0))
		s.finishRewind(rewind)
		expected := s.readContents()
		s.promoteAfterLoss(east, heldPromotion)
		restoreLink()
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		s.applyFirstRevertWrites(file, 1)
		restoreLink = s.rejoinAndCutLink()
		s.applyFirstRevertWrites(file, 3)
		script(&overlappingExports{s, restoreLink}, file, expected)
	})
}

// overlappingExports is a shard whose link is cut before its second promotion.
type overlappingExports struct {
	*reconciledShard
	restoreLink func()
}

func (s *overlappingExports) exportSecondPromotion() []byte {
	s.promoteAfterLoss(west, heldPromotion)
	s.restoreLink()
	file, _ := s.exportDisks(s.GetSiteNodes(west)...)
	require.NotEmpty(s.t, file)
	return file
}

func TestSecondExportCompletesRevertThatEarlierExportContinued(t *testing.T) {
	runOverlapTest(t, func(s *overlappingExports, file []byte, expected shardContents) {
		require.Empty(t, s.applyExport(file))
		secondFile := s.exportSecondPromotion()
		s.applyFirstRevertWrites(file, 5)
		require.NotEmpty(t, s.readValue("counter0"))
		require.NotEmpty(t, s.listPartlyAppliedShards())
		require.Empty(t, s.applyExport(secondFile))
		require.Equal(t, expected, s.readContents())
		require.Empty(t, s.listPartlyAppliedShards())
	})
}

// A merged transaction does not say whether its delete of "lock0" precedes the put in the first export.
func TestMergedSecondExportChangesNoKeyOfCompletedRevert(t *testing.T) {
	runOverlapTest(t, func(s *overlappingExports, file []byte, expected shardContents) {
		s.discardLogEntries()
		secondFile := s.exportSecondPromotion()
		require.True(t, bytes.Contains(secondFile, []byte(`"merged"`)))
		require.Empty(t, s.applyExport(file))
		require.Len(t, s.applyExport(secondFile), 1)
		require.Equal(t, expected, s.readContents())
	})
}

// The third promotion drops the run that skipped the transactions of the second export.
func TestThirdExportOmitsSkippedTransactions(t *testing.T) {
	runOverlapTest(t, func(s *overlappingExports, file []byte, expected shardContents) {
		secondFile := s.exportSecondPromotion()
		require.Empty(t, s.applyExport(file))
		s.Rejoin(west)
		s.WaitUntilSettled()
		s.cutLinkUntilAsync()
		require.Empty(t, s.applyExport(secondFile))
		s.promoteAfterLoss(east, heldPromotion)
		thirdFile, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Zero(t, bytes.Count(thirdFile, []byte("\n")))
		require.Equal(t, expected, s.readContents())
	})
}

// The client's sum lacks the additions that the first export puts back later.
func TestSecondExportDoesNotReplaceUnseenWriteOfEarlierExport(t *testing.T) {
	runOverlapTest(t, func(s *overlappingExports, file []byte, expected shardContents) {
		s.ResumeWrites()
		s.runHoldAction(command.HoldRelease)
		s.commitTransaction(s.makeAddition("counter0", 1))
		secondFile := s.exportSecondPromotion()
		require.Empty(t, s.applyExport(file))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(secondFile))
		require.Equal(t, expected, s.readContents())
	})
}

// loseSiteBeforeCommit promotes east in sync, after only west has appended the transactions of file.
func (s *reconciledShard) loseSiteBeforeCommit(file []byte) {
	var evidence failover.FenceOptions
	var restoreLink func()
	isCut := false
	s.beforeStep = func(request *failoverpb.Request) bool {
		if commands := request.GetReapply().GetCommands(); !isCut && len(commands) > 0 && bytes.Contains(commands[0].Data, []byte("job0")) {
			isCut = true
			restoreLink = s.Network.CutLink()
			s.Schedule(300*time.Millisecond, func() { evidence = s.DestroySite(west) })
			return false
		}
		return isCut
	}
	_, err := s.tryApply(file, false)
	require.Error(s.t, err)
	s.beforeStep = nil
	_, err = s.NewCoordinator(nil).FencePrimary(evidence)
	require.NoError(s.t, err)
	_, err = s.NewCoordinator(nil).PromoteSecondary(heldPromotion)
	require.NoError(s.t, err)
	require.Empty(s.t, s.readContents())
	restoreLink()
}

// exportUncommittedReapplications returns the exports of two promotions, of which the second interrupts the apply of file in sync.
func (s *reconciledShard) exportUncommittedReapplications() (file, secondFile []byte) {
	restoreLink := s.cutLinkUntilAsync()
	for range 3 {
		s.commitTransaction(s.makePut("job0", 0))
		s.commitTransaction(command.Write{Key: s.makeKey("job0"), Delete: true}, s.makeAddition("counter0", 1))
	}
	s.promoteAfterLoss(east, heldPromotion)
	restoreLink()
	file, _ = s.exportDisks(s.GetSiteNodes(east)...)
	s.Rejoin(east)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	s.loseSiteBeforeCommit(file)
	secondFile, _ = s.exportDisks(s.GetSiteNodes(west)...)
	require.Contains(s.t, string(secondFile), "counter0")
	return file, secondFile
}

// The second promotion loses no acknowledged write, so both exports apply in full. The second has only uncommitted entries.
func TestUncommittedReapplicationsReturnOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint("order=", order), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				file, secondFile := s.exportUncommittedReapplications()
				for _, index := range order {
					require.Empty(t, s.applyExport([][]byte{file, secondFile}[index]))
					require.Equal(t, s.getLastState(), s.readContents())
				}
			})
		})
	}
}

// The merged transaction has a reapplied write, and a client's write of a key whose dropped write never returned.
func TestClientWriteInSecondExportHidesNoDroppedWrite(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		restoreLink := s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("reapplied0", 0))
		s.commitTransaction(s.makeAddition("counter0", 5))
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		restoreLink()
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		s.rejoinAndCutLink()
		require.Empty(t, s.applyExport(file[:bytes.IndexByte(file, '\n')+1]))
		s.commitTransaction(s.makeAddition("counter0", 1))
		s.discardLogEntries()
		s.promoteAfterLoss(west, heldPromotion)
		secondFile, summary := s.exportDisks(s.GetSiteNodes(west)...)
		require.NotEmpty(t, summary.MergedShards)
		require.Empty(t, s.applyExport(secondFile))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, s.applyExport(file))
		require.Equal(t, "1", s.readValue("counter0"))
	})
}

// The second command of a later revert has a key that the first export writes after the second promotion.
func TestRevertInSecondExportIsNotSplitByEarlierExport(t *testing.T) {
	for _, isCompleted := range []bool{false, true} {
		t.Run(fmt.Sprint("completed=", isCompleted), func(t *testing.T) {
			runOverlapTest(t, func(s *overlappingExports, file []byte, expected shardContents) {
				if isCompleted {
					require.Empty(t, s.applyExport(file))
				}
				s.ResumeWrites()
				s.runHoldAction(command.HoldRelease)
				s.commitRewind("reverted", s.CreateSnapshot(time.Minute).Epoch, true, s.makePut("reverted-first0", 0), s.makePut("reverted-last0", 0))
				if isCompleted {
					expected = s.readContents()
				}
				secondFile := s.exportSecondPromotion()
				require.Empty(t, s.applyExport(file))
				require.Equal(t, isCompleted, len(s.applyExport(secondFile)) == 0)
				require.Equal(t, expected, s.readContents())
			})
		})
	}
}
