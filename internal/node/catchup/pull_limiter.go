package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

const (
	// MinBytesPerSecond is the lowest budget. It lets a node discover its backlog and report it.
	MinBytesPerSecond = 32 << 10

	// A chunk is chunkDuration of the budget, so it delays foreground frames on the link only briefly.
	chunkDuration = 4 * time.Millisecond
	minChunkSize  = 4 << 10
	maxChunkSize  = 1 << 20
	// Each chunk costs a seek in the archive, so it grows to efficientChunkSize if that takes at most
	// maxChunkDuration. A longer one would leave too much of each second's budget unused.
	efficientChunkSize = 16 << 10
	maxChunkDuration   = 16 * time.Millisecond
	// A node that runs late, because it is paused or overloaded, makes up for at most maxLateDuration.
	maxLateDuration = 100 * time.Millisecond
	// At most inFlightDuration of the budget, and maxInFlightSize, is requested and unanswered.
	inFlightDuration = 250 * time.Millisecond
	maxInFlightSize  = 32 << 20
)

// pullLimiter limits the bytes that responses bring. A request reserves its largest response, and settles
// the difference when the response arrives.
//
// The pacer spaces the requests evenly. That alone does not bound a window, because a source that
// stalls answers many requests at once. So the limiter also keeps (bytes received in the last second) +
// (bytes reserved) within that second's highest rate. Every byte that crossed the link is one of these.
type pullLimiter struct {
	rate  int64
	pacer *maintenance.Pacer
	// dueAt is when the pacer allows a request that is waiting for it, or zero.
	dueAt env.Instant
	// lateDuration is how long after its dueAt the last such request was examined. Costs are charged that much earlier.
	lateDuration time.Duration
	reservedSize int64
	window       byteWindow
}

func makePullLimiter(scheduler *maintenance.Scheduler, now env.Instant, bytesPerSecond int64) pullLimiter {
	l := pullLimiter{pacer: scheduler.NewPacer(maintenance.MakeFixedRates(MinBytesPerSecond))}
	l.pacer.ChargeCost(now, 0)
	l.setRate(now, bytesPerSecond)
	return l
}

func (l *pullLimiter) setRate(now env.Instant, bytesPerSecond int64) {
	l.rate = max(bytesPerSecond, MinBytesPerSecond)
	l.pacer.ChangeFixedRate(now, maintenance.Rate(l.rate))
	l.window.setRate(now, l.rate)
}

func (l *pullLimiter) computeSize(duration time.Duration) int64 {
	return int64(float64(l.rate) * duration.Seconds())
}

func (l *pullLimiter) getChunkSize() int {
	return int(min(max(l.computeSize(chunkDuration), min(l.computeSize(maxChunkDuration), efficientChunkSize), minChunkSize), maxChunkSize))
}

// computeReadyAt returns the earliest time to reserve size bytes: now, a later time to ask again, or
// env.Never if a response has to arrive first.
func (l *pullLimiter) computeReadyAt(now env.Instant, size int64) env.Instant {
	if l.dueAt != 0 && now >= l.dueAt {
		l.lateDuration, l.dueAt = min(now.Sub(l.dueAt), maxLateDuration), 0
	}
	if l.reservedSize >= min(max(l.computeSize(inFlightDuration), maxRequestCount*efficientChunkSize), maxInFlightSize) {
		return env.Never
	}
	if startAt := l.pacer.GetStartAt(); startAt > now {
		l.lateDuration, l.dueAt = 0, startAt
		return startAt
	}
	return l.window.computeFitAt(now, l.reservedSize+size)
}

func (l *pullLimiter) reserveSize(now env.Instant, size int64) {
	l.pacer.QueueCost(now.Add(-l.lateDuration), int(size))
	l.reservedSize += size
}

// chargeSize counts size bytes that crossed the link without a reservation.
func (l *pullLimiter) chargeSize(now env.Instant, size int64) { l.settleReservation(now, 0, size) }

// settleReservation replaces a reservation by the bytes that were received for it.
func (l *pullLimiter) settleReservation(now env.Instant, reservedSize, receivedSize int64) {
	if receivedSize > reservedSize {
		l.pacer.QueueCost(now.Add(-l.lateDuration), int(receivedSize-reservedSize))
	} else {
		l.pacer.RefundCost(int(reservedSize - receivedSize))
	}
	l.reservedSize -= reservedSize
	l.window.addSize(now, receivedSize)
}
