package simtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
)

var NoEvidence = promotion.FenceOptions{ClusterName: sim.ClusterName}

// RunDisasterTest runs script on a settled cluster under load, and then checks rejoin and convergence.
func RunDisasterTest(t *testing.T, script func(c *sim.Cluster)) {
	t.Parallel()
	RunScenario(t, sim.Options{Seed: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.StartClients(3, 100*time.Millisecond)
		c.RunFor(time.Second)
		script(c)
		c.Network.Filter = nil
		c.RestoreSite(West)
		c.Rejoin(East)
		c.Converge()
	})
}

func RequireVerdict(t *testing.T, report *twinkvv1.PromotionReport, missingIDs ...uint64) {
	t.Helper()
	expected := verdict.NoDataLoss
	if len(missingIDs) > 0 {
		expected = verdict.PossibleDataLoss
	}
	require.Equal(t, expected, report.Verdict, "%v", report)
	require.Equal(t, missingIDs, report.PossiblyMissingStateIds, "%v", report)
}

// RunPromotionSchedule is RunSchedule for a script that destroys the primary site and promotes.
func RunPromotionSchedule(t *testing.T, script func(c *sim.Cluster, a, b, s, l *sim.Process)) {
	RunSchedule(t, func(c *sim.Cluster, a, b, s, l *sim.Process) {
		script(c, a, b, s, l)
		c.Network.Filter = nil
		c.RestoreSite(West)
		c.Rejoin(East)
	})
}

// PromoteAndRejoin leaves west as the primary site of generation 2, in sync.
func PromoteAndRejoin(c *sim.Cluster) {
	c.WaitUntilSettled()
	RunPuts(c, 3)
	c.Promote(c.DestroySite(East))
	c.Rejoin(East)
	c.WaitUntilSettled()
	RunPuts(c, 3)
}
