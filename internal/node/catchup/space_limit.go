package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/storage/space"
)

// A node that lacks disk space cannot simply stop pulling, because its backlog may hold the deletes that free the space.
// Nor can it pull a part of every shard, because those deletes may be the last entries. So it admits only as many
// transfers as can finish within the space limit, and pauses the others. A paused transfer still sends probes.

// NoSpaceLimit is the argument of Manager.SetSpaceLimit that admits every transfer.
const NoSpaceLimit int64 = math.MaxInt64

// pausedInstallTimeout is how long a paused transfer keeps a staged image, whose estimate no probe can renew.
const pausedInstallTimeout = 10 * time.Minute

// shortageDelay exceeds the time for which recent pulls lower the space limit.
const shortageDelay = space.FlushDelay * 3 / 2

// SpaceShortage describes a catch-up in which no transfer has fit in the space limit for shortageDelay. Otherwise it is zero.
type SpaceShortage struct {
	ShardCount    int
	RemainingSize int64
}

// spaceAdmission is the part of a puller that keeps it within the space limit.
type spaceAdmission struct {
	spaceLimit, newReplicaLimit int64
	// storedSize counts the bytes of entries and images since Manager.TakeStoredSize.
	storedSize int64
	shortage   SpaceShortage
	// blockedAt is since when no transfer has fit, or zero.
	blockedAt env.Instant
}

// spacePause is the part of a transfer that the space limit controls.
type spacePause struct {
	isPaused bool
	pausedAt env.Instant
	// prefersImage is set if the transfer asks for an image although its source has the entries.
	prefersImage bool
	// isNewReplica is set if the transfer fills an empty replica with data.
	isNewReplica bool
}

// SetSpaceLimit sets the bytes that the node may still pull.
func (m *Manager) SetSpaceLimit(size int64) {
	p := m.puller
	wasLimited := p.isSpaceLimited()
	if p.spaceLimit = size; p.isSpaceLimited() == wasLimited {
		return
	}
	p.shortage, p.blockedAt = SpaceShortage{}, 0
	for _, t := range p.transfers {
		p.setPaused(t, p.needsAdmission(t))
		if t.prefersImage && t.state == statePulling && t.install == nil {
			t.isProbed = false
			p.postpone(t)
		}
		t.prefersImage = t.prefersImage && t.install != nil
	}
}

// SetNewReplicaLimit sets the bytes that the node may still pull for empty replicas. Their shards work without them,
// whereas a full disk refuses the puts of every shard on it.
func (m *Manager) SetNewReplicaLimit(size int64) {
	p := m.puller
	wasLimited := p.newReplicaLimit != NoSpaceLimit
	if p.newReplicaLimit = size; wasLimited && size == NoSpaceLimit && !p.isSpaceLimited() {
		p.shortage, p.blockedAt = SpaceShortage{}, 0
		for _, t := range p.transfers {
			p.setPaused(t, false)
		}
	}
}

// TakeStoredSize returns the bytes of entries and images that have arrived since the previous call.
func (m *Manager) TakeStoredSize() (size int64) {
	size, m.puller.storedSize = m.puller.storedSize, 0
	return size
}

// GetSpaceShortage takes constant time.
func (m *Manager) GetSpaceShortage() SpaceShortage { return m.puller.shortage }

func (p *puller) isSpaceLimited() bool { return p.spaceLimit != NoSpaceLimit }

func (p *puller) getSpaceLimit(t *transfer) int64 {
	if t.isNewReplica {
		return min(p.spaceLimit, p.newReplicaLimit)
	}
	return p.spaceLimit
}

func (p *puller) needsAdmission(t *transfer) bool { return p.getSpaceLimit(t) != NoSpaceLimit }

// chargeSpace lowers the limit at once, because several sweeps may precede the next Manager.SetSpaceLimit.
func (p *puller) chargeSpace(size int64) {
	if p.storedSize += size; p.isSpaceLimited() {
		p.spaceLimit = max(p.spaceLimit-size, 0)
	}
}

func (p *puller) setPaused(t *transfer, isPaused bool) {
	if t.isPaused != isPaused {
		t.isPaused, t.pausedAt = isPaused, p.environment.GetInstant()
		t.stopDelta()
		t.updateQueue()
	}
}

// estimateStoredSize adds an eighth to the remaining entries, for the keys, history and request IDs that they produce.
func (t *transfer) estimateStoredSize() int64 {
	if t.isImage {
		return t.remainingSize
	}
	return t.remainingSize + t.remainingSize/8
}

// admitTransfers runs in each sweep. It prefers the running transfers, and then the smallest.
func (p *puller) admitTransfers(now env.Instant) {
	if !p.isSpaceLimited() && p.newReplicaLimit == NoSpaceLimit {
		return
	}
	var running, paused []*transfer
	var shortage SpaceShortage
	for _, t := range p.transfers {
		switch {
		case !p.needsAdmission(t):
			p.setPaused(t, false)
		case t.state != statePulling:
			p.setPaused(t, true)
		case !t.isPaused:
			running = append(running, t)
		case t.install != nil && now.Sub(t.pausedAt) >= pausedInstallTimeout:
			p.abortInstall(t)
		case t.isProbed:
			paused = append(paused, t)
		}
		if t.estimateStoredSize() >= p.getSpaceLimit(t) && t.remainingSize > 0 {
			shortage = SpaceShortage{shortage.ShardCount + 1, shortage.RemainingSize + t.remainingSize}
		}
	}
	slices.SortStableFunc(paused, func(a, b *transfer) int { return cmp.Compare(a.remainingSize, b.remainingSize) })
	var admittedSize int64
	for _, t := range slices.Concat(running, paused) {
		if p.setPaused(t, t.estimateStoredSize() >= p.getSpaceLimit(t)-admittedSize); !t.isPaused {
			admittedSize, shortage = admittedSize+t.estimateStoredSize(), SpaceShortage{}
		}
	}
	p.shortage, p.blockedAt = SpaceShortage{}, cmp.Or(p.blockedAt, now)
	if shortage.ShardCount == 0 {
		p.blockedAt = 0
	} else if now.Sub(p.blockedAt) >= shortageDelay {
		p.shortage = shortage
	}
}

// probeAlternative reports whether it has rescheduled a transfer that exceeds the space limit during a shortage. Such a
// transfer alternates between entries and an image, which is the smaller one after overwrites and deletes.
func (p *puller) probeAlternative(t *transfer, view *ReplicaView) bool {
	if p.shortage.ShardCount == 0 || t.estimateStoredSize() < p.spaceLimit || t.inFlightCount > 0 {
		return false
	}
	t.prefersImage, t.isProbed, t.partial = !t.isImage && !view.Applied.IsLogOnly && p.spaceLimit > 0, false, nil
	p.selectSource(t)
	return true
}
