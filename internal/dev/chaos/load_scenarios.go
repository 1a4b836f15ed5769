package chaos

import (
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/workload"
)

const (
	peakDuration = 8 * time.Second
	// overloadWarmup covers the time that admission control takes to recognize overload.
	overloadWarmup       = 2 * time.Second
	stormConnectionCount = 2000
)

func (t *trial) makeLoadOptions(workloadName string, rate int) workload.Options {
	spec, err := workload.LoadSpec(workloadName)
	if err != nil {
		t.abort(err)
	}
	return workload.Options{Spec: spec, Rate: rate}
}

func runOverload(t *trial) {
	t.waitForRecovery()
	t.reserveClientCores()
	suspicionCount := t.countSuspicions()
	options := workload.Options{Spec: t.options.Spec, Warmup: peakDuration / 2, Duration: peakDuration}
	t.startCustomLoad(t.options.ConnectionCount, options)
	peak := t.waitForLoad()
	peakRate := (float64(peak.WriteCount+peak.ReadCount+peak.ConditionFailedCount) + 1) / max(1, peak.DurationSeconds)
	options.Rate, options.Warmup, options.Duration = 1+int(3*peakRate), overloadWarmup, overloadWarmup+t.options.Duration
	t.startCustomLoad(t.options.ConnectionCount, options)
	overload := t.waitForLoad()
	t.waitForRecovery()
	t.recordFigure("peak_writes_per_second", peak.WritesPerSecond)
	t.recordFigure("overload_writes_per_second", overload.WritesPerSecond)
	t.checkTarget("goodput_loss_percent", 100-100*overload.WritesPerSecond/max(1, peak.WritesPerSecond), 10)
	t.checkRequirement("the excess is refused", overload.Errors[client.CodeOverloaded].Count > 0, "%v", overload.Errors)
	t.checkTarget("send_delay_p99_ms", float64(overload.SendDelayP99), 1000)
	t.checkTarget("max_refusal_ms", overload.findSlowestRefusal(overloadWarmup), 100)
	// This bound includes the warmup and the generator's send delay.
	t.checkTarget("max_scheduled_refusal_ms", float64(overload.Errors[client.CodeOverloaded].MaxLatency), 1000)
	t.checkTarget("outcome_unknown_count", float64(overload.OutcomeUnknownCount), 0)
	t.checkTarget("false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
	t.checkNoModeChange(overload)
}

// findSlowestRefusal returns the longest time from sending a request after from to its refusal, in milliseconds.
func (l *load) findSlowestRefusal(from time.Duration) (slowest float64) {
	for record := range l.recorded.IterateRecords() {
		if record.Outcome == history.OutcomeNotApplied && record.Call >= from {
			slowest = max(slowest, 1000*(record.Return-record.Call).Seconds())
		}
	}
	return slowest
}

func runLinkOverload(t *trial) {
	defer t.limitLink(100)()
	runOverload(t)
}

func runReconnect(t *trial) {
	t.waitForRecovery()
	suspicionCount := t.countSuspicions()
	var longest workload.Milliseconds
	for range 3 {
		t.startCustomLoad(stormConnectionCount, workload.Options{Spec: t.options.Spec, Rate: t.options.Rate, Duration: t.options.Duration})
		finished := t.waitForLoad()
		longest = max(longest, finished.MaxStall)
		t.checkNoFailure(finished)
		t.checkNoModeChange(finished)
	}
	t.checkTarget("max_stall_ms", float64(longest), nodeFaultStall)
	t.checkTarget("false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
}
