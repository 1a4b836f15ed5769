package promotion

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// forgottenOutageCount takes more states than a promotion of cluster version 3 skips.
const forgottenOutageCount = 37

func runMaintenanceOutages(c *sim.Cluster, count base.StateID) {
	for outage := range count {
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{Enabled: true})
		simtest.WaitForState(c, 3*outage+2)
		c.RunAdmin(&twinkvv1.SetMaintenanceRequest{})
		c.WaitUntilSettled()
	}
}

// promoteOldDisks promotes west from disks that have forgotten 37 outages. It returns the state ID of a lost write.
func promoteOldDisks(c *sim.Cluster, t *testing.T) (report *twinkvv1.PromotionReport, lostStateID uint64) {
	c.WaitUntilSettled()
	rollBack := c.ScheduleRollback(0)
	runMaintenanceOutages(c, forgottenOutageCount)
	write := c.NewPut(0, 0)
	c.RunOperations(time.Second, write)
	c.DestroySite(simtest.East)
	simtest.CutPowerOfAll(c.GetControllers())
	c.RunFor(2 * sim.MaxRetransmissionTime)
	rollBack(simtest.West)
	_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
	require.NoError(t, err)
	report, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
	require.NoError(t, err)
	require.True(t, report.LaterStatesPossiblyMissing)
	require.Greater(t, uint64(write.Response.StateID), report.HighestAckedStateId)
	require.False(t, sim.ContainsVersion(write.Response, report.Shards[0].RetainedVersions...))
	return report, uint64(write.Response.StateID)
}

func rejoinAfterOldDisks(c *sim.Cluster, t *testing.T) {
	c.RestoreSite(simtest.West)
	c.RestoreSite(simtest.East)
	c.RunFor(2 * sim.RecordDelay)
	require.True(t, c.ReadPlan().Report.LaterStatesPossiblyMissing)
	c.Rejoin(simtest.East)
}

func TestPromotionOfOldDisksReusesNoStateID(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		report, lostStateID := promoteOldDisks(c, t)
		require.Greater(t, report.StateId, lostStateID, "I5")
		c.RestoreSite(simtest.West)
		c.CheckPromotion(report)
		c.ReportState(simtest.West, 1, base.StateID(report.StateId-1))
		require.Less(t, len(c.ReadPlan().Report.PossiblyMissingStateIds), 200, "an amendment must not list the gap")
		rejoinAfterOldDisks(c, t)
		c.WaitUntilSettled()
		second, lost := c.Promote(c.DestroySite(simtest.West))
		require.Equal(t, verdict.NoDataLoss, second.Verdict)
		require.Empty(t, lost)
		require.Equal(t, report.SkippedStateIds[0].String(), second.SkippedStateIds[0].String())
		require.Len(t, second.SkippedStateIds, 1)
	})
}

// The rejoined site has no log of the shard yet, so its report names the states of both generations.
func TestLaterReportOmitsSkippedStateIDs(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		first, _ := promoteOldDisks(c, t)
		require.Len(t, first.SkippedStateIds, 1)
		c.RestoreSite(simtest.West)
		c.CheckPromotion(first)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane != env.LaneBulk }
		rejoinAfterOldDisks(c, t)
		for _, p := range c.GetControllers() {
			p.Kill()
			p.Start()
		}
		c.RunFor(5 * time.Second)
		evidence := c.DestroySite(simtest.West)
		evidence.ConfirmDataLoss = sim.ClusterName
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		second, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{ConfirmDataLoss: sim.ClusterName})
		require.NoError(t, err)
		require.Subset(t, second.PossiblyMissingStateIds, []uint64{1, first.SkippedStateIds[0].First - 1, first.StateId})
		require.Less(t, len(second.PossiblyMissingStateIds), 200)
		require.Contains(t, second.Summary, fmt.Sprintf("%d through %d (skipped)", first.SkippedStateIds[0].First, first.StateId-1))
		c.Network.Filter = nil
		c.CheckPromotion(second)
	})
}

// No client writes during the forgotten outages, so the highest acknowledged state ID is below those in use.
func TestStatedStateIDDoesNotLimitSkip(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		write := c.NewPut(0, 0)
		c.RunOperations(time.Second, write)
		rollBack := c.ScheduleRollback(0)
		runMaintenanceOutages(c, forgottenOutageCount)
		c.DestroySite(simtest.East)
		simtest.CutPowerOfAll(c.GetControllers())
		c.RunFor(2 * sim.MaxRetransmissionTime)
		rollBack(simtest.West)
		evidence := simtest.NoEvidence
		evidence.HighestAckedStateID = write.Response.StateID
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.False(t, report.LaterStatesPossiblyMissing)
		require.Greater(t, report.StateId, uint64(3*forgottenOutageCount+1), "I5")
		c.RestoreSite(simtest.West)
		c.CheckPromotion(report)
	})
}
