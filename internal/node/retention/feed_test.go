package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

const (
	// The feed tests have one epoch for each second.
	testFeedRetention = 320
	restartEpoch      = 10_000
)

// computeFeedBound returns the bound at lastEpoch of a node that starts at restartEpoch, and has the current floor from floorKnownEpoch on.
func computeFeedBound(floorKnownEpoch, lastEpoch base.Epoch) (bound base.Epoch) {
	var feed Feed
	for epoch := base.Epoch(restartEpoch); epoch <= lastEpoch; epoch++ {
		floorEpoch := epoch
		if epoch < floorKnownEpoch {
			floorEpoch = 0
		}
		bound = feed.UpdateBound(Conditions{
			Now: env.Instant(0).Add(time.Duration(epoch) * time.Second), Retention: testFeedRetention * time.Second, CurrentEpoch: epoch,
			FindEpoch: func(retention time.Duration) base.Epoch { return epoch - base.Epoch(retention/time.Second) },
		}, floorEpoch)
	}
	return bound
}

func TestRestartDuringPauseKeepsRecordsForRetention(t *testing.T) {
	const pauseEndEpoch = restartEpoch + 1000
	require.Zero(t, computeFeedBound(pauseEndEpoch, pauseEndEpoch+testFeedRetention-1))
	require.EqualValues(t, pauseEndEpoch, computeFeedBound(pauseEndEpoch, pauseEndEpoch+testFeedRetention))
}

func TestOrdinaryRestartDelaysNoFeedExpiry(t *testing.T) {
	require.EqualValues(t, restartEpoch+3-testFeedRetention, computeFeedBound(restartEpoch+3, restartEpoch+3))
}

// The pause has ended just before the restart. A node does not store its samples of the floor.
func TestKnownIssueRestartAfterPauseExpiresCursor(t *testing.T) {
	const pausedEpoch = base.Epoch(restartEpoch - 2*testFeedRetention)
	bound := computeFeedBound(restartEpoch, restartEpoch+1)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, bound, pausedEpoch) })
}
