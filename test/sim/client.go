package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// AttemptTimeout is how long a client waits before it also tries another node.
	AttemptTimeout = 1500 * time.Millisecond
	// operationTimeout is how long a client of the workload retries.
	operationTimeout = 6 * time.Second
	responseLossRate = 0.02
)

// client reaches every node whatever the partitions, and keeps using a leader until that one fails it.
type client struct {
	cluster *Cluster
	targets []*Process
	// versions holds the last version that the client has seen of each key, by shard.
	versions [][KeyCount]base.Version
	IsActive bool
	// routed, if set, replaces RetryOperation in the workload. The other clients remain, because they also
	// overlap their attempts and trust nodes of an old generation, as a client in another language may.
	routed *RoutedClient
}

// GetKeyPrefix returns a hash tag that belongs to shard.
func (c *Cluster) GetKeyPrefix(shard base.ShardID) []byte {
	for tag := 0; ; tag++ {
		if prefix := fmt.Appendf(nil, "{%d}", tag); topology.ComputeShard(prefix, c.Options.ShardCount) == shard {
			return prefix
		}
	}
}

func (c *Cluster) NewClient() *client {
	return &client{cluster: c, targets: make([]*Process, c.Options.ShardCount), versions: make([][KeyCount]base.Version, c.Options.ShardCount)}
}

// StartClients starts count clients that each run random operations, on average one per interval.
// Every second one uses the production router.
func (c *Cluster) StartClients(count int, interval time.Duration) {
	for index := range count {
		worker := c.NewClient()
		if index%2 == 1 {
			worker.routed = c.NewRoutedClient()
		}
		worker.IsActive, c.Clients = true, append(c.Clients, worker)
		worker.scheduleOperation(interval)
	}
}

// StopClients ends the workload. Attempts that are in progress continue.
func (c *Cluster) StopClients() {
	for _, worker := range c.Clients {
		worker.IsActive = false
		if worker.routed != nil {
			worker.routed.StopRouter()
		}
	}
	c.Clients = nil
	c.Bank.StopWorkload()
}

func (w *client) scheduleOperation(interval time.Duration) {
	c := w.cluster
	c.Schedule(c.DrawDuration(0, 2*interval), func() {
		if !w.IsActive {
			return
		}
		operation, deadline := w.drawOperation(), c.now+c.DrawDuration(0, operationTimeout)
		done := func() {
			w.observeVersions(operation)
			w.scheduleOperation(interval)
		}
		if w.routed != nil {
			w.routed.SubmitOperation(operation, done)
		} else {
			w.RetryOperation(operation, func() bool { return w.IsActive && c.now < deadline }, done)
		}
	})
}

func (w *client) drawOperation() *Operation {
	c := w.cluster
	// The last shards are nearly idle, which exercises the paths that no traffic repairs.
	shard := base.ShardID(c.Random.IntN(1 + c.Random.IntN(c.Options.ShardCount)))
	switch c.Random.IntN(6) {
	case 0:
		return c.NewGet(shard, c.Random.IntN(KeyCount))
	case 1:
		scan := c.NewScan(shard)
		scan.Request.RequireBothSites = c.DrawChance(0.5)
		return scan
	}
	var update command.Command
	for range c.Random.IntN(5) / 2 {
		index := c.Random.IntN(KeyCount)
		update.Conditions = append(update.Conditions, command.Condition{Key: c.GetKey(shard, index), Version: w.versions[shard][index]})
	}
	for range 1 + c.Random.IntN(2) {
		write := command.Write{Key: c.GetKey(shard, c.Random.IntN(KeyCount)), Delete: c.DrawChance(0.1)}
		if !write.Delete {
			size := c.Random.IntN(700)
			if c.DrawChance(c.Options.LargeValueRate) {
				size = c.Random.IntN(400 << 10)
			}
			write.Value = append(fmt.Append(nil, len(c.Operations)), bytes.Repeat([]byte{' '}, size)...)
			write = c.drawCounterWrite(write)
		}
		update.Writes = append(update.Writes, write)
	}
	operation := c.NewWrite(shard, update)
	operation.Request.RequireBothSites = c.DrawChance(0.1)
	if c.DrawChance(0.1) {
		operation.Request.Timeout = c.DrawDuration(time.Millisecond, time.Second)
	}
	return operation
}

func (w *client) observeVersions(operation *Operation) {
	if !operation.IsWrite() || operation.Response == nil {
		return
	}
	versions, result := &w.versions[operation.Shard], operation.Response.Result
	if result.Status == command.StatusConditionFailed {
		versions[getKeyIndex(operation.Command.Conditions[result.FailedCondition].Key)] = result.Version
		return
	}
	if result.HasCounterOutcome() {
		w.cluster.Counts[fmt.Sprintf("addition with status=%d", result.Status)]++
	}
	if result.Status != command.StatusApplied {
		return
	}
	for _, write := range operation.Command.Writes {
		versions[getKeyIndex(write.Key)] = result.Version
	}
}

// RetryOperation makes attempts until one succeeds or shouldRetry is false, and then calls done.
func (w *client) RetryOperation(operation *Operation, shouldRetry func() bool, done func()) {
	c, target := w.cluster, &w.targets[operation.Shard]
	if *target == nil {
		*target = DrawItem(c, c.GetNodes())
	}
	isOver := false
	endAttempt := func(next *Process, backoff time.Duration) {
		if isOver {
			return
		}
		if isOver, *target = true, next; operation.Response != nil || !shouldRetry() {
			done()
			return
		}
		c.Schedule(backoff, func() { w.RetryOperation(operation, shouldRetry, done) })
	}
	if !(*target).IsRunning() {
		endAttempt(nil, 10*time.Millisecond)
		return
	}
	c.Schedule(AttemptTimeout, func() { endAttempt(nil, 0) })
	c.StartAttempt(*target, operation, func(attempt *Attempt) {
		if w.IsActive && c.DrawChance(responseLossRate) {
			return
		}
		c.Schedule(c.DrawDuration(50*time.Microsecond, time.Millisecond), func() {
			c.CompleteOperation(attempt)
			switch response := attempt.Response; {
			case response.Code == command.CodeOK:
				endAttempt(attempt.Process, 0)
			case response.Leader != 0 && response.Leader != attempt.Process.Spec.ID:
				endAttempt(c.GetProcess(response.Leader), 5*time.Millisecond)
			default:
				endAttempt(nil, c.DrawDuration(0, 60*time.Millisecond))
			}
		})
	})
}

// RunOperations retries operations until all have succeeded, and fails the simulation after timeout.
func (c *Cluster) RunOperations(timeout time.Duration, operations ...*Operation) {
	worker, remaining := c.NewClient(), len(operations)
	for _, operation := range operations {
		worker.RetryOperation(operation, func() bool { return true }, func() { remaining-- })
	}
	c.WaitUntil(fmt.Sprintf("%d operations to succeed", len(operations)), timeout, func() bool { return remaining == 0 })
}

// ResolveOperations retries every write whose outcome is unknown, with its request ID.
func (c *Cluster) ResolveOperations() {
	var unresolved []*Operation
	for _, operation := range c.Operations {
		if operation.IsOutcomeUnknown() {
			unresolved = append(unresolved, operation)
		}
	}
	c.RunOperations(time.Minute, unresolved...)
}
