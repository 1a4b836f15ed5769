package partition

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// makeLargeTopology returns four nodes, of which the first leads all shards.
func makeLargeTopology(shardCount int) *topology.Topology {
	learner := topology.Node{ID: 4, StoreSerial: 1, Role: topology.RoleStorage, Site: 1}
	return &topology.Topology{
		Nodes:   append(slices.Clone(testTopology.Nodes), learner),
		Layouts: slices.Repeat([]topology.Layout{{1, 2, 3, 4}}, shardCount),
	}
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It fails only for invalid arguments.
	return time.Duration(reading.Nano())
}

// taskTimer adds the CPU time of the tasks' Run to total.
type taskTimer struct {
	env.Environment
	total *time.Duration
}

func (e taskTimer) SubmitTask(queue env.Queue, task env.Task) {
	env.SubmitFunc(e.Environment, queue, func() {
		start := readThreadTime()
		task.Run()
		*e.total += readThreadTime() - start
	}, task.Finish)
}

// BenchmarkReplication reports the CPU time per write of four partitions with 20,000 shards, without their storage.
func BenchmarkReplication(b *testing.B) {
	const shardCount, batchSize, batchesPerTick = 20_000, 2000, 6
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	c := newClusterOf(b, makeLargeTopology(shardCount))
	var taskTime time.Duration
	for _, m := range c.members {
		m.environment, m.driver.Parallelism = taskTimer{m.driver, &taskTime}, 4
	}
	put := command.Command{Writes: []command.Write{{Key: []byte("key"), Value: make([]byte, 256)}}}
	encoded, requests := command.AppendCommand(nil, &put), make([]command.Request, batchSize)
	start := readThreadTime()
	for b.Loop() {
		for range batchesPerTick {
			for i := range requests {
				shard := base.ShardID(c.leader.driver.GetRandom().IntN(shardCount))
				requests[i] = command.Request{Shard: shard, Command: slices.Clone(encoded), Responder: c}
			}
			c.responses = c.responses[:0]
			c.leader.SubmitRequests(requests...)
			c.runUntilIdle()
		}
		c.runFor(timing.TickInterval)
	}
	writeCount := c.leader.CollectReport().WriteCount
	require.EqualValues(b, b.N*batchSize*batchesPerTick, writeCount)
	b.ReportMetric(float64(readThreadTime()-start-taskTime)/float64(writeCount), "cpu-ns/write")
}
