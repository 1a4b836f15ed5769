package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

// TestPausedNodeUsesItsBudget stops the node for the second half of every 100 ms.
func TestPausedNodeUsesItsBudget(t *testing.T) {
	const period, secondCount = env.Instant(100 * time.Millisecond), 10
	start := env.Instant(time.Hour)
	limiter := makePullLimiter(&maintenance.Scheduler{}, start, testBudget)
	chunkSize, receivedSize := int64(limiter.getChunkSize()), int64(0)
	for now := start; now.Sub(start) < secondCount*time.Second; {
		if now%period >= period/2 {
			now += period - now%period
		}
		if readyAt := limiter.computeReadyAt(now, chunkSize); readyAt > now {
			now = readyAt
			continue
		}
		limiter.reserveSize(now, chunkSize)
		limiter.settleReservation(now, chunkSize, chunkSize)
		receivedSize += chunkSize
	}
	require.LessOrEqual(t, receivedSize, secondCount*testBudget+chunkSize)
	require.Greater(t, receivedSize, int64(secondCount*testBudget*9/10))
}

func TestLowerRateDoesNotProlongWait(t *testing.T) {
	now := env.Instant(time.Second)
	limiter := makePullLimiter(&maintenance.Scheduler{}, now, 2<<20)
	limiter.chargeSize(now, 1<<20)
	expected := limiter.computeReadyAt(now, 0)
	limiter.setRate(now, MinBytesPerSecond)
	require.Equal(t, expected, limiter.computeReadyAt(now, 0))
}

func TestForegroundBurstDoesNotDisplaceProtectedRate(t *testing.T) {
	const rate, protectedRate = 1_000_000, 800_000
	manager, now := &Manager{puller: &puller{}}, env.Instant(time.Second)
	manager.puller.remoteLimiter = makePullLimiter(&maintenance.Scheduler{}, now, rate)
	manager.SetProtectedRate(protectedRate)
	manager.ObserveForeground(now, 2*rate)
	require.EqualValues(t, (rate-protectedRate)*maxExcessShare, manager.puller.remoteLimiter.window.totalSize)
}
