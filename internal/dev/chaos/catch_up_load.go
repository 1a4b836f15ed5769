package chaos

import (
	"slices"
	"sync/atomic"

	"github.com/puvela/twinkv/internal/dev/workload"
)

// foregroundLoad runs throughout a catch-up scenario. Each phase has its own report.
type foregroundLoad struct {
	trial   *trial
	variant catchUpVariant
	rate    int
	// current is the reference workload of this phase, whose latency is reported.
	current *load
	// hot lasts through all phases, so that it writes to one shard.
	hot           *load
	hotWriteCount atomic.Int64
}

func (t *trial) makeHotShardSpec() *workload.Spec {
	spec := t.makeLoadOptions("unique-records", 0).Spec
	spec.Operations = []workload.Operation{{Kind: workload.KindPut, Keys: workload.KeysHot, Weight: 1}}
	return spec
}

// startPhase starts the next phase without a gap, and returns the summary of the previous one.
func (f *foregroundLoad) startPhase() *Phase {
	if f.variant.isIdle {
		return &Phase{}
	}
	t, previous := f.trial, f.current
	options := t.makeLoadOptions("reference", f.rate)
	f.current = t.startCustomLoad(t.options.ConnectionCount, options)
	if f.variant.hasHotShard && f.hot == nil {
		f.hot = t.startCustomLoad(0, workload.Options{
			Spec: t.makeHotShardSpec(), Rate: f.rate,
			OnInterval: func(second workload.Interval) { f.hotWriteCount.Add(int64(second.WriteCount)) },
		})
	}
	if previous == nil {
		return &Phase{}
	}
	report := t.closeLoad(previous).Report
	summary := &Phase{
		P50: report.WriteP50, P99: report.WriteP99, MaxStall: report.MaxStall, ErrorCount: report.ErrorCount,
		WrittenBytes: (int64(report.WriteCount) + f.hotWriteCount.Swap(0)) * int64(keySize+options.Spec.ValueSize),
	}
	for _, second := range report.Timeline {
		summary.P99BySecond = append(summary.P99BySecond, second.WriteP99)
	}
	if len(report.Timeline) > 1 {
		slowest := slices.MinFunc(report.Timeline[:len(report.Timeline)-1], func(a, b workload.Interval) int { return a.WriteCount - b.WriteCount })
		summary.MinRateFraction = float64(slowest.WriteCount) / float64(f.rate)
	}
	return summary
}

// measureSteadyPhase lets the current phase run for the trial's duration, and then starts the next.
func (f *foregroundLoad) measureSteadyPhase() *Phase {
	if !f.variant.isIdle {
		f.trial.sleepFor(f.trial.options.Duration)
	}
	return f.startPhase()
}

func (f *foregroundLoad) stopLoads() {
	for _, started := range f.trial.loads {
		f.trial.closeLoad(started)
	}
}
