package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Outside sync mode no commit waits for the other site, so writes above the link's capacity pile up in the connections.
// After its marker, a shard's writes would wait behind that backlog, which belongs to all shards of the node.

const (
	// maxSmallBacklogSize is the node's backlog that never defers a marker.
	maxSmallBacklogSize = 512 << 10
	// maxBacklogDelay, plus the round trip, is how long a member may lack a committed entry before it is overdue.
	maxBacklogDelay = timing.CongestedAfter / 3
)

// backlogSample is a commit index that a member in the other site lacked at sampledAt.
type backlogSample struct {
	index     base.LogIndex
	sampledAt env.Instant
}

// measureLinkBacklog describes the committed entries that the leader pipelines to the other site. size ends near
// maxSmallBacklogSize, and is zero unless the mode is sync-recover.
func (r *replica) measureLinkBacklog() (size int, isOverdue bool) {
	p, sample, mode := r.partition, &r.leadership.backlogSample, r.GetStateID().GetMode()
	if mode == base.ModeSync {
		return 0, false
	}
	commit := r.group.GetCommitIndex()
	match, roundTrip := commit, time.Duration(0)
	for _, member := range r.getMembers() {
		progress, _ := r.group.GetProgress(member.ID)
		if member.Site == p.options.Self.Site || progress.State != raft.ProgressReplicate || progress.Match >= match {
			continue
		}
		if remote := p.findPeer(member.ID.GetNode()); remote != nil && r.IsReachable(member.ID) {
			match, roundTrip = progress.Match, remote.RoundTrip
		}
	}
	if match == commit {
		*sample = backlogSample{}
		return 0, false
	}
	if match >= sample.index {
		*sample = backlogSample{commit, p.now}
	}
	if mode == base.ModeSyncRecover {
		entries := r.group.GetEntries(match+1, commit, maxSmallBacklogSize)
		for i := range entries {
			size += len(entries[i].Data)
		}
		if len(entries) < int(commit-match) {
			size = maxSmallBacklogSize + 1
		}
	}
	return size, p.now.Sub(sample.sampledAt) > maxBacklogDelay+roundTrip
}

// linkBacklog follows the sum of measureLinkBacklog over a partition's leaders.
type linkBacklog struct {
	// resetAt is the last tick at which the sum was at most maxSmallBacklogSize, or a member was overdue.
	resetAt       env.Instant
	defersMarkers bool
}

// observeTick accepts a large backlog once no member has been overdue for long enough: it is then in flight on a wide link.
func (b *linkBacklog) observeTick(now env.Instant, size, overdueCount int) {
	if size <= maxSmallBacklogSize || overdueCount > 0 {
		b.resetAt = now
	}
	b.defersMarkers = size > maxSmallBacklogSize && now.Sub(b.resetAt) < 2*maxBacklogDelay
}
