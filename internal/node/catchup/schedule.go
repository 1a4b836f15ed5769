package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// maxRequestCount bounds the unanswered requests to one source, and so the pipeline of one shard.
	maxRequestCount = 8
	// A source that answers nothing for its timeout has lost its requests. The timeout then doubles.
	minRequestTimeout = timing.PullRequestTimeout
	maxTimeoutShift   = 4
	// responseOverhead and resultOverhead bound the bytes of a response that are not data.
	responseOverhead = 96
	resultOverhead   = 32
	// minImageEstimate limits the images that one request opens: an estimate omits unflushed data.
	minImageEstimate  = 4 << 10
	maxBufferedSize   = 32 << 20
	backpressureDelay = 2 * time.Millisecond
)

// source is a node that the puller has selected for some transfer.
type source struct {
	node        base.NodeID
	store       base.StoreID
	isRemote    bool
	isReachable bool
	queue       transferQueue
	// requests are unanswered, oldest first. A source answers in order.
	requests []*pendingRequest
	// progressAt is the last response, or the first request after a pause.
	progressAt   env.Instant
	timeoutCount int // Consecutive.
	// responseInterval is the smoothed time between responses with data. dataAt is the last one, if a request followed it.
	responseInterval time.Duration
	dataAt           env.Instant
	// deltaCount is the number of transfers with isDeltaRunning.
	deltaCount int
	// saturation is the smoothed fraction of the sweeps in which a source in the other site kept the puller waiting.
	saturation float64
	// busyAt is when the source last said that it is busy, or zero.
	busyAt env.Instant
}

type pendingRequest struct {
	id           uint64
	sentAt       env.Instant
	isProbe      bool
	reservedSize int64
	pulls        []pendingPull
}

type pendingPull struct {
	transfer     *transfer
	attempt      uint32
	expectedSize int64
}

func (p pendingPull) isObsolete() bool { return p.attempt != p.transfer.attempt }

func (s *source) hasPendingProbe() bool {
	return slices.ContainsFunc(s.requests, func(pending *pendingRequest) bool { return pending.isProbe })
}

func (p *puller) findSource(node base.NodeID) *source {
	for _, candidate := range p.sources {
		if candidate.node == node {
			return candidate
		}
	}
	return nil
}

// getSource returns the source of a reachable node.
func (p *puller) getSource(node *topology.Node) *source {
	found := p.findSource(node.ID)
	if found == nil {
		found = &source{node: node.ID, isRemote: node.Site != p.self.Site, isReachable: true}
		p.sources = append(p.sources, found)
	}
	found.store = node.GetStore()
	p.setReachable(found, true)
	return found
}

// setReachable refreshes every transfer when a node of this site returns, because its learners have
// crossed the link meanwhile.
func (p *puller) setReachable(target *source, isReachable bool) {
	if isReachable && !target.isReachable && !target.isRemote {
		for _, t := range p.transfers {
			t.refreshAt = 0
		}
	}
	target.isReachable = isReachable
}

func (p *puller) getLimiter(isRemote bool) *pullLimiter {
	if isRemote {
		return &p.remoteLimiter
	}
	return &p.inSiteLimiter
}

// sendRequests sends what one limiter allows, and returns when it may allow more.
func (p *puller) sendRequests(now env.Instant, isRemote bool) env.Instant {
	limiter, rateReason, sourceReason := p.getLimiter(isRemote), WaitInSiteRate, WaitInSiteSource
	if isRemote {
		rateReason, sourceReason = WaitLinkBudget, WaitRemoteSource
	}
	for {
		var best *source
		for _, candidate := range p.sources {
			if candidate.isRemote == isRemote && candidate.hasReadyTransfer() && !p.isSaturated(candidate) &&
				(best == nil || candidate.queue[0].isBefore(best.queue[0])) {
				best = candidate
			}
		}
		if best == nil {
			if limiter.reservedSize > 0 {
				p.waits.reasons.add(sourceReason)
			}
			return env.Never
		}
		if best.queue[0].isProbed && (p.bufferedSize >= maxBufferedSize || p.host.IsBackpressured()) {
			p.waits.reasons.add(WaitOwnStorage)
			return now.Add(backpressureDelay)
		}
		if best.queue[0].isDelta && best.queue[0].isProbed {
			if readyAt := p.inSiteLimiter.computeReadyAt(now, 0); readyAt > now {
				p.waits.reasons.add(WaitInSiteRate)
				return readyAt
			}
		}
		largestSize := int64(p.computeChunkSize(best) + responseOverhead + resultOverhead*min(len(best.queue), maxPullCount))
		if readyAt := limiter.computeReadyAt(now, largestSize); readyAt > now {
			if readyAt == env.Never {
				rateReason = sourceReason
			}
			p.waits.reasons.add(rateReason)
			return readyAt
		}
		if !p.moveOldestTransfers(best) && best.hasReadyTransfer() {
			p.sendRequest(now, best, limiter)
		}
	}
}

// sendRequest sends either the queue's probes, or pulls from its head until they fill a chunk.
func (p *puller) sendRequest(now env.Instant, target *source, limiter *pullLimiter) {
	p.nextRequestID++
	message := request{id: p.nextRequestID, sourceCount: p.computeSourceCount(now, target)}
	pending := &pendingRequest{id: message.id, sentAt: now, isProbe: !target.queue[0].isProbed}
	if !pending.isProbe {
		// An estimate may be too low, and only the response corrects it.
		message.sizeLimit = int(min(int64(p.computeChunkSize(target)), max(p.spaceLimit/maxRequestCount, minImageEstimate)))
	}
	freeSize := int64(message.sizeLimit)
	for target.hasReadyTransfer() && len(message.pulls) < maxPullCount {
		t := target.queue[0]
		if t.isProbed == pending.isProbe || t.isProbed && freeSize <= 0 {
			break
		}
		// A shard that the next request can hold whole is not split, which would read its archive twice.
		if unrequestedSize := t.getPullableSize() - t.inFlightSize; t.isProbed && unrequestedSize > freeSize && unrequestedSize <= int64(message.sizeLimit) {
			break
		}
		view, exists := p.host.GetReplica(t.shard)
		if !exists {
			p.removeTransfer(t)
			continue
		}
		// Afterwards the transfer has left the queue, or the chunk is full, so no shard is pulled twice.
		expectedSize := min(max(t.getPullableSize()-t.inFlightSize, 1), freeSize)
		freeSize -= expectedSize
		message.pulls = append(message.pulls, t.makePull(&view))
		pending.pulls = append(pending.pulls, pendingPull{transfer: t, attempt: t.attempt, expectedSize: expectedSize})
		t.inFlightCount++
		t.inFlightSize += expectedSize
		t.updateQueue()
	}
	if len(message.pulls) == 0 {
		return
	}
	pending.reservedSize = int64(message.sizeLimit + responseOverhead + resultOverhead*len(message.pulls))
	limiter.reserveSize(now, pending.reservedSize)
	if len(target.requests) == 0 {
		target.progressAt = now
	}
	target.requests = append(target.requests, pending)
	p.host.SendBulk(target.node, encodeRequest(&message))
}

func (t *transfer) makePull(view *ReplicaView) pull {
	next := pull{
		shard: t.shard, from: view.Commit + 1, uncommittedCount: view.LastIndex - view.Commit,
		isPipelined: t.inFlightCount > 0, isImage: t.isImage, isLogOnly: t.isLogOnly,
	}
	if t.isImage {
		next.from = view.getNeededIndex()
	} else if size := t.getPullableSize(); size < t.remainingSize {
		next.sliceSize = int(min(size-t.inFlightSize, maxChunkSize))
	}
	if t.partial != nil {
		next.fragmentOffset, next.fragmentChecksum = len(t.partial.encoding), t.partial.checksum
	}
	switch {
	case t.isImage && t.install != nil:
		next.imageIndex, next.cursor = t.install.meta.Index, t.install.cursor
	case !t.isImage && !t.isDivergent && t.isProbed && view.LastIndex < t.sourceCommit:
		// The commit index is not durable, so after a restart much of the log only seems uncommitted.
		next.from, next.uncommittedCount = view.LastIndex+1, 0
	}
	if t.isDelta && t.isProbed {
		t.addDeltaRequest(&next)
	}
	return next
}

// getTimeout requires an unanswered request. A source still serves the requests that a puller has abandoned, so a
// timeout that is only due to its load adds to that load.
func (s *source) getTimeout() time.Duration {
	timeout := minRequestTimeout << min(s.timeoutCount, maxTimeoutShift)
	t := s.requests[0].pulls[0].transfer
	isRebuilding := t.isImage && !t.isLogOnly || t.hasInstalled
	if isRebuilding && (!s.isRemote || t.offloadNode != 0) {
		return max(timeout, timing.ImageRequestTimeout)
	}
	return timeout
}

// expireRequests fails the requests to unreachable and silent sources. It reports whether any remain.
func (p *puller) expireRequests(now env.Instant) (isInFlight bool) {
	for _, target := range p.sources {
		p.setReachable(target, p.host.IsReachable(target.store))
		if len(target.requests) == 0 {
			continue
		}
		isTimedOut := now.Sub(target.progressAt) >= target.getTimeout()
		if isTimedOut {
			target.timeoutCount++
			p.logger.Warn("catch-up source timed out", "source", target.store, "timeout_count", target.timeoutCount)
		}
		if isTimedOut || !target.isReachable {
			p.failRequests(now, target, len(target.requests))
		}
		if isTimedOut && target.timeoutCount > 1 {
			for len(target.queue) > 0 {
				p.excludeLater(target.queue[0])
			}
		}
		isInFlight = isInFlight || len(target.requests) > 0
	}
	return isInFlight
}

// excludeLater makes the transfer prefer another source from the next sweep on.
func (p *puller) excludeLater(t *transfer) {
	t.excludedNodes = append(t.excludedNodes, t.source.node)
	p.postpone(t)
}

// failRequests abandons the source's oldest requests. Their responses may have crossed the link, so
// their reservations are not refunded.
func (p *puller) failRequests(now env.Instant, target *source, count int) {
	failed := target.requests[:count]
	target.requests = target.requests[count:]
	for _, pending := range failed {
		p.getLimiter(target.isRemote).settleReservation(now, pending.reservedSize, pending.reservedSize)
		for _, failedPull := range pending.pulls {
			if !failedPull.isObsolete() {
				p.selectSource(failedPull.transfer)
			}
		}
	}
}
