package budget

import "time"

// averageTimeConstant spans the pauses between the large writes of a shard that has few of them.
const averageTimeConstant = 8 * time.Second

// MovingAverage is an exponentially weighted average of a rate.
type MovingAverage float64

// AddSample takes the rate that was measured interval after the previous sample.
func (a *MovingAverage) AddSample(rate float64, interval time.Duration) {
	*a += (MovingAverage(rate) - *a) * MovingAverage(interval.Seconds()/averageTimeConstant.Seconds())
}
