package admin

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadersShareOneBudgetOnlyUnderLoad(t *testing.T) {
	const readerCount, stepCount = 4, 1000
	for isLoaded, expectedSeconds := range map[bool]float64{false: 1, true: readerCount / pacedWorkShare} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := newBulkPacer(func(context.Context) bool { return isLoaded }), time.Now()
			var readers sync.WaitGroup
			for range readerCount {
				readers.Go(func() {
					for range stepCount {
						time.Sleep(time.Second / stepCount)
						assert.NoError(t, pacer.pauseAfterWork(t.Context(), time.Second/stepCount))
					}
				})
			}
			readers.Wait()
			require.InEpsilon(t, expectedSeconds, time.Since(startedAt).Seconds(), 0.02)
		})
	}
}
