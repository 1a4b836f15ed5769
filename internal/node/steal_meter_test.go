package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
)

func TestStealShareNeedsTwoIntervals(t *testing.T) {
	var meter stealMeter
	usage := env.ResourceUsage{ProcessorLimit: 4, MeanStealTime: time.Hour}
	addInterval := func(stealTime time.Duration) float64 {
		usage.At, usage.MeanStealTime = usage.At.Add(time.Second), usage.MeanStealTime+stealTime
		meter.addUsage(usage)
		return meter.getShare()
	}
	require.Zero(t, addInterval(0))
	require.Zero(t, addInterval(700*time.Millisecond), "the time before the first reading must not count")
	require.InDelta(t, 0.6, addInterval(600*time.Millisecond), 1e-9)
	meter.addUsage(env.ResourceUsage{At: usage.At})
	require.Zero(t, meter.getShare())
	addInterval(0)
	require.Zero(t, addInterval(time.Second), "the time before a failed reading must not count")
}
