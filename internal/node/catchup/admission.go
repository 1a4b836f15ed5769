package catchup

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

const (
	// repairBytesPerSecond is the rate of all sources of a repair together. It rebuilds 267 GB in under 13 minutes.
	repairBytesPerSecond = 360_000_000
	// One source sends from 1/maxSourceCount to 1/minSourceCount of that rate.
	minSourceCount = 4
	maxSourceCount = 32
	// Peers with a lower epoch overtake a waiting peer until maxOvertakenDuration after its last turn.
	maxOvertakenDuration = maxTurnDuration / 2
)

// entryRates are the optional rates of the log entries that a node sends. updateEntryDebt sets the required one.
var entryRates = maintenance.Rates{
	Loaded: maintenance.ProcessorRate, Idle: 4 * maintenance.ProcessorRate, Spare: maintenance.ProcessorRate / 2,
}

// admissionQueue limits the entries, or the images, that a node sends to all its peers together. Many nodes can pull from
// the same few sources, so the pullers' own limits would leave those without processor time for writes.
type admissionQueue struct {
	*maintenance.Pacer
	// waiting holds the peers whose next request needs admission, in order of arrival.
	waiting []*peer
	reason  WaitReason
}

// takeNextPeer removes the peer that is furthest behind from waiting, because the complete snapshot of all shards waits for
// it. The others get a turn before their requests time out.
func (q *admissionQueue) takeNextPeer(now env.Instant) *peer {
	next := q.waiting[0]
	if q.reason == WaitEntryPacer && now.Sub(next.admittedAt) < maxOvertakenDuration {
		next = slices.MinFunc(q.waiting, func(a, b *peer) int { return cmp.Compare(a.sentEpoch, b.sentEpoch) })
	}
	index := slices.Index(q.waiting, next)
	q.waiting, next.isWaiting, next.admittedAt = slices.Delete(q.waiting, index, index+1), false, now
	return next
}

// observeSentEpoch takes the results of a response to the peer. Its puller requests the lowest epoch first.
func (p *peer) observeSentEpoch(results []result) {
	if len(results) > 0 && len(results[0].entries) > 0 {
		p.sentEpoch = results[0].entries[0].Epoch
	}
}

// countActiveSources counts the recently used sources of one site.
func (p *puller) countActiveSources(now env.Instant, isRemote bool) (count int) {
	for _, candidate := range p.sources {
		isActive := candidate.progressAt != 0 && now.Sub(candidate.progressAt) < timing.ImageRequestTimeout
		if isActive && candidate.isRemote == isRemote {
			count++
		}
	}
	return count
}

// makeImageRates returns a source's part of a repair. All of it is required, because the shards lack a copy meanwhile.
// Only a puller knows how many sources share the work, so each request carries sourceCount.
func makeImageRates(sourceCount int) maintenance.Rates {
	return maintenance.MakeFixedRates(maintenance.Rate(repairBytesPerSecond / max(sourceCount, minSourceCount)))
}

// isFromLogOnlyLearners reports whether every pull of entries in served is for a joining third voter on node from.
// Leaders pace those additions, and each such replica lacks only the writes since it joined. Delaying its pull would let
// them accumulate and move to the archive, which is far more expensive to read.
func (s *server) isFromLogOnlyLearners(from base.NodeID, served *request) bool {
	return !s.isRemote(from) && !slices.ContainsFunc(served.pulls, func(p pull) bool {
		view, exists := s.host.GetReplica(p.shard)
		if p.isImage || !exists || view.Config == nil {
			return false
		}
		member := view.Config.FindNode(from)
		return member == nil || !member.LogOnly || !member.IsLearner()
	})
}

// findPacer returns nil if the response to served has no data, like that to a probe or to pulls of log-only images, or
// has only entries for log-only learners.
func (s *server) findPacer(served *request) *admissionQueue {
	switch {
	case served.sizeLimit == 0:
		return nil
	case slices.ContainsFunc(served.pulls, func(p pull) bool { return p.isImage && !p.isLogOnly }):
		return &s.imagePacer
	case !served.isFromLogOnlyLearners && slices.ContainsFunc(served.pulls, func(p pull) bool { return !p.isImage }):
		return &s.entryPacer
	default:
		return nil
	}
}

// admitRequests starts the requests that wait for pacer and that it allows, and returns when to call it again.
func (s *server) admitRequests(now env.Instant, pacer *admissionQueue) env.Instant {
	for len(pacer.waiting) > 0 {
		if startAt := pacer.GetStartAt(); startAt > now {
			s.waits.reasons.add(pacer.reason)
			return startAt
		}
		owner := pacer.takeNextPeer(now)
		s.chargeRequest(now, owner.queue[0]) // receiveRequest may have dropped the request that the peer was queued for.
		s.startJob(owner)
	}
	return env.Never
}

// chargeRequest counts the largest response to served. finishWait refunds the difference.
func (s *server) chargeRequest(now env.Instant, served *request) {
	pacer := s.findPacer(served)
	switch pacer {
	case nil:
		return
	case &s.imagePacer:
		pacer.Rates = makeImageRates(served.sourceCount)
	default:
		s.updateEntryDebt(now)
	}
	pacer.ChargeCost(now, served.sizeLimit)
}
