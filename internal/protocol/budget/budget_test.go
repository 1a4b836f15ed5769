package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestForegroundTrafficComesFirst(t *testing.T) {
	require.InDelta(t, 855, ComputeSpareRate(10_000, 1000, 100, 400), 0.001)
	require.InDelta(t, 50, ComputeSpareRate(10_000, 1000, 2000, 0), 0.001)
	require.InDelta(t, 800, ComputeSpareRate(10_000, 1000, 2000, 400), 0.001)
}

func TestLaggingWritesDoNotSaturateLink(t *testing.T) {
	require.InDelta(t, 900, ComputeSpareRate(1000, 700, 0, 600), 0.001)
	require.InDelta(t, 670, ComputeSpareRate(1000, 700, 200, 600), 0.001)
}

func TestDivideRate(t *testing.T) {
	for name, test := range map[string]struct {
		demands  []Demand
		expected []float64
	}{
		"idle nodes can start at once": {
			demands:  []Demand{{IsUp: true}, {}},
			expected: []float64{250, 250},
		},
		"all nodes finish together": {
			demands:  []Demand{{IsUp: true, RemainingSize: 1}, {IsUp: true, RemainingSize: 3}},
			expected: []float64{250, 750},
		},
		"a slow node's excess goes to the others": {
			demands: []Demand{
				{IsUp: true, RemainingSize: 3, MeasuredRate: 100, PullDuration: time.Minute},
				{IsUp: true, RemainingSize: 1, MeasuredRate: 800, PullDuration: time.Minute},
			},
			expected: []float64{300, 700},
		},
		"an increase waits for the decrease": {
			demands:  []Demand{{IsUp: true, GrantedRate: 900}, {IsUp: true, RemainingSize: 1, GrantedRate: 50}},
			expected: []float64{10, 100},
		},
	} {
		t.Run(name, func(t *testing.T) { require.InDeltaSlice(t, test.expected, DivideRate(1000, test.demands), 0.001) })
	}
}

// TestRatesInForceStayWithinTotal lets any subset of the nodes hear each decision.
func TestRatesInForceStayWithinTotal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		demands := make([]Demand, rapid.IntRange(1, 8).Draw(t, "nodeCount"))
		for range 20 {
			for i := range demands {
				demands[i].IsUp = true
				demands[i].RemainingSize = float64(rapid.IntRange(0, 5).Draw(t, "remainingSize"))
				demands[i].MeasuredRate = rapid.Float64Range(0, 1000).Draw(t, "measuredRate")
				demands[i].PullDuration = time.Duration(rapid.IntRange(0, 5).Draw(t, "pullSeconds")) * time.Second
			}
			rateSum := 0.0
			for i, rate := range DivideRate(1000, demands) {
				require.GreaterOrEqual(t, rate, 0.0)
				if rapid.Bool().Draw(t, "isHeard") {
					demands[i].GrantedRate = rate
				}
				rateSum += demands[i].GrantedRate
			}
			require.LessOrEqual(t, rateSum, 1000.001)
		}
	})
}

func TestThrottleFollowsLatency(t *testing.T) {
	var throttle Throttle
	isOutpaced := false
	observeFor := func(duration, p99 time.Duration, isPulling bool) float64 {
		const interval = 250 * time.Millisecond
		for range duration / interval {
			throttle.Observe(LatencySample{
				P99: p99, WriteRate: 1000, Utilization: throttle.GetFactor(), IsCrossing: isPulling, IsSteady: !isPulling, IsOutpaced: isOutpaced,
			}, interval)
		}
		return throttle.GetFactor()
	}
	require.InDelta(t, 1, observeFor(time.Minute, time.Second, true), 0.001, "there is no baseline")
	observeFor(time.Minute, 10*time.Millisecond, false)
	observeFor(2*time.Second, 4*time.Second, false) // The stall of the switch to async.
	require.InDelta(t, 1, observeFor(time.Minute, 12*time.Millisecond, true), 0.001)
	require.InDelta(t, 1, observeFor(time.Second, time.Second, true), 0.001, "one slow second is ignored")
	require.Less(t, observeFor(5*time.Second, 15*time.Millisecond, true), 0.6)
	require.InDelta(t, minPeakShare, observeFor(7*time.Second, 15*time.Millisecond, true), 0.001)
	require.InDelta(t, 1, observeFor(10*time.Second, 10*time.Millisecond, true), 0.001)
	require.InDelta(t, minPeakShare, observeFor(4*time.Second, time.Second, true), 0.001, "a large rise acts faster")
	require.InDelta(t, 1, observeFor(15*time.Second, time.Second, true), 0.001, "a lower rate did not lower the latency")
	observeFor(5*time.Second, 10*time.Millisecond, true)
	require.InDelta(t, minPeakShare, observeFor(4*time.Second, time.Second, true), 0.001, "the baseline applies again")
	isOutpaced = true
	require.Greater(t, observeFor(time.Second, time.Second, true), minPeakShare*1.04, "the throttle must let catch-up finish")
}

// TestThrottleFindsCapacityOfSlowNodes has nodes that saturate at a tenth of the spare rate, and whose
// latency rises from 60% of that.
func TestThrottleFindsCapacityOfSlowNodes(t *testing.T) {
	const interval, capacity, sampleCount = 250 * time.Millisecond, 0.1, 1200
	var throttle Throttle
	for range baselineCount {
		throttle.Observe(LatencySample{P99: 10 * time.Millisecond, WriteRate: 1000, IsSteady: true}, interval)
	}
	saturatedCount, utilizationSum := 0, 0.0
	for range sampleCount {
		sample := LatencySample{P99: 10 * time.Millisecond, WriteRate: 1000, Utilization: min(throttle.GetFactor(), capacity), IsCrossing: true}
		if sample.Utilization == capacity {
			sample.P99 = time.Second
			saturatedCount++
		} else if sample.Utilization > 0.6*capacity {
			sample.P99 = 15 * time.Millisecond
		}
		utilizationSum += sample.Utilization
		throttle.Observe(sample, interval)
	}
	require.LessOrEqual(t, saturatedCount, recentCount)
	require.InDelta(t, 0.6*capacity, utilizationSum/sampleCount, 0.1*capacity)
}
