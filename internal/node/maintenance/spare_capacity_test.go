package maintenance

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const throttledRate = float64(ProcessorRate * minShare)

// testMachine describes a machine without the paced work. Counts are in processors.
type testMachine struct {
	processorLimit, idleCount, ownCount float64
	// readsDisk makes the paced work miss the page cache.
	readsDisk bool
	// computeLogLatency takes the rate of the paced work. With nil, log writes take a millisecond.
	computeLogLatency func(Rate) time.Duration
	err               error
}

// meteredNode is a testNode on a testMachine. Its writes are late before any paced work starts.
type meteredNode struct {
	*testNode
	env.Environment
	machine      testMachine
	usage        env.ResourceUsage
	readingCount int
	pacer        *Pacer
}

func newMeteredNode(machine testMachine) *meteredNode {
	n := &meteredNode{testNode: newLoadedNode(), machine: machine}
	n.SetEnvironment(n)
	n.writeLatency, n.isAsync = 4*steadyLatency, true
	n.pacer = n.NewPacer(Rates{Loaded: ProcessorRate, Idle: ProcessorRate, Spare: ProcessorRate / 2})
	n.measureMeteredRate(time.Minute)
	return n
}

func (n *meteredNode) SubmitTask(_ env.Queue, task env.Task) {
	task.Run()
	task.Finish()
}

func (n *meteredNode) ReadResourceUsage() (env.ResourceUsage, error) {
	n.readingCount++
	return n.usage, n.machine.err
}

// measureMeteredRate is measureRate, and charges the work to the machine.
func (n *meteredNode) measureMeteredRate(duration time.Duration, pacers ...*Pacer) (meanRate float64) {
	const interval = timing.TickInterval
	for range duration / interval {
		rate := n.measureRate(interval, pacers...)
		workCount := rate / float64(ProcessorRate)
		n.usage.At, n.usage.ProcessorLimit = n.now, n.machine.processorLimit
		n.usage.IdleTime += time.Duration(max(n.machine.idleCount-workCount, 0) * float64(interval))
		n.usage.OwnTime += time.Duration((n.machine.ownCount + workCount) * float64(interval))
		if n.machine.readsDisk {
			n.usage.DiskReadSize += int64(rate * interval.Seconds())
		}
		n.ObserveLogLatency(time.Millisecond)
		if n.machine.computeLogLatency != nil {
			n.ObserveLogLatency(n.machine.computeLogLatency(Rate(rate)))
		}
		meanRate += rate * interval.Seconds() / duration.Seconds()
	}
	return meanRate
}

func TestUnrelatedJitterDoesNotThrottleCatchUp(t *testing.T) {
	n := newMeteredNode(testMachine{processorLimit: 4, idleCount: 1.6, ownCount: 1.5})
	require.Zero(t, n.readingCount, "a node without such work reads no counters")
	require.Greater(t, n.measureMeteredRate(10*time.Second, n.pacer), float64(ProcessorRate)/4)
	require.InEpsilon(t, float64(n.pacer.Rates.Spare), n.measureMeteredRate(10*time.Second, n.pacer), 0.05)

	n.machine.idleCount = 0.2
	n.measureMeteredRate(2*time.Second, n.pacer)
	require.InEpsilon(t, throttledRate, n.measureMeteredRate(10*time.Second, n.pacer), 0.05)
}

func TestLateWritesLimitWorkToSpareProcessorTime(t *testing.T) {
	for name, test := range map[string]struct {
		machine      testMachine
		expectedRate float64
	}{
		"one busy processor":    {testMachine{processorLimit: 1, idleCount: 0.2, ownCount: 0.8}, throttledRate},
		"other processes":       {testMachine{processorLimit: 4, idleCount: 0.1, ownCount: 1}, throttledRate},
		"quota on idle machine": {testMachine{processorLimit: 1.5, idleCount: 30, ownCount: 1.3}, throttledRate},
		"unreadable counters":   {testMachine{processorLimit: 4, idleCount: 4, err: errors.ErrUnsupported}, throttledRate},
		"half of the spare":     {testMachine{processorLimit: 4, idleCount: 1, ownCount: 3}, 0.2 * float64(ProcessorRate)},
	} {
		t.Run(name, func(t *testing.T) {
			n := newMeteredNode(test.machine)
			n.measureMeteredRate(3*time.Second, n.pacer)
			require.InEpsilon(t, test.expectedRate, n.measureMeteredRate(10*time.Second, n.pacer), 0.05)
		})
	}
}

func TestOnlyReadsThatSlowTheLogYieldToIt(t *testing.T) {
	const diskRate, slowLatency = 40 << 20, 30 * time.Millisecond
	saturateDisk := func(rate Rate) time.Duration {
		if rate > diskRate {
			return slowLatency
		}
		return time.Millisecond
	}
	measure := func(readsDisk bool, computeLogLatency func(Rate) time.Duration) float64 {
		n := newMeteredNode(testMachine{processorLimit: 4, idleCount: 3, readsDisk: readsDisk, computeLogLatency: computeLogLatency})
		n.measureMeteredRate(3*time.Second, n.pacer)
		return n.measureMeteredRate(10*time.Second, n.pacer)
	}
	require.InDelta(t, 0.85*diskRate, measure(true, saturateDisk), 0.15*diskRate)
	require.InEpsilon(t, float64(ProcessorRate/2), measure(false, saturateDisk), 0.05, "the page cache serves the reads")
	require.InEpsilon(t, float64(ProcessorRate/2), measure(true, func(Rate) time.Duration { return slowLatency }), 0.05, "the log was slow before")
}
