package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/markergate"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// backlogSample is a commit index that a member in the other site lacked at sampledAt.
type backlogSample struct {
	index     base.LogIndex
	sampledAt env.Instant
}

// measureLinkBacklog describes the committed entries that the leader pipelines to the other site. size ends near
// markergate.MaxSmallBacklogSize, and is zero unless the mode is sync-recover.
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
		entries := r.group.GetEntries(match+1, commit, markergate.MaxSmallBacklogSize)
		for i := range entries {
			size += len(entries[i].Data)
		}
		if len(entries) < int(commit-match) {
			size = markergate.MaxSmallBacklogSize + 1
		}
	}
	return size, p.now.Sub(sample.sampledAt) > markergate.MaxBacklogDelay+roundTrip
}
