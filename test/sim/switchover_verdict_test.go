package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// runStalledSwitchover runs script after the sites have exchanged their roles. The controller leader and the shard
// leaders are still in east, so that site goes on in async without west.
func runStalledSwitchover(t *testing.T, name string, script func(t *testing.T, c *Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runScenario(t, Options{Seed: *firstSeed, ShardCount: 3}, func(c *Cluster) {
			c.WaitUntilSettled()
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.RunFor(2 * time.Second)
			c.startSwitchoverWithoutWestControllers()
			script(t, c)
		})
	})
}

func writeInAsync(t *testing.T, c *Cluster) {
	c.waitForState(2)
	write := c.NewPut(0, 1)
	c.RunOperations(availabilityTimeout, write)
	require.EqualValues(t, 2, write.Response.StateID)
}

func TestVerdictAfterSiteLossInSwitchover(t *testing.T) {
	runStalledSwitchover(t, "only the survivors activated async", func(t *testing.T, c *Cluster) {
		evidence := c.DestroySite(west)
		writeInAsync(t, c)
		report, lost := c.Promote(evidence)
		require.Empty(t, lost)
		require.Equal(t, failover.BasisAttested, report.Basis)
		require.EqualValues(t, 1, report.HighestFencedSiteStateId)
		c.ReportState(east, 1, 2)
		c.Rejoin(west)
		c.Converge()
		require.Equal(t, failover.VerdictNoDataLoss, c.ReadPlan().Report.Verdict)
	})
	runStalledSwitchover(t, "a delayed frame reaches a returning disk", func(t *testing.T, c *Cluster) {
		evidence := c.DestroySite(west)
		c.Network.GetExtraDelay = func(frame *Frame) time.Duration { return time.Duration(frame.To.Spec.Site) * 3 * time.Second }
		writeInAsync(t, c)
		c.RunFor(time.Second)
		c.Promote(evidence)
		c.RestoreSite(west)
		c.RunFor(3*time.Second + 2*recordDelay)
		require.Equal(t, failover.VerdictNoDataLoss, c.ReadPlan().Report.Verdict)
	})
	runStalledSwitchover(t, "a survivor is missing", func(t *testing.T, c *Cluster) {
		evidence := c.DestroySite(west)
		writeInAsync(t, c)
		c.FindLeader(0).holdDown()
		report, _ := c.Promote(evidence)
		require.Len(t, report.Shards, c.Options.ShardCount)
	})
	runStalledSwitchover(t, "a heartbeat refutes the stop time", func(t *testing.T, c *Cluster) {
		evidence := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		heal := c.dropCrossSiteFrames()
		writeInAsync(t, c)
		heal()
		c.RunFor(time.Second)
		c.DestroySite(west)
		report, _ := c.Promote(evidence)
		require.Equal(t, []uint64{2}, report.PossiblyMissingStateIds)
	})
	runStalledSwitchover(t, "a returning disk refutes the stop time", func(t *testing.T, c *Cluster) {
		evidence := failover.FenceOptions{ClusterName: ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		c.Network.Filter = func(frame *Frame) bool { return frame.From.Spec.Site == east || frame.To.Spec.Site == west }
		writeInAsync(t, c)
		c.RunFor(time.Second)
		c.DestroySite(west)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		require.Equal(t, failover.VerdictNoDataLoss, report.Verdict)
		c.RestoreSite(west)
		c.RunFor(2 * recordDelay)
		require.Equal(t, []uint64{2}, c.ReadPlan().Report.PossiblyMissingStateIds)
	})
}

// startSwitchoverWithoutWestControllers makes west the primary site while its controllers are down.
func (c *Cluster) startSwitchoverWithoutWestControllers() {
	for _, p := range c.GetControllers() {
		if p.Spec.Site == west {
			p.holdDown()
		}
	}
	c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: SiteNames[west]})
	c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == west })
}
