package workload

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWindowLimitsOperationsInFlight(t *testing.T) {
	for _, concurrency := range []int{1, 511, 1000, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindow(concurrency)
			var startedCount atomic.Uint64
			go func() {
				for range concurrency + 2*maxGroupSize {
					w.admitOperation()
					startedCount.Add(1)
				}
			}()
			for finishedCount := range 2 * maxGroupSize {
				synctest.Wait()
				inFlightCount := int(startedCount.Load()) - finishedCount
				require.LessOrEqual(t, inFlightCount, concurrency)
				require.GreaterOrEqual(t, inFlightCount, concurrency-concurrency/30)
				w.finishOperation()
			}
			for range 2 * (w.groupSize - 1) {
				w.finishOperation()
			}
		})
	}
}
