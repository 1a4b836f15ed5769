package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// newConditionalPut puts the key name if conditionName has requiredVersion.
func (s *reconciledShard) newConditionalPut(name, conditionName string, requiredVersion base.Version) *Operation {
	conditions := []command.Condition{{Key: s.makeKey(conditionName), Version: requiredVersion}}
	return s.NewWrite(0, command.Command{Conditions: conditions, Writes: []command.Write{s.makePut(name, 0)}})
}

func (s *reconciledShard) commitConditionalPut(name, conditionName string, requiredVersion base.Version) {
	operation := s.newConditionalPut(name, conditionName, requiredVersion)
	s.RunOperations(time.Minute, operation)
	require.Equal(s.t, command.StatusApplied, operation.Response.Result.Status)
}

// discardLogEntries leaves the primary site with the keys and the history of the shard, and none of its entries.
func (s *reconciledShard) discardLogEntries() {
	s.waitForThirdVoter()
	for slot := range 2 {
		s.rebuildNode(s.GetLayout(0)[slot])
		s.RunFor(10 * time.Second)
	}
	s.waitForThirdVoter().WipeDisk()
}

// writeLoss runs commitWrites, takes its writes back in a promotion without held writes, and returns their export.
type writeLoss func(s *reconciledShard, commitWrites func()) []byte

func runForEachExportKind(t *testing.T, script func(*reconciledShard, writeLoss), omittedKinds ...string) {
	t.Parallel()
	dropWrites := func(s *reconciledShard, commitWrites func()) []byte {
		defer s.cutLinkUntilAsync()()
		commitWrites()
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		return file
	}
	for name, loseWrites := range map[string]writeLoss{
		"dropped": dropWrites,
		"merged": func(s *reconciledShard, commitWrites func()) []byte {
			file := dropWrites(s, func() {
				commitWrites()
				s.discardLogEntries()
			})
			require.Contains(s.t, string(file), `"merged"`)
			return file
		},
		"removed": func(s *reconciledShard, commitWrites func()) []byte {
			s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
			s.RunFor(4 * time.Second)
			s.WaitBetweenSnapshotRounds()
			commitWrites()
			s.RunFor(100 * time.Millisecond)
			file := s.exportRemoval()
			s.ResumeWrites()
			return file
		},
	} {
		if slices.Contains(omittedKinds, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				s.CreateSnapshot(time.Minute)
				script(s, loseWrites)
			})
		})
	}
}

func TestChangedConditionKeyIsConflict(t *testing.T) {
	runForEachExportKind(t, func(s *reconciledShard, loseWrites writeLoss) {
		s.commitTransaction(s.makePut("order0", 0))
		file := loseWrites(s, func() { s.commitConditionalPut("paid0", "canceled0", 0) })
		s.commitTransaction(s.makePut("canceled0", 0))
		require.Equal(s.t, []reconcile.Reason{reconcile.ReasonKeyChanged}, s.applyExport(file))
		require.Empty(s.t, s.readValue("paid0"))
	})
}

// The order is canceled because its hold has expired and it is not paid. That expiry is no conflict of the payment.
func TestWriteOfKeyInLaterConditionIsConflict(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		hold := s.makePut("hold0", 0)
		hold.Expiry = command.MakeExpiry(15*time.Second, time.Time{})
		holdVersion := s.commitTransaction(hold).Response.Result.Version
		s.cutLinkUntilAsync()
		s.commitConditionalPut("paid0", "hold0", holdVersion)
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		s.RunFor(30 * time.Second)
		require.Empty(t, s.readContents())
		s.commitConditionalPut("canceled0", "paid0", 0)
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(t, []reconcile.Reason{reconcile.ReasonKeyInCondition}, s.applyExport(file))
		require.Empty(t, s.readValue("paid0"))
	})
}

func TestUnchangedConditionKeyIsNeitherConflictNorWritten(t *testing.T) {
	runForEachExportKind(t, func(s *reconciledShard, loseWrites writeLoss) {
		order := s.commitTransaction(s.makePut("order0", 0)).Response.Result.Version
		expected := s.readValue("order0")
		file := loseWrites(s, func() { s.commitConditionalPut("paid0", "order0", order) })
		s.commitTransaction(s.makePut("unrelated0", 0))
		require.Empty(s.t, s.applyExport(file))
		require.NotEmpty(s.t, s.readValue("paid0"))
		require.Equal(s.t, expected, s.readValue("order0"))
	})
}

func TestWriteIsNotAppliedWithoutItsCause(t *testing.T) {
	runForEachExportKind(t, func(s *reconciledShard, loseWrites writeLoss) {
		s.commitTransaction(s.makePut("limit0", 0))
		file := loseWrites(s, func() {
			approval := s.commitTransaction(s.makePut("approval0", 0), s.makePut("limit0", 0))
			s.commitConditionalPut("payment0", "approval0", approval.Response.Result.Version)
		})
		s.commitTransaction(s.makePut("limit0", 0))
		require.NotEmpty(s.t, s.applyExport(file))
		require.Len(s.t, s.readContents(), 1)
	})
}

func TestDivergedConditionKeyIsConflictWithHeldWrites(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.retainUncommittedCommand(s.newConditionalPut("canceled0", "paid0", 0), func() {
			s.commitConditionalPut("paid0", "canceled0", 0)
			s.commitConditionalPut("paid1", "canceled1", 0)
		})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		require.Equal(s.t, []reconcile.Reason{reconcile.ReasonKeyDiverged}, s.applyExport(file))
		require.NotEmpty(s.t, s.readValue("paid1"))
		require.Len(s.t, s.readContents(), 2)
	})
}

func TestExpirationIsNoConflict(t *testing.T) {
	runForEachExportKind(t, func(s *reconciledShard, loseWrites writeLoss) {
		writes := []command.Write{s.makePut("session0", 0), s.makePut("lock0", 0)}
		for index := range writes {
			writes[index].Expiry = command.MakeExpiry(15*time.Second, time.Time{})
		}
		s.commitTransaction(writes...)
		file := loseWrites(s, func() {
			s.RunFor(20 * time.Second)
			require.Empty(s.t, s.readContents())
			s.commitTransaction(s.makePut("lock0", 0), s.makePut("payment0", 0))
		})
		s.commitTransaction(s.makePut("session0", 0))
		require.Empty(s.t, s.applyExport(file))
		require.Equal(s.t, s.getLastState(), s.readContents())
	}, "removed") // A snapshot would follow the expiration. Package kv has TestRemovalOmitsExpirations.
}

func TestRerunNamesSameConflictingKey(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.cutLinkUntilAsync()
		s.commitTransaction(s.makePut("first0", 0), s.makePut("second0", 0))
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		for _, changedName := range []string{"second0", "first0"} {
			s.commitTransaction(s.makePut(changedName, 0))
			summary, err := s.tryApply(file, false)
			require.NoError(t, err)
			require.Equal(t, s.makeKey("second0"), summary.Conflicts[0].Key)
		}
	})
}
