package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/maintenance"
)

const (
	// However late its writes are, a source sends the entries that its pullers lack within backlogDuration, if that
	// takes at most maxRequiredRate. At that rate 30 nodes send 300 GB, and the writes that arrive meanwhile, in 6 minutes.
	backlogDuration                  = 15 * time.Second
	maxRequiredRate maintenance.Rate = 32 << 20
	// It also answers each puller within maxTurnDuration, so that none times out.
	maxTurnDuration = minRequestTimeout / 2
)

// peerBacklog has the estimates of the entries that one peer has yet to pull from this node.
type peerBacklog struct {
	sizesByShard map[base.ShardID]int64
	totalSize    int64
}

func (b *peerBacklog) setSize(shard base.ShardID, size int64) {
	b.totalSize += size - b.sizesByShard[shard]
	if b.sizesByShard[shard] = size; size == 0 {
		delete(b.sizesByShard, shard)
	}
}

// updateEntryDebt precedes each response with entries. The first one after a pause starts backlogDuration.
func (s *server) updateEntryDebt(now env.Instant) {
	if s.entriesSentAt == 0 || now.Sub(s.entriesSentAt) >= finishedSessionTimeout {
		s.backlogDueAt = now.Add(backlogDuration)
	}
	s.entriesSentAt = now
	pacer := s.entryPacer.Pacer
	if now >= s.backlogDueAt {
		// The writes themselves may be faster than maxRequiredRate.
		pacer.Rates.Min, pacer.Debt = maxRequiredRate, maintenance.BacklogDebt
		return
	}
	var size, turnSize int64
	for _, puller := range s.peers {
		size += puller.backlog.totalSize
		if len(puller.queue) > 0 {
			turnSize += int64(puller.queue[0].sizeLimit)
		}
	}
	rate := max(float64(size)/s.backlogDueAt.Sub(now).Seconds(), float64(turnSize)/maxTurnDuration.Seconds())
	pacer.Rates.Min, pacer.Debt = min(maintenance.Rate(rate), maxRequiredRate), 0
}
