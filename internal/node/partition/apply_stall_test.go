package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/storage/kv"
)

func TestApplyTaskStallsOnlyWithoutProgress(t *testing.T) {
	c := newTestCluster(t)
	m, queue := c.secondary, c.secondary.applyQueues[0]
	var verdicts []bool
	for _, writesBatch := range []bool{true, true, true, false, false} {
		if writesBatch {
			queue.addUpdate(func(*kv.Batch) error { return nil })
		}
		// The barrier stands for a tick of the node's thread while the task runs.
		queue.addBarrier(func() error {
			m.driver.Now = m.driver.Now.Add(timing.ApplyTimeout * 2 / 3)
			m.SetInstant(m.driver.Now)
			m.RunTick(false, false)
			verdicts = append(verdicts, m.IsDiskStalled())
			return nil
		}, nil)
	}
	c.runUntilIdle()
	require.Equal(t, []bool{false, false, false, false, true}, verdicts)
}
