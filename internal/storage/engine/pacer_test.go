package engine

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingStopsUnderHeavyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newWritePacer()
		measureDelay := func(changeRate int) time.Duration {
			for range 10 {
				time.Sleep(time.Second)
				pacer.recordChanges(changeRate)
			}
			start := time.Now()
			_, err := pacedWriter{io.Discard, pacer}.Write(make([]byte, tableWriteSize))
			require.NoError(t, err)
			return time.Since(start)
		}
		require.Equal(t, pacingDelay, measureDelay(maxPacedRate/2))
		require.Zero(t, measureDelay(2*maxPacedRate))
		require.Equal(t, pacingDelay, measureDelay(maxPacedRate/2))
	})
}
