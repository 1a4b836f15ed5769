package sim

import (
	"container/heap"
	"time"
)

type event struct {
	at     time.Duration
	serial uint64
	action func()
}

// eventHeap orders events by time, then by creation.
type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// GetTime returns the true time since the simulation started.
func (c *Cluster) GetTime() time.Duration { return c.now }

// Schedule runs action after delay. The action must not advance time.
func (c *Cluster) Schedule(delay time.Duration, action func()) {
	c.eventCount++
	c.events = append(c.events, event{at: c.now + max(delay, 0), serial: c.eventCount, action: action})
	heap.Fix(&c.events, len(c.events)-1) // heap.Push would allocate.
}

// takeFirst is heap.Pop without its allocation.
func (h *eventHeap) takeFirst() event {
	first, lastIndex := (*h)[0], len(*h)-1
	(*h)[0] = (*h)[lastIndex]
	*h = (*h)[:lastIndex]
	heap.Fix(h, 0)
	return first
}

// RunUntil processes events until condition holds after one, or timeout has passed. It reports whether
// condition holds.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for !condition() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return condition()
		}
		next := c.events.takeFirst()
		c.now = next.at
		next.action()
	}
	return true
}

// RunFor advances time by duration.
func (c *Cluster) RunFor(duration time.Duration) { c.RunUntil(duration, func() bool { return false }) }

// WaitUntil is RunUntil, but fails the simulation at the timeout.
func (c *Cluster) WaitUntil(description string, timeout time.Duration, condition func() bool) {
	if !c.RunUntil(timeout, condition) {
		c.Failf("liveness: waited %s for %s", timeout, description)
	}
}

// DrawDuration returns a uniformly random duration in [low, high].
func (c *Cluster) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.Random.Int64N(int64(high-low)+1))
}

// DrawChance returns true with the given probability.
func (c *Cluster) DrawChance(probability float64) bool { return c.Random.Float64() < probability }

// DrawItem returns a random element of items.
func DrawItem[T any](c *Cluster, items []T) T { return items[c.Random.IntN(len(items))] }
