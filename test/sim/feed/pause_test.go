package feed

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// The promise holds if the feed delivers the change, or if the status names the pause.
func TestKnownIssueStoppedSecondaryNodePausesFeedUnreported(t *testing.T) {
	runSchedule(t, sim.Options{NodeCount: 3, ShardCount: 2}, func(f *fixture) {
		consumer, learner := f.StartConsumer(Options{}), f.GetLayout(0)[topology.SlotLearner]
		learner.HoldDown()
		f.RunFor(5 * time.Second)
		put := f.NewPut(0, 1)
		f.RunOperations(time.Minute, put)
		require.Equal(t, base.ModeSync, put.Response.StateID.GetMode())
		f.RunFor(time.Minute)
		changeCount, reasons := len(consumer.ListChanges()), strings.Join(f.GetSummary().GetDegradedReasons(), "; ")
		require.Contains(t, reasons, learner.Spec.Name)
		simtest.Release(learner)
		f.PollUntil("the change", time.Minute, func() bool { return len(consumer.ListChanges()) == 1 })
		knownissue.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, changeCount == 1 || strings.Contains(reasons, "feed"), "degraded reasons: %s", reasons)
		})
	})
}
