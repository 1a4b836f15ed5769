package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/budget"
)

const (
	// The controller has subtracted a foreground rate from the budget once it has lasted measurementDelaySeconds seconds.
	measurementDelaySeconds = 2
	// allowanceDuration of the expected foreground traffic may arrive at once, or minAllowance bytes.
	allowanceDuration = 100 * time.Millisecond
	minAllowance      = 4 << 10
	// Excess foreground traffic displaces at most maxExcessShare of a second's catch-up, which therefore never stops.
	maxExcessShare = 0.9
)

// foregroundMeter finds the foreground bytes that the controller has not yet subtracted from the budget: those
// above the lowest rate of the last seconds.
type foregroundMeter struct {
	secondNumber int64
	// earlierSizes holds the foreground bytes of complete seconds, by number modulo measurementDelaySeconds.
	earlierSizes            [measurementDelaySeconds]int64
	currentSize, excessSize int64 // Of the current second.
	allowance               float64
	refilledAt              env.Instant
}

// measureExcess records size foreground bytes, and returns how many must displace catch-up at catchUpRate.
func (m *foregroundMeter) measureExcess(now env.Instant, size int, catchUpRate int64) int64 {
	secondNumber := int64(now) / int64(time.Second)
	for number := max(m.secondNumber, secondNumber-measurementDelaySeconds-1); number < secondNumber; number++ {
		m.earlierSizes[number%measurementDelaySeconds], m.currentSize, m.excessSize = m.currentSize, 0, 0
	}
	m.secondNumber, m.currentSize = secondNumber, m.currentSize+int64(size)

	expectedRate := float64(slices.Min(m.earlierSizes[:])) * budget.ForegroundMargin
	m.allowance = min(m.allowance+expectedRate*now.Sub(m.refilledAt).Seconds(), max(expectedRate*allowanceDuration.Seconds(), minAllowance)) - float64(size)
	excessSize := max(min(int64(-m.allowance), int64(float64(catchUpRate)*maxExcessShare)-m.excessSize), 0)
	m.allowance, m.refilledAt, m.excessSize = max(m.allowance, 0), now, m.excessSize+excessSize
	return excessSize
}
