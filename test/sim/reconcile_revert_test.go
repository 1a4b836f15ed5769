package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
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
		s.cutLinkUntilAsync()
		commitEntries(s, first)
		s.promoteAfterLoss(east, heldPromotion)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		script(s, file)
	})
}

func TestInterruptedApplyOfRevertIsListedUntilCompleted(t *testing.T) {
	commitEntries := func(s *reconciledShard, first base.Epoch) {
		var writes []command.Write
		for index := range largeKeyCount {
			writes = append(writes, s.makePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
		}
		s.commitRewind("large", first, true, writes...)
	}
	runDroppedRevertTest(t, commitEntries, func(s *reconciledShard, file []byte) {
		sentSize := 0
		s.beforeStep = func(request *failoverpb.Request) bool {
			isKilled := sentSize > command.MaxValueSize/2
			sentSize += proto.Size(request)
			return isKilled
		}
		_, err := s.tryApply(file, false)
		require.Error(t, err)
		s.beforeStep = nil
		require.Less(t, len(s.readContents()), largeKeyCount)
		require.Equal(t, []base.ShardID{0}, s.listPartlyAppliedShards())
		s.requireLargeTransaction(file)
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
				require.Empty(t, s.listPartlyAppliedShards())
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
		split := bytes.LastIndexByte(file[:bytes.Index(file, []byte("account-credit0"))], '\n') + 1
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
