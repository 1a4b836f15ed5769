package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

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

// The third promotion drops the run that skipped the transactions of the second export.
func TestThirdExportOmitsSkippedTransactions(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportUncommittedReapplications()
		require.Empty(t, s.applyExport(file))
		s.Rejoin(west)
		s.WaitUntilSettled()
		s.cutLinkUntilAsync()
		require.Empty(t, s.applyExport(secondFile))
		s.promoteAfterLoss(east, heldPromotion)
		thirdFile, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Empty(t, thirdFile)
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

func TestSecondExportContinuesAfterStartOfEarlierExport(t *testing.T) {
	for _, firstCount := range []int{1, 4} {
		t.Run(fmt.Sprint("count=", firstCount), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				file, secondFile := s.exportUncommittedReapplications()
				require.Empty(t, s.applyExport(bytes.Join(bytes.SplitAfter(file, []byte("\n"))[:firstCount+firstCount/2], nil)))
				require.Equal(t, s.states[firstCount], s.readContents())
				for _, next := range [][]byte{secondFile, file} {
					require.Empty(t, s.applyExport(next))
					require.Equal(t, s.getLastState(), s.readContents())
				}
			})
		})
	}
}

// A merged transaction does not say whether its delete precedes the put in the first export.
func TestMergedSecondExportChangesNoKeyOfEarlierExport(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, _ := s.exportUncommittedReapplications()
		require.Empty(t, s.applyExport(file))
		writes := append(s.makeLargeWrites(), command.Write{Key: s.makeKey("counter0"), Delete: true})
		merged := s.encodeExport(base.VersionsPerGeneration+1<<30, command.ReapplicationRules{IsMerged: true}, writes)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(merged))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

// The client's sum lacks the addition that the first export puts back later.
func TestSecondExportDoesNotReplaceUnseenWriteOfEarlierExport(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		file, secondFile := s.exportUncommittedCommand(func() *Operation {
			s.commitTransaction(s.makeAddition("counter0", 5))
			return s.NewWrite(0, command.Command{Writes: []command.Write{s.makeAddition("counter0", 1)}})
		})
		require.Empty(t, s.applyExport(file))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(secondFile))
		require.Equal(t, "5", s.readValue("counter0"))
	})
}
