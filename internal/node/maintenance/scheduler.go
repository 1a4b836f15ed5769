package maintenance

import (
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// logRateTimeConstant smooths the rate of the log over a few ticks.
	logRateTimeConstant = 250 * time.Millisecond
	// A node is loaded from loadedLogRate on, which is about 30 log writes per second.
	loadedLogRate Rate = 128 << 10
)

// deferrableRates apply to all work together that nobody waits for. Under load that is a sixteenth of one processor.
var deferrableRates = Rates{Loaded: 16 << 20, Idle: 64 << 20}

// Scheduler has the measurements of the foreground that all pacers of a node follow. The zero value is an idle node.
type Scheduler struct {
	latency latencyMonitor
	spare   spareCapacity
	// logRate is the smoothed growth of the log, which had logSize at tickAt.
	logRate    Rate
	logSize    int
	tickAt     env.Instant
	logLatency time.Duration
	// deferrable is the optional bucket of the pacers from NewDeferrablePacer.
	deferrable bucket
}

// SetEnvironment lets the Scheduler measure spare capacity, if environment is an env.ResourceMeter.
func (s *Scheduler) SetEnvironment(environment env.Environment) {
	s.spare.environment = environment
	s.spare.meter, _ = environment.(env.ResourceMeter)
}

// ObserveLogLatency takes the current duration of a log write. It precedes RunTick.
func (s *Scheduler) ObserveLogLatency(latency time.Duration) { s.logLatency = latency }

// ObserveWrite takes the time from the acceptance of a write to its acknowledgment.
func (s *Scheduler) ObserveWrite(latency time.Duration) { s.latency.addSample(latency) }

// RunTick updates the rates. logSize is the total size that the log has written, and isSync is set in sync mode.
func (s *Scheduler) RunTick(now env.Instant, logSize int, isSync bool) {
	if elapsed := now.Sub(s.tickAt); s.tickAt != 0 && elapsed > 0 {
		weight := 1 - math.Exp(-float64(elapsed)/float64(logRateTimeConstant))
		s.logRate += Rate(weight) * (Rate(float64(logSize-s.logSize)/elapsed.Seconds()) - s.logRate)
	}
	s.tickAt, s.logSize = now, logSize
	s.latency.finishTick(now, isSync)
	s.spare.runTick(now, s.logLatency, s.latency.getPunctualRise())
}

// IsLoaded reports whether the node logs writes, as a leader or as a follower.
func (s *Scheduler) IsLoaded() bool { return s.logRate >= loadedLogRate }

// GetOptionalShare returns the fraction of its optional rate that work gets on a loaded node. It is 1 while writes are punctual.
func (s *Scheduler) GetOptionalShare() float64 { return s.latency.punctual.getShare() }

// NewPacer returns the pacer of work that has optional rates of its own.
func (s *Scheduler) NewPacer(rates Rates) *Pacer {
	return &Pacer{Rates: rates, scheduler: s, optional: &bucket{}}
}

// NewDeferrablePacer returns the pacer of work that nobody waits for. All such pacers share one optional rate.
func (s *Scheduler) NewDeferrablePacer() *Pacer {
	return &Pacer{Rates: deferrableRates, scheduler: s, optional: &s.deferrable}
}
