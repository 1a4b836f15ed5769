package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

// controlTraffic keeps the messages of a partition's leaders within a budget.ControlRate.
type controlTraffic struct {
	stepPacer *maintenance.Pacer
	// retryInterval suits the leaders that awaited an acknowledgment in the last tick. waitingCount counts them for the next.
	retryInterval time.Duration
	waitingCount  int
}

func makeControlTraffic(scheduler *maintenance.Scheduler) controlTraffic {
	c := controlTraffic{stepPacer: scheduler.NewPacer(maintenance.Rates{})}
	c.startTick(0)
	return c
}

func (c *controlTraffic) startTick(rate budget.ControlRate) {
	c.stepPacer.Rates = maintenance.MakeFixedRates(maintenance.Rate(rate.GetStepRate()))
	c.retryInterval, c.waitingCount = rate.ComputeRetryInterval(c.waitingCount), 0
}

// reserveStep reports whether a step of size bytes may be taken at now, and if so charges it. The steps of a whole tick
// start together.
func (c *controlTraffic) reserveStep(now env.Instant, size int) bool {
	if size == 0 {
		return true
	}
	if c.stepPacer.GetStartAt() >= now.Add(timing.TickInterval-maintenance.BurstDuration) {
		return false
	}
	c.stepPacer.QueueCost(now, size)
	return true
}
