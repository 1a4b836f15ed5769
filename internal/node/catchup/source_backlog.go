package catchup

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/node/maintenance"
	"github.com/puvela/twinkv/internal/storage/engine"
)

const (
	// While the latency of its writes is tolerable, a source sends the entries that its pullers lack within backlogDuration, if
	// that takes at most maxRequiredRate. At that rate 30 nodes send 300 GB, and the writes that arrive meanwhile, in 4 minutes.
	backlogDuration                  = 12 * time.Second
	maxRequiredRate maintenance.Rate = 48 << 20
	// However late its writes are, it then has minOverdueDebt. That requires two thirds of the log's rate, which is twice that
	// of its own writes if it is also a follower and a third voter. The debt doubles within debtRiseDuration, for a source
	// of more shards than it leads.
	minOverdueDebt   = maintenance.BacklogDebt / 2
	debtRiseDuration = 10 * time.Minute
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

// isBusy reports whether this node should tell its pullers that more work, or a larger response, would delay its writes.
func (s *server) isBusy() bool {
	return s.hasBusyFlag() && s.entryPacer.GetOptionalRate() < maxRequiredRate
}

// hasBusyFlag reports whether every source of the cluster says when it is busy.
func (d *dependencies) hasBusyFlag() bool {
	current := d.host.GetTopology()
	return current != nil && current.ClusterVersion >= version.V6
}

// updateEntryDebt precedes each response with entries. The first one after a pause starts backlogDuration.
func (s *server) updateEntryDebt(now env.Instant) {
	if s.entriesSentAt == 0 || now.Sub(s.entriesSentAt) >= finishedSessionTimeout {
		s.backlogDueAt = now.Add(backlogDuration)
	}
	s.entriesSentAt = now
	var size, turnSize int64
	for _, puller := range s.peers {
		size += puller.backlog.totalSize
		if len(puller.queue) > 0 {
			turnSize += int64(puller.queue[0].sizeLimit)
		}
	}
	pacer, timelyRate := s.entryPacer.Pacer, maxRequiredRate
	if remaining := s.backlogDueAt.Sub(now); remaining > 0 {
		pacer.Debt, timelyRate = 0, min(maintenance.Rate(float64(size)/remaining.Seconds()), maxRequiredRate)
	} else {
		pacer.Debt = minOverdueDebt * engine.Debt(1+min(-remaining.Seconds()/debtRiseDuration.Seconds(), 1))
	}
	turnRate := min(maintenance.Rate(float64(turnSize)/maxTurnDuration.Seconds()), maxRequiredRate)
	pacer.Rates.Min = max(pacer.LimitToTolerableRate(timelyRate), turnRate)
}
