package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/env"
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
)

// urgency says how long an output may wait for others to share its frame, sync or apply task.
type urgency uint8

const (
	// urgencyNow is for output that a client waits for, and that is already batched.
	urgencyNow urgency = iota
	// urgencyRound is for a leader's new entries. They are sent and synced together, in rounds, and the
	// voter in the other site syncs each round on arrival; so a write waits for its batch only once.
	urgencyRound
	// urgencyLazy is for output that no client waits for.
	urgencyLazy
)

// proposalRound is the latest round of proposals.
type proposalRound struct {
	startAt env.Instant
	// isPending is set until the round's frames are sent.
	isPending bool
	// frameCount is the number of peers that the last sent round had urgent entries for.
	frameCount int
}

// finishRound records the peers of a round whose frames are due.
func (p *Partition) finishRound() {
	round := &p.round
	if !round.isPending || round.startAt > p.now {
		return
	}
	*round = proposalRound{startAt: round.startAt}
	for _, remote := range p.peers {
		if remote.isInRound {
			remote.isInRound = false
			round.frameCount++
		}
	}
}

// getRoundInterval returns the least time from the last round to the next. Each frame costs two packets, a sync and three
// wake-ups, so the interval is proportional to their number: outside sync mode, the voters that a commit waits for are on
// several nodes.
func (p *Partition) getRoundInterval() time.Duration {
	frameInterval := roundSyncFactor * p.log.GetSyncLatency()
	return min(frameInterval*time.Duration(max(p.round.frameCount, 1)), maxRoundInterval)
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
