package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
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
	// burstDuration of unused budget accumulates, which compensates for late timers.
	burstDuration = 12 * time.Millisecond
	// A node that runs late, because it is paused or overloaded, keeps up to maxLateDuration more.
	maxLateDuration = 100 * time.Millisecond
	// At most inFlightDuration of the budget, and maxInFlightSize, is requested and unanswered.
	inFlightDuration = 250 * time.Millisecond
	maxInFlightSize  = 32 << 20

	bucketDuration = 10 * time.Millisecond
	// bucketCount buckets cover at least one second, however much of the newest bucket has passed.
	bucketCount = int64(time.Second/bucketDuration) + 1
)

// pacer limits the bytes that responses bring. A request reserves its largest response, and settles
// the difference when the response arrives.
//
// A token bucket spaces the requests evenly. That alone does not bound a window, because a source that
// stalls answers many requests at once. So the pacer also keeps (bytes received in the last second) +
// (bytes reserved) within that second's highest rate. Every byte that crossed the link is one of these.
type pacer struct {
	rate       int64
	tokens     float64 // Negative while a reservation is being paid off.
	refilledAt env.Instant
	// dueAt is when the tokens allow a request that is waiting for them, or zero.
	dueAt        env.Instant
	reservedSize int64
	buckets      [bucketCount]int64 // Bytes received, by bucket number modulo bucketCount.
	bucketRates  [bucketCount]int64 // The highest rate during each bucket.
	bucketNumber int64
	windowSize   int64 // The sum of buckets.
}

func (p *pacer) setRate(now env.Instant, bytesPerSecond int64) {
	p.advanceTo(now)
	previousRate := p.rate
	p.rate = max(bytesPerSecond, MinBytesPerSecond)
	if p.tokens < 0 && p.rate < previousRate {
		// The previous rate covered these bytes, so a lower one must not prolong the wait for them.
		p.tokens *= float64(p.rate) / float64(previousRate)
	}
	p.tokens = min(p.tokens, float64(p.computeSize(burstDuration+maxLateDuration)))
	p.bucketRates[p.bucketNumber%bucketCount] = max(p.bucketRates[p.bucketNumber%bucketCount], p.rate)
}

func (p *pacer) computeSize(duration time.Duration) int64 {
	return int64(float64(p.rate) * duration.Seconds())
}

func (p *pacer) getChunkSize() int {
	return int(min(max(p.computeSize(chunkDuration), min(p.computeSize(maxChunkDuration), efficientChunkSize), minChunkSize), maxChunkSize))
}

func (p *pacer) advanceTo(now env.Instant) {
	refill := float64(p.rate) * now.Sub(p.refilledAt).Seconds()
	keptDuration := burstDuration
	if p.dueAt != 0 && now >= p.dueAt {
		keptDuration, p.dueAt = burstDuration+min(now.Sub(p.dueAt), maxLateDuration), 0
	}
	p.tokens, p.refilledAt = max(p.tokens, min(p.tokens+refill, float64(p.computeSize(keptDuration)))), now
	bucketNumber := int64(now) / int64(bucketDuration)
	for number := max(p.bucketNumber, bucketNumber-bucketCount) + 1; number <= bucketNumber; number++ {
		p.windowSize -= p.buckets[number%bucketCount]
		p.buckets[number%bucketCount], p.bucketRates[number%bucketCount] = 0, p.rate
	}
	p.bucketNumber = bucketNumber
}

// computeReadyAt returns the earliest time to reserve size bytes: now, a later time to ask again, or
// env.Never if a response has to arrive first.
func (p *pacer) computeReadyAt(now env.Instant, size int64) env.Instant {
	p.advanceTo(now)
	inFlightLimit := min(max(p.computeSize(inFlightDuration), maxRequestCount*efficientChunkSize), maxInFlightSize)
	switch {
	case p.reservedSize >= inFlightLimit:
		return env.Never
	case p.tokens < 0:
		p.dueAt = now.Add(time.Duration(-p.tokens/float64(p.rate)*float64(time.Second)) + time.Microsecond)
		return p.dueAt
	case p.windowSize+p.reservedSize+size > slices.Max(p.bucketRates[:]):
		return env.Instant((p.bucketNumber + 1) * int64(bucketDuration))
	}
	return now
}

func (p *pacer) reserve(size int64) {
	p.tokens -= float64(size)
	p.reservedSize += size
}

// charge counts size bytes that crossed the link without a reservation.
func (p *pacer) charge(now env.Instant, size int64) { p.settle(now, 0, size) }

// settle replaces a reservation by the bytes that were received for it.
func (p *pacer) settle(now env.Instant, reservedSize, receivedSize int64) {
	p.advanceTo(now)
	p.reservedSize -= reservedSize
	p.tokens = min(p.tokens+float64(reservedSize-receivedSize), max(p.tokens, float64(p.computeSize(burstDuration))))
	p.buckets[p.bucketNumber%bucketCount] += receivedSize
	p.windowSize += receivedSize
}
