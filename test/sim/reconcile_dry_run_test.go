package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// applyAfterDivergence drops the transactions of runSuccessor in a promotion that retains an uncommitted write of another
// key. It returns the conflicts of a dry run, and those of the run that follows.
func (s *reconciledShard) applyAfterDivergence(runSuccessor func()) (predicted, actual []reconcile.Conflict) {
	s.retainUncommittedCommand(s.NewWrite(0, command.Command{Writes: []command.Write{s.makePut("unrelated0", 0)}}), runSuccessor)
	file, summary := s.exportDisks(s.GetSiteNodes(east)...)
	require.Len(s.t, summary.Divergences, 1)
	dryRun, err := s.tryApply(file, true)
	require.NoError(s.t, err)
	run, err := s.tryApply(file, false)
	require.NoError(s.t, err)
	return dryRun.Conflicts, run.Conflicts
}

// The dry run does not create the counter, whose absence at the second addition is not due to the retained entry.
func TestDryRunListsNoCreatedKeyAsDiverged(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makePut("unrelated0", 0))
		predicted, actual := s.applyAfterDivergence(func() {
			s.commitTransaction(s.makeAddition("balance0", 73))
			s.commitTransaction(s.makeAddition("balance0", -4))
		})
		require.Empty(t, actual)
		require.Equal(t, "69", s.readValue("balance0"))
		require.Empty(t, predicted)
	})
}

// The unconditional put replaces the retained value before the conditional one reads the key.
func TestDryRunListsNoReplacedKeyAsDiverged(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.commitTransaction(s.makePut("unrelated0", 0))
		predicted, actual := s.applyAfterDivergence(func() {
			s.commitConditionalPut("paid0", "unrelated0", s.commitTransaction(s.makePut("unrelated0", 0)).Response.Result.Version)
		})
		require.Empty(t, actual)
		require.Empty(t, predicted)
	})
}

// applyRepeatedDelete returns the conflicts of a run that deletes one key twice.
func (s *reconciledShard) applyRepeatedDelete() []reconcile.Conflict {
	s.commitTransaction(s.makePut("hold0", 0))
	deletion := command.Write{Key: s.makeKey("hold0"), Delete: true}
	predicted, actual := s.applyAfterDivergence(func() {
		s.commitTransaction(deletion, s.makeAddition("first0", 1))
		s.commitTransaction(deletion, s.makeAddition("second0", 1))
	})
	require.Empty(s.t, predicted)
	require.Equal(s.t, []string{"", "1"}, []string{s.readValue("hold0"), s.readValue("first0")})
	require.Equal(s.t, len(actual) == 0, s.readValue("second0") == "1", "the second transaction must be either applied or listed")
	return actual
}

func TestApplyRestoresRepeatedDeleteAfterDivergence(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) { require.Empty(t, s.applyRepeatedDelete()) })
}
