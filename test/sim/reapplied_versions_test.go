package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// A retry of a reapplied write is acknowledged with its first version, so a second report must decide that version.
func TestReportDecidesVersionsOfReappliedWrites(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"retained", "dropped", "removed"} {
		t.Run(fmt.Sprint("outcome=", outcome), func(t *testing.T) {
			runForEachExportKind(t, func(s *reconciledShard, loseWrites writeLoss) {
				earlier, payment := s.commitTransaction(s.makePut("earlier0", 0)), (*Operation)(nil)
				file := loseWrites(s, func() { payment = s.commitTransaction(s.makePut("payment0", 0)) })
				s.Rejoin(east)
				s.WaitUntilSettled()
				later := s.commitTransaction(s.makePut("later0", 0))
				s.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
				s.RunFor(4 * time.Second)
				if s.WaitBetweenSnapshotRounds(); outcome == "dropped" {
					s.Network.CutLink()
				}
				require.Empty(s.t, s.applyExport(file))
				require.True(s.t, s.retryTransaction(payment).Replayed)
				s.RunFor(100 * time.Millisecond)
				var options failover.PromoteOptions
				if outcome == "removed" {
					options.CreateExport = removalRecorder{}.createExport
				}
				s.promoteAfterLoss(west, options)
				require.Equal(s.t, outcome == "retained", s.readValue("payment0") != "")
				require.Equal(s.t, []bool{true, outcome == "retained", true},
					[]bool{s.isReportedAsRetained(earlier), s.isReportedAsRetained(payment), s.isReportedAsRetained(later)})
			}, "merged")
		})
	}
}
