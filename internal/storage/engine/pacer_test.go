package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// measurePause returns the duration of a write that follows workTime of work.
func measurePause(t *testing.T, pacer *writePacer, workTime time.Duration) time.Duration {
	file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	start := time.Now()
	writer := pacedWriter{file: file, pacer: pacer, resumedAt: start.Add(-workTime)}
	_, err = writer.Write(make([]byte, tableWriteSize))
	require.NoError(t, err)
	return time.Since(start)
}

func TestPauseShrinksWithCompactionBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newWritePacer()
		require.Equal(t, maxPause, measurePause(t, pacer, time.Second))
		require.Equal(t, 6*time.Millisecond, measurePause(t, pacer, 2*time.Millisecond))
		pacer.sublevelCount.Store((pacedSublevelCount + unpacedSublevelCount) / 2)
		require.Equal(t, 3*time.Millisecond, measurePause(t, pacer, 2*time.Millisecond))
		pacer.sublevelCount.Store(unpacedSublevelCount + 1)
		require.Zero(t, measurePause(t, pacer, 2*time.Millisecond))
	})
}

func TestPacingStopsUnderHeavyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newWritePacer()
		measureDelay := func(changeRate int) time.Duration {
			for range 10 {
				time.Sleep(time.Second)
				pacer.recordChanges(changeRate)
			}
			return measurePause(t, pacer, 0)
		}
		require.Equal(t, minPause, measureDelay(maxPacedRate/2))
		require.Zero(t, measureDelay(2*maxPacedRate))
		require.Equal(t, minPause, measureDelay(maxPacedRate/2))
	})
}
