package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// retainUncommittedCommand lets a leader send uncommitted to the learner alone. The next leader serves runSuccessor, and
// the promotion then retains the learner's log.
func (s *reconciledShard) retainUncommittedCommand(uncommitted *Operation, runSuccessor func()) {
	s.RunFor(time.Second)
	layout := s.GetLayout(0)
	s.Network.Block(layout[:1], layout[1:3])
	s.Network.Block(layout[1:3], layout[3:])
	s.SubmitAttempt(layout[0], uncommitted)
	s.RunFor(200 * time.Millisecond)
	layout[0].holdDown()
	layout[3].Pause()
	s.Network.Block(s.GetSite(east), []*Process{s.findSpareSecondary(layout[2], layout[3])})
	runSuccessor()
	layout[2].holdDown()
	layout[3].Resume()
	s.promoteAfterLoss(east, heldPromotion)
}

func (s *reconciledShard) newTransfer(destination string, amount int64) *Operation {
	return s.NewWrite(0, command.Command{Writes: []command.Write{s.makeAddition("source0", -amount), s.makeAddition(destination, amount)}})
}

func TestDroppedWriteDoesNotReplacePartOfUncommittedTransaction(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makeAddition("source0", 100))
		s.retainUncommittedCommand(s.newTransfer("first0", 70), func() { s.RunOperations(time.Minute, s.newTransfer("second0", 60)) })
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, s.applyExport(file))
		require.Equal(t, []string{"30", "70", ""}, []string{s.readValue("source0"), s.readValue("first0"), s.readValue("second0")})
	})
}

// The uncommitted transaction closes an account and pays out its balance. A dropped update must not open it again.
func TestDroppedWriteDoesNotRecreateKeyOfUncommittedDelete(t *testing.T) {
	for name, newUpdate := range map[string]func(s *reconciledShard, source command.Condition) *Operation{
		"addition": func(s *reconciledShard, _ command.Condition) *Operation { return s.newTransfer("second0", 60) },
		"condition": func(s *reconciledShard, source command.Condition) *Operation {
			return s.NewWrite(0, command.Command{Conditions: []command.Condition{source}, Writes: []command.Write{s.makePut("source0", 0)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				source := command.Condition{Key: s.makeKey("source0")}
				source.Version = s.commitTransaction(s.makeAddition("source0", 100)).Response.Result.Version
				closure := s.NewWrite(0, command.Command{Writes: []command.Write{{Key: source.Key, Delete: true}, s.makeAddition("first0", 100)}})
				s.retainUncommittedCommand(closure, func() {
					s.RunOperations(time.Minute, newUpdate(s, source))
					s.commitTransaction(s.makeAddition("created0", 5), s.makePut("receipt0", 0))
				})
				file, _ := s.exportDisks(s.GetSiteNodes(east)...)
				reasons := s.applyExport(file)
				require.Equal(t, []string{"", "100", "5"}, []string{s.readValue("source0"), s.readValue("first0"), s.readValue("created0")})
				require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, reasons)
			})
		})
	}
}

// A rejection is no write, so the file has nothing that could conflict with the transaction that the promotion revived.
func TestExportNamesRetainedTransactionThatOldSiteRejected(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makeAddition("source0", 100))
		debit := s.newTransfer("first0", 70)
		s.retainUncommittedCommand(debit, func() {
			s.commitTransaction(command.Write{Key: s.makeKey("source0"), Delete: true})
			require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(debit).Status)
		})
		_, summary := s.exportDisks(s.GetSiteNodes(east)...)
		revived := base.ComputeVersion(debit.Attempts[0].Entry.Term, debit.Attempts[0].Entry.Index)
		require.Equal(t, []reconcile.Divergence{{First: revived, Last: revived}}, summary.Divergences)
	})
}

// Only the disk of a deposed leader is readable. Its log ends with a debit whose retry the next leader has rejected.
func TestExportWithoutMajorityAppliesNoUncommittedWrite(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		others, deposed := []*Process{s.waitForThirdVoter(), s.GetLayout(0)[1]}, s.FindLeader(0)
		s.commitTransaction(s.makeAddition("source0", 100))
		s.RunFor(time.Second)
		require.NoError(t, deposed.Storage.State.GetEngine().Flush()) // The disk then shows that the credit committed.
		s.Network.Block([]*Process{deposed}, others)
		debit := s.newTransfer("first0", 70)
		s.SubmitAttempt(deposed, debit)
		s.RunFor(50 * time.Millisecond)
		deposed.holdDown()
		s.commitTransaction(s.makeAddition("source0", -60), s.makeAddition("second0", 60))
		require.Equal(t, command.StatusOutOfBounds, s.retryTransaction(debit).Status)
		s.promoteAfterLoss(east, heldPromotion)

		file, summary := s.exportDisks(deposed)
		reasons := s.applyExport(file)
		require.Equal(t, 1, s.requireWholeState())
		require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, reasons)
		require.ErrorAs(t, errors.Join(summary.Unreadable...), new(*reconcile.PartialShardError))
		s.requireFullRecovery(s.GetSiteNodes(east)...)
	})
}
