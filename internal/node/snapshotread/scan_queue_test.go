package snapshotread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

func TestOnlyLargeScansUnderLoadArePaced(t *testing.T) {
	const scanCount, scanDuration = 1000, 100 * time.Microsecond
	for _, test := range []struct {
		isLoaded                 bool
		pageSize, expectedFactor int
	}{
		{false, largeBatchSize, 1}, {true, 100, 1}, {true, largeBatchSize / 4, 8},
		{true, 4 * maxBatchSize, 8},
	} {
		var scheduler maintenance.Scheduler
		if scheduler.RunTick(1, 0, true); test.isLoaded {
			scheduler.RunTick(env.Instant(time.Second), 1<<20, true)
		}
		pacer := scanQueue{pacer: scheduler.NewPacer(scanRates)}
		var now env.Instant
		startedCount := 0
		for range scanCount {
			pacer.waiting = append(pacer.waiting, func() { startedCount++ })
		}
		for finishedCount := 0; finishedCount < scanCount; {
			deadline := pacer.startScans(now, scheduler.IsLoaded())
			if startedCount == finishedCount {
				require.NotEqual(t, env.Never, deadline)
				now = deadline
				continue
			}
			now, finishedCount = now.Add(scanDuration), finishedCount+1
			pacer.finishScan(now, test.pageSize)
		}
		require.InEpsilon(t, test.expectedFactor, float64(now.Sub(0))/float64(scanCount*scanDuration), 0.02, "%+v", test)
	}
}
