package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// sweepInterval is the resolution of the puller's timers. They run only while it has work.
	sweepInterval = 25 * time.Millisecond
	// maxSweepCount bounds the transfers that one sweep visits, and so its delay to foreground writes.
	maxSweepCount = 512
	// A transfer without a usable source polls with exponential backoff. The interval grows to
	// basePollInterval plus pollCost for each transfer, which bounds the node's rate of polls.
	basePollInterval = timing.PullPollInterval
	pollCost         = 500 * time.Microsecond
	// A queued transfer renews its estimate and its choice of source every minRefreshInterval, or every
	// refreshCost for each transfer if that is longer.
	minRefreshInterval = 6 * time.Second
	refreshCost        = 5 * time.Millisecond
)

type transferState uint8

const (
	// stateWaiting has no requests in flight, and selects a source at wakeAt.
	stateWaiting transferState = iota
	// statePulling is in the queue of its source, or has requests in flight, or both.
	statePulling
	// stateSwitching has staged a whole image and is making it the replica's state.
	stateSwitching
	stateRemoved
)

// transfer is the catch-up of one local replica.
type transfer struct {
	shard base.ShardID
	state transferState
	// listIndex is the position in puller.transfers; heapIndex is that in source.queue, or -1.
	listIndex, heapIndex int
	source               *source
	// attempt increases whenever the requests in flight become obsolete.
	attempt       uint32
	inFlightCount int
	inFlightSize  int64

	// isProbed means that remainingSize is a recent estimate by the current source.
	isProbed      bool
	remainingSize int64
	sourceCommit  base.LogIndex
	// isDivergent means that the replica's uncommitted entries were found not to be the committed ones.
	isDivergent bool
	// priority is the largest remainingSize so far, so a transfer that has started is not overtaken.
	priority  int64
	refreshAt env.Instant
	isImage   bool
	// isLogOnly is set if that image is one without data.
	isLogOnly bool
	install   *install
	// isDelta is set if the image's chunks are rebuilt from a basis, and isDeltaRunning while source.deltaCount
	// includes the transfer. lacksBasis is set once that has proved useless. exchange is nil between two chunks.
	isDelta, isDeltaRunning, lacksBasis bool
	exchange                            *exchange
	// hasInstalled means that the transfer is pulling the entries after an image, which its source has pinned.
	hasInstalled bool
	slicing
	spacePause
	// partial is nil unless an oversized result has arrived in part.
	partial *partialResult

	wakeAt       env.Instant
	pollInterval time.Duration
	// isNotified means that the source has sent a notice since the transfer selected it.
	isNotified bool
	// hasCrossed means that the transfer has selected a source in the other site at some time.
	hasCrossed bool
	// stalledAt is when the site's voter was first seen to have nothing and to pull nothing, or zero.
	stalledAt env.Instant
	// offloadNode, unless zero, is the source that offloadImages chose. It also has the entries after the image pinned.
	offloadNode base.NodeID
	// preferredNode, unless zero, is the source of entries that balanceSources chose.
	preferredNode base.NodeID
	// excludedNodes are not ahead or do not answer; trimmedNodes can only send an image.
	excludedNodes, trimmedNodes []base.NodeID
}

// puller runs the transfers of the node's own replicas.
type puller struct {
	dependencies
	deltaState
	spaceAdmission
	transfers        []*transfer
	transfersByShard map[base.ShardID]*transfer
	sources          []*source
	remoteLimiter    pullLimiter
	inSiteLimiter    pullLimiter
	nextRequestID    uint64
	sweepAt          env.Instant
	// protectedRate is the part of the budget that foreground traffic does not displace.
	protectedRate int64
	// sweepIndex is the position in transfers below which the next sweep continues.
	sweepIndex    int
	noticesByNode map[base.NodeID][]base.ShardID
	// bufferedSize counts the received bytes that wait for decoding or for an image write.
	bufferedSize int64
	receivedSize int64
	// recentWireSize and recentDataSize are decaying sums over cross-site responses with data.
	recentWireSize, recentDataSize float64
	imageSizes                     imageEstimator
	flusher                        installFlusher
	siteShare                      siteShareMeter
}

func newPuller(shared dependencies, options *Options) *puller {
	p := &puller{
		dependencies: shared, transfersByShard: map[base.ShardID]*transfer{}, noticesByNode: map[base.NodeID][]base.ShardID{}, sweepAt: env.Never,
	}
	// A random first ID keeps a response to an earlier process from matching a request of this one.
	p.nextRequestID = shared.environment.GetRandom().Uint64() >> 1
	p.basis, p.basisCloseAt, p.spaceLimit, p.newReplicaLimit = options.Basis, env.Never, NoSpaceLimit, NoSpaceLimit
	now := shared.environment.GetInstant()
	p.remoteLimiter = makePullLimiter(options.Scheduler, now, MinBytesPerSecond)
	p.inSiteLimiter = makePullLimiter(options.Scheduler, now, options.InSiteBytesPerSecond)
	return p
}

func (p *puller) addTransfer(shard base.ShardID) {
	if p.transfersByShard[shard] != nil {
		return
	}
	added := &transfer{shard: shard, listIndex: len(p.transfers), heapIndex: -1}
	p.setPaused(added, p.isSpaceLimited())
	p.transfers = append(p.transfers, added)
	p.transfersByShard[shard] = added
	p.sweepAt = min(p.sweepAt, p.environment.GetInstant().Add(time.Millisecond))
}

func (p *puller) removeTransfer(removed *transfer) {
	p.queueNotices(removed)
	removed.detach()
	p.abortInstall(removed)
	removed.state = stateRemoved
	lastIndex := len(p.transfers) - 1
	moved := p.transfers[lastIndex]
	p.transfers[removed.listIndex], moved.listIndex = moved, removed.listIndex
	p.transfers[lastIndex] = nil
	p.transfers = p.transfers[:lastIndex]
	delete(p.transfersByShard, removed.shard)
}

// detach takes the transfer out of its source's queue and disowns its requests in flight.
func (t *transfer) detach() {
	t.state = stateWaiting
	t.attempt++
	t.stopDelta()
	t.inFlightCount, t.inFlightSize = 0, 0
	t.updateQueue()
}

// postpone makes the transfer select a source again after its next poll interval.
func (p *puller) postpone(t *transfer) {
	t.detach()
	t.wakeAt = p.computeJitteredInstant(t.pollInterval)
	t.pollInterval = min(max(t.pollInterval*3/2, sweepInterval), basePollInterval+pollCost*time.Duration(len(p.transfers)))
}

func (p *puller) computeRefreshInstant() env.Instant {
	return p.computeJitteredInstant(max(minRefreshInterval, refreshCost*time.Duration(len(p.transfers))))
}

// computeJitteredInstant returns a time from half of interval to interval ahead, so that transfers that
// started together do not all wake in the same sweep.
func (p *puller) computeJitteredInstant(interval time.Duration) env.Instant {
	return p.environment.GetInstant().Add(interval - time.Duration(p.environment.GetRandom().Int64N(int64(interval/2)+1)))
}

func (p *puller) isCrossing(shard base.ShardID) bool {
	found := p.transfersByShard[shard]
	return found != nil && found.source != nil && found.source.isRemote
}

func (p *puller) advance(now env.Instant) env.Instant {
	if p.sweepAt == env.Never {
		return env.Never
	}
	if now >= p.sweepAt {
		p.sweepAt = now.Add(sweepInterval)
		p.siteShare.advanceTo(now)
		isInFlight := p.expireRequests(now)
		p.flusher.submitIfDue(now, p.host, p.sources)
		p.flusher.resumeThirdVoters()
		p.sweepTransfers(now)
		p.admitTransfers(now)
		p.sendRequests(now, false)
		p.offloadImages()
		p.sendRequests(now, true)
		p.balanceSources(now)
		p.sendNotices()
		if len(p.transfers) == 0 && !isInFlight {
			p.sweepAt = env.Never
		}
	}
	return min(p.sweepAt, p.sendRequests(now, true), p.sendRequests(now, false))
}

func (p *puller) sweepTransfers(now env.Instant) {
	for range min(len(p.transfers), maxSweepCount) {
		// The sweep runs backwards because selectSource may remove the transfer.
		p.sweepIndex--
		if p.sweepIndex < 0 || p.sweepIndex >= len(p.transfers) {
			p.sweepIndex = len(p.transfers) - 1
		}
		t := p.transfers[p.sweepIndex]
		p.queueEpochNotices(now, t)
		switch {
		case t.state == stateWaiting && now >= t.wakeAt:
			p.selectSource(t)
		case t.state != stateSwitching && t.source != nil && !t.source.isReachable:
			p.selectSource(t)
		// Probes precede data, so one for each sweep would take every turn of a source that answers less often.
		case t.state == statePulling && now >= t.refreshAt && t.install == nil && !t.source.hasPendingProbe():
			p.refreshTransfer(t)
		case t.state == stateWaiting:
			// The timeout shrinks with the number of transfers, so a lost notice does not delay the finish.
			t.wakeAt = min(t.wakeAt, now.Add(p.computeNoticeTimeout()))
		}
	}
}

func (p *puller) makeReport() Report {
	var remainingSize float64
	for _, t := range p.transfers {
		switch {
		case t.source == nil || !t.source.isRemote:
		case t.isImage:
			remainingSize += p.imageSizes.correctEstimate(t.remainingSize)
		default:
			remainingSize += float64(t.remainingSize)
		}
	}
	if p.recentDataSize > 0 {
		remainingSize *= min(p.recentWireSize/p.recentDataSize, 1)
	}
	return Report{
		ShardCount: len(p.transfers), RemainingBytes: int64(remainingSize),
		ReceivedBytes: p.receivedSize, ReusedBytes: p.reusedSize,
	}
}
