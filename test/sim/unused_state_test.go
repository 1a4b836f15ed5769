package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// The controllers commit async just before the fence stops every storage node, none of which has heard of that state.
func TestStateThatNoNodeUsedAmendsNothing(t *testing.T) {
	runPromotionSchedule(t, func(c *Cluster, _, _, _, _ *Process) {
		healLink := c.dropCrossSiteFrames()
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration {
			if frame.Header.StateID > 1 && frame.To.GetNode() != nil {
				return 200 * time.Millisecond
			}
			return 0
		}
		c.waitForState(2)
		report, _ := c.Promote(noEvidence)
		require.Equal(t, failover.VerdictNoDataLoss, report.Verdict)
		c.Network.GetExtraDelay = nil
		healLink()
		c.RunFor(10 * time.Second)
		require.Empty(t, c.ReadPlan().Report.Amendments)

		c.AllowsRebuilds = true
		c.RunAdmin(&twinkvv1.RejoinRequest{}) // It needs no export.
		c.WaitUntilSettled()
		require.Empty(t, c.ReadPlan().Report.Amendments)
	})
}
