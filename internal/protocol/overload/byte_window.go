package overload

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// minByteWindowSize is what a node without a measured throughput may run. One request may always exceed the rest.
	minByteWindowSize = 512 << 10
	// minCongestedWindowSize replaces that for timing.CongestedAfter after a request has taken rampTime.
	minCongestedWindowSize = 96 << 10
	// byteWindowDelay is the mean latency of the running requests on a saturated link. It must be far below
	// timing.CongestedAfter, because connections differ, and the link may become narrower.
	byteWindowDelay = 750 * time.Millisecond
	// maxWaitingDelay bounds the queue in front of a window that has been full for rampTime.
	maxWaitingDelay = 2 * time.Second
	// backlogDuration is the time in which a link with 75% load carries the backlog of an outage of 3 s.
	backlogDuration = 9 * time.Second
)

// byteWindow bounds the bytes of the requests that a node runs at once. A few large writes can hold many seconds of the
// link's capacity, and a shard whose entries wait that long counts as blocked. So the excess waits in front of the
// event loop, where it can still be refused.
type byteWindow struct {
	// throughput is in bytes per second. completedSize has completed since sampledAt, and fastSize of that within byteWindowDelay.
	throughput              float64
	completedSize, fastSize int
	sampledAt               env.Instant
	// blockedSize covers the running requests that were accepted before blockedAt. They may belong to blocked shards, so
	// they do not count against the window.
	blockedSize int
	blockedAt   env.Instant
	// progressAt is the last update at which a request had completed, or none was waiting for the window. Requests have been
	// waiting for it since fullSince.
	progressAt, fullSince, updatedAt env.Instant
	congestedUntil                   env.Instant
	// isFailingOver suspends the window, unless isSaturated: the excess would then enter the link, and block every shard.
	isFailingOver bool
	// At least half of the window has been in use since busySince. saturatedUntil is timing.CongestedAfter after the last
	// completion at which that had lasted longer than the detection of a failure. A failover postpones it.
	busySince, saturatedUntil env.Instant
	// backlogUntil is backlogDuration after the last failover. Until then, its backlog may explain a full window.
	backlogUntil env.Instant
	// isQueueLimited is set while maxWaitingDelay applies.
	isQueueLimited bool
}

func (w *byteWindow) observeCompletion(size int, latency time.Duration) {
	w.completedSize += size
	if latency < byteWindowDelay {
		w.fastSize += size
	}
	if latency >= rampTime {
		w.congestedUntil = w.updatedAt.Add(timing.CongestedAfter)
	}
	if latency >= w.updatedAt.Sub(w.blockedAt) {
		w.blockedSize = max(w.blockedSize-size, 0)
	}
}

// updateWindow runs once per loadWindow.
func (w *byteWindow) updateWindow(now env.Instant, acceptedSize, exemptSize, waitingCount int, isFailingOver, isStarved bool) {
	w.updatedAt, w.isFailingOver = now, isFailingOver
	runningSize := w.computeRunningSize(acceptedSize, exemptSize)
	w.blockedSize = min(w.blockedSize, runningSize)
	// Completions arrive in bursts, so a full window may just have got some room.
	isBusy := runningSize-w.blockedSize >= w.getSize()/2
	isFull := waitingCount > 0 && isBusy
	w.updateSaturation(isBusy && !isStarved)
	if w.completedSize > 0 || !isFull {
		w.progressAt = now
	}
	if w.completedSize > 0 || runningSize == 0 {
		duration := now.Sub(w.sampledAt)
		weight := min(float64(duration)/float64(throughputWindowCount*loadWindow), 1)
		previous := w.throughput
		w.throughput += weight * (float64(w.completedSize)/duration.Seconds() - previous)
		isFull = isFull && w.throughput >= previous/2 // Otherwise a stall has ended, and its backlog must be kept.
		w.completedSize, w.fastSize, w.sampledAt = 0, 0, now
	}
	// Behind a cut link, each further window would add byteWindowDelay to the backlog of a saturated node.
	isCutOff := isFailingOver && w.sampledAt < w.blockedAt
	if w.isSuspended() || now.Sub(w.progressAt) >= rampTime && !isCutOff {
		w.blockedSize, w.blockedAt, w.progressAt, isFull = runningSize, now, now, false
	}
	if w.isSuspended() {
		w.backlogUntil = now.Add(backlogDuration)
	}
	if !isFull || now < w.backlogUntil || isStarved { // The bursts of a starved node say little about its capacity.
		w.fullSince = now
	}
}

// updateQueueLimit must follow updateWindow. isPeerSuspected postpones the limit, but does not end it.
func (w *byteWindow) updateQueueLimit(isPeerSuspected bool) {
	w.isQueueLimited = w.updatedAt.Sub(w.fullSince) >= rampTime && (w.isQueueLimited || !isPeerSuspected)
}

func (w *byteWindow) updateSaturation(isBusy bool) {
	if !isBusy || w.isSuspended() {
		w.busySince = w.updatedAt
	}
	if w.completedSize > 0 && w.updatedAt.Sub(w.busySince) > timing.MaxDetectionTime || w.isFailingOver && w.isSaturated() {
		w.saturatedUntil = w.updatedAt.Add(timing.CongestedAfter)
	}
}

func (w *byteWindow) isSaturated() bool { return w.updatedAt < w.saturatedUntil }

func (w *byteWindow) isSuspended() bool { return w.isFailingOver && !w.isSaturated() }

// computeRunningSize includes exemptSize during a failover, because those writes enter the link when it ends.
func (w *byteWindow) computeRunningSize(acceptedSize, exemptSize int) int {
	if w.isFailingOver && w.isSaturated() {
		return acceptedSize
	}
	return acceptedSize - exemptSize
}

// getSize counts the latest completions, so that a burst on an idle node does not wait for updateWindow.
func (w *byteWindow) getSize() int {
	minSize := minByteWindowSize
	if w.updatedAt < w.congestedUntil {
		minSize = minCongestedWindowSize
	}
	return max(int(w.throughput*byteWindowDelay.Seconds()), minSize+w.fastSize)
}

// getAllowedSizes returns Allowance.StartSize and Allowance.QueueSize.
func (w *byteWindow) getAllowedSizes(acceptedSize, exemptSize int) (startSize, queueSize int) {
	if w.isSuspended() {
		return NoLimit, NoLimit
	}
	startSize = max(w.getSize()+w.blockedSize-w.computeRunningSize(acceptedSize, exemptSize), 0)
	if !w.isQueueLimited {
		return startSize, NoLimit
	}
	return startSize, max(int(w.throughput*maxWaitingDelay.Seconds()), minByteWindowSize)
}
