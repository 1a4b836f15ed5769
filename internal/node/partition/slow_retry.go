package partition

import (
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
)

// slowRetriesPerTick repeats raft.MessageCatchUp every 5 s on a node with 667 lagging shards.
const slowRetriesPerTick = 32

type slowRetry struct {
	replica *replica
	dueAt   env.Instant
}

// scheduleSlowRetry queues a replica whose timers are not urgent: a leader that waits only for members that are
// catching up, a log-only follower, or a replica that is absent from the layout.
func (r *replica) scheduleSlowRetry() {
	if p := r.partition; !r.hasSlowRetry {
		r.hasSlowRetry = true
		p.runSerially(r.shard, func() {
			p.slowRetries = append(p.slowRetries, slowRetry{replica: r, dueAt: p.now.Add(timing.ProbeRetryInterval)})
		})
	}
}

// runSlowRetries does a fixed amount of work per tick. After an outage every shard has a third voter and waits for
// catch-up, and visiting them all would delay the writes of the node.
func (p *Partition) runSlowRetries() {
	for count := 0; count < slowRetriesPerTick && len(p.slowRetries) > 0 && p.slowRetries[0].dueAt <= p.now; count++ {
		r := p.slowRetries[0].replica
		p.slowRetries[0], p.slowRetries, r.hasSlowRetry = slowRetry{}, p.slowRetries[1:], false
		if !r.isRemoved && (r.leadership == nil || !r.isAssigned()) {
			r.addToWatchList()
		}
		if r.leadership != nil && !r.group.NeedsPromptRetry() && r.group.NeedsRetry() {
			r.group.Retry()
			r.markDirty()
		}
	}
}
