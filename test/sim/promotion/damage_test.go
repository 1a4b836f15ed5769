package promotion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/wire"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The learner lacks the damaged value, and can never finish its copy.
func TestDamageBesideLaggingReplicaAmendsVerdict(t *testing.T) {
	t.Parallel()
	options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1, CheckpointSize: 8 << 10, MaxArchiveSize: 2 << 10}
	simtest.RunScenario(t, options, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		layout := c.GetLayout(0)
		voter, learner := layout[topology.SlotSecondaryVoter], layout[topology.SlotLearner]
		learner.HoldDown()
		c.RunFor(5 * time.Second)
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		simtest.WriteBulkKeys(c, 0, 200, 400)
		c.RunFor(time.Second)
		voter.DamageValue(0, 0)
		fence := c.DestroySite(simtest.East)
		simtest.Release(learner)
		c.RunFor(3 * time.Second)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), fence)
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		c.RunFor(5 * time.Second)
		c.SubmitAttempt(voter, c.NewGet(0, 0))
		c.RunFor(2 * sim.RecordDelay)
		simtest.RequireVerdict(t, c.ReadPlan().Report, 1)
	})
}

// The partner has every write from before the promotion, and pulls only later ones.
func TestDamageBesideIntactReplicaInCatchUpKeepsVerdict(t *testing.T) {
	for name, catchUpDelay := range map[string]time.Duration{"immediate catch-up": 0, "stalled catch-up": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1, CheckpointSize: 8 << 10}
			simtest.RunScenario(t, options, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.CheckReplicas()
				layout := c.GetLayout(0)
				partner := layout[topology.SlotLearner]
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
				require.NoError(t, err)
				report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				simtest.RequireVerdict(t, report)
				c.RunFor(30 * time.Second)
				leader := c.FindLeader(0)
				if leader == partner {
					partner = layout[topology.SlotSecondaryVoter]
				}
				partner.HoldDown()
				c.RunFor(5 * time.Second)
				simtest.WriteBulkKeys(c, 0, 200, 400)
				c.RunFor(time.Second)
				leader.DamageValue(0, 0)
				c.SubmitAttempt(leader, c.NewGet(0, 0))
				c.RunFor(3 * time.Second)
				c.Network.Filter = func(frame *sim.Frame) bool { return catchUpDelay == 0 || frame.Header.Kind != wire.KindCatchUp }
				simtest.Release(partner)
				c.RunFor(catchUpDelay)
				c.Network.Filter = nil
				c.RunFor(20*time.Second + 2*sim.RecordDelay)
				c.RunOperations(time.Minute, c.NewGet(0, 0))
				simtest.RequireVerdict(t, c.ReadPlan().Report)
			})
		})
	}
}

// The partner has every write from before the promotion, but has acknowledged no entry of the restarted leader's term.
func TestStalledPartnerKeepsVerdictAfterLeaderChange(t *testing.T) {
	t.Parallel()
	simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 3, ShardCount: 1, CheckpointSize: 8 << 10}, func(c *sim.Cluster) {
		c.WaitUntilSettled()
		c.RunOperations(time.Minute, c.NewPut(0, 0))
		c.CheckReplicas()
		layout := c.GetLayout(0)
		_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
		require.NoError(t, err)
		report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		simtest.RequireVerdict(t, report)
		c.RunFor(30 * time.Second)
		leader, partner := c.FindLeader(0), layout[topology.SlotLearner]
		if leader == partner {
			partner = layout[topology.SlotSecondaryVoter]
		}
		partner.HoldDown()
		c.RunFor(5 * time.Second)
		leader.Kill()
		leader.Start()
		c.RunFor(10 * time.Second)
		simtest.WriteBulkKeys(c, 0, 200, 400)
		c.RunFor(time.Second)
		leader.DamageValue(0, 0)
		c.SubmitAttempt(leader, c.NewGet(0, 0))
		c.RunFor(3 * time.Second)
		c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
		simtest.Release(partner)
		c.RunFor(20 * time.Second)
		c.Network.Filter = nil
		c.RunFor(20*time.Second + 2*sim.RecordDelay)
		c.RunOperations(time.Minute, c.NewGet(0, 0))
		require.Empty(t, c.GetSummary().Promotion.PossiblyMissingStateIds)
	})
}

// Nothing reads the damaged value before the promotion.
func TestUnreadDamageAmendsVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		damagedCount int
		missingIDs   []uint64
	}{"one replica": {damagedCount: 1}, "both replicas": {damagedCount: 2, missingIDs: []uint64{1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 2, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.CheckReplicas()
				for _, p := range c.GetSiteNodes(simtest.West)[:test.damagedCount] {
					p.DamageValue(0, 0)
				}
				_, err := promotion.FencePrimary(c.NewCoordinator(nil), c.DestroySite(simtest.East))
				require.NoError(t, err)
				report, err := promotion.PromoteSecondary(c.NewCoordinator(nil), promotion.PromoteOptions{})
				require.NoError(t, err)
				simtest.RequireVerdict(t, report)
				c.RunFor(5 * time.Second)
				simtest.WaitForResponse(c, c.SubmitAttempt(c.FindLeader(0), c.NewGet(0, 0)))
				c.RunFor(2 * sim.RecordDelay)
				simtest.RequireVerdict(t, c.ReadPlan().Report, test.missingIDs...)
				require.Equal(t, test.missingIDs, c.GetSummary().Promotion.PossiblyMissingStateIds)
			})
		})
	}
}

// The export compares logs, so it does not contain the unreadable write.
func TestExportOfDamagedShardKeepsRecordOpen(t *testing.T) {
	for _, order := range []string{"damage known at the promotion", "export after the read", "export before the read"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			// Each site has a node without the shard, whose store is exported whole.
			simtest.RunScenario(t, sim.Options{Seed: *simtest.FirstSeed, NodeCount: 4, ShardCount: 1}, func(c *sim.Cluster) {
				c.WaitUntilSettled()
				c.RunOperations(time.Minute, c.NewPut(0, 0))
				c.CheckReplicas()
				c.Network.Filter = func(frame *sim.Frame) bool { return frame.Header.Kind != wire.KindCatchUp }
				for _, p := range c.GetSiteNodes(simtest.West) {
					if p.GetGroup(0) == nil {
						continue
					}
					if p.DamageValue(0, 0); order == "damage known at the promotion" {
						p.Storage.State.StartScrub()
					}
				}
				c.RunFor(5 * time.Second)
				c.PromoteAfterRefusal(simtest.West, c.DestroySite(simtest.East))
				c.Network.Filter = nil
				c.RunFor(5 * time.Second)
				recordExport := func() {
					plan := c.ReadPlan()
					recorded, err := reconcile.RecordExport(c.NewCoordinator(nil), plan, c.CollectExport(plan, c.ListFormerStores()).Summary)
					require.NoError(t, err)
					require.Equal(t, order == "export before the read", recorded.Description.Complete)
					require.NoError(t, c.TryAdmin(recorded.Description))
				}
				if order == "export before the read" {
					recordExport()
				}
				simtest.WaitForResponse(c, c.SubmitAttempt(c.FindLeader(0), c.NewGet(0, 0)))
				c.RunFor(2 * sim.RecordDelay)
				if order != "export before the read" {
					recordExport()
				}
				c.RestoreSite(simtest.East)
				c.RunFor(2 * sim.RecordDelay)
				require.Equal(t, string(losses.StatePartlyExported), c.GetSummary().MissingWrites[0].State)
				require.ErrorContains(t, c.TryAdmin(&twinkvv1.RejoinRequest{}), "--confirm-data-loss")
				require.True(t, c.ReadPlan().Report.Shards[0].Damaged)
			})
		})
	}
}
