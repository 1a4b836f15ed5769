package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// retainUncommittedCommand lets a leader send uncommitted to the learner alone. The next leader serves runSuccessor, and
// the promotion then retains the learner's log.
func retainUncommittedCommand(s *simtest.ReconciledShard, uncommitted *sim.Operation, runSuccessor func()) {
	s.RunFor(time.Second)
	layout := s.GetLayout(0)
	s.Network.Block(layout[:1], layout[1:3])
	s.Network.Block(layout[1:3], layout[3:])
	simtest.EndRelay(layout[0])
	s.SubmitAttempt(layout[0], uncommitted)
	s.RunFor(200 * time.Millisecond)
	layout[0].HoldDown()
	layout[3].Pause()
	s.Network.Block(s.GetSite(simtest.East), []*sim.Process{simtest.FindSpareSecondary(s.Cluster, layout[2], layout[3])})
	runSuccessor()
	layout[2].HoldDown()
	layout[3].Resume()
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
}

func newTransfer(s *simtest.ReconciledShard, destination string, amount int64) *sim.Operation {
	return s.NewWrite(0, command.Command{Writes: []command.Write{s.MakeAddition("source0", -amount), s.MakeAddition(destination, amount)}})
}

func TestDroppedWriteDoesNotReplacePartOfUncommittedTransaction(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakeAddition("source0", 100))
		retainUncommittedCommand(s, newTransfer(s, "first0", 70), func() { s.RunOperations(time.Minute, newTransfer(s, "second0", 60)) })
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonOutOfBounds}, s.ApplyExport(file))
		require.Equal(t, []string{"30", "70", ""}, []string{readValue(s, "source0"), readValue(s, "first0"), readValue(s, "second0")})
	})
}

// The uncommitted transaction closes an account and pays out its balance. A dropped update must not open it again.
func TestDroppedWriteDoesNotRecreateKeyOfUncommittedDelete(t *testing.T) {
	for name, newUpdate := range map[string]func(s *simtest.ReconciledShard, source command.Condition) *sim.Operation{
		"addition": func(s *simtest.ReconciledShard, _ command.Condition) *sim.Operation {
			return newTransfer(s, "second0", 60)
		},
		"condition": func(s *simtest.ReconciledShard, source command.Condition) *sim.Operation {
			return s.NewWrite(0, command.Command{Conditions: []command.Condition{source}, Writes: []command.Write{s.MakePut("source0", 0)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				source := command.Condition{Key: s.MakeKey("source0")}
				source.Version = s.CommitTransaction(s.MakeAddition("source0", 100)).Response.Result.Version
				closure := s.NewWrite(0, command.Command{Writes: []command.Write{{Key: source.Key, Delete: true}, s.MakeAddition("first0", 100)}})
				retainUncommittedCommand(s, closure, func() {
					s.RunOperations(time.Minute, newUpdate(s, source))
					s.CommitTransaction(s.MakeAddition("created0", 5), s.MakePut("receipt0", 0))
				})
				file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
				reasons := s.ApplyExport(file)
				require.Equal(t, []string{"", "100", "5"}, []string{readValue(s, "source0"), readValue(s, "first0"), readValue(s, "created0")})
				require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, reasons)
			})
		})
	}
}

// A rejection is no write, so the file has nothing that could conflict with the transaction that the promotion revived.
func TestExportNamesRetainedTransactionThatOldSiteRejected(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CommitTransaction(s.MakeAddition("source0", 100))
		debit := newTransfer(s, "first0", 70)
		retainUncommittedCommand(s, debit, func() {
			s.CommitTransaction(command.Write{Key: s.MakeKey("source0"), Delete: true})
			require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(debit).Status)
		})
		_, summary := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		revived := base.ComputeVersion(debit.Attempts[0].Entry.Term, debit.Attempts[0].Entry.Index)
		require.Equal(t, []reconcile.Divergence{{First: revived, Last: revived}}, summary.Divergences)
	})
}

// Only the disk of a deposed leader is readable. Its log ends with a debit whose retry the next leader has rejected.
func TestExportWithoutMajorityAppliesNoUncommittedWrite(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		simtest.CutLinkUntilAsync(s.Cluster)
		others, deposed := []*sim.Process{simtest.WaitForThirdVoter(s.Cluster), s.GetLayout(0)[1]}, s.FindLeader(0)
		s.CommitTransaction(s.MakeAddition("source0", 100))
		s.RunFor(time.Second)
		require.NoError(t, deposed.Storage.State.GetEngine().Flush()) // The disk then shows that the credit committed.
		s.Network.Block([]*sim.Process{deposed}, others)
		debit := newTransfer(s, "first0", 70)
		s.SubmitAttempt(deposed, debit)
		s.RunFor(50 * time.Millisecond)
		deposed.HoldDown()
		s.CommitTransaction(s.MakeAddition("source0", -60), s.MakeAddition("second0", 60))
		require.Equal(t, command.StatusOutOfBounds, s.RetryTransaction(debit).Status)
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)

		file, summary := s.ExportDisks(deposed)
		reasons := s.ApplyExport(file)
		require.Equal(t, 1, requireWholeState(s))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, reasons)
		require.ErrorAs(t, errors.Join(summary.Unreadable...), new(*reconcile.PartialShardError))
		s.RequireFullRecovery(s.GetSiteNodes(simtest.East)...)
	})
}

// loseSiteBeforeCommit promotes east in sync, after only west has appended the transactions of file.
func loseSiteBeforeCommit(s *simtest.ReconciledShard, file []byte) {
	var evidence promotion.FenceOptions
	var restoreLink func()
	isCut := false
	s.BeforeStep = func(request *failoverpb.Request) bool {
		if commands := request.GetReapply().GetCommands(); !isCut && len(commands) > 0 && bytes.Contains(commands[0].Data, []byte("job0")) {
			isCut = true
			restoreLink = s.Network.CutLink()
			s.Schedule(300*time.Millisecond, func() { evidence = s.DestroySite(simtest.West) })
			return false
		}
		return isCut
	}
	_, err := s.TryApply(file, false)
	require.Error(s.T, err)
	s.BeforeStep = nil
	_, err = promotion.FencePrimary(s.NewCoordinator(nil), evidence)
	require.NoError(s.T, err)
	_, err = promotion.PromoteSecondary(s.NewCoordinator(nil), simtest.HeldPromotion)
	require.NoError(s.T, err)
	require.Empty(s.T, s.ReadContents())
	restoreLink()
}

// exportUncommittedReapplications returns the exports of two promotions, of which the second interrupts the apply of file in sync.
func exportUncommittedReapplications(s *simtest.ReconciledShard) (file, secondFile []byte) {
	restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
	for range 3 {
		s.CommitTransaction(s.MakePut("job0", 0))
		s.CommitTransaction(command.Write{Key: s.MakeKey("job0"), Delete: true}, s.MakeAddition("counter0", 1))
	}
	s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
	restoreLink()
	file, _ = s.ExportDisks(s.GetSiteNodes(simtest.East)...)
	s.Rejoin(simtest.East)
	s.WaitUntilSettled()
	s.RunFor(5 * time.Second)
	loseSiteBeforeCommit(s, file)
	secondFile, _ = s.ExportDisks(s.GetSiteNodes(simtest.West)...)
	require.Contains(s.T, string(secondFile), "counter0")
	return file, secondFile
}

// The second promotion loses no acknowledged write, so both exports apply in full. The second has only uncommitted entries.
func TestUncommittedReapplicationsReturnOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint("order=", order), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				file, secondFile := exportUncommittedReapplications(s)
				for _, index := range order {
					require.Empty(t, s.ApplyExport([][]byte{file, secondFile}[index]))
					require.Equal(t, s.GetLastState(), s.ReadContents())
				}
			})
		})
	}
}

// The merged transaction has a reapplied write, and a client's write of a key whose dropped write never returned.
func TestClientWriteInSecondExportHidesNoDroppedWrite(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		s.CreateSnapshot(time.Minute)
		restoreLink := simtest.CutLinkUntilAsync(s.Cluster)
		s.CommitTransaction(s.MakePut("reapplied0", 0))
		s.CommitTransaction(s.MakeAddition("counter0", 5))
		s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		restoreLink()
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		rejoinAndCutLink(s)
		require.Empty(t, s.ApplyExport(file[:bytes.IndexByte(file, '\n')+1]))
		s.CommitTransaction(s.MakeAddition("counter0", 1))
		discardLogEntries(s)
		s.PromoteAfterLoss(simtest.West, simtest.HeldPromotion)
		secondFile, summary := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
		require.NotEmpty(t, summary.MergedShards)
		require.Empty(t, s.ApplyExport(secondFile))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonLaterPromotion}, s.ApplyExport(file))
		require.Equal(t, "1", readValue(s, "counter0"))
	})
}

// The third promotion drops the run that skipped the transactions of the second export.
func TestThirdExportOmitsSkippedTransactions(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportUncommittedReapplications(s)
		require.Empty(t, s.ApplyExport(file))
		s.Rejoin(simtest.West)
		s.WaitUntilSettled()
		simtest.CutLinkUntilAsync(s.Cluster)
		require.Empty(t, s.ApplyExport(secondFile))
		s.PromoteAfterLoss(simtest.East, simtest.HeldPromotion)
		thirdFile, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Empty(t, thirdFile)
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

func TestSecondExportContinuesAfterStartOfEarlierExport(t *testing.T) {
	for _, firstCount := range []int{1, 4} {
		t.Run(fmt.Sprint("count=", firstCount), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				file, secondFile := exportUncommittedReapplications(s)
				require.Empty(t, s.ApplyExport(bytes.Join(bytes.SplitAfter(file, []byte("\n"))[:firstCount+firstCount/2], nil)))
				require.Equal(t, s.States[firstCount], s.ReadContents())
				for _, next := range [][]byte{secondFile, file} {
					require.Empty(t, s.ApplyExport(next))
					require.Equal(t, s.GetLastState(), s.ReadContents())
				}
			})
		})
	}
}

// A merged transaction does not say whether its delete precedes the put in the first export.
func TestMergedSecondExportChangesNoKeyOfEarlierExport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, _ := exportUncommittedReapplications(s)
		require.Empty(t, s.ApplyExport(file))
		writes := append(makeLargeWrites(s), command.Write{Key: s.MakeKey("counter0"), Delete: true})
		merged := encodeExport(s, base.VersionsPerGeneration+1<<30, command.ReapplicationRules{IsMerged: true}, writes)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(merged))
		require.Equal(t, s.GetLastState(), s.ReadContents())
	})
}

// The client's sum lacks the addition that the first export puts back later.
func TestSecondExportDoesNotReplaceUnseenWriteOfEarlierExport(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		file, secondFile := exportUncommittedCommand(s, func() *sim.Operation {
			s.CommitTransaction(s.MakeAddition("counter0", 5))
			return s.NewWrite(0, command.Command{Writes: []command.Write{s.MakeAddition("counter0", 1)}})
		})
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.ApplyExport(secondFile))
		require.Equal(t, "5", readValue(s, "counter0"))
	})
}

// The exported sum lacks the uncommitted value, and a new sum would lack its ttl.
func TestDroppedAdditionKeepsUncommittedCounterWithTTL(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		put := command.Write{Key: s.MakeKey("quota0"), Value: []byte("5"), Expiry: command.Expiry{TTL: time.Hour.Milliseconds()}}
		retainUncommittedCommand(s, s.NewWrite(0, command.Command{Writes: []command.Write{put}}), func() { s.CommitTransaction(s.MakeAddition("quota0", 1)) })
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, s.ApplyExport(file))
		require.Equal(t, "5", readValue(s, "quota0"))
	})
}

// The first addition has a conflict in another key, so the counter is absent at the second. No uncommitted entry has deleted it.
// The put builds on a counter that has an uncommitted addition, whatever returns in between.
func TestDryRunPredictsAdditionsInDivergedShard(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		uncommitted := command.Command{Writes: []command.Write{s.MakePut("state0", 0), s.MakeAddition("balance0", 1)}}
		retainUncommittedCommand(s, s.NewWrite(0, uncommitted), func() {
			s.CommitTransaction(s.MakePut("state0", 0), s.MakeAddition("created0", 2))
			s.CommitTransaction(s.MakeAddition("created0", 4))
			s.CommitTransaction(s.MakeAddition("balance0", 8))
			s.CommitTransaction(s.MakePut("balance0", 0))
		})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged, reconcile.ReasonKeyChanged}, s.ApplyExport(file))
		require.Equal(t, []string{"4", "9"}, []string{readValue(s, "created0"), readValue(s, "balance0")})
	})
}

func TestAdditionFollowsRetryThatCreatedItsCounter(t *testing.T) {
	simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
		var retried *sim.Operation
		retainUncommittedCommand(s, s.NewWrite(0, command.Command{Writes: []command.Write{s.MakePut("state0", 0)}}), func() {
			retried = s.CommitTransaction(s.MakeAddition("created0", 2))
			s.CommitTransaction(s.MakeAddition("created0", 4))
		})
		file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
		s.ResumeWrites()
		require.Equal(t, command.StatusApplied, s.RetryTransaction(retried).Status)
		require.Empty(t, s.ApplyExport(file))
		require.Equal(t, "6", readValue(s, "created0"))
	})
}
