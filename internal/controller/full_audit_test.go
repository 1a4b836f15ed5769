package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/test/sim"
)

func TestPromotionAdoptsLatestOfFullAuditLogs(t *testing.T) {
	runScenario(t, sim.Options{NodeCount: 2, ShardCount: 1}, func(t *testing.T, c *sim.Cluster) {
		for index := range int64(10_010) {
			_, err := callAdmin(c, c.GetNodes()[0], &twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{RepairAfterMs: 300_001 + index}})
			require.NoError(t, err)
		}
		c.RunFor(time.Second)
		outdated := listControllers(c, west)[0]
		outdated.Kill()
		c.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{LinkBudgetPercent: 33}})
		c.RunFor(time.Second)
		evidence := c.DestroySite(east)
		c.RunFor(time.Second)
		outdated.Start()
		c.RunFor(3 * time.Second)
		c.Promote(evidence)
		waitForStatus(t, c, west, "the new group", 3*time.Second, func(status *twinkvv1.Status) bool { return status.AwaitingRejoin })
		events := c.RunAdmin(&twinkvv1.GetHistoryRequest{}).(*twinkvv1.GetHistoryResponse).Events
		detail := events[len(events)-2].Detail
		require.True(t, strings.HasSuffix(detail, " to 33"), detail)
	})
}
