package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// commitRewind commits the entries of a revert of prefix with one command for each write. It is a restore if first is zero.
func (s *reconciledShard) commitRewind(prefix string, first base.Epoch, isFinished bool, writes ...command.Write) {
	rewind := s.startRewind(prefix, first)
	if s.commitRewindWrites(writes...); isFinished {
		s.finishRewind(rewind)
	}
}

func (s *reconciledShard) startRewind(prefix string, first base.Epoch) command.Rewind {
	rewind := command.Rewind{Prefix: s.makeKey(prefix), First: first, End: s.CreateSnapshot(time.Minute).Epoch}
	s.commitRestoration(command.RequestRecord{Rewind: &rewind})
	return rewind
}

func (s *reconciledShard) commitRewindWrites(writes ...command.Write) {
	for _, write := range writes {
		next := &command.Command{RequestID: command.MakeRewindRequestID(fmt.Sprint(int64(s.GetTime()))), Writes: []command.Write{write}}
		s.retryTransaction(&Operation{Command: next, request: command.Request{Command: command.AppendCommand(nil, next)}})
	}
}

func (s *reconciledShard) finishRewind(rewind command.Rewind) {
	rewind.IsFinished = true
	s.commitRestoration(command.RequestRecord{Rewind: &rewind})
}

// runDroppedRevertTest passes script the export of the entries that commitEntries commits behind a cut link.
func runDroppedRevertTest(t *testing.T, commitEntries func(s *reconciledShard, first base.Epoch), script func(s *reconciledShard, file []byte)) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		first := s.CreateSnapshot(time.Minute).Epoch
		restoreLink := s.cutLinkUntilAsync()
		commitEntries(s, first)
		s.promoteAfterLoss(east, heldPromotion)
		restoreLink()
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		script(s, file)
	})
}

// commitInterleavedRevert commits a revert as the releases before cluster version 5 did, with transactions of clients
// between its commands.
func (s *reconciledShard) commitInterleavedRevert(first base.Epoch) {
	rewind := s.startRewind("large", first)
	for index, write := range s.makeLargeWrites() {
		s.commitRewindWrites(write)
		s.commitTransaction(s.makePut(fmt.Sprintf("job%d/0", index), 0), s.makeAddition("counter0", 1))
		s.commitTransaction(command.Write{Key: s.makeKey(fmt.Sprintf("job%d/0", index)), Delete: true})
	}
	s.finishRewind(rewind)
	s.states = append(s.states, s.readContents())
}

func TestInterruptedApplyLeavesNoPartOfRevert(t *testing.T) {
	runDroppedRevertTest(t, (*reconciledShard).commitInterleavedRevert, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		summary, err := s.tryApply(file, false)
		require.NoError(t, err)
		require.Equal(t, 3*largeKeyCount+1, summary.AppliedCount)
		require.Empty(t, s.applyExport(file))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

func TestSecondExportHasWholeRevert(t *testing.T) {
	runDroppedRevertTest(t, (*reconciledShard).commitInterleavedRevert, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		s.rejoinAndCutLink()
		require.Empty(t, s.applyExport(file))
		s.ResumeWrites()
		s.commitTransaction(s.makeAddition("counter0", 1))
		s.promoteAfterLoss(west, heldPromotion)
		secondFile, _ := s.exportDisks(s.GetSiteNodes(west)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, slices.Compact(s.applyExport(file)))
		require.Empty(t, s.readContents())
		require.Empty(t, s.applyExport(secondFile))
		require.Equal(t, s.getLastState(), s.readContents())
	})
}

func TestRevertIsReappliedWholeOrNotAtAll(t *testing.T) {
	for name, test := range map[string]struct {
		commitEntries    func(s *reconciledShard, first base.Epoch)
		expectedKeyCount int
	}{
		"interrupted and repeated": {func(s *reconciledShard, first base.Epoch) {
			s.commitRewind("account", first, false, s.makePut("account-credit0", 0))
			s.commitRewind("other", first, true, s.makePut("other0", 0))
			s.commitRewind("account", first, true, s.makePut("account-debit0", 0))
		}, 3},
		"interrupted before a revert of another prefix": {func(s *reconciledShard, first base.Epoch) {
			s.commitRewind("account", first, false, s.makePut("account-credit0", 0))
			s.commitRewind("other", first, true)
		}, 0},
		"conflict of one command": {func(s *reconciledShard, first base.Epoch) {
			s.commitRewind("account-debit", 0, true, s.makePut("account-debit0", 0))
			s.commitRewind("account", first, true, s.makePut("account-credit0", 0), s.makePut("account-debit0", 0))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runDroppedRevertTest(t, test.commitEntries, func(s *reconciledShard, file []byte) {
				reasons := s.applyExport(file)
				require.Len(t, s.readContents(), test.expectedKeyCount)
				require.Equal(t, test.expectedKeyCount == 0, len(reasons) > 0, "reasons=%v", reasons)
				require.Subset(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, reasons)
			})
		})
	}
}

// The second run has only the revert, so it does not learn of the conflict from its file.
func TestRevertIsRefusedAfterConflictOfEarlierRun(t *testing.T) {
	commitEntries := func(s *reconciledShard, first base.Epoch) {
		s.commitRewind("account-debit", 0, true, s.makePut("account-debit0", 0))
		s.commitRewind("account", first, true, s.makePut("account-credit0", 0), s.makePut("account-debit0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *reconciledShard, file []byte) {
		head, _, _ := bytes.Cut(file, []byte("account-credit0"))
		split := bytes.LastIndexByte(head, '\n') + 1
		require.Len(t, s.applyExport(file[:split]), 2)
		require.Len(t, s.applyExport(file[split:]), 3)
		require.Empty(t, s.readContents())
	})
}

// The promotion retains the start of the revert. Its end would mark the payment as absent.
func TestEndOfRefusedRevertIsRefused(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		first := s.CreateSnapshot(time.Minute).Epoch
		payment := s.commitTransaction(s.makeAddition("balance0", 100))
		rewind := s.startRewind("balance", first)
		s.cutLinkUntilAsync()
		s.commitRewindWrites(command.Write{Key: s.makeKey("balance0"), Delete: true})
		s.finishRewind(rewind)
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		s.commitTransaction(s.makeAddition("unrelated0", 1))
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		reasons := s.applyExport(file)
		result := s.retryTransaction(payment)
		require.Equal(t, "100", s.readValue("balance0"))
		require.Equal(t, command.StatusPartlyReverted, result.Status)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped, reconcile.ReasonRestoreDropped}, reasons)
	})
}

// After a salvage, the shard does not know which requests it has rejected. The end of a revert is not a client's request.
func TestEndOfRevertIsListedAsDroppedAfterSalvage(t *testing.T) {
	commitEntries := func(s *reconciledShard, first base.Epoch) {
		s.commitRewind("account", first, true, s.makePut("account0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *reconciledShard, file []byte) {
		s.ResumeWrites()
		s.commitTransaction(command.Write{Key: s.GetKey(0, 0), Value: []byte("damaged")})
		s.RunFor(time.Second) // The followers apply the write.
		for _, p := range s.GetSiteNodes(west) {
			if p.GetGroup(0) != nil {
				damageRecords(t, p, 'd')
			}
		}
		s.RunFor(repairRoundDuration)
		require.True(t, s.RepairSite(west))
		s.expireRequestIDs()
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped, reconcile.ReasonRestoreDropped}, s.applyExport(file))
	})
}

// runRevertWithoutNetEffect reapplies a revert that has changed no key. It covers reverted, and neither of the other puts.
func runRevertWithoutNetEffect(t *testing.T, isMerged bool, script func(s *reconciledShard, earlier, reverted, later *Operation)) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		earlier := s.commitTransaction(s.makePut("hold-earlier0", 0))
		first := s.CreateSnapshot(time.Minute).Epoch
		s.cutLinkUntilAsync()
		s.waitForThirdVoter()
		reverted := s.commitTransaction(s.makePut("hold0", 0))
		s.commitTransaction(command.Write{Key: s.makeKey("hold0"), Delete: true})
		s.finishRewind(command.Rewind{Prefix: s.makeKey("hold"), First: first, End: s.CreateSnapshot(time.Minute).Epoch})
		later := s.commitTransaction(s.makePut("hold-later0", 0))
		if isMerged {
			s.discardLogEntries()
		}
		s.promoteAfterLoss(east, heldPromotion)
		file, summary := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, isMerged, len(summary.MergedShards) > 0)
		require.Empty(t, s.applyExport(file))
		s.ResumeWrites()
		script(s, earlier, reverted, later)
	})
}

func TestReappliedRevertCoversWriteWithoutNetEffect(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) {
			runRevertWithoutNetEffect(t, isMerged, func(s *reconciledShard, earlier, reverted, later *Operation) {
				require.False(t, s.retryTransaction(reverted).Replayed)
				require.True(t, s.retryTransaction(earlier).Replayed)
				require.True(t, s.retryTransaction(later).Replayed)
			})
		})
	}
}

func TestKnownIssueReappliedRevertRefusesEarlierRetries(t *testing.T) {
	runRevertWithoutNetEffect(t, false, func(s *reconciledShard, _, reverted, _ *Operation) {
		status := s.retryTransaction(reverted).Status
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, command.StatusApplied, status) })
	})
}

// removeReappliedRevert applies a revert with writes and a later payment, removes both in a consistent promotion, and
// applies its export. It returns the conflicts of that run.
func (s *reconciledShard) removeReappliedRevert(writes ...command.Write) []reconcile.Reason {
	first := s.CreateSnapshot(time.Minute).Epoch
	restoreLink := s.cutLinkUntilAsync()
	s.commitRewind("balance", first, true, writes...)
	s.commitTransaction(s.makeAddition("payment0", 1))
	s.promoteAfterLoss(east, heldPromotion)
	file, _ := s.exportDisks(s.GetSiteNodes(east)...)
	restoreLink()
	s.Rejoin(east)
	s.WaitUntilSettled()
	s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
	s.RunFor(4 * time.Second)
	s.WaitBetweenSnapshotRounds()
	require.Empty(s.t, s.applyExport(file))
	s.RunFor(100 * time.Millisecond)
	return s.applyExport(s.exportRemoval())
}

func TestReappliedEndOfRevertSurvivesSecondPromotion(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		require.Empty(t, s.removeReappliedRevert())
		require.Equal(t, "1", s.readValue("payment0"))
	})
}

func TestReappliedRevertSurvivesSecondPromotion(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		require.Empty(t, s.removeReappliedRevert(s.makePut("balance0", 0)))
		require.NotEmpty(t, s.readValue("balance0"))
		require.Equal(t, "1", s.readValue("payment0"))
	})
}

func TestRevertReturnsAfterRestoreWithoutWriteInShard(t *testing.T) {
	commitEntries := func(s *reconciledShard, first base.Epoch) {
		s.commitRewind("other", 0, true)
		s.commitRewind("account", first, true, s.makePut("account-credit0", 0), s.makePut("account-debit0", 0))
	}
	runDroppedRevertTest(t, commitEntries, func(s *reconciledShard, file []byte) {
		require.Equal(t, []reconcile.Reason{reconcile.ReasonRestoreDropped}, s.applyExport(file))
		require.Len(t, s.readContents(), 2)
	})
}

// The removal exports the second write of the revert with the later transaction, which has a higher version than the end.
func TestRemovedRevertReturnsWithLaterWriteOfSameEpoch(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		rewind := s.startRewind("account", s.CreateSnapshot(time.Minute).Epoch)
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		s.commitRewindWrites(s.makePut("account-credit0", 0), s.makePut("account-debit0", 0))
		s.finishRewind(rewind)
		s.commitTransaction(s.makeAddition("account-debit0", 1))
		expected := s.readContents()
		s.RunFor(100 * time.Millisecond)
		file := s.exportRemoval()
		require.Empty(t, s.readContents())
		require.Empty(t, s.applyExport(file))
		require.Equal(t, expected, s.readContents())
	})
}

func (s *reconciledShard) submitJobCommand(next *command.JobCommand) command.Status {
	return s.submitEncodedCommand(command.AppendJobCommand(nil, next))
}

func (s *reconciledShard) submitEncodedCommand(data []byte) (status command.Status) {
	leader := s.FindLeader(0)
	request := command.Request{
		Command: data, Responder: responderFunc(func(response *command.Response) { status = response.Result.Status }),
	}
	leader.Call(func() { leader.GetNode().SubmitInTerm(0, request) })
	s.WaitUntil("the command", time.Second, func() bool { return status != 0 })
	return status
}

// commitRewindJob is commitRewind as one job, with a part for each write.
func (s *reconciledShard) commitRewindJob(prefix string, first base.Epoch, writes ...command.RewindWrite) {
	writer := command.JobWriter{ID: command.JobID(s.GetTime())}
	s.submitJobCommand(&command.JobCommand{
		Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind, Prefix: s.makeKey(prefix),
		Descriptor: command.RewindDescriptor{Target: first, ShardCount: 1}.Encode(),
	})
	epoch := s.CreateSnapshot(time.Minute).Epoch
	stagePart := func(part command.RewindPart) {
		part.ComparedEpoch = epoch
		s.submitJobCommand(writer.MakeStage(command.AppendRewindPart(nil, &part), false))
	}
	for _, write := range writes {
		stagePart(command.RewindPart{Writes: []command.RewindWrite{write}})
	}
	stagePart(command.RewindPart{Rewinds: []command.Rewind{{Prefix: s.makeKey(prefix), First: first, End: epoch, IsFinished: true}}})
	status := s.submitJobCommand(writer.MakeCommit())
	for status == command.StatusJobRunning {
		status = s.submitJobCommand(writer.MakeCommit())
	}
	require.Equal(s.t, command.StatusApplied, status)
}

func TestDroppedRewindJobIsOneTransaction(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		t.Run(fmt.Sprint("restore=", isRestore), func(t *testing.T) {
			var expected shardContents
			commitEntries := func(s *reconciledShard, first base.Epoch) {
				version := s.commitTransaction(s.makePut("account-debit0", 0)).Response.Result.Version
				if expected = s.readContents(); isRestore {
					first = 0
				}
				s.commitRewindJob("account", first, command.RewindWrite{Write: s.makePut("account-credit0", 0)},
					command.RewindWrite{Write: command.Write{Key: s.makeKey("account-debit0"), Delete: true}, ReplacedVersion: version})
				if !isRestore {
					expected = s.readContents()
				}
			}
			runDroppedRevertTest(t, commitEntries, func(s *reconciledShard, file []byte) {
				summary, err := s.tryApply(file, false)
				require.NoError(t, err)
				require.Equal(t, 2, summary.AppliedCount+len(summary.Conflicts))
				require.Equal(t, isRestore, slices.Contains(s.applyExport(file), reconcile.ReasonRestoreDropped))
				require.Equal(t, expected, s.readContents())
			})
		})
	}
}
