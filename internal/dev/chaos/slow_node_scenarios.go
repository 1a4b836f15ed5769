package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	slowRoundTrip   = 80 * time.Millisecond
	slowLossPercent = 5
	// minSlowNodeClientCount is the least number of clients, each of which must learn of a handover.
	minSlowNodeClientCount = 8
	// reactionTime is the time after the start of a fault from which the latency must be normal again.
	reactionTime = 3 * time.Second
	// steadyDuration is the time for which the latency without a fault is measured.
	steadyDuration = 5 * time.Second
	maxP99Ratio    = 1.5
	silentStall    = 350
)

// repeatStep runs action again and again in the background, until the result is called.
func (t *trial) repeatStep(description string, action func(context.Context) error) (stop func()) {
	running, cancel := context.WithCancel(t.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		t.runLongStep(description, catchUpTimeout, func(ctx context.Context) (err error) {
			for err == nil && running.Err() == nil {
				err = action(ctx)
			}
			return err
		})
	}()
	return func() { cancel(); <-done }
}

// suspendRepeatedly calls suspend and resume in turn, 50 ms apart.
func (t *trial) suspendRepeatedly(description string, suspend, resume func(context.Context) error) (stop func()) {
	return t.repeatStep(description+" half of the time", func(ctx context.Context) error {
		err := suspend(ctx)
		time.Sleep(50 * time.Millisecond)
		defer time.Sleep(50 * time.Millisecond)
		return errors.Join(err, resume(ctx))
	})
}

func makeDelay(name string) fault {
	return func(t *trial) func() {
		return t.changeLink(fmt.Sprintf("delay %s by %s", name, slowRoundTrip), func(ctx context.Context) error {
			return t.cluster.SetNodeDelay(ctx, name, slowRoundTrip)
		})
	}
}

func makePacketLoss(t *trial, name string) fault {
	t.cleanups = append(t.cleanups, func() error { return t.cluster.PassPackets(context.Background()) })
	return func(t *trial) func() {
		t.runStep(fmt.Sprintf("drop %d%% of the packets of %s", slowLossPercent, name), func(ctx context.Context) error {
			processes, err := t.cluster.ListProcesses(name)
			if err != nil {
				return err
			}
			return t.cluster.DropSomePackets(ctx, processes[0].PID, slowLossPercent)
		})
		return func() { t.runStep("pass all packets", t.cluster.PassPackets) }
	}
}

func makeSlowDisk(t *trial, name string) fault {
	volume := t.moveToVolume(name)
	return func(t *trial) func() {
		return t.suspendRepeatedly("freeze the disk of "+name, volume.FreezeWrites, volume.ThawWrites)
	}
}

func makeStarvation(name string) fault {
	return func(t *trial) func() {
		return t.suspendRepeatedly("pause "+name,
			func(ctx context.Context) error { return t.cluster.PauseProcesses(ctx, name) },
			func(ctx context.Context) error { return t.cluster.ResumeProcesses(ctx, name) })
	}
}

// startSteadyLoad starts the configured load, and returns a period without faults on its clock.
func (t *trial) startSteadyLoad() (from, until time.Duration) {
	t.startLoad()
	return t.holdFault(func(*trial) func() { return func() {} }, steadyDuration)
}

// computeWriteP99 returns the p99 of the writes that started within a period, in milliseconds.
func (l *load) computeWriteP99(from, until time.Duration) float64 {
	latencies := []time.Duration{0}
	for record := range l.recorded.IterateRecords() {
		if record.IsAcknowledgedWrite() && record.Call >= from && record.Call < until {
			latencies = append(latencies, record.Return-record.Call)
		}
	}
	slices.Sort(latencies)
	return 1000 * latencies[len(latencies)*99/100].Seconds()
}

func (t *trial) checkP99Ratio(prefix string, p99, steadyP99 float64) {
	t.recordFigure(prefix+"_p99_ms", p99)
	t.checkTarget(prefix+"_p99_ratio", p99/max(steadyP99, 0.001), maxP99Ratio)
}

// makeSlowNode returns a script that applies the result of prepare to a node of each site in turn.
func makeSlowNode(prepare func(t *trial, name string) fault) func(*trial) {
	return func(t *trial) {
		t.options.ConnectionCount = max(t.options.ConnectionCount, minSlowNodeClientCount*t.options.Cluster.NodeCount)
		for _, site := range []string{primarySite, secondarySite} {
			start := prepare(t, t.chooseNode(site))
			steadyFrom, steadyUntil := t.startSteadyLoad()
			verdictCount := t.countLogLines(`"slow":true`)
			from, until := t.holdFault(start, t.options.Duration)
			t.checkTarget(site+"_slow_verdict_count", float64(t.countLogLines(`"slow":true`)-verdictCount), 1)
			finished := t.finishLoad()
			t.checkMasked(finished)
			t.checkP99Ratio(site, finished.computeWriteP99(from+reactionTime, until), finished.computeWriteP99(steadyFrom, steadyUntil))
		}
	}
}

func runSilentNode(t *trial) {
	for _, site := range []string{primarySite, secondarySite} {
		t.startSteadyLoad()
		suspicionCount := t.countSuspicions()
		t.holdFault(nodeFault(pauseProcesses).applyTo(site), timing.ToleratedPause)
		t.sleepFor(2 * steadyDuration) // A node extends its timeouts after a pause.
		t.checkTarget(site+"_false_suspicion_count", float64(t.countSuspicions()-suspicionCount), 0)
		t.holdFault(nodeFault(pauseProcesses).applyTo(site), t.options.Duration)
		finished := t.finishLoad()
		t.checkTarget(site+"_stall_ms", float64(finished.MaxStall), silentStall)
		t.checkNoFailure(finished)
		t.checkNoModeChange(finished)
	}
}
