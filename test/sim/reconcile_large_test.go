package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// largeKeyCount keys of the largest size are a transaction of three parts.
const largeKeyCount = 6

// runLargeTransactionTest promotes with held writes, and passes script the export of one transaction with largeKeyCount keys.
func runLargeTransactionTest(t *testing.T, script func(s *reconciledShard, file []byte)) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		last := s.commitTransaction(command.Write{Key: s.makeKey("absent0"), Delete: true}).Response.Result.Version
		s.promoteAfterLoss(east, heldPromotion)
		script(s, s.encodeExport(last, command.ReapplicationRules{}, s.makeLargeWrites()))
	})
}

func (s *reconciledShard) makeLargeWrites() (writes []command.Write) {
	for index := range largeKeyCount {
		writes = append(writes, s.makePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
	}
	return writes
}

// applyFirstParts kills a run before its commit. No read may then see a key.
func (s *reconciledShard) applyFirstParts(file []byte) {
	sentCount := 0
	s.beforeStep = func(request *failoverpb.Request) bool {
		if proto.Size(request) > command.MaxValueSize {
			sentCount++
		}
		return sentCount > 1
	}
	_, err := s.tryApply(file, false)
	require.Error(s.t, err)
	require.Empty(s.t, s.readContents())
	s.beforeStep = nil
}

func (s *reconciledShard) requireLargeTransaction(file []byte) {
	require.Empty(s.t, s.applyExport(file))
	require.Len(s.t, s.readContents(), largeKeyCount)
}

func (s *reconciledShard) rejoinAndCutLink() (heal func()) {
	s.Rejoin(east)
	s.WaitUntilSettled()
	return s.cutLinkUntilAsync()
}

func TestSecondPromotionExportsPartsAsOneTransaction(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.rejoinAndCutLink()
		s.requireLargeTransaction(file)
		s.promoteAfterLoss(west, failover.PromoteOptions{})
		file, _ = s.exportDisks(s.GetSiteNodes(west)...)
		summary, err := s.tryApply(file, true)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		s.requireLargeTransaction(file)
	})
}

func isJobCommit(request *failoverpb.Request) bool {
	return slices.ContainsFunc(request.GetReapply().GetCommands(), func(next *failoverpb.ShardCommand) bool {
		return command.GetJobOperation(next.Data) == command.JobCommit
	})
}

// killRunAtCommit calls injectFault as soon as the leader has applied the commit of file, and before the job ends.
func (s *reconciledShard) killRunAtCommit(file []byte, injectFault func(leader *Process)) {
	leader, isCommitSent, isRunning := s.FindLeader(0), false, false
	var pollJob func()
	pollJob = func() {
		jobs, _ := leader.GetNode().GetStore().GetJobs(0)
		if _, isRunning = jobs.FindRunningJob(); isRunning {
			injectFault(leader)
		} else {
			s.Schedule(20*time.Microsecond, pollJob)
		}
	}
	s.beforeStep = func(request *failoverpb.Request) bool {
		if !isCommitSent && isJobCommit(request) {
			isCommitSent = true
			pollJob()
		}
		return isRunning
	}
	_, err := s.tryApply(file, false)
	require.Error(s.t, err)
	s.beforeStep = nil
}

func TestCommittedTransactionNeedsNoCommand(t *testing.T) {
	for name, injectFault := range map[string]func(*Process){
		"no fault":      func(*Process) {},
		"leader killed": func(leader *Process) { leader.Kill() },
		"power loss":    func(leader *Process) { leader.CutPower(); leader.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.Rejoin(east)
				s.WaitUntilSettled()
				s.killRunAtCommit(file, injectFault)
				require.Len(t, s.readContents(), largeKeyCount)
				summary, err := s.tryApply(file, false)
				require.NoError(t, err)
				require.Equal(t, 1, summary.SkippedCount)
			})
		})
	}
}

// In sync the promoted shard has the commit, and finishes the job. Behind a cut link nobody has seen its writes.
func TestSecondPromotionDuringJobLeavesWholeTransaction(t *testing.T) {
	for isLinkCut, expectedKeyCount := range map[bool]int{false: largeKeyCount, true: 0} {
		t.Run(fmt.Sprint("cut=", isLinkCut), func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.Rejoin(east)
				if s.WaitUntilSettled(); isLinkCut {
					s.cutLinkUntilAsync()
				}
				s.killRunAtCommit(file, func(*Process) { s.DestroySite(west) })
				s.promoteAfterLoss(west, heldPromotion)
				require.Len(t, s.readContents(), expectedKeyCount)
				secondFile, summary := s.exportDisks(s.GetSiteNodes(west)...)
				require.Empty(t, summary.Unreadable)
				require.Empty(t, s.applyExport(secondFile))
				require.Contains(t, []int{expectedKeyCount, largeKeyCount}, len(s.readContents()))
			})
		})
	}
}

func TestStagedPartsAreInNoExport(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.rejoinAndCutLink()
				if s.applyFirstParts(file); isMerged {
					s.discardLogEntries()
				}
				s.promoteAfterLoss(west, failover.PromoteOptions{})
				file, summary := s.exportDisks(s.GetSiteNodes(west)...)
				require.Empty(t, summary.Unreadable)
				require.Empty(t, file)
			})
		})
	}
}

// Both sites have the parts, and only the lost one has the commit.
func TestExportHasPartsFromBeforeLinkCut(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.Rejoin(east)
				s.WaitUntilSettled()
				cutLink := sync.OnceFunc(func() { s.cutLinkUntilAsync() })
				s.beforeStep = func(request *failoverpb.Request) bool {
					if isJobCommit(request) {
						cutLink()
					}
					return false
				}
				if s.requireLargeTransaction(file); isMerged {
					s.discardLogEntries()
				}
				expected := s.readContents()
				s.promoteAfterLoss(west, heldPromotion)
				require.Empty(t, s.readContents())
				file, _ = s.exportDisks(s.GetSiteNodes(west)...)
				require.Empty(t, s.applyExport(file))
				require.Equal(t, expected, s.readContents())
			})
		})
	}
}

func TestClientWriteBeforeCommitConflictsWithWholeTransaction(t *testing.T) {
	for name, expectedKeyCount := range map[string]int{"unrelated0": largeKeyCount + 1, "large5/0": 1} {
		t.Run(name, func(t *testing.T) {
			runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
				s.ResumeWrites()
				writeKey := sync.OnceFunc(func() { s.commitTransaction(s.makePut(name, 0)) })
				s.beforeStep = func(request *failoverpb.Request) bool {
					if isJobCommit(request) {
						writeKey()
					}
					return false
				}
				for range 2 {
					summary, err := s.tryApply(file, false)
					require.NoError(t, err)
					require.Len(t, s.readContents(), expectedKeyCount)
					require.Equal(t, expectedKeyCount == 1, len(summary.Conflicts) == 1)
					for _, conflict := range summary.Conflicts {
						require.Equal(t, reconcile.ReasonKeyChanged, conflict.Reason)
						require.Equal(t, s.makeKey(name), conflict.Key)
					}
				}
			})
		})
	}
}

// Two unequal copies of the transaction have twice the parts.
func TestInterruptedTransactionReturnsFromOtherFiles(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		s.requireLargeTransaction(slices.Concat(file, bytes.ReplaceAll(file, []byte(`"delete"`), []byte(`"unconditional":true,"delete"`))))
		s.requireLargeTransaction(file)
	})
}

// The second run replaces the job of the first, which must not continue with its next transaction.
func TestRunStopsOnceItsJobIsReplaced(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, _ []byte) {
		file := s.encodeExport(1<<30, command.ReapplicationRules{}, s.makeLargeWrites(), []command.Write{s.makePut("next0", 0)})
		startOtherRun := sync.OnceFunc(func() { s.applyFirstParts(file) })
		s.beforeStep = func(request *failoverpb.Request) bool {
			if isJobCommit(request) {
				startOtherRun()
			}
			return false
		}
		_, err := s.tryApply(file, false)
		require.ErrorIs(t, err, reconcile.ErrCommandsLost)
		require.Empty(t, s.readContents())
		require.Empty(t, s.applyExport(file))
		require.Len(t, s.readContents(), largeKeyCount+1)
	})
}

func TestInterruptedEarlierExportLeavesNoPart(t *testing.T) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		s.CreateSnapshot(time.Minute)
		last := s.commitTransaction(command.Write{Key: s.makeKey("absent0"), Delete: true}).Response.Result.Version
		file, secondFile := s.exportTwoPromotions(func() *Operation {
			return s.NewWrite(0, command.Command{Writes: []command.Write{{Key: s.makeKey("unrelated0"), Delete: true}}})
		}, func() []byte {
			s.promoteAfterLoss(east, heldPromotion)
			return s.encodeExport(last, command.ReapplicationRules{IsUnconditional: true}, s.makeLargeWrites())
		}, func() { s.ResumeWrites() })
		require.Empty(t, s.applyExport(secondFile))
		s.applyFirstParts(file)
		s.ResumeWrites()
		s.requireLargeTransaction(file)
	})
}

func TestTransactionThatWasDeletedFromFileIsListed(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, _ []byte) {
		file := s.encodeExport(1<<30, command.ReapplicationRules{}, []command.Write{s.makePut("deleted0", 0)}, []command.Write{s.makePut("kept0", 0)})
		require.Empty(t, s.applyExport(file[bytes.IndexByte(file, '\n')+1:]))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonEarlierConflict}, s.applyExport(file))
		require.Empty(t, s.readValue("deleted0"))
	})
}
