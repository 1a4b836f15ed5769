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
