package overload

import (
	"math"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/invariants"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// The hard limits on accepted requests. They leave room for all the writes of a mode switch.
	maxAcceptedCount = 1 << 19 // Must stay below base.VersionsPerTerm.
	maxAcceptedSize  = 512 << 20
	// loadWindow is the period of the limiter, and the latency of a fast request.
	loadWindow = 100 * time.Millisecond
	// Load is shed once the queue has been long for overloadAfter, and has grown by the
	// completions of maxQueueGrowth meanwhile. For warmupTime it must also grow by minGrowthCount,
	// because the throughput of a node that was idle says nothing about its capacity.
	overloadAfter  = 400 * time.Millisecond
	maxQueueGrowth = time.Second
	minGrowthCount = 2048
	warmupTime     = 2 * time.Second
	// rampTime is how long the queue of a node that does not know its capacity may fill without that counting as
	// growth. On a starved node a closed loop takes that long to start, and its first large batch to complete.
	rampTime = time.Second
	// resumeTime is the same after a stall, for a node that has spare CPU. Replication resumes for one peer after the other.
	resumeTime = 3 * time.Second
	// targetQueueDelay is the latency that an overloaded node keeps its accepted requests within.
	targetQueueDelay = 250 * time.Millisecond
	// relaxAfter is how long the limit outlasts the last refusal or completion.
	relaxAfter = time.Second
	// throughputWindowCount smooths the throughput, because large batches complete in bursts.
	throughputWindowCount = 8
	// minAcceptedLimit keeps batches efficient while load is shed.
	minAcceptedLimit = 256
)

// NoLimit is the count of an Allowance that imposes no limit.
const NoLimit = math.MaxInt

// Allowance is what a Limiter permits the queue in front of it.
type Allowance struct {
	// StartCount is the number of requests that the queue may pass on now.
	StartCount int
	// QueueCount is the length from which the queue refuses arrivals. It is NoLimit while no load is shed.
	QueueCount int
	// StartSize and QueueSize are the same in bytes. The last request may exceed them.
	StartSize, QueueSize int
}

// Unlimited is the Allowance of a queue before the first one from its Limiter.
var Unlimited = Allowance{StartCount: NoLimit, QueueCount: NoLimit, StartSize: NoLimit, QueueSize: NoLimit}

// Backlog is the state of the queue in front of a Limiter.
type Backlog struct {
	WaitingCount int
	// HasRefused covers the time since the previous Backlog.
	HasRefused bool
}

// Limiter bounds the accepted requests. A queue that grows because a peer or the link is down must be kept,
// since its writes succeed after the learner swap or the mode switch. So must the backlog that drains
// afterwards, and the constant queue of clients that limit their own concurrency. Any other growing queue
// is overload, and sets a limit: as many requests as complete in targetQueueDelay.
type Limiter struct {
	// acceptedCount and acceptedSize cover the requests that are accepted and not yet released.
	acceptedCount int
	acceptedSize  int
	// suspendedCount and suspendedSize cover the further requests that wait for a lock. Only the hard limits count them.
	// previousSuspendedCount is the former at windowStart.
	suspendedCount, suspendedSize, previousSuspendedCount int
	// blockedCount of the accepted requests wait for a failed replica, so they are no load. Each window takes it from observedBlockedCount.
	blockedCount, observedBlockedCount int
	// waitingCount is that of the latest Backlog. "The queue" below means those requests and the accepted ones that are not blocked.
	waitingCount int
	concurrency  concurrencyWindow
	bytes        byteWindow
	// exemptSize is the part of acceptedSize that bytes does not count.
	exemptSize int
	// isPeerSuspected is the value of the last ObserveSuspicion.
	isPeerSuspected bool
	// handoverDeadline ends the period of the last BeginHandover.
	handoverDeadline env.Instant
	// limit is zero unless load is being shed.
	limit int
	// refusedAt is when limit was set, or last refused a request.
	refusedAt env.Instant
	// completedAt ends the last window that had a completion, or in which the node was starved of CPU.
	completedAt env.Instant
	// stalledAt ends the last window in which nothing completed during a failover, or is zero.
	stalledAt env.Instant

	// The completions since windowStart.
	windowStart    env.Instant
	completedCount int
	hasFastRequest bool
	// throughput is in completions per second.
	throughput float64
	// longSince is the start of the current run of windows with a long queue. lowestCount is its lowest length
	// and highestThroughput the highest throughput since then.
	longSince         env.Instant
	lowestCount       int
	highestThroughput float64
	// capacity is the highest throughput since the start of the latest such run that lasted warmupTime. It is known
	// once measuredTime, the total of the windows with a long queue and no stall, has reached warmupTime.
	capacity     float64
	measuredTime time.Duration
	// previousCount is the queue length at windowStart, and shrunkAt ends the last window in which it did not grow.
	previousCount int
	shrunkAt      env.Instant
}

// ShouldRefuse reports whether a request that arrives at now must be refused. A refusal keeps the limit in force.
func (l *Limiter) ShouldRefuse(now env.Instant) bool {
	if l.limit != 0 && l.acceptedCount-l.blockedCount >= l.limit {
		l.refusedAt = now
		return true
	}
	return !l.HasRoomAfter(0, 0)
}

// HasRoomAfter reports whether ShouldRefuse would return false after count more requests with size bytes in all.
// ShouldRefuse changes nothing when it returns false.
func (l *Limiter) HasRoomAfter(count, size int) bool {
	count, size = l.acceptedCount+count, l.acceptedSize+size
	return (l.limit == 0 || count-l.blockedCount < l.limit) &&
		count+l.suspendedCount < maxAcceptedCount && size+l.suspendedSize < maxAcceptedSize
}

// GetAllowance returns the current limits for the queue in front of the Limiter.
func (l *Limiter) GetAllowance() Allowance {
	windowSize := l.concurrency.getSize(l.completedCount)
	if l.windowStart < l.handoverDeadline && windowSize != NoLimit {
		windowSize *= 2 // Redirects must not wait for the writes that fill the window.
	}
	allowance := Allowance{StartCount: max(windowSize-l.acceptedCount, 0), QueueCount: NoLimit}
	if l.limit != 0 {
		freeCount := max(l.limit+l.blockedCount-l.acceptedCount, 0)
		allowance = Allowance{StartCount: freeCount, QueueCount: freeCount}
	}
	allowance.StartSize, allowance.QueueSize = l.bytes.getAllowedSizes(l.acceptedSize, l.exemptSize)
	return allowance
}

// ObserveBacklog takes the state of that queue. A refusal there keeps the limit in force.
func (l *Limiter) ObserveBacklog(now env.Instant, backlog Backlog) {
	l.waitingCount = backlog.WaitingCount
	if l.limit != 0 && backlog.HasRefused {
		l.refusedAt = now
	}
}

// ObserveBlockedCount takes the number of accepted requests that cannot complete until a replica returns or the mode changes.
func (l *Limiter) ObserveBlockedCount(count int) { l.observedBlockedCount = count }

// ObserveSuspicion takes whether the requests may be waiting for a slow peer that is about to be replaced. The windows still
// apply then, because the link may be saturated instead, but the queue in front of them starts no refusals.
func (l *Limiter) ObserveSuspicion(isPeerSuspected bool) { l.isPeerSuspected = isPeerSuspected }

// BeginHandover says that the node gives its leaderships away. Most of its queue will then be redirected, so for
// timing.SlowHandoverTimeout it neither refuses requests nor counts the growth of that queue.
func (l *Limiter) BeginHandover(now env.Instant) {
	l.handoverDeadline, l.limit, l.refusedAt = now.Add(timing.SlowHandoverTimeout), 0, 0
}

// IsHandingOver reports whether the node has a backlog within the period of BeginHandover.
func (l *Limiter) IsHandingOver(now env.Instant) bool {
	return now < l.handoverDeadline && l.HasBacklog()
}

// HasBacklog reports whether the queue is longer than the completions of targetQueueDelay.
func (l *Limiter) HasBacklog() bool {
	return l.GetQueueLength()-l.blockedCount > l.getTargetQueueLength()
}

func (l *Limiter) getTargetQueueLength() int {
	return max(minAcceptedLimit, int(l.throughput*targetQueueDelay.Seconds()))
}

// setBlockedCount does not count the requests that return to the queue as its growth.
func (l *Limiter) setBlockedCount(count int) {
	count = min(count, l.acceptedCount)
	l.lowestCount += max(l.blockedCount-count, 0)
	l.blockedCount = count
}

// AcceptRequest counts a request of size bytes until ReleaseRequest or CompleteRequest.
func (l *Limiter) AcceptRequest(size int) {
	l.acceptedCount++
	l.acceptedSize += size
}

// AddExemptSize excludes size bytes of accepted requests from Allowance.StartSize. The caller subtracts them when they end.
func (l *Limiter) AddExemptSize(size int) { l.exemptSize += size }

// ReleaseRequest ends a request without counting it towards the throughput.
func (l *Limiter) ReleaseRequest(size int) {
	l.acceptedCount--
	l.acceptedSize -= size
	l.blockedCount = min(l.blockedCount, l.acceptedCount)
	if l.acceptedCount < 0 || l.acceptedSize < 0 {
		invariants.Failf("a request was released twice: acceptedCount=%d acceptedSize=%d", l.acceptedCount, l.acceptedSize)
	}
}

// SuspendRequest says that an accepted request waits for a lock, and so is no load. ResumeRequest must precede its end.
func (l *Limiter) SuspendRequest(size int) {
	l.ReleaseRequest(size)
	l.suspendedCount, l.suspendedSize = l.suspendedCount+1, l.suspendedSize+size
}

// ResumeRequest is the inverse of SuspendRequest.
func (l *Limiter) ResumeRequest(size int) {
	l.AcceptRequest(size)
	l.suspendedCount, l.suspendedSize = l.suspendedCount-1, l.suspendedSize-size
}

// CompleteRequest ends a request that succeeded after latency.
func (l *Limiter) CompleteRequest(size int, latency time.Duration) {
	l.ReleaseRequest(size)
	l.completedCount++
	l.bytes.observeCompletion(size, latency)
	l.hasFastRequest = l.hasFastRequest || latency <= loadWindow
}

// UpdateLimit ends the window if it is due. isFailingOver says that requests may be waiting for a failed peer, and
// isStarved that the node is short of CPU, which explains a lack of completions better.
func (l *Limiter) UpdateLimit(now env.Instant, isFailingOver, isStarved bool) {
	l.concurrency.observeTick(now)
	window := now.Sub(l.windowStart)
	if window < loadWindow {
		return
	}
	if isFailingOver && isStarved { // A starved node also suspects healthy peers, which must not disable its limit.
		l.setBlockedCount(0)
	} else {
		l.setBlockedCount(l.observedBlockedCount)
	}
	l.lowestCount += max(l.previousSuspendedCount-l.suspendedCount, 0) // Their return to the queue is no growth.
	l.previousSuspendedCount = l.suspendedCount
	queueLength := l.GetQueueLength() - l.blockedCount
	l.concurrency.updateSize(now, l.throughput, l.acceptedCount, isFailingOver)
	l.concurrency.updateBlockedCount(now, l.acceptedCount, l.completedCount, isFailingOver)
	l.bytes.updateWindow(now, l.acceptedSize, l.exemptSize, l.waitingCount, isFailingOver, isStarved)
	l.bytes.updateQueueLimit(l.isPeerSuspected || now < l.handoverDeadline)
	isFailingOver = isFailingOver && !isStarved
	isStalled := isFailingOver && l.completedCount == 0
	if isStalled {
		l.stalledAt = now
	} else {
		l.throughput += (float64(l.completedCount)/window.Seconds() - l.throughput) / throughputWindowCount
	}
	// Fast requests prove nothing about a long queue: it may wait for one congested peer, or hold only writes.
	if queueLength < minAcceptedLimit || isStalled || isFailingOver && l.hasFastRequest {
		l.longSince = now
	}
	if l.longSince >= l.windowStart { // A burst of arrivals in the first window is not growth.
		l.lowestCount, l.highestThroughput = queueLength, 0
	}
	l.lowestCount, l.highestThroughput = min(l.lowestCount, queueLength), max(l.highestThroughput, l.throughput)
	if queueLength >= minAcceptedLimit && !isStalled {
		l.capacity, l.measuredTime = max(l.capacity, l.throughput), l.measuredTime+window
	}
	if duration := now.Sub(l.longSince); duration >= warmupTime {
		l.capacity = l.highestThroughput
	} else if duration < rampTime && l.measuredTime < warmupTime {
		l.lowestCount = queueLength
	}
	if l.stalledAt != 0 && now.Sub(l.stalledAt) < resumeTime && !isStarved || now < l.handoverDeadline {
		l.lowestCount = queueLength
	}
	if queueLength <= l.previousCount {
		l.shrunkAt = now
	}
	if l.limit == 0 && (isStarved || !l.isPeerSuspected) && l.isOverloaded(now, isStarved) {
		l.refusedAt = now
	}
	if l.completedCount > 0 || isStarved {
		l.completedAt = now
	}
	// Writes of a blocked shard can fill the limit, and must not keep the other shards from serving.
	l.limit = 0
	if l.refusedAt != 0 && now.Sub(min(l.refusedAt, l.completedAt)) < relaxAfter {
		l.limit = l.getTargetQueueLength()
	}
	l.windowStart, l.completedCount, l.hasFastRequest, l.previousCount = now, 0, false, queueLength
}

// isOverloaded judges the current run of windows with a long queue.
func (l *Limiter) isOverloaded(now env.Instant, isStarved bool) bool {
	duration, growth := now.Sub(l.longSince), float64(l.GetQueueLength()-l.blockedCount-l.lowestCount)
	switch {
	case duration < overloadAfter || growth <= l.highestThroughput*maxQueueGrowth.Seconds():
		return false
	case duration >= warmupTime:
		return true
	default:
		// The queue of a closed loop stops growing. That of a starved node also does, while it reads no requests.
		isStillGrowing := isStarved || now.Sub(l.shrunkAt) >= overloadAfter
		return isStillGrowing && growth > max(minGrowthCount, l.capacity*maxQueueGrowth.Seconds())
	}
}

// IsShedding reports whether a limit below the hard limits is in force.
func (l *Limiter) IsShedding() bool { return l.limit != 0 }

// GetAcceptedCount returns the number of requests that are accepted and not yet released.
func (l *Limiter) GetAcceptedCount() int { return l.acceptedCount }

// GetSuspendedCount returns the number of further requests, which wait for a lock.
func (l *Limiter) GetSuspendedCount() int { return l.suspendedCount }

// GetThroughput returns the smoothed number of completions per second.
func (l *Limiter) GetThroughput() float64 { return l.throughput }

// GetQueueLength returns the number of accepted requests plus that of the waiting ones.
func (l *Limiter) GetQueueLength() int { return l.acceptedCount + l.waitingCount }
