package chaos

import (
	"time"

	"github.com/puvela/twinkv/internal/dev/workload"
)

const (
	peakDuration = 8 * time.Second
	// overloadWarmup covers the time that admission control takes to recognize overload.
	overloadWarmup = 2 * time.Second
	// overloadProcessCount processes share the load of runOverload, including this one.
	overloadProcessCount = 4
	stormConnectionCount = 2000
)

func (t *trial) makeLoadOptions(workloadName string, rate int) workload.Options {
	spec, err := workload.LoadSpec(workloadName)
	if err != nil {
		t.abort(err)
	}
	return workload.Options{Spec: spec, Rate: rate}
}

// runSharedLoad generates total from overloadProcessCount processes. checked is the part with a history.
func (t *trial) runSharedLoad(total workload.Options) (checked *load, summary loadSummary) {
	part := divideLoad(total, overloadProcessCount)
	t.startCustomLoad(t.options.ConnectionCount, part)
	reports := t.runLoadProcesses(overloadProcessCount-1, part)
	checked = t.waitForLoad()
	reports = append(reports, checked.Report)
	summary = summarizeLoads(reports)
	summary.writeGoodput = computeWriteGoodput(reports, total)
	return checked, summary
}

func runOverload(t *trial) {
	t.waitForRecovery()
	t.reserveClientCores()
	suspicionCount := t.countSuspicions()
	options := workload.Options{Spec: t.options.Spec, Warmup: peakDuration / 2, Duration: peakDuration}
	_, peak := t.runSharedLoad(options)
	options.Rate, options.Warmup, options.Duration = 1+int(3*peak.answersPerSecond), overloadWarmup, overloadWarmup+t.options.Duration
	checked, overload := t.runSharedLoad(options)
	t.waitForRecovery()
	t.recordFigure("peak_writes_per_second", peak.writeGoodput)
	t.recordFigure("overload_writes_per_second", overload.writeGoodput)
	t.recordFigure("admitted_writes_per_second", overload.writesPerSecond)
	t.checkTarget("goodput_loss_percent", 100-100*overload.writeGoodput/max(1, peak.writeGoodput), 10)
	t.checkRequirement("the excess is refused", overload.refusalCount > 0, "%v", checked.Errors)
	t.checkTarget("send_delay_p99_ms", float64(overload.sendDelayP99), 1000)
	t.checkTarget("max_refusal_ms", float64(overload.maxRefusalTime), 100)
	// This bound includes the warmup and the generator's send delay.
	t.checkTarget("max_scheduled_refusal_ms", float64(overload.maxRefusalLatency), 1000)
	maxRequestTime := max(peak.maxRequestTime, overload.maxRequestTime)
	t.checkTarget("overload_max_request_ms", float64(maxRequestTime), float64(t.config.Settings.MaxWriteStall.Milliseconds()))
	t.checkTarget("outcome_unknown_count", float64(overload.outcomeUnknownCount), 0)
	t.checkTarget("false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
	t.checkNoModeChange(checked)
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
