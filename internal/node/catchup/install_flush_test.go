package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

type immediateFlushHost struct{ Host }

func (immediateFlushHost) SubmitFlush(finish func()) { finish() }

func TestThirdVotersResumeGradually(t *testing.T) {
	for _, waiterCount := range []int{667, 3333} {
		var flusher installFlusher
		resumedCount := 0
		for range waiterCount {
			flusher.addLogOnlyWaiter(func() { resumedCount++ })
		}
		flusher.submitIfDue(env.Instant(time.Minute), immediateFlushHost{}, nil)
		var elapsed time.Duration
		for ; resumedCount < waiterCount && elapsed < time.Minute; elapsed += sweepInterval {
			flusher.resumeThirdVoters()
		}
		require.Equal(t, waiterCount, resumedCount)
		require.InDelta(t, 1.6, elapsed.Seconds(), 0.1, "waiterCount=%d", waiterCount)
	}
}
