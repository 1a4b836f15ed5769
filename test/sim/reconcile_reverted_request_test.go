package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

// retryAfterUndoneRevert returns the result of a retry whose first execution an undone revert has brought back. Its second
// execution was dropped, reapplied, and removed by that undo.
func (s *reconciledShard) retryAfterUndoneRevert() command.Result {
	beforeWrite := s.CreateSnapshot(time.Minute).Epoch
	original := s.commitTransaction(s.makeAddition("balance0", 100))
	beforeRevert := s.CreateSnapshot(time.Minute).Epoch
	s.commitRewind("balance", beforeWrite, true, command.Write{Key: s.makeKey("balance0"), Delete: true})
	restoreLink := s.cutLinkUntilAsync()
	require.False(s.t, s.retryTransaction(original).Replayed)
	s.promoteAfterLoss(east, heldPromotion)
	restoreLink()
	file, _ := s.exportDisks(s.GetSiteNodes(east)...)
	require.Empty(s.t, s.applyExport(file))
	s.ResumeWrites()
	require.True(s.t, s.retryTransaction(original).Replayed)
	s.commitRewind("balance", beforeRevert, true, command.Write{Key: s.makeKey("balance0"), Value: []byte("100")})
	return s.retryTransaction(original)
}

func TestApplyKeepsRecordOfRevertedWrite(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		require.True(t, s.retryAfterUndoneRevert().Replayed)
		require.Equal(t, "100", s.readValue("balance0"))
	})
}
