package pairs

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

const writeInterval = 200 * time.Millisecond

// workload has one writer for each shard. It calls the production router once for each put, as the Go client does.
type workload struct {
	cluster      *sim.Cluster
	writers      []*sim.RoutedClient
	isStopped    bool
	runningCount int
	failureCount int
	longestStall time.Duration
}

func newWorkload(c *sim.Cluster) *workload {
	w := &workload{cluster: c}
	for range c.Options.ShardCount {
		writer := c.NewRoutedClient()
		writer.LossRate = 0
		w.writers = append(w.writers, writer)
		c.WaitUntil("a topology", time.Second, func() bool { return writer.Router.GetTopology() != nil })
	}
	return w
}

// runWrites starts puts for duration, waits for their results, and returns the number that failed.
func (w *workload) runWrites(duration time.Duration) (failureCount int) {
	w.isStopped, w.runningCount, w.failureCount = false, len(w.writers), 0
	for shard := range w.writers {
		w.schedulePut(base.ShardID(shard))
	}
	w.cluster.RunFor(duration)
	w.isStopped = true
	w.cluster.WaitUntil("the last puts", time.Minute, func() bool { return w.runningCount == 0 })
	return w.failureCount
}

func (w *workload) schedulePut(shard base.ShardID) {
	c := w.cluster
	c.Schedule(c.DrawDuration(0, 2*writeInterval), func() {
		if w.isStopped {
			w.runningCount--
			return
		}
		put := c.NewPut(shard, c.Random.IntN(sim.KeyCount))
		w.writers[shard].SubmitOperation(put, func() {
			if put.Response == nil || put.Response.Result.Status != command.StatusApplied {
				c.Logf("FAILED %s", put)
				w.failureCount++
			} else {
				w.longestStall = max(w.longestStall, c.GetTime()-put.StartedAt)
			}
			w.schedulePut(shard)
		})
	})
}

// checkHistory requires that the keys hold all acknowledged puts.
func (w *workload) checkHistory() {
	c := w.cluster
	c.ResolveOperations()
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.RunOperations(time.Minute, c.NewScan(shard))
	}
	c.CheckHistory(c.Operations)
}
