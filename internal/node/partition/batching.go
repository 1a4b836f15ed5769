package partition

import (
	"math/bits"
	"time"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/membership"
)

const (
	// lazyDelay is how long work that no client waits for is held, so that it joins a larger batch.
	lazyDelay = 40 * time.Millisecond
	// lazySlack is how much earlier such work is done if the node is awake anyway. That saves a wake-up for each peer.
	lazySlack = maxRoundInterval
	// Rounds of proposals are at least roundSyncFactor syncs apart, and at most maxRoundInterval. Syncing back to
	// back would saturate the disk, and make every sync slower by more than the wait that it saves.
	roundSyncFactor  = 3
	maxRoundInterval = 5 * time.Millisecond
	// See measureContention.
	contendedRoundTripFactor = 2
)

// urgency says how long an output may wait for others to share its frame, sync or apply task.
type urgency uint8

const (
	// urgencyNow is for output that a client waits for, and that is already batched.
	urgencyNow urgency = iota
	// urgencyNowWithoutSync is urgencyNow for a message whose receiver has nothing to sync for it. The lazy entries that
	// share its frame stay lazy there.
	urgencyNowWithoutSync
	// urgencyRound is for a leader's new entries. They are sent and synced together, in rounds, and the
	// prompt voter syncs each round on arrival; so a write waits for its batch only once.
	urgencyRound
	// urgencyLazy is for output that no client waits for.
	urgencyLazy
)

// urgencySet has the urgencies of the items of a frame.
type urgencySet uint8

func (s urgencySet) has(u urgency) bool { return s&(1<<u) != 0 }

// isUrgent reports whether a client waits for an item.
func (s urgencySet) isUrgent() bool { return s&^(1<<urgencyLazy) != 0 }

// needsSync reports whether a client waits for the receiver's sync.
func (s urgencySet) needsSync() bool { return s.has(urgencyNow) || s.has(urgencyRound) }

// getMostUrgent requires a set that is not empty.
func (s urgencySet) getMostUrgent() urgency { return urgency(bits.TrailingZeros8(uint8(s))) }

// proposalRound is the latest round of proposals.
type proposalRound struct {
	startAt env.Instant
	// isPending is set until the round's frames are sent.
	isPending bool
	// networkInterval is the least interval that the peers of the last sent round call for.
	networkInterval time.Duration
}

// finishRound records the peers of a round whose frames are due.
func (p *Partition) finishRound() {
	round := &p.round
	if !round.isPending || round.startAt > p.now {
		return
	}
	*round = proposalRound{startAt: round.startAt}
	for _, remote := range p.peers {
		if !remote.isInRound {
			continue
		}
		remote.isInRound = false
		if remote.site == p.options.Self.Site {
			round.networkInterval += remote.RoundTrip // This node syncs and answers as many frames of other leaders.
		} else {
			round.networkInterval += remote.RoundTrip / 2
		}
	}
}

// getRoundInterval returns the least time from the last round to the next. Each frame costs two packets, a sync and three
// wake-ups. Round trips include the wait for a processor at both ends, so nodes that are short of CPU use fewer frames.
func (p *Partition) getRoundInterval() time.Duration {
	return min(max(roundSyncFactor*p.log.GetSyncLatency(), p.round.networkInterval), max(p.contendedRoundInterval, maxRoundInterval))
}

// measureContention runs at every tick. If even the fastest peer of the site has a round trip of several milliseconds, that
// is a wait for processors. Rounds may then be as long, because each further frame would prolong that wait.
func (p *Partition) measureContention() {
	var lowest time.Duration
	for _, remote := range p.peers {
		if remote.site == p.options.Self.Site && remote.Health.Has(membership.Reachable) && (lowest == 0 || remote.RoundTrip < lowest) {
			lowest = remote.RoundTrip
		}
	}
	p.contendedRoundInterval = min(contendedRoundTripFactor*lowest, lazyDelay)
}

// isContended reports whether the fastest peer of the site has a round trip of more than maxRoundInterval.
func (p *Partition) isContended() bool {
	return p.contendedRoundInterval > contendedRoundTripFactor*maxRoundInterval
}

// getDeadline returns when output is due.
func (p *Partition) getDeadline(u urgency) env.Instant {
	switch u {
	case urgencyRound:
		p.round.startAt, p.round.isPending = p.GetNextRound(), true
		return p.round.startAt
	case urgencyLazy:
		return p.now.Add(lazyDelay)
	default:
		return p.now
	}
}

// GetNextRound returns when an entry that is proposed now is sent and synced.
func (p *Partition) GetNextRound() env.Instant {
	if p.round.isPending || p.round.startAt == p.now {
		return p.round.startAt
	}
	return max(p.now, p.round.startAt.Add(p.getRoundInterval()))
}

func makeUrgency(isLazy bool) urgency {
	if isLazy {
		return urgencyLazy
	}
	return urgencyNow
}
