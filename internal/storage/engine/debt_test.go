package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const debtTestBufferSize = 1 << 20

// debtTest commits records of one Kind, and runs the steps of an engine.
type debtTest struct {
	*harness
	recordCount int
}

func newDebtTest(t *testing.T) *debtTest {
	h := newHarness(t, 1)
	require.NoError(t, h.engine.Close())
	h.options.BufferSize = debtTestBufferSize
	require.NoError(t, h.openEngine())
	h.engine.SetConditions(h.conditions)
	return &debtTest{harness: h}
}

// fillBuffer commits about fraction of a segment.
func (d *debtTest) fillBuffer(fraction float64) {
	const recordSize = 256
	batch := d.engine.NewWriteBatch()
	for range int(fraction * debtTestBufferSize / recordSize) {
		d.recordCount++
		key := makeKey('m', 0, fmt.Sprintf("%09d", d.recordCount))
		batch.Set(key, nil, make([]byte, recordSize-changeOverhead-len(key)))
	}
	require.NoError(d, batch.Commit())
}

func TestFlushThatKeepsUpHasLowDebt(t *testing.T) {
	d := newDebtTest(t)
	d.fillBuffer(1)
	var highestDebt Debt
	stepCount := 0
	for ; d.engine.GetDebt(WorkFlush) > 0; stepCount++ {
		_, err := d.engine.RunStep(WorkFlush)
		require.NoError(t, err)
		d.fillBuffer(0.02)
		highestDebt = max(highestDebt, d.engine.GetDebt(WorkFlush))
	}
	require.Greater(t, stepCount, 15, "the next segment has reached 30%")
	require.Less(t, highestDebt, MaxDebt/3)
}

func TestFlushThatFallsBehindReachesMaxDebt(t *testing.T) {
	for _, test := range []struct {
		stepCount int
		fill      float64
	}{{1, 0.51}, {14, 1}} {
		d := newDebtTest(t)
		d.fillBuffer(1)
		for range test.stepCount {
			_, err := d.engine.RunStep(WorkFlush)
			require.NoError(t, err)
		}
		d.fillBuffer(test.fill)
		require.GreaterOrEqual(t, d.engine.GetDebt(WorkFlush), MaxDebt, "stepCount=%d", test.stepCount)
	}
}

func TestMergeDebtRisesWithWrittenSegments(t *testing.T) {
	d := newDebtTest(t)
	flushSegments := func(count int, fraction float64) {
		for range count {
			d.fillBuffer(fraction)
			require.NoError(t, d.engine.Flush())
		}
	}
	flushSegments(10, 0.01)
	require.Positive(t, d.engine.GetDebt(WorkMerge))
	require.Less(t, d.engine.GetDebt(WorkMerge), 2*minDebt, "small runs are no reason to merge without pauses")

	d.conditions.IsSpaceLow = true
	d.engine.SetConditions(d.conditions)
	require.GreaterOrEqual(t, d.engine.GetDebt(WorkMerge), MaxDebt)

	d.conditions.IsSpaceLow = false
	d.engine.SetConditions(d.conditions)
	flushSegments(mergeRampSegmentCount, 1)
	require.GreaterOrEqual(t, d.engine.GetDebt(WorkMerge), MaxDebt)
}
