package controller

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
)

// estimateSampleCount is the window of the catch-up estimate, in report intervals.
const estimateSampleCount = 40

// catchUpEstimate holds the latest totals of the bytes that remain to be copied.
type catchUpEstimate struct{ samples []remainingSample }

type remainingSample struct {
	instant   env.Instant
	remaining int64
}

// isOutpaced compares with the peak of the window's first half, because the total rises while replicas
// discover their backlog.
func (e *catchUpEstimate) isOutpaced() bool {
	return len(e.samples) == estimateSampleCount && !slices.ContainsFunc(e.samples[:estimateSampleCount/2],
		func(earlier remainingSample) bool {
			return earlier.remaining > e.samples[estimateSampleCount-1].remaining
		})
}

func (l *leader) updateCatchUpEstimate() {
	sample := remainingSample{instant: l.now}
	for _, s := range l.iterateStorageNodes {
		if l.isUp(s) {
			sample.remaining += s.report.Load.GetCatchUpRemainingBytes()
		}
	}
	samples := l.catchUp.samples
	if sample.remaining == 0 {
		samples = nil
	}
	l.catchUp.samples = append(samples[max(0, len(samples)+1-estimateSampleCount):], sample)
}

// fillEstimate extrapolates the net decrease of the remaining bytes, which allows for new writes.
func (l *leader) fillEstimate(result *twinkvv1.CatchUpStatus) {
	samples := l.catchUp.samples
	if result.RemainingBytes == 0 || len(samples) == 0 {
		return
	}
	peak := slices.MaxFunc(samples, func(a, b remainingSample) int { return cmp.Compare(a.remaining, b.remaining) })
	last, rate := samples[len(samples)-1], result.BytesPerSecond
	if elapsed := last.instant.Sub(peak.instant); elapsed >= time.Second {
		rate = float64(peak.remaining-last.remaining) / elapsed.Seconds()
	}
	result.Outpaced = l.catchUp.isOutpaced()
	if rate >= 1 && !result.Outpaced {
		result.EstimatedSeconds = min(float64(result.RemainingBytes)/rate, controlpb.MaxSettingsDuration.Seconds())
		result.EstimatedFinish = timestamppb.New(l.environment.GetWallTime().Add(time.Duration(result.EstimatedSeconds * float64(time.Second))))
	}
}
