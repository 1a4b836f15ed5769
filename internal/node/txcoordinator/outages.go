package txcoordinator

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
)

const (
	// A refused step is repeated after 1/backoffDivisor of the time since the first refusal, and at most maxBackoff.
	backoffDivisor = 32
	maxBackoff     = 250 * time.Millisecond
	// An outage is forgotten if it has had no probe for outageTimeout.
	outageTimeout = 4 * maxBackoff
)

// outageTable has the shards whose leader is unknown. However many steps wait for one of them, only one is sent after each
// backoff, as a probe. The others follow its result.
type outageTable map[base.ShardID]*outage

type outage struct{ startedAt, probeAt env.Instant }

func computeBackoff(wait time.Duration) time.Duration { return min(wait/backoffDivisor, maxBackoff) }

// findOutage returns nil unless shard has an outage.
func (t outageTable) findOutage(shard base.ShardID, now env.Instant) *outage {
	o := t[shard]
	if o != nil && now.Sub(o.probeAt) > outageTimeout {
		delete(t, shard)
		return nil
	}
	return o
}

func (t outageTable) beginOutage(shard base.ShardID, now env.Instant) {
	if t.findOutage(shard, now) == nil {
		t[shard] = &outage{startedAt: now, probeAt: now}
	}
}

// endOutage reports whether shard had an outage.
func (t outageTable) endOutage(shard base.ShardID) bool {
	hadOutage := t[shard] != nil
	delete(t, shard)
	return hadOutage
}

// admitStep reports whether a step may be sent to shard now.
func (t outageTable) admitStep(shard base.ShardID, now env.Instant) bool {
	o := t.findOutage(shard, now)
	if o == nil || now < o.probeAt {
		return o == nil
	}
	o.probeAt = now.Add(max(computeBackoff(now.Sub(o.startedAt)), time.Millisecond))
	return true
}

// mayLackLeader reports whether shard has an outage, or would begin one with its next step. An intent beside such a step stays
// undecided for the whole outage if the home's leader fails.
func (c *Coordinator) mayLackLeader(shard base.ShardID) bool {
	return len(c.outages) > 0 && c.outages.findOutage(shard, c.host.GetInstant()) != nil || !c.exchange.HasReachablePrimaryVoter(shard)
}
