package maintenance

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// maxMeanPause is the mean pause before each step of work that has no debt, on a processor that is never free.
const maxMeanPause = 4 * time.Millisecond

// Yielder makes one worker give its processor to other threads between two steps. The mean pause falls in proportion
// as the debt rises, to zero at engine.MaxDebt, so work that falls behind regains its share. Only that worker may use it.
type Yielder struct {
	// overrun is the time by which the earlier pauses have exceeded their timeouts. Later steps make it up.
	overrun time.Duration
}

// YieldProcessor precedes a step of work with debt. The caller must hold no lock.
func (y *Yielder) YieldProcessor(environment env.Environment, debt engine.Debt) {
	sharer, isSharer := environment.(env.ProcessorSharer)
	if !isSharer || debt >= engine.MaxDebt {
		return
	}
	timeout := time.Duration(float64(1-debt/engine.MaxDebt)*float64(maxMeanPause)) - y.overrun
	if timeout <= 0 {
		y.overrun = -timeout
		return
	}
	y.overrun = max(sharer.YieldProcessor(timeout)-timeout, 0)
}
