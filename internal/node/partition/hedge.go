package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Without the two-site rule, either of the other voters in the leader's site can complete a majority. If an entry has not
// committed in the usual time, the lazy voter is asked too, so that a pause of one machine delays only the writes that it leads.

const (
	// The hedge delay converges to the value that one entry in hedgeRatio exceeds. Each timely entry shortens it by
	// 1/hedgeDecayCount.
	hedgeRatio        = 10
	hedgeDecayCount   = 1024
	minHedgeDelay     = 2 * time.Millisecond
	maxHedgeDelay     = lazyDelay / 2
	initialHedgeDelay = 5 * time.Millisecond
	// With more unfinished writes than maxHedgedWriteCount, hedges would only add to the node's load.
	maxHedgedWriteCount = 1024
)

// hedgeQueue has the entries that wait for their prompt voter, in the order of sentAt.
type hedgeQueue struct {
	entries []promptEntry
	// The first finishedCount entries no longer wait.
	finishedCount int
	delay         time.Duration
}

type promptEntry struct {
	replica *replica
	index   base.LogIndex
	voter   base.ReplicaID
	sentAt  env.Instant
}

// scheduleHedge follows a MessageAppend of a round.
func (r *replica) scheduleHedge(message *raft.Message) {
	p, index, voter := r.partition, message.Index+base.LogIndex(len(message.Entries)), message.To
	switch {
	case len(message.Entries) == 0 || r.group.IsTwoSiteRuleActive() || p.load.GetAcceptedCount() > maxHedgedWriteCount:
	case r.getStripe().output == nil: // It saves the allocation of a closure.
		r.queueHedge(index, voter)
	default:
		p.runSerially(r.shard, func() { r.queueHedge(index, voter) })
	}
}

func (r *replica) queueHedge(index base.LogIndex, voter base.ReplicaID) {
	p := r.partition
	p.hedges.entries = append(p.hedges.entries, promptEntry{r, index, voter, max(p.now, p.GetNextRound())})
}

// sendHedges returns when the next hedge is due.
func (q *hedgeQueue) sendHedges(now env.Instant) env.Instant {
	for ; q.finishedCount < len(q.entries); q.finishedCount++ {
		entry, delay := q.entries[q.finishedCount], min(max(cmp.Or(q.delay, initialHedgeDelay), minHedgeDelay), maxHedgeDelay)
		switch r := entry.replica; {
		case r.leadership == nil || r.group.GetCommitIndex() >= entry.index:
			q.delay = delay - delay/hedgeDecayCount
		case now.Sub(entry.sentAt) < delay:
			q.dropFinishedEntries()
			return entry.sentAt.Add(delay)
		default:
			q.delay = delay + (hedgeRatio-1)*delay/hedgeDecayCount
			for _, member := range r.getMembers() {
				if member.ID != entry.voter && r.isResponsiveLocalVoter(member) {
					r.group.RequestAcknowledgment(member.ID)
				}
			}
		}
	}
	q.dropFinishedEntries()
	return env.Never
}

// dropFinishedEntries keeps the array, and moves no more entries than it drops.
func (q *hedgeQueue) dropFinishedEntries() {
	if 2*q.finishedCount >= len(q.entries) {
		q.entries, q.finishedCount = slices.Delete(q.entries, 0, q.finishedCount), 0
	}
}
