package maintenance

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

func TestConcurrentWorkersShareOneRate(t *testing.T) {
	const workerCount, stepCount, stepDuration = 4, 4000, time.Millisecond
	pacer := new(Scheduler).NewPacer(MakeFixedRates(ProcessorRate / 4))
	finishTimes := slices.Repeat([]env.Instant{env.Instant(stepDuration)}, workerCount)
	for range stepCount {
		now := slices.Min(finishTimes)
		pacer.QueueCost(now, ComputeWorkCost(stepDuration))
		finishTimes[slices.Index(finishTimes, now)] = max(now, pacer.GetStartAt()).Add(stepDuration)
	}
	require.InEpsilon(t, 4*stepCount*stepDuration, slices.Max(finishTimes).Sub(0), 0.01)
}
