package sim

import "time"

type event struct {
	at     time.Duration
	serial uint64
	action func()
}

// precedes orders events by time, then by creation.
func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// eventHeap is a binary min-heap. With container/heap, it took 5% of a simulation's CPU time.
type eventHeap []event

func (h *eventHeap) addEvent(added event) {
	*h = append(*h, added)
	h.siftUp(len(*h)-1, added)
}

// siftUp stores moved at the vacant index, or at one of its ancestors.
func (h eventHeap) siftUp(index int, moved event) {
	for index > 0 && moved.precedes(&h[(index-1)/2]) {
		h[index], index = h[(index-1)/2], (index-1)/2
	}
	h[index] = moved
}

func (h *eventHeap) takeFirst() event {
	events, lastIndex := *h, len(*h)-1
	first, index := events[0], 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && events[child+1].precedes(&events[child]) {
			child++
		}
		events[index], index = events[child], child
	}
	events.siftUp(index, events[lastIndex])
	*h = events[:lastIndex]
	return first
}

// GetTime returns the true time since the simulation started.
func (c *Cluster) GetTime() time.Duration { return c.now }

// Schedule runs action after delay. The action must not advance time.
func (c *Cluster) Schedule(delay time.Duration, action func()) {
	c.eventCount++
	c.events.addEvent(event{at: c.now + max(delay, 0), serial: c.eventCount, action: action})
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
