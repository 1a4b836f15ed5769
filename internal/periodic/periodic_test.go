package periodic

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysEndAtSharedInstants(t *testing.T) {
	for _, interval := range []time.Duration{Resolution, 250 * time.Millisecond, time.Minute} {
		for elapsed := time.Duration(0); elapsed < 3*Resolution; elapsed += time.Millisecond {
			delay := alignDelay(elapsed, interval)
			require.Zero(t, (elapsed+delay)%Resolution)
			require.LessOrEqual(t, (delay - interval).Abs(), Resolution/2)
		}
	}
}

func TestWaitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, WaitForInterval(ctx, Resolution))
	cancel()
	require.ErrorIs(t, WaitForInterval(ctx, time.Hour), context.Canceled)
}
