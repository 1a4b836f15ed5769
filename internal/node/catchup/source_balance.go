package catchup

import (
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

// A transfer of entries starts at its leader, whose archive is the cheapest to read. A leader that answers more slowly than
// the puller's budget allows would hold back sync, and the complete snapshot of all shards. The puller therefore moves the
// oldest transfers that wait for it to other replicas in its site, and returns them once it has capacity again.

const (
	// saturationWeight is that of the latest sweep in source.saturation. A source thus reaches maxSaturation after 0.55 s,
	// which no ordinary pause of its process lasts.
	saturationWeight = 1.0 / 16
	// Transfers leave a source above maxSaturation, and go to one below maxAvailableSaturation.
	maxSaturation          = 0.75
	maxAvailableSaturation = 0.5
	// A source that leaves a request unanswered for maxResponseDelay counts as saturated, however few it has.
	maxResponseDelay = 100 * time.Millisecond
	// busyInterval spans the cycles in which the pacer of a busy source lowers and raises its rate.
	busyInterval = 10 * time.Second
	// maxMoveVisitCount bounds the transfers of one source that a sweep considers.
	maxMoveVisitCount = 32
)

// isMovable reports whether a change of the source would discard no data, and release no entries that an image needs.
func (t *transfer) isMovable() bool {
	return t.inFlightCount == 0 && !t.isImage && !t.hasInstalled && t.partial == nil
}

// balanceSources must follow sendRequests, so that a source is unsaturated only if the puller has no more to request of it.
func (p *puller) balanceSources(now env.Instant) {
	for _, target := range p.sources {
		switch {
		case !target.isRemote:
		case p.isSaturated(target) || len(target.requests) > 0 && now.Sub(target.requests[0].sentAt) >= maxResponseDelay:
			target.saturation += saturationWeight * (1 - target.saturation)
		// While other sources use the whole budget, the puller learns nothing about this one.
		case len(target.queue) == 0 || now.Sub(target.progressAt) < sweepInterval:
			target.saturation -= saturationWeight * target.saturation
		}
	}
	for _, busy := range p.sources {
		p.moveOldestTransfers(busy)
	}
}

// moveOldestTransfers reports whether it has moved any transfer away from busy. It also precedes each request, which would
// otherwise tie the oldest transfers to that source again.
func (p *puller) moveOldestTransfers(busy *source) (hasMoved bool) {
	if busy.saturation <= maxSaturation || !p.hasBusyFlag() {
		return false
	}
	// The start of the heap has the lowest epochs.
	for _, t := range slices.Clone(busy.queue[:min(len(busy.queue), maxMoveVisitCount)]) {
		if node := p.findAlternativeSource(t); node != 0 {
			t.preferredNode = node
			p.selectSource(t)
			hasMoved = hasMoved || t.source != busy
		}
	}
	return hasMoved
}

// isBusy reports whether the source has recently lacked spare capacity. It gets no transfers of other sources, which cost
// it twice as much as its own, because a follower reads each entry separately.
func (s *source) isBusy(now env.Instant) bool {
	return s.busyAt != 0 && now.Sub(s.busyAt) < busyInterval
}

// findAlternativeSource returns the least saturated other source that would serve t before its own transfers, or zero.
func (p *puller) findAlternativeSource(t *transfer) (best base.NodeID) {
	view, exists := p.host.GetReplica(t.shard)
	if !exists || !t.isMovable() {
		return 0
	}
	lowestSaturation := maxAvailableSaturation
	for _, node := range p.listCandidates(t, &view) {
		if node.Site == p.self.Site || node.ID == t.source.node || slices.Contains(t.trimmedNodes, node.ID) {
			continue
		}
		saturation := 0.0
		if known := p.findSource(node.ID); known != nil {
			if known.isBusy(p.environment.GetInstant()) || p.isSaturated(known) ||
				len(known.queue) > 0 && known.queue[0].isProbed && known.queue[0].epoch < t.epoch {
				continue
			}
			saturation = known.saturation
		}
		if saturation < lowestSaturation {
			best, lowestSaturation = node.ID, saturation
		}
	}
	return best
}

// shouldReturnToLeader reports whether a moved transfer no longer needs its other source.
func (p *puller) shouldReturnToLeader(t *transfer, view *ReplicaView) bool {
	leader := p.findSource(view.Leader.GetNode())
	return t.preferredNode != 0 && t.isMovable() && leader != t.source &&
		(leader == nil || leader.saturation < maxAvailableSaturation || t.source.isBusy(p.environment.GetInstant()))
}
