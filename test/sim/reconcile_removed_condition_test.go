package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestRemovedConditionKeepsLaterKey(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		s.RunFor(4 * time.Second)
		s.WaitBetweenSnapshotRounds()
		s.commitConditionalPut("balance0", "hold0", 0)
		s.commitExpiringHold(time.Hour)
		require.Equal(t, command.StatusApplied, s.commitTransaction(s.makePut("balance0", 0)).Response.Result.Status)
		require.NotEmpty(t, s.readValue("hold0"))
		s.RunFor(100 * time.Millisecond)
		file := s.exportRemoval()
		require.Empty(t, s.readContents())
		require.Empty(t, s.applyExport(file))
		require.NotEmpty(t, s.readValue("balance0"))
		require.NotEmpty(t, s.readValue("hold0"))
	})
}
