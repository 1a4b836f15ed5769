package keylimit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each caller has a timeout of 100 ms and needs 10 ms. In arrival order, almost every call would time out while it runs.
func TestOverloadedKeyCompletesWorkAtItsCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRunningCount, keyCount = 2, 2
		limiter := New[int](maxRunningCount)
		var runningCounts [keyCount]atomic.Int64
		var completedCount atomic.Int64
		var callers sync.WaitGroup
		for index := range 2000 {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				runningCount := &runningCounts[index%keyCount]
				err := limiter.RunInSlot(ctx, index%keyCount, func() error {
					assert.LessOrEqual(t, runningCount.Add(1), int64(maxRunningCount))
					defer runningCount.Add(-1)
					time.Sleep(10 * time.Millisecond)
					return ctx.Err()
				})
				if err == nil {
					completedCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		require.InDelta(t, 200*maxRunningCount*keyCount, completedCount.Load(), 40)
		require.Empty(t, limiter.queues)
	})
}
