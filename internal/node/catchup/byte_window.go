package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
)

const (
	bucketDuration = 10 * time.Millisecond
	// bucketCount buckets cover at least one second, however much of the newest bucket has passed.
	bucketCount = int64(time.Second/bucketDuration) + 1
)

// byteWindow has the bytes that were received in the last second, and the rates that applied in it.
type byteWindow struct {
	rate         int64
	buckets      [bucketCount]int64 // Bytes received, by bucket number modulo bucketCount.
	bucketRates  [bucketCount]int64 // The highest rate during each bucket.
	bucketNumber int64
	totalSize    int64 // The sum of buckets.
}

func (w *byteWindow) advanceTo(now env.Instant) {
	bucketNumber := int64(now) / int64(bucketDuration)
	for number := max(w.bucketNumber, bucketNumber-bucketCount) + 1; number <= bucketNumber; number++ {
		w.totalSize -= w.buckets[number%bucketCount]
		w.buckets[number%bucketCount], w.bucketRates[number%bucketCount] = 0, w.rate
	}
	w.bucketNumber = bucketNumber
}

func (w *byteWindow) setRate(now env.Instant, bytesPerSecond int64) {
	w.advanceTo(now)
	w.rate = bytesPerSecond
	w.bucketRates[w.bucketNumber%bucketCount] = max(w.bucketRates[w.bucketNumber%bucketCount], w.rate)
}

func (w *byteWindow) addSize(now env.Instant, size int64) {
	w.advanceTo(now)
	w.buckets[w.bucketNumber%bucketCount] += size
	w.totalSize += size
}

// computeFitAt returns now if size more bytes stay within the highest rate, and otherwise when to ask again.
func (w *byteWindow) computeFitAt(now env.Instant, size int64) env.Instant {
	w.advanceTo(now)
	if w.totalSize+size > slices.Max(w.bucketRates[:]) {
		return env.Instant((w.bucketNumber + 1) * int64(bucketDuration))
	}
	return now
}
