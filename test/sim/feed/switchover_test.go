package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// A stalled switchover leaves the shard's majority in the secondary site, which commits in async and completes the floor alone.
// A promotion of the primary site would drop that write.
func TestFloorAloneDeliversNoChangeDuringSwitchover(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 5, ShardCount: 1}, func(f *fixture) {
		safe, singleSite := f.StartConsumer(Options{}), f.StartConsumer(Options{IncludesSingleSite: true})
		layout := f.GetLayout(0)
		simtest.StartSwitchoverToWest(f.Cluster)
		layout[topology.SlotLearner].HoldDown()
		f.RunFor(5 * time.Second)
		layout[topology.SlotSecondaryVoter].HoldDown()
		f.RunFor(2 * time.Second)
		require.False(t, f.CommitTransaction(f.MakePut("only in east", 100)).Response.BothSites)
		f.RunFor(5 * time.Second)
		require.Len(t, singleSite.ListChanges(), 1)
		require.Empty(t, safe.ListChanges())

		simtest.Release(layout[topology.SlotLearner])
		simtest.Release(layout[topology.SlotSecondaryVoter])
		f.WaitUntilSettled()
		safe.CheckCompleteness()
		require.Len(t, safe.ListChanges(), 1)
	})
}

// The west replicas forget at their restart that they hold the snapshots since the switchover, which the floor has passed.
func TestCursorSurvivesPromotionDuringSwitchover(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 5, ShardCount: 1}, func(f *fixture) {
		safe, singleSite := f.StartConsumer(Options{}), f.StartConsumer(Options{IncludesSingleSite: true})
		f.CommitTransaction(f.MakePut("before", 100))
		layout := f.GetLayout(0)
		simtest.StartSwitchoverToWest(f.Cluster)
		layout[topology.SlotLearner].HoldDown()
		f.RunFor(5 * time.Second)
		layout[topology.SlotSecondaryVoter].HoldDown()
		f.RunFor(2 * time.Second)
		f.CommitTransaction(f.MakePut("only in east", 100))
		f.RunFor(5 * time.Second)
		fence := f.DestroySite(simtest.East)
		f.RestoreSite(simtest.West)
		f.RunFor(3 * time.Second)
		_, err := promotion.FencePrimary(f.NewCoordinator(nil), fence)
		require.NoError(t, err)
		_, err = promotion.PromoteSecondary(f.NewCoordinator(nil), promotion.PromoteOptions{})
		require.NoError(t, err)
		f.Rejoin(simtest.East)
		f.WaitUntilSettled()
		for _, consumer := range []*Consumer{safe, singleSite} {
			consumer.CheckCompleteness()
			require.Len(t, consumer.ListChanges(), 1)
		}
	})
}
