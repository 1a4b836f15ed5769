package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/failover"
)

func TestLeaseRefutesFalseClientReport(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, _ *Process) {
		c.RunFor(recordDelay)
		c.ReportState(west, 1, 2)
		report, _ := c.Promote(c.DestroySite(east))
		requireVerdict(t, report)
	})
}

// State 2 never began, but nothing tells this report from a true one.
func TestKnownIssueFalseClientReportAmendsVerdict(t *testing.T) {
	runWithoutCheckpoints(t, func(c *Cluster, _ *Process) {
		c.RunFor(recordDelay)
		report, _ := c.Promote(c.DestroySite(east))
		requireVerdict(t, report)
		c.ReportState(west, 1, 2)
		verdict := c.ReadPlan().Report.Verdict
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, failover.VerdictNoDataLoss, verdict) })
	})
}
