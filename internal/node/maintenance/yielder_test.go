package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// contendedProcessor runs other threads in slices of sliceDuration for as long as a worker yields.
type contendedProcessor struct {
	env.Environment
	sliceDuration, totalPause time.Duration
}

func (p *contendedProcessor) YieldProcessor(timeout time.Duration) time.Duration {
	pause := (timeout + p.sliceDuration - 1).Truncate(p.sliceDuration)
	p.totalPause += pause
	return pause
}

func TestMeanPauseFallsWithDebtWhateverTheTimeSlice(t *testing.T) {
	const stepCount = 100_000
	for _, sliceDuration := range []time.Duration{time.Microsecond, 3 * time.Millisecond, 100 * time.Millisecond} {
		for debt, expectedPause := range map[engine.Debt]time.Duration{
			0: maxMeanPause, engine.MaxDebt / 2: maxMeanPause / 2, engine.MaxDebt * 0.9: maxMeanPause / 10, engine.MaxDebt: 0,
		} {
			var yielder Yielder
			processor := &contendedProcessor{sliceDuration: sliceDuration}
			for range stepCount {
				yielder.YieldProcessor(processor, debt)
			}
			require.InDelta(t, expectedPause, processor.totalPause/stepCount, float64(2*time.Microsecond), "slice=%s debt=%v", sliceDuration, debt)
		}
	}
}
