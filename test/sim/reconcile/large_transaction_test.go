package reconcile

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
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// largeKeyCount keys of the largest size are a transaction of three parts.
const largeKeyCount = 6

// runLargeTransactionTest promotes with held writes, and passes script the export of one transaction with largeKeyCount keys.
func runLargeTransactionTest(t *testing.T, script func(s *simtest.ReconciledShard, file []byte)) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		last := s.CommitTransaction(command.Write{Key: s.MakeKey("absent0"), Delete: true}).Response.Result.Version
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		script(s, encodeExport(s, last, command.ReapplicationRules{}, makeLargeWrites(s)))
	})
}

func makeLargeWrites(s *simtest.ReconciledShard) (writes []command.Write) {
	for index := range largeKeyCount {
		writes = append(writes, s.MakePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
	}
	return writes
}

// applyFirstParts kills a run before its commit. No read may then see a key.
func applyFirstParts(s *simtest.ReconciledShard, file []byte) {
	sentCount := 0
	s.BeforeStep = func(request *failoverpb.Request) bool {
		if proto.Size(request) > command.MaxValueSize {
			sentCount++
		}
		return sentCount > 1
	}
	_, err := s.TryApply(file, false)
	require.Error(s.T, err)
	require.Empty(s.T, s.ReadContents())
	s.BeforeStep = nil
}

func requireLargeTransaction(s *simtest.ReconciledShard, file []byte) {
	require.Empty(s.T, s.ApplyExport(file))
	require.Len(s.T, s.ReadContents(), largeKeyCount)
}

func rejoinAndCutLink(s *simtest.ReconciledShard) (heal func()) {
	s.Rejoin(simtest.East)
	s.WaitUntilSettled()
	return simtest.CutLinkUntilAsync(s.Cluster)
}

func TestSecondPromotionExportsPartsAsOneTransaction(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
		rejoinAndCutLink(s)
		requireLargeTransaction(s, file)
		s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
		file, _ = s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		summary, err := s.TryApply(file, true)
		require.NoError(t, err)
		require.Equal(t, 1, summary.AppliedCount)
		requireLargeTransaction(s, file)
	})
}

func isJobCommit(request *failoverpb.Request) bool {
	return slices.ContainsFunc(request.GetReapply().GetCommands(), func(next *failoverpb.ShardCommand) bool {
		return command.GetJobOperation(next.Data) == command.JobCommit
	})
}

// killRunAtCommit calls injectFault as soon as the leader has applied the commit of file, and before the job ends.
func killRunAtCommit(s *simtest.ReconciledShard, file []byte, injectFault func(leader *sim.Process)) {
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
	s.BeforeStep = func(request *failoverpb.Request) bool {
		if !isCommitSent && isJobCommit(request) {
			isCommitSent = true
			pollJob()
		}
		return isRunning
	}
	_, err := s.TryApply(file, false)
	require.Error(s.T, err)
	s.BeforeStep = nil
}

func TestCommittedTransactionNeedsNoCommand(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Process){
		"no fault":      func(*sim.Process) {},
		"leader killed": func(leader *sim.Process) { leader.Kill() },
		"power loss":    func(leader *sim.Process) { leader.CutPower(); leader.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
				s.Rejoin(simtest.East)
				s.WaitUntilSettled()
				killRunAtCommit(s, file, injectFault)
				require.Len(t, s.ReadContents(), largeKeyCount)
				summary, err := s.TryApply(file, false)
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
			runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
				s.Rejoin(simtest.East)
				if s.WaitUntilSettled(); isLinkCut {
					simtest.CutLinkUntilAsync(s.Cluster)
				}
				killRunAtCommit(s, file, func(*sim.Process) { s.DestroySite(simtest.West) })
				s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
				require.Len(t, s.ReadContents(), expectedKeyCount)
				secondFile, summary := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
				require.Empty(t, summary.Unreadable)
				require.Empty(t, s.ApplyExport(secondFile))
				require.Contains(t, []int{expectedKeyCount, largeKeyCount}, len(s.ReadContents()))
			})
		})
	}
}

func TestStagedPartsAreInNoExport(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
				rejoinAndCutLink(s)
				if applyFirstParts(s, file); isMerged {
					discardLogEntries(s)
				}
				s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
				file, summary := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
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
			runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
				s.Rejoin(simtest.East)
				s.WaitUntilSettled()
				cutLink := sync.OnceFunc(func() { simtest.CutLinkUntilAsync(s.Cluster) })
				s.BeforeStep = func(request *failoverpb.Request) bool {
					if isJobCommit(request) {
						cutLink()
					}
					return false
				}
				if requireLargeTransaction(s, file); isMerged {
					discardLogEntries(s)
				}
				expected := s.ReadContents()
				s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
				require.Empty(t, s.ReadContents())
				file, _ = s.ExportDisks(s.GetSiteNodes(simtest.West)...)
				require.Empty(t, s.ApplyExport(file))
				require.Equal(t, expected, s.ReadContents())
			})
		})
	}
}

func TestClientWriteBeforeCommitConflictsWithWholeTransaction(t *testing.T) {
	for name, expectedKeyCount := range map[string]int{"unrelated0": largeKeyCount + 1, "large5/0": 1} {
		t.Run(name, func(t *testing.T) {
			runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
				s.ResumeWrites()
				writeKey := sync.OnceFunc(func() { s.CommitTransaction(s.MakePut(name, 0)) })
				s.BeforeStep = func(request *failoverpb.Request) bool {
					if isJobCommit(request) {
						writeKey()
					}
					return false
				}
				for range 2 {
					summary, err := s.TryApply(file, false)
					require.NoError(t, err)
					require.Len(t, s.ReadContents(), expectedKeyCount)
					require.Equal(t, expectedKeyCount == 1, len(summary.Conflicts) == 1)
					for _, conflict := range summary.Conflicts {
						require.Equal(t, reconcile.ReasonKeyChanged, conflict.Reason)
						require.Equal(t, s.MakeKey(name), conflict.Key)
					}
				}
			})
		})
	}
}

// Two unequal copies of the transaction have twice the parts.
func TestInterruptedTransactionReturnsFromOtherFiles(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
		applyFirstParts(s, file)
		requireLargeTransaction(s, slices.Concat(file, bytes.ReplaceAll(file, []byte(`"delete"`), []byte(`"unconditional":true,"delete"`))))
		requireLargeTransaction(s, file)
	})
}

// The second run replaces the job of the first, which must not continue with its next transaction.
func TestRunStopsOnceItsJobIsReplaced(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, _ []byte) {
		file := encodeExport(s, 1<<30, command.ReapplicationRules{}, makeLargeWrites(s), []command.Write{s.MakePut("next0", 0)})
		startOtherRun := sync.OnceFunc(func() { applyFirstParts(s, file) })
		s.BeforeStep = func(request *failoverpb.Request) bool {
			if isJobCommit(request) {
				startOtherRun()
			}
			return false
		}
		_, err := s.TryApply(file, false)
		require.ErrorIs(t, err, reconcile.ErrCommandsLost)
		require.Empty(t, s.ReadContents())
		require.Empty(t, s.ApplyExport(file))
		require.Len(t, s.ReadContents(), largeKeyCount+1)
	})
}

func TestInterruptedEarlierExportLeavesNoPart(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		last := s.CommitTransaction(command.Write{Key: s.MakeKey("absent0"), Delete: true}).Response.Result.Version
		file, secondFile := exportTwoPromotions(s, func() *sim.Operation {
			return s.NewWrite(0, command.Command{Writes: []command.Write{{Key: s.MakeKey("unrelated0"), Delete: true}}})
		}, func() []byte {
			s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
			return encodeExport(s, last, command.ReapplicationRules{IsUnconditional: true}, makeLargeWrites(s))
		}, func() { s.ResumeWrites() })
		require.Empty(t, s.ApplyExport(secondFile))
		applyFirstParts(s, file)
		s.ResumeWrites()
		requireLargeTransaction(s, file)
	})
}

func TestTransactionThatWasDeletedFromFileIsListed(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, _ []byte) {
		file := encodeExport(s, 1<<30, command.ReapplicationRules{}, []command.Write{s.MakePut("deleted0", 0)}, []command.Write{s.MakePut("kept0", 0)})
		require.Empty(t, s.ApplyExport(file[bytes.IndexByte(file, '\n')+1:]))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonEarlierConflict}, s.ApplyExport(file))
		require.Empty(t, readValue(s, "deleted0"))
	})
}

// An apply of version.V5 has replaced the writes of the conflict by the empty end of its removal.
func TestRerunRestoresLargeEmptiedConflict(t *testing.T) {
	runLargeTransactionTest(t, func(s *simtest.ReconciledShard, file []byte) {
		s.ResumeWrites()
		s.CommitTransaction(s.MakePut("large0/0", 10))
		getConflict := func() reconcile.WorkItem {
			list, err := reconcile.OpenWorkList(s.NewCoordinator(nil), s.ReadPlan(), s.WaitForLeaders)
			require.NoError(t, err)
			items, err := list.ListItems(func(*reconcile.WorkItem) bool { return true })
			require.NoError(t, err)
			require.Len(t, items, 1)
			return items[0]
		}
		require.Len(t, s.ApplyExport(file), 1)
		require.Equal(t, largeKeyCount, getConflict().WriteCount)
		end := command.Reapplication{Version: getConflict().Version}
		end.Generation, end.IsVersion5 = 1, true
		s.RetryTransaction(&sim.Operation{Command: &command.Command{}, Request: command.Request{Command: command.AppendReapplication(nil, &end)}})
		require.Zero(t, getConflict().WriteCount)
		require.Len(t, s.ApplyExport(file), 1)
		require.Equal(t, largeKeyCount, getConflict().WriteCount)
		list, err := reconcile.OpenWorkList(s.NewCoordinator(nil), s.ReadPlan(), s.WaitForLeaders)
		require.NoError(t, err)
		resolved, err := list.Resolve([]reconcile.WorkItem{getConflict()}, command.ReapplyForce, command.Resolution{Actor: "test", Reason: "checked"})
		require.NoError(t, err)
		require.Equal(t, reconcile.OutcomeApplied, resolved[0].Outcome)
		require.Empty(t, s.ApplyExport(file))
	})
}
