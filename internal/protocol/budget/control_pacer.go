package budget

import "time"

// The approximate bytes that one action of a shard's leader sends to the other site.
const (
	// MembershipStepSize covers a joint and a final configuration entry, and their commit indexes.
	MembershipStepSize = 400
	// MarkerSize covers a recovery marker and its commit index.
	MarkerSize = 120
	// retrySize covers an empty append to each member there.
	retrySize = 50
)

const (
	// stepShare and retryShare are the parts of the link budget that steps and markers, and retries, may use.
	stepShare  = 0.4
	retryShare = 0.2
	// minControlRate, in bytes per second, keeps a node that leads few shards from waiting for seconds.
	minControlRate = 32 << 10
)

// ControlPacer limits the cross-site messages that a node's leaders send for reasons other than writes.
//
// Their size depends on the number of shards, not on the link, and all shards react to a failure together. On a slow
// link they would queue ahead of the writes for seconds. Every leader would then repeat its unanswered messages,
// faster than the link carries them, and the queue would never drain.
type ControlPacer struct {
	// rate is the node's part of the link budget, in bytes per second.
	rate float64
	// freeSize is what remains of this tick's bytes. A negative value is taken from the next tick's.
	freeSize float64
	// waitingCount counts the leaders that await an acknowledgment in this tick, previousWaitingCount in the last.
	waitingCount, previousWaitingCount int
}

// StartTick begins an interval in which the node's part of the link budget is bytesPerSecond.
func (p *ControlPacer) StartTick(bytesPerSecond float64, interval time.Duration) {
	p.rate = max(bytesPerSecond, minControlRate)
	p.freeSize = min(p.freeSize, 0) + p.rate*stepShare*interval.Seconds()
	p.previousWaitingCount, p.waitingCount = p.waitingCount, 0
}

// TryReserve reports whether an action of size bytes may be taken in this tick, and if so charges it.
func (p *ControlPacer) TryReserve(size int) bool {
	if size > 0 && p.freeSize <= 0 {
		return false
	}
	p.freeSize -= float64(size)
	return true
}

// AddWaitingLeaders counts the leaders that await an acknowledgment in this tick.
func (p *ControlPacer) AddWaitingLeaders(count int) { p.waitingCount += count }

// GetRetryInterval returns the shortest interval at which all leaders that await an acknowledgment may retry.
func (p *ControlPacer) GetRetryInterval() time.Duration {
	seconds := float64(p.previousWaitingCount*retrySize) / (max(p.rate, minControlRate) * retryShare)
	return time.Duration(seconds * float64(time.Second))
}
