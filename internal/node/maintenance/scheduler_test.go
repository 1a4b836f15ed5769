package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	steadyLatency = 10 * time.Millisecond
	testLogRate   = 4_000_000
	testStepCost  = 64 << 10
)

// testNode acknowledges one write each millisecond, unless writeLatency is zero.
type testNode struct {
	Scheduler
	now          env.Instant
	totalLogSize int
	writeLatency time.Duration
	isAsync      bool
}

func newLoadedNode() *testNode {
	n := &testNode{now: env.Instant(time.Second), writeLatency: steadyLatency}
	n.measureRate(10 * time.Second)
	return n
}

// measureRate takes every step that pacers allow for duration, and returns their total rate.
func (n *testNode) measureRate(duration time.Duration, pacers ...*Pacer) float64 {
	cost := 0
	for end := n.now.Add(duration); n.now < end; n.now = n.now.Add(time.Millisecond) {
		if n.writeLatency > 0 {
			n.ObserveWrite(n.writeLatency)
			n.totalLogSize += testLogRate / 1000
		}
		if n.now.Sub(n.tickAt) >= timing.TickInterval {
			n.RunTick(n.now, n.totalLogSize, !n.isAsync)
		}
		for _, pacer := range pacers {
			for ; pacer.GetStartAt() <= n.now; cost += testStepCost {
				pacer.ChargeCost(n.now, testStepCost)
			}
		}
	}
	return float64(cost) / duration.Seconds()
}

func TestDeferrableWorkSharesOneRate(t *testing.T) {
	n := newLoadedNode()
	pacers := []*Pacer{n.NewDeferrablePacer(), n.NewDeferrablePacer(), n.NewDeferrablePacer()}
	require.InEpsilon(t, float64(deferrableRates.Loaded), n.measureRate(time.Second, pacers...), 0.05)
	n.writeLatency = 0
	n.measureRate(time.Second)
	require.InEpsilon(t, float64(deferrableRates.Idle), n.measureRate(time.Second, pacers...), 0.05)
}

func TestOptionalRateYieldsToLateWrites(t *testing.T) {
	n := newLoadedNode()
	pacer := n.NewPacer(Rates{Loaded: ProcessorRate, Idle: ProcessorRate})
	n.writeLatency = 2 * steadyLatency
	n.measureRate(7 * timing.TickInterval)
	require.InEpsilon(t, float64(ProcessorRate*minShare), n.measureRate(time.Second, pacer), 0.05)
	n.writeLatency = steadyLatency
	n.measureRate(5 * time.Second)
	require.InEpsilon(t, float64(ProcessorRate), n.measureRate(time.Second, pacer), 0.05)
}

func TestOnlySyncModeMovesBaseline(t *testing.T) {
	for isAsync, expectedShare := range map[bool]float64{true: minShare, false: 1} {
		n := newLoadedNode()
		n.writeLatency, n.isAsync = 2*steadyLatency, isAsync
		n.measureRate(time.Minute)
		require.InDelta(t, expectedShare, n.latency.punctual.getShare(), 0.001)
	}
}

func TestLateWritesDoNotLowerRequiredRate(t *testing.T) {
	n := newLoadedNode()
	n.writeLatency, n.isAsync = time.Second, true
	n.measureRate(time.Second)
	pacer := n.NewDeferrablePacer()
	pacer.Debt = BacklogDebt
	require.InEpsilon(t, 2*float64(testLogRate+baseRate), n.measureRate(time.Second, pacer), 0.05)
	pacer.Rates.Min = 50 << 20
	require.InEpsilon(t, 50<<20, n.measureRate(time.Second, pacer), 0.05)
}

// The debt is the fill of a buffer that work arrives in. It must settle below engine.MaxDebt whatever the latency.
func TestDebtFindsPaceOfArrivingWork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const bufferSize, interval = 64 << 20, 50 * time.Millisecond
		n := newLoadedNode()
		n.writeLatency, n.isAsync = time.Duration(rapid.IntRange(1, 100).Draw(t, "latency"))*time.Millisecond, true
		arrivalRate := rapid.Float64Range(0.1, 25).Draw(t, "amplification") * testLogRate
		pacer, backlogSize := n.NewDeferrablePacer(), 0.0
		for range 200 {
			backlogSize = max(backlogSize+(arrivalRate-n.measureRate(interval, pacer))*interval.Seconds(), 0)
			pacer.Debt = engine.Debt(backlogSize / bufferSize)
			require.Less(t, pacer.Debt, engine.MaxDebt)
		}
	})
}
