package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/router"
)

func TestCanceledBatchStartsNoGetBeyondItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const finishedCount = 20
		ctx, cancel := context.WithCancel(t.Context())
		finished, startedCount := make(chan struct{}), 0
		go func() {
			defer cancel()
			for range finishedCount {
				time.Sleep(getWindowTimeout / 2)
				finished <- struct{}{}
			}
		}()
		startGets(ctx, make([]*router.Call, MaxOperationCount), finished, func(*router.Call) { startedCount++ })
		require.Equal(t, initialGetWindowSize+finishedCount, startedCount)
	})
}

func TestUnansweredGetsDelayOthersOfBatchBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, startedCount := time.Now(), 0
		startGets(t.Context(), make([]*router.Call, MaxOperationCount), nil, func(*router.Call) { startedCount++ })
		require.Equal(t, MaxOperationCount, startedCount)
		require.Equal(t, 250*time.Millisecond, time.Since(startedAt))
	})
}
