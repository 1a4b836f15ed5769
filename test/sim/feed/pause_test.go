package feed

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// findPauseReason returns the degraded reason that concerns the feed, or "".
func (f *fixture) findPauseReason() string {
	reasons := f.GetSummary().GetDegradedReasons()
	if index := slices.IndexFunc(reasons, func(reason string) bool { return strings.Contains(reason, "feed") }); index >= 0 {
		return reasons[index]
	}
	return ""
}

func TestStatusNamesNodeThatPausesFeed(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 2}, func(f *fixture) {
		consumer, learner := f.StartConsumer(Options{}), f.GetLayout(0)[topology.SlotLearner]
		f.RunFor(15 * time.Second)
		require.Empty(t, f.findPauseReason())
		learner.HoldDown()
		f.RunFor(5 * time.Second)
		put := f.NewPut(0, 1)
		f.RunOperations(time.Minute, put)
		require.Equal(t, base.ModeSync, put.Response.StateID.GetMode())
		f.RunFor(15 * time.Second)
		require.Empty(t, consumer.ListChanges())
		require.Regexp(t, ": "+learner.Spec.Name+"$", f.findPauseReason())
		simtest.Release(learner)
		f.PollUntil("the change", time.Minute, func() bool { return len(consumer.ListChanges()) == 1 })
		f.PollUntil("the end of the pause", 5*time.Second, func() bool { return f.findPauseReason() == "" })
	})
}

// The restarts make the nodes and the controller leader forget where the feed has paused. The consumer returns half a retention after the pause.
func TestPauseBeyondRetentionKeepsCursor(t *testing.T) {
	t.Parallel()
	for name, hasRestarts := range map[string]bool{"without restarts": false, "with restarts": true} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 2}, func(f *fixture) {
				consumer, learner := f.StartConsumer(Options{}), f.GetLayout(0)[topology.SlotLearner]
				f.setRetention(15 * time.Second)
				learner.HoldDown()
				f.RunFor(5 * time.Second)
				f.RunOperations(time.Minute, f.NewPut(0, 1), f.NewPut(1, 1))
				if hasRestarts {
					simtest.CutPowerOfAll(f.Processes)
					simtest.StartAllExcept(f.Cluster, learner)
				}
				f.RunFor(100 * time.Second)
				require.Empty(t, consumer.ListChanges())
				require.Contains(t, f.findPauseReason(), learner.Spec.Name)
				consumer.Stop()
				simtest.Release(learner)
				f.PollUntil("the end of the pause", time.Minute, func() bool { return f.findPauseReason() == "" })
				f.RunFor(8 * time.Second)
				consumer.Start()
				f.WaitUntilSettled()
				consumer.CheckCompleteness()
				require.Len(t, consumer.ListChanges(), 2)
				f.waitUntilRecordsExpire()
			})
		})
	}
}

// No cursor is below the feed's floor while a secondary node is down. A consumer that reconnects knows only its last cursor.
func TestSingleSiteFeedSurvivesPromotionWithoutSecondaryNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ startsEarlier, reconnects bool }{
		"later start": {}, "later start and reconnect": {false, true}, "earlier start": {true, false}, "earlier start and reconnect": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 1}, func(f *fixture) {
				consumer := &Consumer{Options: Options{IncludesSingleSite: true}, observer: f.Observer, cluster: f.Cluster, client: f.NewRoutedClient()}
				f.setRetention(15 * time.Second)
				if test.startsEarlier {
					consumer.loadLaterSnapshot()
					f.RunFor(10 * time.Second)
				}
				f.GetLayout(0)[topology.SlotLearner].HoldDown()
				f.RunFor(5 * time.Second)
				if !test.startsEarlier {
					consumer.loadLaterSnapshot()
				}
				f.RunFor(5 * time.Second)
				f.CommitTransaction(f.MakePut("note", 100))
				f.RunFor(30 * time.Second)
				f.Network.CutLink()
				last := consumer.GetSnapshot()
				f.WaitUntil("cursors that the promotion drops", time.Minute, func() bool { return consumer.GetSnapshot().Epoch > last.Epoch+5 })
				if test.reconnects {
					consumer.Stop()
				}
				f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
				consumer.Start()
				f.WaitUntil("the rollback", time.Minute, func() bool { return consumer.RollbackCount > 0 })
				require.Equal(t, !test.reconnects, consumer.GetSnapshot().Epoch+10 > last.Epoch, "snapshot=%s", consumer.GetSnapshot())
				consumer.CheckCompleteness()
				require.Len(t, consumer.ListChanges(), 1)
			})
		})
	}
}
