package reconcile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// commitRewind commits the entries of a revert of prefix with one command for each write. It is a restore if first is zero.
func commitRewind(s *simtest.ReconciledShard, prefix string, first base.Epoch, isFinished bool, writes ...command.Write) {
	rewind := startRewind(s, prefix, first)
	if commitRewindWrites(s, writes...); isFinished {
		finishRewind(s, rewind)
	}
}

func startRewind(s *simtest.ReconciledShard, prefix string, first base.Epoch) command.Rewind {
	rewind := command.Rewind{Prefix: s.MakeKey(prefix), First: first, End: s.CreateSnapshot(time.Minute).Epoch}
	commitRestoration(s, command.RequestRecord{Rewind: &rewind})
	return rewind
}

func commitRewindWrites(s *simtest.ReconciledShard, writes ...command.Write) {
	for _, write := range writes {
		next := &command.Command{RequestID: command.MakeRewindRequestID(fmt.Sprint(int64(s.GetTime()))), Writes: []command.Write{write}}
		s.RetryTransaction(&sim.Operation{Command: next, Request: command.Request{Command: command.AppendCommand(nil, next)}})
	}
}

func finishRewind(s *simtest.ReconciledShard, rewind command.Rewind) {
	rewind.IsFinished = true
	commitRestoration(s, command.RequestRecord{Rewind: &rewind})
}

// runDroppedRevertTest passes script the export of the entries that commitEntries commits behind a cut link.
func runDroppedRevertTest(t *testing.T, commitEntries func(s *simtest.ReconciledShard, first base.Epoch), script func(s *simtest.ReconciledShard, file []byte)) {
	simtest.RunReconcileTest(t, sim.Options{CheckpointSize: 64 << 20}, func(s *simtest.ReconciledShard) {
		first := s.CreateSnapshot(time.Minute).Epoch
		restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
		commitEntries(s, first)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		restoreLink()
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		script(s, file)
	})
}

// commitInterleavedRevert commits a revert as the releases before cluster version 5 did, with transactions of clients
// between its commands.
func commitInterleavedRevert(s *simtest.ReconciledShard, first base.Epoch) {
	rewind := startRewind(s, "large", first)
	for index, write := range makeLargeWrites(s) {
		commitRewindWrites(s, write)
		s.CommitTransaction(s.MakePut(fmt.Sprintf("job%d/0", index), 0), s.MakeAddition("counter0", 1))
		s.CommitTransaction(command.Write{Key: s.MakeKey(fmt.Sprintf("job%d/0", index)), Delete: true})
	}
	finishRewind(s, rewind)
	s.States = append(s.States, s.ReadContents())
}

func TestInterruptedApplyLeavesNoPartOfRevert(t *testing.T) {
	runDroppedRevertTest(t, commitInterleavedRevert, func(s *simtest.ReconciledShard, file []byte) {
		applyFirstParts(s, file)
		summary, err := s.TryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, 3*largeKeyCount+1, summary.AppliedCount)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

func TestSecondExportHasWholeRevert(t *testing.T) {
	runDroppedRevertTest(t, commitInterleavedRevert, func(s *simtest.ReconciledShard, file []byte) {
		applyFirstParts(s, file)
		rejoinAndCutLink(s)
		require.Empty(t, s.ApplyExport(file))
		s.ResumeWrites()
		s.CommitTransaction(s.MakeAddition("counter0", 1))
		s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
		secondFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, slices.Compact(s.ApplyExport(file)))
		require.Empty(t, s.ReadContents())
		require.Empty(t, s.ApplyExport(secondFile))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

func TestRevertIsReappliedWholeOrNotAtAll(t *testing.T) {
	for name, test := range map[string]struct {
		commitEntries    func(s *simtest.ReconciledShard, first base.Epoch)
		expectedKeyCount int
	}{
		"interrupted and repeated": {func(s *simtest.ReconciledShard, first base.Epoch) {
			commitRewind(s, "account", first, false, s.MakePut("account-credit0", 0))
			commitRewind(s, "other", first, true, s.MakePut("other0", 0))
			commitRewind(s, "account", first, true, s.MakePut("account-debit0", 0))
		}, 3},
		"interrupted before a revert of another prefix": {func(s *simtest.ReconciledShard, first base.Epoch) {
			commitRewind(s, "account", first, false, s.MakePut("account-credit0", 0))
			commitRewind(s, "other", first, true)
		}, 0},
		"conflict of one command": {func(s *simtest.ReconciledShard, first base.Epoch) {
			commitRewind(s, "account-debit", 0, true, s.MakePut("account-debit0", 0))
			commitRewind(s, "account", first, true, s.MakePut("account-credit0", 0), s.MakePut("account-debit0", 0))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runDroppedRevertTest(t, test.commitEntries, func(s *simtest.ReconciledShard, file []byte) {
				reasons := s.ApplyExport(file)
				require.Len(t, s.ReadContents(), test.expectedKeyCount)
				require.Equal(t, test.expectedKeyCount == 0, len(reasons) > 0, "reasons=%v", reasons)
				require.Subset(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, reasons)
			})
		})
	}
}

// The second run has only the revert, so it does not learn of the conflict from its file.
func TestRevertIsRefusedAfterConflictOfEarlierRun(t *testing.T) {
	commitEntries := func(s *simtest.ReconciledShard, first base.Epoch) {
		commitRewind(s, "account-debit", 0, true, s.MakePut("account-debit0", 0))
		commitRewind(s, "account", first, true, s.MakePut("account-credit0", 0), s.MakePut("account-debit0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *simtest.ReconciledShard, file []byte) {
		head, _, _ := bytes.Cut(file, []byte("account-credit0"))
		split := bytes.LastIndexByte(head, '\n') + 1
		require.Len(t, s.ApplyExport(file[:split]), 2)
		require.Len(t, s.ApplyExport(file[split:]), 3)
		require.Empty(t, s.ReadContents())
	})
}

// The promotion retains the start of the revert. Its end would mark the payment as absent.
func TestEndOfRefusedRevertIsRefused(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		first := s.CreateSnapshot(time.Minute).Epoch
		payment := s.CommitTransaction(s.MakeAddition("balance0", 100))
		rewind := startRewind(s, "balance", first)
		simtest.CutLinkUntilAsync(s.Cluster)
		commitRewindWrites(s, command.Write{Key: s.MakeKey("balance0"), Delete: true})
		finishRewind(s, rewind)
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		s.CommitTransaction(s.MakeAddition("unrelated0", 1))
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		reasons := s.ApplyExport(file)
		result := s.RetryTransaction(payment)
		require.Equal(t, "100", readValue(s, "balance0"))
		require.Equal(t, command.StatusPartlyReverted, result.Status)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped, reconcile.ReasonRestoreDropped}, reasons)
	})
}

// After a salvage, the shard does not know which requests it has rejected. The end of a revert is not a client's request.
func TestEndOfRevertIsListedAsDroppedAfterSalvage(t *testing.T) {
	commitEntries := func(s *simtest.ReconciledShard, first base.Epoch) {
		commitRewind(s, "account", first, true, s.MakePut("account0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *simtest.ReconciledShard, file []byte) {
		s.ResumeWrites()
		s.CommitTransaction(command.Write{Key: s.GetKey(0, 0), Value: []byte("damaged")})
		s.RunFor(time.Second) // The followers apply the write.
		for _, p := range s.GetSiteNodes(simtest.West) {
			if p.GetGroup(0) != nil {
				simtest.DamageRecords(t, p, 'd')
			}
		}
		s.RunFor(sim.RepairRoundDuration)
		require.True(t, s.RepairSite(simtest.West))
		expireRequestIDs(s)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped, reconcile.ReasonRestoreDropped}, s.ApplyExport(file))
	})
}

// runRevertWithoutNetEffect reapplies a revert that has changed no key. It covers reverted, and neither of the other puts.
func runRevertWithoutNetEffect(t *testing.T, isMerged bool, script func(s *simtest.ReconciledShard, earlier, reverted, later *sim.Operation)) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		earlier := s.CommitTransaction(s.MakePut("hold-earlier0", 0))
		first := s.CreateSnapshot(time.Minute).Epoch
		simtest.CutLinkUntilAsync(s.Cluster)
		simtest.WaitForThirdVoter(s.Cluster)
		reverted := s.CommitTransaction(s.MakePut("hold0", 0))
		s.CommitTransaction(command.Write{Key: s.MakeKey("hold0"), Delete: true})
		finishRewind(s, command.Rewind{Prefix: s.MakeKey("hold"), First: first, End: s.CreateSnapshot(time.Minute).Epoch})
		later := s.CommitTransaction(s.MakePut("hold-later0", 0))
		if isMerged {
			discardLogEntries(s)
		}
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, isMerged, len(summary.MergedShards) > 0)
		require.Empty(t, s.ApplyExport(file))
		s.ResumeWrites()
		script(s, earlier, reverted, later)
	})
}

func TestReappliedRevertCoversWriteWithoutNetEffect(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runRevertWithoutNetEffect(t, isMerged, func(s *simtest.ReconciledShard, earlier, reverted, later *sim.Operation) {
				retry := s.RetryTransaction(reverted)
				require.True(t, retry.Status == command.StatusApplied && !retry.Replayed, "%+v", retry)
				require.True(t, s.RetryTransaction(earlier).Replayed)
				require.True(t, s.RetryTransaction(later).Replayed)
			})
		})
	}
}

// Each of five writes has an epoch of its own. The promotion retains the first two, and drops the revert of a range of them.
func TestRetryAfterReappliedRevertExecutesOnlyIfReverted(t *testing.T) {
	const writeCount, retainedCount = 5, 2
	for _, reverted := range [][2]int{{0, 1}, {1, 2}, {1, 4}, {2, 3}, {3, 4}, {3, 5}, {4, 4}} {
		t.Run(fmt.Sprint(reverted), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				var epochs []base.Epoch
				var writes []*sim.Operation
				for index := range writeCount {
					if index == retainedCount {
						simtest.CutLinkUntilAsync(s.Cluster)
					}
					epochs = append(epochs, s.CreateSnapshot(time.Minute).Epoch)
					writes = append(writes, s.CommitTransaction(s.MakePut(fmt.Sprintf("hold%d/0", index), 0)))
				}
				epochs = append(epochs, s.CreateSnapshot(time.Minute).Epoch)
				finishRewind(s, command.Rewind{Prefix: s.MakeKey("hold"), First: epochs[reverted[0]], End: epochs[reverted[1]]})
				s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
				file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
				require.Empty(t, s.ApplyExport(file))
				s.ResumeWrites()
				for index, write := range writes {
					result := s.RetryTransaction(write)
					require.Equal(t, command.StatusApplied, result.Status, "index=%d", index)
					require.Equal(t, index < reverted[0] || index >= reverted[1], result.Replayed, "index=%d", index)
					require.True(t, s.RetryTransaction(write).Replayed, "index=%d", index)
				}
			})
		})
	}
}

func TestRetryExecutesAfterSecondReappliedRevert(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		simtest.CutLinkUntilAsync(s.Cluster)
		var reverted *sim.Operation
		for _, name := range []string{"first0", "second0"} {
			first := s.CreateSnapshot(time.Minute).Epoch
			reverted = s.CommitTransaction(s.MakePut(name, 0))
			commitRewind(s, name, first, true, command.Write{Key: s.MakeKey(name), Delete: true})
		}
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(t, s.ApplyExport(file))
		s.ResumeWrites()
		require.Equal(t, command.StatusApplied, s.RetryTransaction(reverted).Status)
		require.NotEmpty(t, readValue(s, "second0"))
	})
}

// removeReappliedRevert applies a revert with writes and a later payment, removes both in a consistent promotion, and
// applies its export. It returns the conflicts of that run.
func removeReappliedRevert(s *simtest.ReconciledShard, writes ...command.Write) []reconcile.Reason {
	first := s.CreateSnapshot(time.Minute).Epoch
	restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
	commitRewind(s, "balance", first, true, writes...)
	s.CommitTransaction(s.MakeAddition("payment0", 1))
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
	file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	restoreLink()
	s.Rejoin(simtest.East)
	s.WaitUntilSettled()
	enterMaintenance(s)
	require.Empty(s.T, s.ApplyExport(file))
	s.RunFor(100 * time.Millisecond)
	return s.ApplyExport(exportRemoval(s))
}

// enterMaintenance returns in async, at a time from which a consistent promotion removes the writes of the next 100 ms.
func enterMaintenance(s *simtest.ReconciledShard) {
	s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	s.RunFor(4 * time.Second)
	s.WaitBetweenSnapshotRounds()
}

func TestReappliedEndOfRevertSurvivesSecondPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		require.Empty(t, removeReappliedRevert(s))
		require.Equal(t, "1", readValue(s, "payment0"))
	})
}

func TestReappliedRevertSurvivesSecondPromotion(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		require.Empty(t, removeReappliedRevert(s, s.MakePut("balance0", 0)))
		require.NotEmpty(t, readValue(s, "balance0"))
		require.Equal(t, "1", readValue(s, "payment0"))
	})
}

func TestRevertReturnsAfterRestoreWithoutWriteInShard(t *testing.T) {
	commitEntries := func(s *simtest.ReconciledShard, first base.Epoch) {
		commitRewind(s, "other", 0, true)
		commitRewind(s, "account", first, true, s.MakePut("account-credit0", 0), s.MakePut("account-debit0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *simtest.ReconciledShard, file []byte) {
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.ApplyExport(file))
		require.Len(t, s.ReadContents(), 2)
	})
}

// The removal exports the second write of the revert with the later transaction, which has a higher version than the end.
func TestRemovedRevertReturnsWithLaterWriteOfSameEpoch(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		rewind := startRewind(s, "account", s.CreateSnapshot(time.Minute).Epoch)
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		commitRewindWrites(s, s.MakePut("account-credit0", 0), s.MakePut("account-debit0", 0))
		finishRewind(s, rewind)
		s.CommitTransaction(s.MakeAddition("account-debit0", 1))
		expected := s.ReadContents()
		s.RunFor(100 * time.Millisecond)
		file := exportRemoval(s)
		require.Empty(t, s.ReadContents())
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, expected, s.ReadContents())
	})
}

func submitJobCommand(s *simtest.ReconciledShard, next *command.JobCommand) command.Status {
	return submitEncodedCommand(s, command.AppendJobCommand(nil, next))
}

func submitEncodedCommand(s *simtest.ReconciledShard, data []byte) (status command.Status) {
	leader := s.FindLeader(0)
	request := command.Request{
		Command: data, Responder: sim.ResponderFunc(func(response *command.Response) { status = response.Result.Status }),
	}
	leader.Call(func() { leader.GetNode().SubmitInTerm(0, request) })
	s.WaitUntil("the command", time.Second, func() bool { return status != 0 })
	return status
}

// commitRewindJob is commitRewind as one job, with a part for each write.
func commitRewindJob(s *simtest.ReconciledShard, prefix string, first base.Epoch, writes ...command.RewindWrite) {
	writer := command.JobWriter{ID: command.JobID(s.GetTime())}
	submitJobCommand(s, &command.JobCommand{
		Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.MakeKey(prefix),
		Descriptor: command.RewindDescriptor{Target: first, ShardCount: 1}.Encode(),
	})
	epoch := s.CreateSnapshot(time.Minute).Epoch
	stagePart := func(part command.RewindPart) {
		part.ComparedEpoch = epoch
		submitJobCommand(s, writer.MakeStage(command.AppendRewindPart(nil, &part), false))
	}
	for _, write := range writes {
		stagePart(command.RewindPart{Writes: []command.RewindWrite{write}})
	}
	stagePart(command.RewindPart{Rewinds: []command.Rewind{{Prefix: s.MakeKey(prefix), First: first, End: epoch, IsFinished: true}}})
	status := submitJobCommand(s, writer.MakeCommit())
	for status == command.StatusJobRunning {
		status = submitJobCommand(s, writer.MakeCommit())
	}
	require.Equal(s.T, command.StatusApplied, status)
}

func TestDroppedRewindJobIsOneTransaction(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		t.Run(fmt.Sprint("restore=", isRestore), func(t *testing.T) {
			var expected simtest.ShardContents
			commitEntries := func(s *simtest.ReconciledShard, first base.Epoch) {
				version := s.CommitTransaction(s.MakePut("account-debit0", 0)).Response.Result.Version
				if expected = s.ReadContents(); isRestore {
					first = 0
				}
				commitRewindJob(s, "account", first, command.RewindWrite{Write: s.MakePut("account-credit0", 0)},
					command.RewindWrite{Write: command.Write{Key: s.MakeKey("account-debit0"), Delete: true}, ReplacedVersion: version})
				if !isRestore {
					expected = s.ReadContents()
				}
			}
			runDroppedRevertTest(t, commitEntries, func(s *simtest.ReconciledShard, file []byte) {
				summary, err := s.TryApply(file, false)
				require.NoError(t, err)
				require.Equal(t, 2, summary.AppliedCount+len(summary.Conflicts))
				require.Equal(t, isRestore, slices.Contains(s.ApplyExport(file), reconcile.ReasonRestoreDropped))
				require.Equal(t, expected, s.ReadContents())
			})
		})
	}
}
