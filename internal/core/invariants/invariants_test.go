package invariants

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestViolationPanicsWithMessage(t *testing.T) {
	assert.PanicsWithValue(t, "invariant violated: 100% of voters", func() { Assert(false, "100% of voters") })
	assert.PanicsWithValue(t, "invariant violated: stateID=7", func() { Failf("stateID=%d", 7) })
}

func TestSatisfiedAssertionDoesNotAllocate(t *testing.T) {
	index, message := 1<<20, t.Name()
	assert.Zero(t, testing.AllocsPerRun(100, func() {
		index++
		Assert(index > 0, message)
		if index < 0 {
			Failf("index=%d is negative", index)
		}
	}))
}
