package promotion

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/proof"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// runStalledSwitchover runs script after the sites have exchanged their roles. The controller leader and the shard
// leaders are still in east, so that site goes on in async without west.
func runStalledSwitchover(t *testing.T, name string, script func(t *testing.T, c *sim.Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 3}, func(c *sim.Cluster) {
			c.WaitUntilSettled()
			c.RunOperations(time.Second, c.NewPut(0, 0))
			c.RunFor(2 * time.Second)
			simtest.StartSwitchoverWithoutWestControllers(c)
			script(t, c)
		})
	})
}

func writeInAsync(t *testing.T, c *sim.Cluster) {
	simtest.WaitForState(c, 2)
	write := c.NewPut(0, 1)
	c.RunOperations(sim.AvailabilityTimeout, write)
	require.EqualValues(t, 2, write.Response.StateID)
}

func TestVerdictAfterSiteLossInSwitchover(t *testing.T) {
	runStalledSwitchover(t, "only the survivors activated async", func(t *testing.T, c *sim.Cluster) {
		evidence := c.DestroySite(simtest.West)
		writeInAsync(t, c)
		report, lost := c.Promote(evidence)
		require.Empty(t, lost)
		require.Equal(t, verdict.BasisAttested, report.Basis)
		require.EqualValues(t, 1, report.HighestFencedSiteStateId)
		c.ReportState(simtest.East, 1, 2)
		c.Rejoin(simtest.West)
		c.Converge()
		require.Equal(t, verdict.NoDataLoss, c.ReadPlan().Report.Verdict)
	})
	runStalledSwitchover(t, "a delayed frame reaches a returning disk", func(t *testing.T, c *sim.Cluster) {
		evidence := c.DestroySite(simtest.West)
		c.Network.GetExtraDelay = func(frame *sim.Frame) time.Duration { return time.Duration(frame.To.Spec.Site) * 3 * time.Second }
		writeInAsync(t, c)
		c.RunFor(time.Second)
		c.Promote(evidence)
		c.RestoreSite(simtest.West)
		c.RunFor(3*time.Second + 2*sim.RecordDelay)
		require.Equal(t, verdict.NoDataLoss, c.ReadPlan().Report.Verdict)
	})
	runStalledSwitchover(t, "a survivor is missing", func(t *testing.T, c *sim.Cluster) {
		evidence := c.DestroySite(simtest.West)
		writeInAsync(t, c)
		c.FindLeader(0).HoldDown()
		report, _ := c.Promote(evidence)
		require.Len(t, report.Shards, c.Options.ShardCount)
	})
	runStalledSwitchover(t, "a heartbeat refutes the stop time", func(t *testing.T, c *sim.Cluster) {
		evidence := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		heal := c.DropCrossSiteFrames()
		writeInAsync(t, c)
		heal()
		c.RunFor(time.Second)
		c.DestroySite(simtest.West)
		report, _ := c.Promote(evidence)
		require.Equal(t, []uint64{2}, report.PossiblyMissingStateIds)
	})
	runStalledSwitchover(t, "a returning disk refutes the stop time", func(t *testing.T, c *sim.Cluster) {
		evidence := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		c.Network.Filter = func(frame *sim.Frame) bool {
			return frame.From.Spec.Site == simtest.East || frame.To.Spec.Site == simtest.West
		}
		writeInAsync(t, c)
		c.RunFor(time.Second)
		c.DestroySite(simtest.West)
		c.Network.Filter = nil
		report, _ := c.Promote(evidence)
		require.Equal(t, verdict.NoDataLoss, report.Verdict)
		c.RestoreSite(simtest.West)
		c.RunFor(2 * sim.RecordDelay)
		require.Equal(t, []uint64{2}, c.ReadPlan().Report.PossiblyMissingStateIds)
	})
}

// decodeDirective returns the directive in frame, or nil.
func decodeDirective(frame *sim.Frame) *controlpb.Directive {
	var envelope controlpb.Envelope
	if frame.Header.Kind != wire.KindControl || proto.Unmarshal(frame.Payload, &envelope) != nil {
		return nil
	}
	return envelope.Directive
}

// West's storage nodes miss the new primary site. They hear of it only with the async state of west's controllers.
func TestPromotionInMissedSwitchoverAcceptsTrueStopTime(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Second, c.NewPut(0, 0))
		c.RunFor(2 * time.Second)
		simtest.StartSwitchoverToWest(c)
		isWestPrimary := false
		c.Network.Filter = func(frame *sim.Frame) bool {
			isWestPrimary = isWestPrimary || decodeDirective(frame).GetTopology().GetPrimarySite() == uint32(simtest.West)
			return !isWestPrimary || !slices.Contains(c.GetSiteNodes(simtest.West), frame.To)
		}
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		c.RunFor(time.Second)
		require.Equal(t, simtest.West, c.GetControllerLeader().Spec.Site)
		evidence := c.DestroySite(simtest.East)
		c.RunFor(8 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.NoError(t, err)
		// After a directive, a node would report to the leader alone.
		c.Network.Filter = func(frame *sim.Frame) bool { return decodeDirective(frame) == nil }
		c.RunFor(500 * time.Millisecond)
		c.Network.Filter = nil
		c.RunFor(1500 * time.Millisecond)
		require.EqualValues(t, 2, c.GetSiteNodes(simtest.West)[0].GetNode().GetAgent().GetControllerEvidence().StateID)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.Empty(t, c.CheckPromotion(report))
	})
}

// East's controllers start async in step 1, and only west's controllers hear of it.
func TestControllerRefutesFalseStopTimeBeforePrimarySiteChanges(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		westNodes := c.GetSiteNodes(simtest.West)
		c.Network.Filter = func(frame *sim.Frame) bool { // Without west's reports, the switchover stays in step 1.
			return frame.Header.Kind != wire.KindControl || !slices.Contains(westNodes, frame.From)
		}
		_, err := c.GetSiteNodes(simtest.East)[0].CallAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		require.NoError(t, err) // The filter would drop a request through west.
		c.WaitUntil("east's node set in west", time.Minute, westNodes[0].GetNode().GetAgent().IsOtherSitePromotable)
		evidence := promotion.FenceOptions{ClusterName: sim.ClusterName, PrimaryStoppedAt: c.GetWallTime().Add(time.Nanosecond)}
		c.Network.Filter = func(frame *sim.Frame) bool {
			return !slices.Contains(westNodes, frame.To) && !slices.Contains(westNodes, frame.From)
		}
		writeInAsync(t, c)
		c.RunFor(time.Second)
		require.Equal(t, simtest.East, c.GetTopology().PrimarySite)
		c.DestroySite(simtest.East)
		c.RunFor(5 * time.Second)
		c.Network.Filter = nil
		c.RunFor(2 * time.Second)
		_, err = promotion.FencePrimary(c.NewCoordinator(nil), evidence)
		require.ErrorIs(t, err, proof.ErrEvidenceRefused)
		require.ErrorContains(t, err, "a controller has told")
		c.Promote(simtest.NoEvidence)
	})
}

// West's storage nodes keep their leases, but miss east's node set for a second, and then the new primary site.
func TestSwitchoverWaitsUntilNodesStoreOtherSiteSet(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, ShardCount: 3}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunFor(2 * time.Second)
		startedAt := c.GetWallTime()
		c.Network.Filter = func(frame *sim.Frame) bool {
			directive := decodeDirective(frame)
			isDropped := directive.GetOtherSiteSet() != nil && c.GetWallTime().Sub(startedAt) < time.Second ||
				directive.GetTopology().GetPrimarySite() == uint32(simtest.West)
			return !isDropped || !slices.Contains(c.GetSiteNodes(simtest.West), frame.To)
		}
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		evidence := c.DestroySite(simtest.East)
		coordinator := c.NewCoordinator(nil)
		coordinator.ConfirmNoPromotion = ""
		_, err := promotion.FencePrimary(coordinator, evidence)
		require.ErrorIs(t, err, promotion.ErrPromotionPossible)
		c.Network.Filter = nil
		c.Promote(evidence)
	})
}

// Both west replicas of cutShard fail during a switchover to west. East then completes snapshots that west lacks.
func TestConsistentPromotionDuringSwitchoverKeepsBothSitesWrite(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, NodeCount: 5, ShardCount: 12}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		u, cut := &simtest.UnevenCluster{Cluster: c, T: t, Removals: sim.RemovalRecorder{}}, c.GetLayout(0)
		failed := cut[topology.SlotSecondaryVoter:]
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.West]})
		c.WaitUntil("the new primary site", time.Minute, func() bool { return c.GetTopology().PrimarySite == simtest.West })
		for _, p := range failed {
			p.Kill()
		}
		for shard := range base.ShardID(c.Options.ShardCount) {
			if layout := c.GetLayout(shard); layout[topology.SlotSecondaryVoter].IsRunning() && layout[topology.SlotLearner].IsRunning() {
				u.CurrentShard = shard
			}
		}
		u.RunOperation(u.NewPut(u.CutShard, 0))
		c.RunFor(6 * time.Second)
		write := u.RunOperation(u.NewPut(u.CurrentShard, 0).RequireBothSites())
		require.True(t, c.GetSummary().SwitchoverRunning)

		c.DestroySite(simtest.East)
		for _, p := range failed {
			p.Start()
		}
		c.RunFor(4 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), simtest.NoEvidence)
		require.NoError(t, err)
		_, err = u.PromoteConsistently(promotion.PromoteOptions{})
		require.ErrorIs(t, err, proof.ErrBelowFloor)
		_, err = promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		require.Equal(t, write.Response.Result.Version, u.GetVersion(0))
	})
}

// omitSetsFromWest makes west's controllers send no other_site_set and wait for none, as in cluster version 3.
func omitSetsFromWest(t *testing.T, c *sim.Cluster) {
	c.WaitUntilSettled()
	c.Network.Filter = func(frame *sim.Frame) bool {
		if frame.Header.Kind != wire.KindControl {
			return true
		}
		var envelope controlpb.Envelope
		require.NoError(t, proto.Unmarshal(frame.Payload, &envelope))
		if envelope.Directive != nil && frame.From.Spec.Site == simtest.West {
			envelope.Directive.OtherSiteSet = nil
		}
		if envelope.Report != nil && frame.To.Spec.Site == simtest.West {
			envelope.Report.OtherSetVersion = math.MaxUint64
		}
		frame.Data = wire.EncodeFrame(&frame.Header, controlpb.Marshal(&envelope))
		return true
	}
}

// switchToEarlierControllers finishes a switchover to west under omitSetsFromWest.
func switchToEarlierControllers(t *testing.T, c *sim.Cluster) {
	omitSetsFromWest(t, c)
	simtest.StartSwitchoverToWest(c)
	simtest.WaitForSwitchoverEnd(c, simtest.West)
	c.RunFor(5 * time.Second)
}

// fenceWestWithoutConfirmation destroys west, and returns the result of the first fence. It then promotes east.
func fenceWestWithoutConfirmation(c *sim.Cluster) error {
	evidence := c.DestroySite(simtest.West)
	c.RunFor(300 * time.Millisecond) // The nodes have not detected the loss of the leader yet.
	coordinator := c.NewCoordinator(nil)
	coordinator.ConfirmNoPromotion = ""
	_, err := promotion.FencePrimary(coordinator, evidence)
	c.Promote(evidence)
	c.RestoreSite(simtest.West)
	c.Rejoin(simtest.West)
	return err
}

func TestFenceInNextSwitchoverOfEarlierLeaderNeedsConfirmation(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		switchToEarlierControllers(t, c)
		c.RunAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.East]})
		agent := c.GetSiteNodes(simtest.West)[0].GetNode().GetAgent()
		c.WaitUntil("a node set in west", time.Minute, func() bool { return len(agent.GetSiteSet().GetNodes()) > 0 })
		require.Equal(t, simtest.West, c.GetTopology().PrimarySite)
		require.ErrorIs(t, fenceWestWithoutConfirmation(c), promotion.ErrPromotionPossible)
	})
}

func TestRestartedSiteNeedsConfirmationAfterNextSwitchover(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: 1, ShardCount: 3}, func(c *sim.Cluster) {
		switchToEarlierControllers(t, c)
		for _, p := range c.GetControllers() {
			if p.Spec.Site == simtest.East {
				p.HoldDown()
			}
		}
		// Without the leases of west, the switchover stays in step 1.
		omitSets, westNodes := c.Network.Filter, c.GetSiteNodes(simtest.West)
		c.Network.Filter = func(frame *sim.Frame) bool {
			return (frame.Header.Kind != wire.KindControl || !slices.Contains(westNodes, frame.To)) && omitSets(frame)
		}
		node := c.GetSiteNodes(simtest.East)[0]
		node.SubmitAdmin(&twinkvv1.SwitchoverRequest{Site: sim.SiteNames[simtest.East]}, func(_ proto.Message, err error) { require.NoError(t, err) })
		c.WaitUntil("the switchover in east's status", time.Minute, func() bool {
			return node.GetNode().GetAgent().GetLeaderSummary().GetSwitchoverRunning()
		})
		c.DestroySite(simtest.East)
		c.Network.Filter = omitSets
		c.WaitUntil("a node set in west", time.Minute, func() bool { return len(westNodes[0].GetNode().GetAgent().GetSiteSet().GetNodes()) > 0 })
		c.DestroySite(simtest.West)
		c.RestoreSite(simtest.East)
		c.RunFor(5 * time.Second)
		require.ErrorIs(t, fenceWestWithoutConfirmation(c), promotion.ErrPromotionPossible)
	})
}
