package diskhealth

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/liveness"
)

const alarmReadStalled alarm.Kind = "disk-read-stalled"

// ReadWatchdog detects one read of a file that has exceeded timing.ApplyTimeout, on any worker. A long task whose reads
// complete does not count. The zero value is ready for use.
type ReadWatchdog struct {
	// pendingSince is the first tick of a sequence in which one read has been in flight, or zero.
	pendingSince env.Instant
	isStalled    bool
}

// RunTick takes the result of disk.ReadMonitor.StartGeneration.
func (w *ReadWatchdog) RunTick(now env.Instant, hasStartedGeneration bool, alarms *alarm.Set) {
	if hasStartedGeneration {
		w.pendingSince = 0
	} else {
		w.pendingSince = cmp.Or(w.pendingSince, now)
	}
	wasStalled := w.isStalled
	w.isStalled = w.pendingSince != 0 && now.Sub(w.pendingSince) > timing.ApplyTimeout
	if w.isStalled && !wasStalled {
		alarms.Raise(alarmReadStalled, "the disk has not completed a read within "+timing.ApplyTimeout.String()+"; check the device")
	} else if wasStalled && !w.isStalled {
		alarms.Clear(alarmReadStalled)
	}
}

// DiscountPause excludes pause from the duration of the read in flight.
func (w *ReadWatchdog) DiscountPause(pause liveness.Pause) {
	w.pendingSince = pause.ShiftInstant(w.pendingSince)
}

// IsStalled returns the result of the last RunTick.
func (w *ReadWatchdog) IsStalled() bool { return w.isStalled }
